// One scenario of the SDK benchmark, in one process. sdk/bench.py runs it, and explains the scenarios.
// Usage: node bench.js COMMITTEE_FILE SCENARIO SECONDS RATE PROOFS_FILE

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createHistogram, monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Committee, Order, Sender, Verifier, Wallet } from "@larkspur/sdk";

const [committeePath, scenario, secondsText, rateText, proofsPath] = process.argv.slice(2);
const [seconds, rate] = [Number(secondsText), Number(rateText)];
const committee = Committee.parse(readFileSync(committeePath, "utf8"));
const client = new Client(committee);
const sender = new Sender();
const payload = randomBytes(256);
const sign = () => sender.sign(committee, payload);
const signMany = (_, count) => Array.from({ length: count }, sign);
const signInWorkers = (_, count) => sender.signAll(committee, Array(count).fill(payload));
const [CHUNK, CHUNKS_AHEAD] = [100, 16];
const total = seconds * rate;

/** Runs `work`, which returns how many transactions it handled, and says what that took. */
async function measure(work) {
  const latency = createHistogram();
  const loopDelay = monitorEventLoopDelay({ resolution: 1 });
  loopDelay.enable();
  const [startMs, startCpu] = [performance.now(), process.cpuUsage()];
  const count = await work((ms) => latency.record(Math.max(Math.round(ms), 1)));
  const [elapsedMs, { user, system }] = [performance.now() - startMs, process.cpuUsage(startCpu)];
  const loopMs = [loopDelay.percentile(99), loopDelay.max].map((ns) => Math.round(ns / 1e6));
  return {
    per_s: Math.round((count / elapsedMs) * 1000),
    cpu_us: Math.round((user + system) / count),
    ...(latency.count > 0 && { ms: [latency.percentile(50), latency.percentile(99)] }),
    ...(loopDelay.count > 0 && { loop_ms: loopMs }),
  };
}

/**
 * Submits `total` transactions: each when it is due, or else as fast as the client takes them.
 * `make(first, count)` gives the next few. It is asked for them while earlier ones are submitted.
 */
async function submitAll(make, { paced = false, keep = () => {} } = {}) {
  await client.submit(sign()); // Connects.
  let failed = 0;
  const report = await measure(async (recordLatency) => {
    const { promise: done, resolve } = withResolvers();
    const startMs = performance.now();
    const dueMs = (number) => startMs + (number / rate) * 1000;
    let [submitted, ended] = [0, 0];
    const submit = async (transactions) => {
      for (const transaction of transactions) {
        const number = submitted++;
        await client.ready();
        client.submit(transaction).then(({ status, preconfirmation }) => {
          if (status === "confirmed") keep(preconfirmation);
          else failed += 1;
          if (paced) recordLatency(performance.now() - dueMs(number));
          if (++ended === total) resolve();
        });
      }
    };
    const steps = [Promise.resolve()];
    for (let first = 0; first < total; first += CHUNK) {
      while (paced && performance.now() < dueMs(first + CHUNK)) await sleep(1);
      const made = make(first, Math.min(CHUNK, total - first));
      steps.push(
        steps
          .at(-1)
          .then(() => made)
          .then(submit),
      );
      if (steps.length > CHUNKS_AHEAD) await steps.shift();
    }
    await done;
    return total - failed;
  });
  return { ...report, failed };
}

function withResolvers() {
  let resolve;
  return { promise: new Promise((settle) => (resolve = settle)), resolve };
}

async function follow(fromHeight) {
  const feed = client.follow({ fromHeight });
  await feed.next(); // Connects.
  return measure(async (recordLatency) => {
    const endMs = Date.now() + seconds * 1000;
    let count = 0;
    for await (const { header, entries } of feed) {
      if (!header) continue;
      count += entries.length;
      const lagMs = Date.now() - Number(header.logTimeMs);
      if (!fromHeight) recordLatency(lagMs);
      if (Date.now() >= endMs || (fromHeight && lagMs < 1000)) return count;
    }
  });
}

async function payOrders(callers) {
  const fields = { network: committee.network, sender: sender.publicKey, payload };
  const [wallet, deadlineMs] = [new Wallet(client, sender), Date.now() + 240_000];
  const save = (_, number) => new Order({ ...fields, name: `${number}`, deadlineMs }).bytes;
  const saved = Array.from({ length: total }, save);
  let paid = 0;
  const payInTurn = async () => {
    while (saved.length > 0)
      if ((await wallet.pay(Order.decode(saved.pop()))).status === "paid") paid++;
  };
  await client.submit(sign()); // Connects.
  const report = await measure(
    async () => (await Promise.all(Array.from({ length: callers }, payInTurn)), paid),
  );
  return { ...report, failed: total - paid };
}

const SCENARIOS = {
  sign: () =>
    measure(() => {
      for (let number = 0; number < total; number++) sign();
      return total;
    }),

  paced: () => submitAll(signInWorkers, { paced: true }),

  single: () => submitAll(signMany),

  bulk: () => submitAll(signInWorkers),

  presigned() {
    const transactions = signMany(0, total);
    return submitAll((first, count) => transactions.slice(first, first + count));
  },

  async http_stream() {
    const stream = new Client(committee, { httpOnly: true }).stream(sender);
    await stream.submit(stream.sign(payload)); // Connects.
    const submitInTurn = async () => {
      for (; left-- > 0;)
        if ((await stream.submit(stream.sign(payload))).status === "confirmed") confirmed++;
    };
    let [left, confirmed] = [total, 0];
    const report = await measure(
      async () => (await Promise.all(Array.from({ length: 2_000 }, submitInTurn)), confirmed),
    );
    return { ...report, failed: total - confirmed };
  },

  orders: () => payOrders(2_000),

  backlog: () => payOrders(total),

  // Copies stand for transactions that someone else signed, whose signatures the client checks.
  async relay() {
    const transactions = Array.from({ length: total }, () => ({ ...sign() }));
    const proofs = [];
    const report = await submitAll((first, count) => transactions.slice(first, first + count), {
      keep: ({ bytes }) => proofs.push(bytes),
    });
    const framed = proofs.flatMap((bytes) => [
      Buffer.from(Uint32Array.of(bytes.length).buffer),
      bytes,
    ]);
    writeFileSync(proofsPath, Buffer.concat(framed));
    return report;
  },

  verify() {
    const file = readFileSync(proofsPath);
    const verifier = new Verifier(committee);
    let [at, count] = [0, 0];
    const verifyInTurn = async () => {
      for (; at < file.length; count++) {
        const start = at + 4;
        await verifier.preconfirmation(file.subarray(start, (at = start + file.readUInt32LE(at))));
      }
    };
    return measure(async () => {
      await Promise.all(Array.from({ length: 1024 }, verifyInTurn));
      return count;
    });
  },

  follow: () => follow(undefined),

  catch_up: () => follow(1n),
};

console.log(JSON.stringify(await SCENARIOS[scenario]()));
