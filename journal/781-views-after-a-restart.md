# 781: Views after a restart

**Problem.** A restarted member abstains for the rest of the view (R12), so for up to 10 s. If others failed meanwhile, the view could not commit, and everyone still waited for its deadline.

**Giving up such a view (T8).** [692](692-give-up-a-view-without-voters.md) inferred abstention from timeouts, and missed members that could not commit a fresh block. The members' protocol changes in this version anyway, so a complaint now says through which view
its sender abstains. That also removed the special timeout of that attempt. The others now give up the view while the member is still catching up.

**Handing over (E6).** The options differ in what Byzantine members can do by pretending to restart.

1. Hand over for anyone who says that it abstains. In a prototype, three attackers of ten then led for 92% of the time instead of 30%.
2. Give each member three short terms, and another in each rotation, with every member keeping the accounts. That prototype measured 41%. But its attacker told everyone. By our reading, one that tells only the leader has an account with each, and can end every honest term.
   Thirty short terms in a row would also be a whole rotation of 31 members.
3. **Go by the start nonce in the log. Chosen.** Everyone sees the same nonces, and no message is needed. The handover even comes before the member has caught up, as its fresh block bounds its abstention. One short term in ten rotations is enough for a rolling restart,
   and a member in a crash loop causes no more handovers. Every nonce restarts the wait, so that members whose accounts began at different times come to agree.

With `false-restarts`, which tells each leader alone, two attackers of seven ended two terms in 120 s. In the long run attackers can end one honest term in twenty. But they may spend f at once, and members forget the accounts when they restart.
A Byzantine leader can propose false nonces of honest members, which then wait for the end of the term as they used to.

**Numbers.** Ten real members on 16 idle cores, `continent`, 40,000 a second. These are the worst 5 s p50/p99 in ms of three runs each, in turn, before [780](780-quick-refusals-filled-slow-links-with-copies.md) and with all of 780 to 783.
In *swap*, f are killed 3 s after f others return. In *roll* all restart, 900 ms apart, and then f are killed. In *loop* f keep crashing.

| | before | after |
|---|---|---|
| swap | 725/2,130, 414/1,819, 246/1,884 | 163/224, 172/330, 160/268 |
| roll | 737/1,679, 557/1,745, 578/1,827 | 162/293, 164/328, 162/281 |
| loop | 175/305, 163/218, 170/223 | 162/232, 175/222, 166/258 |
| early certificates in those | 63 to 88% | 96 to 99% |

Each change alone, in the simulator: ten members, a light load, four seeds. A cell has the least, median and greatest p99 of the worst 5 s. Here *swap* leaves 2 s, and in *heels* the others crash 0.2 to 0.9 s after the first f return.

| | swap | heels | loop | early in loop, with 10 and with 31 |
|---|---|---|---|---|
| with 780 | 268, 623, 631 | 241, 600, 689 | 182, 196, 232 | 86% |
| and T8 | 188, 280, 292 | 191, 280, 287 | 176, 204, 214 | 86% |
| and E6 | 180, 260, 324 | 182, 281, 294 | 188, 202, 211 | 86%, 54% |
| and [held starts](782-hold-a-start-until-its-nonce-is-in-the-log.md) | 180, 322, 349 | 176, 304, 459 | 187, 198, 214 | 99%, 95% |

So T8 has all of that gain. E6 gains no latency that four seeds can show, and is kept because a restarted member is then ready at once. In the run of 459 ms the starts were over, the new leader was among those that crashed, and one voter waited 160 ms before it asked for a dead member's bundle.
Having no patience (L7) for silent members' bundles moved the mean of 24 seeds only from 280 to 272 ms, so we dropped it. With no restart at all, a crash of f members gives up to 448 ms in those seeds.

**With frequent blocks**, which came after all these numbers, three tests of restarts failed. Under load a member that had rejoined waited 750 ms for a dead member's bundle, so the rule for patience is in after all.
And a restarted member now often lacks a batch that it has signed. It wanted that before any link was up, and did not ask again for a second. It now asks once it hears a peer.
