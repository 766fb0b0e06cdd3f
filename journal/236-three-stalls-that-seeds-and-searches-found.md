# 236: Three stalls that seeds and searches found

The reviews of safety and of liveness found these with the unchanged simulator. Each was a known issue, and its test in `testing/sim/tests/progress/found.rs` now passes with all 21 seeds.

**A leader that piles up blocks.** It kept 48 blocks from committing at one member, which led next. That member's first commit put over 64 records in the queue for its disk, so it said that
it could not lead (T7), and was replaced at once, though the sync took 2 ms. A backlog now counts only behind a sync that has taken `silence_ms`.
*Cost:* a member whose disk hangs under a heavy load may say so up to 300 ms later.

**Certificates that only an attacker has.** With one member restarting and the attacker keeping its shares, only the attacker could complete certificates. It showed them to the restarted member. Honest peers
lacked those batches, so the attacker was asked for them and wasted its second (R10). Catching up had then taken over a second, so the member asked a quorum again (R5), and so on for ever.
It now votes once it has reached its first target, if it is within 48 heights of the highest QC, and its shares end the attack. It still asks again before it answers clients.
*What failed:* showing the certificate to each peer that lacks its batch. Nine of the 21 seeds still broke the bound, as such a peer waits 300 ms before it takes a voucher (C4).
*Cost:* none that we know of.

**Seed 7005625, with 564 blocks in memory.** A member that fell behind stopped fetching, but kept its list of missing blocks. The leader had sent it 200 false blocks, and then sent the true ones, which it kept because they
were on that list. It now forgets the list while it catches up (R8). *Cost:* none.
