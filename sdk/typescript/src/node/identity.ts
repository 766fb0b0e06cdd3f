// How a wallet tells its own directory from a copy (rules 8 and 9 of docs/spec/wallet.md).

import { createHash, randomBytes, randomUUID } from "node:crypto";
import { constants, realpathSync } from "node:fs";
import fs from "node:fs/promises";
import { homedir } from "node:os";
import { dirname, join } from "node:path";

import { Salts } from "../salts.js";
import {
  damaged,
  type Directory,
  hasChecksum,
  type Identity,
  MARK,
  REMOVED,
  withChecksum,
} from "../wallet-store.js";
import { openFiles, unless } from "./directory.js";

const [IDENTITY, TALLY] = ["identity", "tally"];

const hashOf = (text: string) => createHash("sha256").update(text).digest();

export function openDirectory(path: string, isNew = false): Directory {
  const [files, dir] = [openFiles(path, isNew), realpathSync(path)];
  return {
    ...files,
    async readIdentity() {
      // Read first, as it grows only once there is an identity.
      const hadOne = (await unless("ENOENT", fs.stat(join(dir, TALLY))))?.size;
      const saved = await files.read(IDENTITY);
      if (hadOne && !saved) throw damaged(IDENTITY, "missing");
      return saved && parse(dir, saved);
    },
    async giveIdentity(network) {
      const { mtimeMs } = await fs.stat(join(dir, MARK), { bigint: true });
      let ours = `${randomBytes(16).toString("hex")} ${Math.min(Number(mtimeMs), Date.now())}`;
      if (network) {
        const name = hashOf(`${network} ${dir}`).toString("hex");
        const noted = await inNotes((notes) => openFiles(notes).create(name, Buffer.from(ours)));
        if (/^[0-9a-f]{32} \d+$/.test(`${noted}`)) ours = `${noted}`;
      }
      await files.create(TALLY, new Uint8Array());
      ours += ` ${await originOf(join(dir, TALLY))}\n`;
      return parse(dir, await files.create(IDENTITY, withChecksum(Buffer.from(ours))));
    },
  };
}

function parse(dir: string, saved: Uint8Array): Identity {
  const text = new TextDecoder().decode(saved);
  const [, id, madeMs, firstOrigin] = /^([0-9a-f]+) (\d+) ([\d-]+)\n/.exec(text) ?? [];
  if (!id || !hasChecksum(saved)) throw damaged(IDENTITY);
  const tally = join(dir, TALLY);
  /** A name that changes whenever the directory is copied, or is seen to have gone back. */
  const origin = async () => {
    // Read first, as it is written last.
    const noted = (await inNotes((notes) => fs.stat(join(notes, id))))?.size ?? 0;
    const counted = await unless("ENOENT", fs.stat(tally));
    if (!counted || counted.size < noted) {
      const temporary = join(dir, `${randomUUID()}.tmp`);
      await fs.writeFile(temporary, "", { mode: 0o600 });
      await fs.truncate(temporary, noted);
      await (counted ? fs.rename(temporary, tally) : replaceMissingTally(dir, temporary));
    }
    return originOf(tally);
  };
  return {
    madeMs: Number(madeMs),
    salts: new Salts(id),
    async gapName() {
      const now = await origin();
      if (now === firstOrigin) return undefined;
      const isWhole = await unless("ENOENT", fs.stat(join(dir, `copy.${now}.whole`)));
      return isWhole ? undefined : `copy.${now}`;
    },
    async count() {
      // Otherwise counting could hide that it has gone back.
      await origin();
      await fs.appendFile(tally, "\0", { flag: "as" });
      const { size } = await fs.stat(tally);
      await inNotes(async (notes) => {
        const flags = constants.O_WRONLY | constants.O_CREAT;
        const note = await fs.open(join(notes, id), flags);
        await note.write("\0", size - 1).finally(() => note.close());
      });
    },
  };
}

/** The first caller decides, as a record of an origin that never searches would last. */
async function replaceMissingTally(dir: string, temporary: string): Promise<void> {
  const record = REMOVED + (await originOf(temporary));
  await openFiles(dir).create(record, new Uint8Array());
  const linking = fs.link(temporary, join(dir, TALLY)).then(() => true);
  if (!(await unless("EEXIST", linking))) await fs.unlink(join(dir, record));
  await fs.unlink(temporary);
}

/** Works where this machine keeps what must not go back with a wallet. One that cannot can still pay. */
async function inNotes<T>(work: (notes: string) => Promise<T>): Promise<T | undefined> {
  try {
    const state = process.env.XDG_STATE_HOME || join(homedir(), ".local/state");
    const notes = join(state, "larkspur/wallets");
    await fs.mkdir(notes, { recursive: true });
    return await work(notes);
  } catch {
    return undefined;
  }
}

/** A copied file has another inode or time of birth, and a hard link is in another directory. */
async function originOf(tally: string): Promise<string> {
  const directory = await fs.stat(dirname(tally), { bigint: true });
  const { ino, birthtimeMs } = await fs.stat(tally, { bigint: true });
  // Where it cannot ask for a time of birth, Node gives that of the last change. /proc has none.
  const isInvented = (await fs.stat("/proc").catch(() => undefined))?.birthtimeMs;
  return `${directory.ino}-${ino}-${isInvented ? 0 : birthtimeMs}`;
}
