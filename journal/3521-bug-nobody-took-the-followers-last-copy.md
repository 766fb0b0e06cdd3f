# 3521. Bug: nobody took the last copy of a batch from the follower

**Seen.** An independent tester stopped the watcher on Ethereum, and cut the end off every member's log. The follower at the ledger's URL had those batches, but they never settled, and nothing was confirmed again.

**Cause.** Members and watchers asked that follower only by `Ledger.Read`, which gives settled batches. The stand-in holds what is posted. A contract holds nothing.

**Fix.** A `Read` with `larkspur-unsettled` also gets the follower's certified batches (U8). Members always ask in that way, and watchers and followers once the members have been silent for 10 s. An archive's writer still asks for settled batches only, as it trusts the ledger not to have the losing side of a fork.

**What failed.** The first version started a watcher's 10 s again at every final round, and the test's rounds take a second. So it never asked. The wait for an archive had the same flaw, and both now outlast rounds.
It also read the follower's answer to its end. An independent tester had a follower send one true batch every 20 s, which kept the watcher from the members for good. A limit for each batch would only set the pace of that attack, so the whole turn now ends after 10 s.

**What is left.** A watcher with an empty disk cannot begin while the members are silent, as it asks them where its log must start (X13).

**Cost.** While the members are silent, a watcher reads from the follower for only half of the time. There is one new item of metadata, which an older follower ignores. So upgrade that follower too.

**Tests.** `members_that_have_all_lost_a_batch_take_it_from_the_follower`, `a_watcher_posts_what_only_the_follower_has`, `a_watcher_goes_back_to_the_members_while_the_follower_trickles_batches`.
