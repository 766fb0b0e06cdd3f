# 231: A backlog was fetched too slowly

**How it showed.** Under `deep-backlog` there was no certificate for 13 s on links with no limit, where the bound is 1.6 s. The `buried-votes` attacks broke the bound at delays of 25 and 35 ms.

**Causes.** A holder had a window of 128 KiB whatever its speed (L7), so 64 MiB took one round trip for each bundle and honest holder. And missing blocks were asked for oldest first, though each answer brings a block's ancestors.

**Fix.** The newest missing block is asked for first. Once a committed item has been missing for a deadline, its first request may go to a peer that has up to a block's worth open, if that peer has been answering within half a deadline.
A Byzantine holder can thus sit on 2 MiB of requests once, for the quarter of a deadline after which others are asked too. It then counts as slow.

**Tests.** The first two of `testing/sim/tests/progress/fetching.rs`.

**Cost.** In a trial, the longest wait fell from 13.6 s to 1.3 with no limit, and from 3.0 to 0.9 at 1 Gbit/s. At 300 Mbit/s two runs were better and two worse, at worst 2.7 s for 1.7.

**What failed.** A wider window for copies, for slow peers, or before a deadline had passed, choked slow links.
