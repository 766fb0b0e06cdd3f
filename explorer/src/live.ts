// The live column. It polls, and does not follow the feed: one certificate a second is checked,
// however many batches there are, and a page that is left open holds none of the server's feeds.

import { type Client, type Preconfirmation, ProofError } from "@larkspur/sdk";

import { Forced } from "./forced.js";
import { Heads } from "./heads.js";
import { Members } from "./members.js";
import { Rates } from "./rates.js";
import { byId, say, type Tone } from "./page.js";
import { fetchStatus, type Status } from "./status.js";

const POLL_MS = 1_000;
/** A follower takes no transactions, and has no connections to members to show. */
const MEMBER_ONLY = ["latency", "test", "links"];

/** Keeps the column up to date until `signal` aborts. */
export async function watch(
  client: Client,
  onPick: (entry: Preconfirmation) => void,
  signal: AbortSignal,
): Promise<void> {
  const rates = new Rates();
  let members = new Members(client.committee);
  const [heads, forced] = [new Heads(client), new Forced(client, onPick)];

  const refresh = async () => {
    const status = await fetchStatus(client);
    await Promise.all([heads.prepare(status), forced.prepare(status)]);
    if (signal.aborted) return;
    if (members.committee !== client.committee) members = new Members(client.committee);
    [rates, members, heads, forced].forEach((panel) => panel.show(status));
    for (const id of MEMBER_ONLY) byId(id).hidden = status.member === undefined;
    showHealth(...healthOf(client, status));
  };
  const fail = (error: unknown) => {
    if (signal.aborted) return;
    rates.show(undefined);
    showHealth(
      error instanceof ProofError
        ? `This server's log does not verify: ${error.message}`
        : "No answer from this server",
      "bad",
    );
  };

  while (!signal.aborted) {
    const due = new Promise((resolve) => setTimeout(resolve, POLL_MS));
    if (document.hidden) rates.show(undefined);
    else await refresh().catch(fail);
    await due;
  }
}

function healthOf({ committee }: Client, { member, refusing }: Status): [string, Tone] {
  if (member === undefined) {
    if (!refusing) return ["Live from a follower", "good"];
    if (refusing.code === "fork") return ["This follower has evidence of a fork", "bad"];
    return [`This follower is not in sync: ${refusing.code.replaceAll("_", " ")}`, "warn"];
  }
  const name = committee.members[member]?.name;
  if (!refusing) return [`Live from ${name}`, "good"];
  return [`${name} takes no transactions: ${refusing.code.replaceAll("_", " ")}`, "warn"];
}

function showHealth(text: string, tone: Tone): void {
  say("health", text, tone);
  byId("live").classList.toggle("stale", tone === "bad");
}
