// The page as the binary serves it, in headless Chromium, against a real committee.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Client, Committee, Ledger, Sender } from "@larkspur/sdk";
import { chromium } from "playwright-core";

import { keyVectors } from "../sdk/typescript/test/epoch-vectors.js";
import { startNetwork } from "../sdk/typescript/test/network.js";
import { vector, vectors } from "../sdk/typescript/test/vectors.js";

const browser = await chromium.launch({
  executablePath:
    process.env.CHROMIUM_BIN ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
});
after(() => browser.close());
const network = await startNetwork();
after(network.stop);

const [url] = network.members;
const committee = Committee.parse(network.committeeText);
const sender = new Sender();
const client = new Client(committee, { memberUrls: [url] });
const ledger = new Ledger(committee);
const MARKUP = "<img src=x onerror=alert(1)> pay 5 to Bo";
const { preconfirmation } = await client.submit(sender.sign(committee, MARKUP));

/** Opens the page. The test fails if its script throws, breaks the policy, or calls elsewhere. */
async function open(t, { server = url, ...options } = {}) {
  const page = await browser.newPage(options);
  const faults = [];
  page.on("pageerror", (error) => faults.push(error));
  page.on(
    "console",
    (line) => line.text().includes("Content Security") && faults.push(line.text()),
  );
  const allowed = (url) => [server, committee.ledger.url].some((at) => url.startsWith(`${at}/`));
  page.on("request", (request) => allowed(request.url()) || faults.push(request.url()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(server);
  await shows(page, "#health", server === url ? "Live from member-0" : "Live from a follower");
  return page;
}

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();
const choose = (page, selector, bytes) =>
  page.setInputFiles(selector, { name: "file", mimeType: "", buffer: Buffer.from(bytes) });

async function drop(page, bytes) {
  const dataTransfer = await page.evaluateHandle(
    (bytes) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([new Uint8Array(bytes)], "payment.lkpc"));
      return transfer;
    },
    [...bytes],
  );
  await page.dispatchEvent("#drop", "drop", { dataTransfer });
}

/** The page samples once a second, so it may miss any one thing that happens. */
async function repeatUntil(act, seen) {
  let over = false;
  const end = () => (over = true);
  seen.then(end, end);
  while (!over) await Promise.all([act(), setTimeout(20)]);
  await seen;
}

const refuse = (status, code) => (route) =>
  route.fulfill({ status, headers: { "access-control-allow-origin": "*" }, json: { code } });

async function find(page, key) {
  await page.fill("#key", `${key}`);
  await page.press("#key", "Enter");
}

test("the binary serves the committed script, and forbids all from outside", async () => {
  const response = await fetch(`${url}/explorer.js`);
  const current =
    (await response.text()) === readFileSync(new URL("dist/explorer.js", import.meta.url), "utf8");
  assert.ok(current, "the binary is older than the bundle: build it again");
  const policy = (await fetch(url)).headers.get("content-security-policy");
  const own = policy.replace(`connect-src 'self' ${committee.ledger.url};`, "connect-src 'self';");
  assert.match(own, /^default-src 'none'(; [a-z-]+ '(self|none)')+$/);
  assert.match(
    await (await fetch(`${url}/licences.txt`)).text(),
    /@noble\/curves.*MIT.*@noble\/hashes.*MIT/s,
  );
});

test("it shows the members, the heads, the gap, the rate and the latency", async (t) => {
  const page = await open(t);
  await shows(page, "#members-note", "4 of 4 up");
  assert.equal(await page.locator("#members .leads").count(), 1);
  assert.equal((await page.textContent("#fingerprint")).replaceAll(" ", ""), committee.fingerprint);

  const submit = () => client.submit(sender.sign(committee, "load"));
  for (const id of [
    "rate",
    "latency-p50",
    "latency-p99",
    "gap",
    "certified-head",
    "settled-head",
  ]) {
    await repeatUntil(submit, shows(page, `#${id}`, /^[1-9]/));
  }
});

test("it looks up by id and by position, and shows a payload only as text", async (t) => {
  const page = await open(t);
  await page.route(`${committee.ledger.url}/**`, refuse(404, "not_found"));
  for (const key of [preconfirmation.id, preconfirmation.position]) {
    await find(page, "999999:0");
    await shows(page, "#found", "knows of nothing there");
    await find(page, key);
    await shows(page, "#found h3", `Pre-confirmed at ${preconfirmation.position}`);
    await shows(page, "#found", MARKUP);
  }
  await find(page, "../status");
  await shows(page, "#found", "Give an id");
});

test("it asks the ledger, so a payment is settled even where it is pruned", async (t) => {
  const page = await open(t);
  const { id, position } = await ledger.waitSettled(preconfirmation.id);
  await find(page, id);
  await shows(page, "#found h3", `Settled at ${position}`);
  await shows(page, "#found", MARKUP);

  await page.route(`${url}/v1/positions/*`, refuse(410, "pruned"));
  await find(page, position);
  await shows(page, "#found", "Not on this server");
  await shows(page, "#found .good", `Settled at ${position}`);
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#found a")]);
  await page.setInputFiles("#proof-file", await download.path());
  await shows(page, "#verified", `Settled at ${position}`);

  await page.route(`${committee.ledger.url}/**`, (route) => route.abort());
  await find(page, id);
  await shows(page, "#found h3", `Pre-confirmed at ${position}`);
  await shows(page, "#found", "No answer");
});

