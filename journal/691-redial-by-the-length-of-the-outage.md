# 691: Redial by the length of the outage

**Problem.** Each start stops early shares until the leader or a quorum has a link to that member (R13). The pause between attempts doubled from 25 to 400 ms, so it was 400 ms after
under a second, and every restart waited for it.

**Options.**

1. Never pause for over 50 ms. In a prototype on ten real members, of which three kept crashing, this raised the share of early certificates from 64% to 83%, and lowered the worst p99 from 326 to 297 ms.
   That prototype also cut terms short for restarted members. But a member that is gone for a day would be dialled, and its name looked up, twenty times a second by every peer.
2. Pause for a hundredth of the outage so far, between 25 and 400 ms. Chosen: it is at least as quick as option 1 for 5 s, and as cheap as before from 40 s on. An outage costs about 280 more attempts for each link.

**What f Byzantine members can do.** One that fails every handshake gets 40 attempts a second at first. It could already get about as many by accepting each link and dropping it.

**Test.** `a_peer_is_dialled_often_while_it_may_be_restarting_and_seldom_later`. The simulator does not model dialling.
