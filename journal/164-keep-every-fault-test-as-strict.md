# Keep every fault test as strict

## The problem

The new liveness design and the token bucket ([journal 161](161-one-token-bucket-for-each-peer.md)) changed, replaced or removed many fault tests.
A test may be replaced only by one as strict, so someone who wrote none of those changes compared each with the one before.

## The verdicts

| test | as strict? | what we did |
|---|---|---|
| `an_hour_of_quiet_buys_no_greater_flood` | No: 27 MiB, for 18. | 18 again. The capacity is a lane and 8 MiB, and the second lane is lent only after a link is replaced. |
| `a_peer_that_asks_for_too_much...` | No: 53 MiB, for 13. | 13 again. Serving has its own bucket. |
| `ten_peers_that_ask_for_the_most...` | No: it allowed eleven peers 143 MiB a second, for 70. | The old ratio again. Those who are being served share 64 MiB a second. |
| `a_quorum_is_always_read...` | No: its successor had a debt of 2 MiB, for up to 283. Repaying 283 MiB takes 100 s, and with f members down nothing is confirmed meanwhile. | The rule and the test are back. A new story checks what clients see, and a planted bug checks the story. |
| `a_flooder_that_keeps_making_new_links...` | No: its successor made no links. | Back, with the same range. A link's own cost counts as read. |
| The liveness bound | No: wider where D may be below T, with a backoff, or if transactions expire. | A run must keep to both bounds. The old one does not apply to limited links, which it never modelled. |
| What seeds draw | No: three attacks on skipping and one kind of message had changed the draws of ordinary seeds. | Only seeds from 2,000,000,000 on draw them, and the suite now runs 1,000 of those. |
| `message-spam` | No: it had to send one more lane to be throttled. | The old amount again. |
| `checking.rs` | Stricter for each block, but no longer that every checker of each lane took part. | That is required again. |
| `a_slow_leader_alone_does_not_narrow_the_window` | No: it had no upper limit, and its lower one had fallen from 44 MiB. | At least 44 MiB, and exactly the open size once the leader is fast again. |
| `the_first_block_after_a_tc_waits_for_its_pace` | Yes, but it needs one more fault to get 40 TCs. | It plays the old scenario too. |
| The window's fluid model | Yes. It has the same limits, more capacities, and a queue that is reported late. | |
| The pool's tests, `a_vote_passes_bulk_messages...`, `a_lane_that_fills_every_block...` | Yes. Only their set-up follows the new messages. | |
| The other attackers, the model and the fuzzer's oracle | Yes. Relaying and complaints of slowness are gone, and attackers use acknowledgements in their place. | |

The tests that earlier changes had eased or deleted are all back with their old numbers: 700 ms in admission, a capacity of 60, 25 µs for a flood at one member,
slow leaders at the peak load, two finds of the search, framing after a failed view, the idle leader, and members that die before their turn.
The light client beside large payloads was there only as a newcomer, and now returns as well.

## One test failed

`more_than_a_block_can_hold_is_confirmed_although_the_leader_dies` failed once a leader could have 16 blocks in flight, as its stall no longer caused a backlog.
We had guessed that 8 capped the committee's rate. On 31 machines 16 confirmed no more, so it is 8 again, and the test is unchanged.

## The options for the bucket

With one bucket, a peer with a full lane must still be served, and one that has been served must still be able to send a full lane. That takes a capacity of two lanes,
so we could keep either the single bucket or the old limits. We kept the limits.

Journal 161 dropped the quorum rule because one absent member lets one of f flooders be read. That is f+1 faults, and the alternative is then to have no quorum.

Neither change has been measured on 31 machines. A member that catches up is served 13 MiB at once by each source, where it was 53, but then up to 64 MiB a second, where it was 11.
