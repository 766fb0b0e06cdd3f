// Starts all that the story needs on this machine: a committee, a follower, and the shop's copy of
// the payments application, which reads from that follower.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

const larkspur =
  process.env.LARKSPUR_BIN ?? join(import.meta.dirname, "../../target/release/larkspur");
const payments = `${larkspur}-payments`;

/** `issuer` is the public key that may deposit. */
export async function startLocalNetwork(issuer) {
  for (const binary of [larkspur, payments].filter((binary) => !existsSync(binary))) {
    throw new Error(
      `${binary} is missing. Run \`cargo build --release\` in the repository's root.`,
    );
  }
  const dir = mkdtempSync(join(tmpdir(), "larkspur-checkout-"));
  const children = [];

  /** Each program prints one line of JSON once it is serving. */
  async function start(binary, ...flags) {
    const child = spawn(binary, flags, { cwd: dir });
    children.push({ child, exited: once(child, "close") });
    let log = "";
    child.stderr.on("data", (text) => (log += text));
    for await (const line of createInterface(child.stdout)) return JSON.parse(line);
    await children.at(-1).exited;
    throw new Error(`${binary} ${flags[0]} did not start:\n${log}`);
  }

  async function stop() {
    for (const { child, exited } of children.reverse()) {
      child.kill("SIGINT");
      await exited;
    }
    rmSync(dir, { recursive: true, force: true });
  }

  try {
    const dev = await start(larkspur, "dev", "--json", "--base-port=0", "--round-seconds=1");
    const committee = join(dir, "larkspur-dev/committee.json");
    const flags = [`--committee=${committee}`, "--listen=127.0.0.1:0"];
    const follower = await start(larkspur, "follower", "--json", ...flags);
    flags.push(`--follower=${follower.url}`, `--issuer=${issuer}`);
    const application = await start(payments, "run", ...flags);
    const signalMembers = (signal) => dev.pids.forEach((pid) => process.kill(pid, signal));
    return {
      dir,
      committeeFile: readFileSync(committee, "utf8"),
      paymentsUrl: application.url,
      freezeCommittee: () => signalMembers("SIGSTOP"),
      resumeCommittee: () => signalMembers("SIGCONT"),
      stop,
    };
  } catch (error) {
    await stop();
    throw error;
  }
}
