# Every reader compares its own digests with the ledger's round

## The problem

Two readers could give results that the ledger had rejected. Each case needs more than f faulty members.

- A restarted runner knew only its last header. To learn whether that was on the settled log, it read its own side's headers again
  (`check_until_settled`) and asked for the header at the round's height (`check_ledgers_round`). Both asked members, so if nobody served
  the losing side it waited as in an outage, and payments went on answering. A test that was expected to fail showed it.
- The ledger signs only the last header of a round. The settled feed gave each certified batch as it came, and compared at the end.
  Whoever held a quorum's keys and the connection could have `Finality::Settled` execute a rival first. The threat model conceded that.

## The runner

| option | verdict |
|---|---|
| Put the digests in the cursor. | No change to applications, but the cursor is written whole at each commit: 32 bytes for each unsettled batch, which is 58 KB after a minute at 30 batches a second, and grows while the ledger is down. |
| Wait until the ledger's log reaches the cursor's height. | Needs no storage, but the winning side may never get there. |
| `digest_at` with a default of `None`. | Old programs would compile, and silently lose even the two checks that they had. |
| **A required `digest_at`.** | Chosen. An application saves 32 bytes with each batch, and deletes them once they are settled. |

The runner reads the digests once, and gives them to the feed as a `History`. So the feed's one comparison, in `settlement.rs`, covers the time before
the restart too, and both mechanisms of the runner are gone. A feed that no member serves turns to the ledger, whose first message is its newest round.
A resumed feed also polls the ledger at once, and not after 10 s, because a supervisor restarts a reader that has stopped.

The design said "delete what has settled". But a copy that catches up learns of no round until it reaches the newest, and would have kept the digests of the
whole log, and then deleted them in one commit. `Cursor::oldest_digest_needed` therefore also trails the last batch by at most the 2^20 that a feed keeps.

Payments keeps them in its keyspace `meta`. A new keyspace would have had no commit marker, so every existing directory would have counted as damaged.
State from before this change has no digests. Until its unsettled batches settle, it is compared only by its last header and that one's parent.

## The settled feed

It first reads headers up to a signed round, checks that each names the one before, and keeps their digests. Then it reads the batches. Only the first header's
certificate is checked in that pass, as the hashes prove the rest.

| option | verdict |
|---|---|
| Hold batches back until their round's last has come. | One pass, but a round at 40,000 a second is about 1 GB. |
| Prove up to the newest round. | A new reader of an old log would read every header before its first batch. |
| A feed of headers beside the feed of batches. | The ledger has 128 feeds. Readers that each hold one and want a second could keep each other out for ever. |
| **One feed at a time, up to an earlier round if the newest is far.** | Chosen. The span starts at 256 batches and grows fourfold to 65,536, so the first batch comes soon, and connections are seldom opened again. |

It costs a second read of each header, and three more round trips for each round at the tip. On loopback and three busy cores, `follow --settled --batches` read 1,273 small batches in
2.06, 1.63 and 1.67 s, alternating with 1.51, 1.19 and 1.23 s at `df182bc1`. The new binary was a development build and the old one a release build, so that is only an upper bound on the cost there.
Distant readers were not measured again. Only the Rust SDK has a settled feed.

A Rust feed also kept nothing of a polled round that was ahead of it, so one that always lagged might never have compared any. It now keeps it, as the other SDKs do.
