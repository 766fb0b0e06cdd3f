// A real committee on free ports, for the tests of the SDK, the checkout and the explorer.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

import * as sdk from "../dist/index.js";

/** The SDK's tests that use a network also run on one that is "changed", and on "ethereum". */
const NETWORK = process.env.LARKSPUR_TEST_NETWORK;
export const needsStandIn = {
  skip: NETWORK === "ethereum" && "it is written for the stand-in",
};
/** Each running network's node, by the network's id. */
const ethereumUrls = new Map();

/** On Ethereum, it has its network's node and follower. */
export class Ledger extends sdk.Ledger {
  constructor(trusted, url) {
    const { network, ledger } = trusted.pinned ?? trusted;
    const ethereumUrl = ethereumUrls.get(network);
    super(trusted, url ?? (ethereumUrl && ledger.url), { ethereumUrl, isOwnFollower: true });
  }
}

export const binary = process.env.LARKSPUR_BIN ?? "larkspur";
const anvil = fileURLToPath(new URL("../../../contracts/node_modules/.bin/anvil", import.meta.url));

/** Runs `larkspur dev`. Its `members` are URLs, and `scratch` is a directory that `stop` removes. */
export async function startNetwork({
  members = 4,
  roundSeconds = 1,
  onEthereum = NETWORK === "ethereum",
} = {}) {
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
  const [followers, operators] = [[], []];
  const stop = async () => {
    await Promise.all([...followers, ...operators].map((stop) => stop()));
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
  const committeeText = readFileSync(started.committee, "utf8");
  if (onEthereum) ethereumUrls.set(JSON.parse(committeeText).network, started.ethereum_url);
  if (NETWORK === "changed") operators.push(await change(join(scratch, "dev"), started));
  return {
    members: started.members,
    ethereumUrl: started.ethereum_url,
    ledgerPid: started.ledger_pid,
    committeePath: started.committee,
    committeeText,
    scratch,
    kill: (member) => process.kill(started.pids[member], "SIGKILL"),
    freeze: (member) => process.kill(started.pids[member], "SIGSTOP"),
    /** Runs `larkspur follower` until `stop`, and returns its URL. */
    async startFollower() {
      const data = `--data=${join(scratch, `follower-${followers.length}`)}`;
      const flags = [`--committee=${started.committee}`, data, "--listen=127.0.0.1:0"];
      if (onEthereum) flags.push(`--ethereum-url=${started.ethereum_url}`);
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

/** Replaces the members, also in `started`, and raises the limits. Returns what stops the new members. */
async function change(dir, started) {
  const script = fileURLToPath(new URL("../../replace-members.sh", import.meta.url));
  const limits = ["--max-payload-bytes=131072", "--max-lifetime-ms=600000"];
  const operators = spawn(script, [dir, ...limits], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(operators, "exit");
  const { value } = await createInterface(operators.stdout)[Symbol.asyncIterator]().next();
  if (value !== "replaced") throw new Error("the members were not replaced");
  for (const [member, pid] of started.pids.entries()) {
    process.kill(pid, "SIGKILL");
    const read = (name) => JSON.parse(readFileSync(join(dir, `new-${member}`, name), "utf8"));
    [started.pids[member], started.members[member]] = [read("pid"), read("entry.json").url];
  }
  return () => (operators.stdin.end(), exited);
}