test("each member has the colour that the legend gives its state", async (t) => {
  const page = await open(t);
  await shows(page, "#members-note", "4 of 4 up");
  const [legend, members] = await page.evaluate(() =>
    ["#links .key:not(.down)", "#members a"].map((selector) =>
      [...document.querySelectorAll(selector)].map(
        (each) => getComputedStyle(each, "::before").backgroundColor,
      ),
    ),
  );
  const [leader, connected] = legend;
  assert.deepEqual(members.sort(), [leader, connected, connected, connected].sort());
});

test("a follower serves it too, without the parts that need a member", async (t) => {
  const page = await open(t, { server: await network.startFollower() });
  await shows(page, "#members-note", "4 members");
  await find(page, preconfirmation.id);
  await shows(page, "#found", MARKUP);
  assert.equal(await page.isVisible("#try"), false);
  assert.equal(await page.isVisible("#latency"), false);
});

test("a test transaction's proof can be saved, and then verifies", async (t) => {
  const page = await open(t);
  await page.click("#try");
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#found a")]);
  await page.setInputFiles("#proof-file", await download.path());
  await shows(page, "#verified", "Hello from the explorer");
});

test("a dropped file is verified with no network, and a changed one is rejected", async (t) => {
  const page = await open(t);
  await page.context().setOffline(true);
  await shows(page, "#health", "No answer");
  const { bytes, position } = preconfirmation;
  await drop(page, bytes);
  await shows(page, "#verified .good", `Pre-confirmed at ${position}`);
  await drop(page, bytes.with(38, bytes[38] ^ 1));
  await shows(page, "#verified .bad", "the committee's signature does not verify");
});

test("the reader's own committee file overrules the member's", async (t) => {
  const page = await open(t);
  await drop(page, preconfirmation.bytes);
  await shows(page, "#verified .good", "Pre-confirmed");
  await choose(page, "#committee-file", JSON.stringify(vectors.committees.of_4));
  await shows(page, "#trust", "does not serve that committee");
  await shows(page, "#verified .bad", "another network");
  await shows(page, "#health", "does not verify");

  for (const [section, name, verdict] of [
    ["forced_receipts", "plain", "will settle at 1:2 or earlier"],
    ["forced_proofs", "the first slot", "final at 1:0 or earlier"],
    ["settlement_proofs", "in a later round", "Settled at 0:3"],
    ["evidence", "another parent", "broken chain"],
    ["preconfirmations", "early", "Early"],
    ["evidence", "early, against a later view's final", "naming them takes an opening"],
    ["evidence", "opened by a TC that drops it", "member-0, member-2"],
  ]) {
    await drop(page, vector(section, name));
    await shows(page, "#verified", verdict);
  }

  await choose(page, "#committee-file", "{}");
  await shows(page, "#trust", "cannot be used");
  await choose(page, "#committee-file", network.committeeText);
  await shows(page, "#trust.good", "the same committee");
  await shows(page, "#health", "Live");
});

test("a file that names an ML-DSA key takes a re-anchored proof, and no older one", async (t) => {
  const page = await open(t);
  await choose(page, "#committee-file", JSON.stringify(keyVectors.verifiers.keys_3.committee));
  await shows(page, "#trust", "does not serve that committee");
  for (const [name, verdict] of [
    ["the same once it is re-anchored", "Settled at 0:0"],
    ["an old one", "a key that the ledger has retired"],
  ]) {
    const { hex } = keyVectors.settlement_proofs.find((it) => it.name === name);
    await drop(page, Buffer.from(hex, "hex"));
    await shows(page, "#verified", verdict);
  }
});

test("it verifies a certificate of ML-DSA, and refuses one by the old keys", async (t) => {
  const page = await open(t);
  await choose(page, "#committee-file", JSON.stringify(keyVectors.verifiers.schemes_2.committee));
  await shows(page, "#trust", "does not serve that committee");
  for (const [name, verdict] of [
    ["ML-DSA, final", "0:1"],
    ["the old keys, in the new epoch", "signature does not verify"],
  ]) {
    const { hex } = keyVectors.preconfirmations.find((it) => it.name === name);
    await drop(page, Buffer.from(hex, "hex"));
    await shows(page, "#verified", verdict);
  }
});

test("a forced entry is listed, and fits a phone's screen", async (t) => {
  const page = await open(t, { viewport: { width: 360, height: 740 } });
  const forced = sender.sign(committee, "withdraw ".repeat(30), { ledgerOnly: true });
  const { position } = await ledger.force(forced);
  await ledger.waitSettled(forced.id);
  await page.locator("#forced li", { hasText: "withdraw" }).getByRole("button").click();
  await shows(page, "#found h3", `Settled at ${position}`);
  await shows(page, "#found", ", forced");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

test("an ordered transaction shows its own payload, and the id that it follows", async (t) => {
  const first = sender.sign(committee, "buy");
  const ordered = sender.sign(committee, "cancel", { after: first.id });
  await client.submit(first);
  const page = await open(t);
  await drop(page, (await client.submit(ordered)).preconfirmation.bytes);
  await shows(page, "dd", /^\W?cancel\W?$/);
  await shows(page, 'dt:has-text("Follows") + dd', first.id);
});

test("it shows a member's death, a stalled committee, and what is settled ahead", async (t) => {
  const page = await open(t);
  network.kill(3);
  await shows(page, "#members .down", "member-3");
  network.kill(2);
  await shows(page, "#health", "takes no transactions: stalled");
  const force = () => ledger.force(sender.sign(committee, "get me out"));
  await repeatUntil(force, shows(page, "#ahead", /seen [1-9].* settle ahead/));
});
