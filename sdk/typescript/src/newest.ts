// Finding out how far the log has got, without relying on a feed's own member.

import type { Epochs } from "./epochs.js";
import { binary, type Json, open, readJson } from "./http.js";
import type { Members } from "./members.js";
import type { Header } from "./proof/header.js";
import { Scope, sleep } from "./time.js";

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

  /** The height of the header that one member proves, or 0. It never rejects. */
  async poll(url: string, signal: AbortSignal): Promise<bigint> {
    return (await this.#ask(url, STATUS_TIMEOUT_MS, signal))?.height ?? 0n;
  }

  /** The highest certified height that f+1 members in sync show, so that an honest one is among them. */
  async survey(signal: AbortSignal): Promise<bigint | undefined> {
    const scope = new Scope(signal);
    let inSync = 0;
    const answers = this.members.urls.map(async (url) => {
      const shown = await this.#ask(url, SURVEY_TIMEOUT_MS, scope.signal);
      if (shown?.isInSync && ++inSync === this.members.weakQuorum) scope.close();
    });
    await Promise.all(answers);
    scope.close();
    return this.header?.height;
  }

  /** What the member showed, if its header is valid. */
  async #ask(
    url: string,
    timeoutMs: number,
    signal: AbortSignal,
  ): Promise<{ height: bigint; isInSync: boolean } | undefined> {
    const scope = new Scope(signal);
    void sleep(timeoutMs, scope.signal).then(scope.close);
    try {
      const status = await readJson(await open(url, "/v1/status", scope.signal));
      const claimed = binary(status.certified as Json, "certified_header");
      const { header } = await this.epochs.verifierOf(url).certifiedHeader(claimed);
      if (header.height > (this.header?.height ?? 0n)) this.header = header;
      return { height: header.height, isInSync: !status.refusing };
    } catch {
      return undefined;
    } finally {
      scope.close();
    }
  }
}
