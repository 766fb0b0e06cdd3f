# 1888. A complete feed of chosen senders is the whole feed

A follower can leave an entry out of that feed ([1418](1418-two-wrong-answers-that-stay.md)). We built one fix, in Rust, and removed it.

**The attempt.** In "client: try picking chosen senders out of whole batches", the client takes no excerpt on trust, and picks the entries out itself. `known_issue_a_follower_can_leave_an_entry_out_of_a_feed_of_chosen_senders` then no longer failed.
That commit has the measurement, of a batch of 1,280 small transactions, which is 32 ms at 40,000 a second:

| | for each batch | a second |
|---|---|---|
| An empty excerpt | 394 bytes | 12 KB |
| The whole batch | 175,765 bytes, and 0.6 ms | 5.5 MB |

That is 446 times as much, or 44 Mbit/s. A reader on a narrower link, which works today, would fall behind for good. It is also what `follow` already offers.

**Not built.**

| option | why not |
|---|---|
| Have f+1 members count the entries ([1740](1740-a-second-review-of-what-we-called-impossible.md)) | It is sound, but takes a new call that every reader makes of 11 of 31 members, whom followers exist to spare. They also cannot count what they have pruned, so a reader that catches up would need whole batches anyway. |
| Send each other entry's id and signature, which the client finds not to verify under a chosen key | That is 104 of those 137 bytes, and a signature check for each entry and sender. |
| Compare a sample of whole batches | It would miss the single omission that matters. |
| A tree by sender in each checkpoint | It is the only proof that stays small, and is a change of protocol. |
