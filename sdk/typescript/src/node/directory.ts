// A wallet's files, in a directory that processes may share without a lock.

import { randomUUID } from "node:crypto";
import fs from "node:fs";
import { dirname, join } from "node:path";

import { noWallet, type WalletStore } from "../wallet-store.js";

export function openFiles(path: string, isNew = false): WalletStore {
  if (isNew) fs.mkdirSync(path, { recursive: true });
  if (!fs.statSync(path, { throwIfNoEntry: false })) throw noWallet(path);
  const dir = fs.realpathSync(path);
  // An earlier process may have made any directory whose parent is writable, and then crashed.
  for (let it = dir; ; it = dirname(it)) {
    const directory = fs.openSync(it, "r");
    try {
      fs.fsyncSync(directory);
    } finally {
      fs.closeSync(directory);
    }
    if (it === dirname(it) || !isWritable(dirname(it))) break;
  }
  return {
    read: (name) => unless("ENOENT", fs.promises.readFile(join(dir, name))),
    names: () => fs.promises.readdir(dir),
    async create(name, bytes) {
      if (!(await this.read(name))) await link(dir, name, bytes);
      // Whoever made the file may not have got this far.
      const directory = await fs.promises.open(dir);
      await directory.sync().finally(() => directory.close());
      return fs.promises.readFile(join(dir, name));
    },
  };
}

/** The name appears with the whole file, and never replaces another. */
async function link(dir: string, name: string, bytes: Uint8Array): Promise<void> {
  const temporary = join(dir, `${randomUUID()}.tmp`);
  const file = await fs.promises.open(temporary, "wx", 0o600);
  try {
    await file.writeFile(bytes);
    await file.sync();
    await unless("EEXIST", fs.promises.link(temporary, join(dir, name)));
  } finally {
    await file.close();
    await fs.promises.unlink(temporary);
  }
}

export function unless<T>(code: string, work: Promise<T>): Promise<T | undefined> {
  return work.catch((error) => (error.code === code ? undefined : Promise.reject(error)));
}

function isWritable(path: string): boolean {
  try {
    fs.accessSync(path, fs.constants.R_OK | fs.constants.W_OK);
    return true;
  } catch {
    return false;
  }
}
