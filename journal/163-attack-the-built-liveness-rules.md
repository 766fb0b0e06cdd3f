# Attack the liveness rules as built

## The problem

[The proof](../docs/spec/liveness.md) is about the rules, and the attackers that tested them were written with it. A reader who had
written none of the code read it for ways around the proof, and wrote new attackers. All figures are from the simulator.

## What did harm

**A QC that comes late (`late-handover`).** A Byzantine leader lets f+1 honest members vote for its last block, and hides the QC. The next leader proposes
early (E3), is given a TC, and proposes afresh. One voter is shown the QC at that moment, votes for the early blocks, and can then vote for no others.
With four members, every attacker's view took the next honest one with it. The backoff grew in each rotation, and the run broke Theorem 2's bound in view 23.

1. *Delete early proposals.* That stopped the attack, but left 97 ms between two blocks at a handover, where a test allows 50.
2. *Keep the two chains apart.* A voter that entered the view by a TC takes early blocks only when the leader extends them. A voter that entered by the QC shows it
   to the leader (T1), so a leader that has a TC and early blocks waits a quarter of the deadline for it. **Chosen.** It costs that wait only when a last block fails.

Afterwards, 48 runs of a minute showed the QC to any honest member, from 40 ms before the TC to 240 ms after it. None cost an honest leader its view.

**Available bundles that look optimistic (`leader-serves`).** Attackers give large bundles to the leader and f other honest members, and acknowledge them to the leader
alone. It finds them available, so 1 MiB does not bound them. The other voters saw only f holders beside the leader, and so asked it for everything (L7). With 19 members at
1 Gbit/s it served about 130 MB in 1.5 s, and all three honest leaders lost their views. A voter now leaves only 1 MiB to the leader at a time, and asks the other holders for the rest. None is then replaced.

**A round that a leader may not absorb yet.** Seed 1026 broke the bound with no attack on rounds. A round is due as soon as it comes, but B3 kept a leader from absorbing it until its own
clock reached the close. So nine honest leaders whose clocks were behind by more than the deadline lost their views. A leader now moves log time up to the close, by at most 1 s, and none does.

**A handover that is never committed (`hidden-qc`).** An existing test failed once these fixes had shifted its timing. The next leader saw the last block's QC, but most voters
had timed out first, so they sent no order votes. The leader was idle, and waited half a deadline before it proposed again (E5), while for the others a commit was already due.
That contradicts step 4 of the proof. A leader that inherits an uncommitted block now proposes at once. This fix has not been attacked.

## What is still open

Both were fixed later, in [170](170-a-window-for-each-source-and-paced-lanes.md).

- If the attackers also claim to hold those bundles (`leader-serves,abstain,false-complaints`), voters try them one by one, as under `halves`. That replaced three honest leaders of 19 in 8 s, with the second fix or without.
- **False demand.** Bundles that can never be acknowledged count as a lane's demand, so f honest members can be made to allow honest lanes less than the others do. With 13 members and 150,000
  transactions a second in one lane, the median went from 228 to 762 ms, and a tenth were not confirmed. We expected it to depose leaders too, as a member's own bundle is due without reports (L5).
  It did not in any run, with 13 to 31 members: the lane's limit seems to keep the wait just under the deadline.

## What only reading covered

No attacker was written for these.

- Relayed commits (V9) and skips (V1, V3) are safe: a committed block lies on its own view's chain of QCs, even if a later view committed it.
- No name, cursor, load or `queue_ms` was found to reach a panic or unbounded memory. Loads are 32 bits on the wire, and lanes are checked before they index anything.
- The last incarnation, a sequence that overflows, equivocation and the bar for forgers can stop only the attacker's own lane.
- A tally counts against whoever named it first, even after that member restarts. So a Byzantine lane can make others drop that member's first acknowledgement of its bundles, until it is repeated (L4).
- A member's bundle from before a restart can be due at that member alone. The proof's last section now says so.
