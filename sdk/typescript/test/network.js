// A real committee on free ports, for the tests of the SDK, the checkout and the explorer.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const binary = process.env.LARKSPUR_BIN ?? "larkspur";
const anvil = fileURLToPath(new URL("../../../contracts/node_modules/.bin/anvil", import.meta.url));

/** Runs `larkspur dev`. Its `members` are URLs, and `scratch` is a directory that `stop` removes. */
export async function startNetwork({ members = 4, roundSeconds = 1, onEthereum = false } = {}) {
  const scratch = mkdtempSync(join(tmpdir(), "larkspur-"));
  const options = [
    `--members=${members}`,
    `--round-seconds=${roundSeconds}`,
    `--dir=${join(scratch, "dev")}`,
    ...(onEthereum ? ["--ledger=ethereum", `--anvil=${anvil}`] : []),
  ];
  const dev = spawn(binary, ["dev", "--json", "--base-port=0", ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(dev, "exit");
  await once(dev, "spawn");
  const followers = [];
  const stop = async () => {
    await Promise.all(followers.map((stop) => stop()));
    dev.kill("SIGINT");
    await exited;
    rmSync(scratch, { recursive: true });
  };

  const { value: line } = await createInterface(dev.stdout)[Symbol.asyncIterator]().next();
  const started = JSON.parse(line ?? "{}");
  if (!started.pids) {
    await stop();
    throw new Error(`larkspur dev did not start: ${line}`);
  }
  return {
    members: started.members,
    ethereumUrl: started.ethereum_url,
    committeePath: started.committee,
    committeeText: readFileSync(started.committee, "utf8"),
    scratch,
    kill: (member) => process.kill(started.pids[member], "SIGKILL"),
    freeze: (member) => process.kill(started.pids[member], "SIGSTOP"),
    /** Runs `larkspur follower` until `stop`, and returns its URL. */
    async startFollower() {
      const data = `--data=${join(scratch, `follower-${followers.length}`)}`;
      const flags = [`--committee=${started.committee}`, data, "--listen=127.0.0.1:0"];
      const follower = spawn(binary, ["follower", "--json", ...flags], {
        stdio: ["ignore", "pipe", "inherit"],
      });
      const exited = once(follower, "exit");
      followers.push(() => (follower.kill("SIGINT"), exited));
      const { value } = await createInterface(follower.stdout)[Symbol.asyncIterator]().next();
      return JSON.parse(value).url;
    },
    stop,
  };
}
