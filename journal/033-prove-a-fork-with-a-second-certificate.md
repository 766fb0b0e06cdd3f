# Prove a fork with a second certificate, not with a tree of headers

## The problem

Conflicting certificates must give anyone a file that names f+1 members and frames nobody. Two
headers at one height are easy. But two merchants rarely hold the same height, and headers that are
far apart can look consistent though they are on different chains. A test builds such a pair.

## One format, and no stated accusation

Evidence is two claims, each a certified header with perhaps one entry. The verifier works out the
conflict and the culprits itself. A file that stated its kind would have needed a layout and a
check for each kind, in every language. A history path needed no format of its own: it is a voucher.

The danger is a rule that an honest chain can trip. So each rule for distant headers is one that
holds for one step of `follows` and survives the next, and a property test compares every pair of
claims of random honest chains, with empty batches, empty segments, voids and all vouchers. To see
that it can fail, we broke the code four ways and ran
`cargo test -p larkspur-proof --test proof evidence::` (9 tests):

| change | tests that failed |
|---|---|
| Positions must rise strictly | 5 |
| The running index must rise strictly | 5 |
| Inboxes are compared across rounds | 2, both property tests |
| The second claim is not verified | 1 |

The third is the instructive one: no hand-written example caught it.

## How a watcher shows a fork at different heights

Neither of the first two was built.

1. **Keep the tree of all headers**, and prove by a history path. This was the plan. But the tree is
   of the watcher's own chain, so it proves only what that chain has at a height, and the
   certificate at that height proves the same. It says nothing of a rival's history root. It also
   grows for ever.
2. **Stream every member's headers.** A header commits to all before it and an honest member never
   leaves its chain, so the newest one shows as much. A member that is stalled also ends its feeds,
   and a stalled member on the losing side of a fork is just the one to ask.
3. **Keep one chain in the members' own store, poll everybody's newest header, and ask the ledger
   for heights that are pruned.** Chosen. The store brings the index of ids, pruning and the
   poster's source with it. The cost: an old pre-confirmation cannot be judged while the ledger is
   down.

A claim ahead of the chain is kept on disk. A committee that certifies a tail for one merchant and
later goes on without it is caught only so.

## What it costs

Verifying a pre-confirmation of 785 bytes (31 members, a batch of 8,192), decoding included. Medians
from `cargo run --release -p larkspur-proof --example verify_time`, on a shared 32-core machine with
a load average of 38:

| | |
|---|---|
| Checking the committee file, once | 52 ms |
| Cold | 1.6 ms |
| Its certificate known | 2.7 µs |
| The same, with the sender's signature | 62 µs |

One run of `larkspur watch --retention-seconds 10` beside `larkspur dev` (4 members) and
`larkspur load --rate 40000 --seconds 30`, with a load average of 75: 0.19 of a core, 150 MiB at
most, and a newest header 72 to 277 ms old in seven samples. Three seconds after a SIGKILL and
restart it was level again. Its directory shrank from 512 to 130 MiB once the ids had expired. It
raised no alarm. Memory was not followed for longer than that run.

## What we found on the way

"Never names an honest member" also leans on the ledger. Members forget an id once it has expired
before a round's close. A member checked a forced transaction's expiry when it took a certified
batch, but not when it derived one. A ledger that forced a forgotten id could so have made honest
members sign a second position for it. Deriving now stops there too.
