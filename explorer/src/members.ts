import type { Committee } from "@larkspur/sdk";

import { byId, element, say, whole } from "./page.js";
import type { Status } from "./status.js";

export class Members {
  readonly #items: HTMLElement[];

  constructor(readonly committee: Committee) {
    this.#items = committee.members.map(({ name, url }) =>
      element("li", {}, element("a", /^https?:\/\//.test(url) ? { href: url } : {}, name)),
    );
    byId("members").replaceChildren(...this.#items);
  }

  show({ member, leader, view, connected, certified }: Status): void {
    const up = connected && new Set([member, ...connected]);
    this.#items.forEach((item, number) => {
      // A follower does not know who is connected.
      const state = !up ? "" : !up.has(number) ? "down" : number === leader ? "leads" : "linked";
      item.className = certified?.signers.includes(number) ? `${state} signed` : state;
      item.title = `Member ${number}${state === "down" ? ": not connected" : ""}`;
    });
    const { epoch, members, quorum, copies } = this.committee;
    const notes = [
      up ? `${up.size} of ${members.length} up` : `${members.length} members`,
      `${quorum} make a quorum`,
    ];
    if (copies !== undefined) notes.push(`${copies} store each payload`);
    if (epoch > 1n) notes.unshift(`epoch ${epoch}`);
    if (leader !== undefined && view !== undefined) {
      notes.push(`${members[leader]?.name} leads view ${whole(view)}`);
    }
    say("members-note", notes.join(" · "));
  }
}
