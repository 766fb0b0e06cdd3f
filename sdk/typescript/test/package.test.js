// Uses the SDK as a newcomer would: from its tarball, by the code in the guide.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { needsStandIn, startNetwork } from "./network.js";

const run = promisify(execFile);
const root = fileURLToPath(new URL("..", import.meta.url));

/** Unpacks the tarball and its runtime dependencies under `project`, with no registry. */
async function install(project) {
  // Packing would otherwise rebuild `dist` under the other tests.
  const pack = ["pack", "--ignore-scripts", "--silent", "--pack-destination", project];
  const { stdout: tarball } = await run("npm", pack, { cwd: root });
  const installed = join(project, "node_modules/@larkspur/sdk");
  mkdirSync(installed, { recursive: true });
  await run("tar", ["xzf", join(project, tarball.trim()), "--strip-components=1", "-C", installed]);
  const { packages } = JSON.parse(readFileSync(join(root, "package-lock.json")));
  for (const [path, { dev }] of Object.entries(packages)) {
    if (path && !dev && existsSync(join(root, path)))
      cpSync(join(root, path), join(project, path), { recursive: true });
  }
}

test("the guide's code runs against the packed SDK", needsStandIn, async (t) => {
  const network = await startNetwork();
  t.after(network.stop);
  await install(network.scratch);

  const guide = readFileSync(join(root, "../../docs/integrate/typescript.md"), "utf8");
  const code = [...guide.matchAll(/^```js\n(.*?)^```/gms)].map(([, block]) => block).join("\n");
  writeFileSync(join(network.scratch, "pay.mjs"), code);
  const env = { ...process.env, LARKSPUR_COMMITTEE: network.committeePath };
  const { stdout } = await run(process.execPath, ["pay.mjs"], { cwd: network.scratch, env });

  const [first] = /^```js\n(.*?)^```/ms.exec(guide).slice(1);
  assert.ok(first.split("\n").length < 30);
  writeFileSync(join(network.scratch, "pay.mjs"), first);
  const again = await run(process.execPath, ["pay.mjs"], { cwd: network.scratch, env });
  assert.match(again.stdout, /^paid at (\d+:\d+)\npaid at \1\nthe payment settled at \1\n$/);
  assert.ok(stdout.startsWith(again.stdout), "it paid again");

  const [, position] = /^confirmed at (\d+:\d+)$/m.exec(stdout);
  for (const line of [
    "offline: pay 5 to Bo at",
    "in a worker:",
    "found at",
    "feed:",
    "settled at",
  ]) {
    assert.ok(stdout.includes(`${line} ${position}`), `${line} is not in:\n${stdout}`);
  }
  assert.match(stdout, /^forced: settled at \d+:0$/m);
  assert.match(stdout, /^1000 bids confirmed$/m);
  assert.match(stdout, /^no conflict$/m);
});
