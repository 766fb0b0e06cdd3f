// Finding out how far the log has got, without relying on a feed's own member.

import type { Epochs } from "./epochs.js";
import { binary, type Json, open, readJson } from "./http.js";
import type { Members } from "./members.js";
import type { Header } from "./proof/header.js";
import { Scope, sleep } from "./time.js";

/** A feed asks one member for its newest header this often, each in turn. */
const POLL_EVERY_MS = 500;
const STATUS_TIMEOUT_MS = 3_000;
/** The longest that a feed's start waits for members that do not answer. */
const SURVEY_TIMEOUT_MS = 1_000;

/** The highest header that any member's status has shown with a valid certificate. */
export class Newest {
  header: Header | undefined;

  constructor(
    readonly epochs: Epochs,
    readonly members: Members,
  ) {}

  /** Keeps `header` up to date until `signal` aborts, if there is a second member to turn to. */
  poll(signal: AbortSignal): void {
    let { all, urls } = this.members;
    if (urls.length < 2 || signal.aborted) return;
    let turn = 0;
    const ask = () => {
      if (all !== this.members.all) ({ all, urls } = this.members);
      return this.#ask(urls[++turn % urls.length]!, STATUS_TIMEOUT_MS, signal);
    };
    const timer = setInterval(ask, POLL_EVERY_MS);
    // In Node, a feed that is no longer read must not keep the process running.
    timer.unref?.();
    signal.addEventListener("abort", () => clearInterval(timer), { once: true });
  }

  /** The highest certified height that f+1 members in sync show, so that an honest one is among them. */
  async survey(signal: AbortSignal): Promise<bigint | undefined> {
    const scope = new Scope(signal);
    let inSync = 0;
    const answers = this.members.urls.map(async (url) => {
      const isInSync = await this.#ask(url, SURVEY_TIMEOUT_MS, scope.signal);
      if (isInSync && ++inSync === this.members.weakQuorum) scope.close();
    });
    await Promise.all(answers);
    scope.close();
    return this.header?.height;
  }

  /** Whether the member showed a valid header, and said that it is in sync. */
  async #ask(url: string, timeoutMs: number, signal: AbortSignal): Promise<boolean> {
    const scope = new Scope(signal);
    void sleep(timeoutMs, scope.signal).then(scope.close);
    try {
      const status = await readJson(await open(url, "/v1/status", scope.signal));
      const claimed = binary(status.certified as Json, "certified_header");
      const { header } = await this.epochs.verifierOf(url).certifiedHeader(claimed);
      if (header.height > (this.header?.height ?? 0n)) this.header = header;
      return !status.refusing;
    } catch {
      return false;
    } finally {
      scope.close();
    }
  }
}
