# The simulator

## The problem

The protocol was written from the papers, with pipelined views, shared signature checks and recovery
added, and had never met a fault. Real processes play a few schedules a minute, and none twice.

## What we chose

- **Drive the production `Core` and `Book`.** A liar is the same core behind a mask that changes what
  it hears and says. No attack code is in the protocol. It gained only `Core::footprint`.
- **Judge what could be certified.** A header counts once its honest shares and all the dishonest
  members make a quorum, whether or not anybody adds them up.
- **Few kinds of fault in each seed, used hard**, and the *sieve*: in each view, some kinds of
  message reach only some members. We did not measure the alternatives.
- **Cheap signatures**, through the `Sign` and `Verify` seams. A seed costs 25 ms of CPU on average.
  Only the forks use real keys.
- **All planted bugs in one build**, each behind an environment variable in a copy of the tree. From
  a cold start the script took 106 s on a 32-core machine that was already overloaded.

## The campaigns

`cargo run --release -p larkspur-sim -- campaign --from FROM --seeds 100000 --threads 16`

| commit | FROM | seeds with 4, 5, 7, 10, 31 members | simulated | batches | transactions | slowest recovery | failed |
|---|---|---|---|---|---|---|---|
| `5cfd7d6` | 0 | 71,479, 6,017, 19,963, 2,065, 476 | 170 h | 6,192,252 | 15,303,754 | 15.9 s | 0 |
| `d059bed` | 100,000 | 71,635, 5,969, 19,947, 1,960, 489 | 170 h | 6,210,306 | 15,209,930 | 19.9 s | 1 |
| `9217601` | 100,000 | the same | 170 h | 6,223,616 | 15,209,831 | 13.8 s | 0 |
| `3af52e6` | 200,000 | 71,572, 6,085, 19,870, 1,981, 492 | 171 h | 6,194,362 | 15,218,318 | 14.9 s | 0 |
| `89d0630` | 300,000 | 71,293, 5,925, 20,222, 2,046, 514 | 170 h | 6,173,085 | 15,129,582 | 30.9 s | 0 |

The one failure was the simulator's own: see "What we got wrong". The first campaign took 41 CPU
minutes. It took every rare path:

| path | times | path | times |
|---|---|---|---|
| TC | 2,613,347 | blame | 35,968 |
| voucher | 66,232 | torn write | 11,662 |
| fetched block | 188,820 | recovery from a wipe | 13,448 |
| fetched bundle | 2,634,786 | recovery from a rollback | 5,232 |
| fetched round | 68,964 | start midway | 3,212 |
| batch from a peer | 2,165,034 | lane reopened | 108 |
| batch from the ledger | 231,168 | batch with a void | 471,188 |
| pruned batch asked for | 92,032 | settled transaction forced | 90,233 |
| fallback check | 230,427 | segment full | 651,045 |
| forgery found | 80,480 | expired | 407,962 |

In `tests/forks.rs`, 11 of 12 seeds forked, and every fork's evidence named f+1 twins and nobody else.

## The bugs

None gave a wrong certificate. Each has a test that is named after it, in `tests/stories.rs` or, for
the fifth, in `catch_up.rs`.

1. **A silent drop.** A member that took a batch from a peer, rather than deriving it, never refused
   its own transactions that had not fitted. 64 of the first 10,000 seeds. Refusals are now worked
   out from the batch, wherever it came from.
2. **Another.** Once a member's clock had been ahead, two starts could open the same incarnation. A
   bundle from the first then passed for one from the second, whose transactions vanished.
   Incarnations now have 20 random bits.
3. **A stall for ever.** A torn write keeps the vote and loses the block. The member then voted for
   the block's child, which committed a block that only a liar held. V7 now needs the parent on disk.
4. **Spinning through views.** When nobody could lead, nobody waited: 3,400 views failed in under
   six seconds, leaving over 500 blocks in memory. Seed 7007. After n failed views, members wait.
5. **Waiting for the ledger alone.** After two peers declined, catch-up asked only the ledger, which
   does not have what is unsettled and does not say so. It stood still for 2.3 s. Seed 13688. Peers
   are now asked as well.
6. **Blocks without a pace.** A block that took over after a TC ignored `block_ms`: 989 blocks in
   about three seconds. The same seed.

We saw the second and third by reading the code, and wrote the story that showed each before the
fix. Random seeds had not pointed to them. The seeds named played that way before the fixes only.

## Planted bugs

`crates/sim/plant-bugs`, at `5cfd7d6`. Seeing a rule broken does not count: harm must follow.

| bug | first seed | harm |
|---|---|---|
| no lock rule | 879 | an honest member halts on a conflicting commit |
| a quorum one short | 0 | two certified headers at one height |
| voting before the sync | 101 | an honest member votes for two blocks |
| an order vote after a timeout | 9 | an honest member halts on a conflicting commit |
| no duplicate check | 0 | one transaction has two positions |
| voting from a wiped disk | 666 | an honest member votes for two blocks |
| one claim too few | 37 | a forged transaction has a position |
| voting without the bundles | 1 | the committee stalls for good |

Five more show that the checks of durability, forced slots, settlement, stream order and memory can
fail. Each is found within 15 seeds.

## What each lie costs

`cargo run --release -p larkspur-sim -- attacks --seconds 35`, with the protocol of `d059bed`. 10
liars among 31 members on the continent topology, default tuning, 4,000 transactions a second. The
wait is in simulated ms, from an honest member's door to its certificate. One run each; CPU and
bandwidth are free, so the flood looks cheaper than it is. Nothing was refused or lost.

| lie | p50 | p99 | lie | p50 | p99 |
|---|---|---|---|---|---|
| none | 133 | 167 | equivocating lane | 159 | 303 |
| equivocating leader | 135 | 739 | forging lane | 163 | 226 |
| usurper | 134 | 1,154 | false witness | 164 | 227 |
| crooked leader | 134 | 1,067 | yes-man | 132 | 166 |
| slow leader | 145 | 598 | bad signer | 169 | 1,250 |
| lane censor | 149 | 1,564 | secretive | 157 | 195 |
| inbox censor | 132 | 168 | false historian | 173 | 747 |
| withholding lane | 180 | 846 | flooder | 165 | 346 |

Four lies push p99 past a second. P3 promises that bound only against crashes.

The withholding lane first cost 202 and 1,746, and the false historian 227 and 1,395. We guessed
that members were asking a leader that they ignored for its blocks, and stopped that. It did not
help: the false historian's p99 became 1,744. What helped was to ask for a missing bundle whoever
served the last one. Asked at random, a third of the holders are liars, and blocks wait in order.

## What we got wrong

- **A wiped member that trusts its empty disk** did no harm in 7,000 seeds, most likely because R2
  stops it at the first signature of its own that it is shown. So the planted bug removed R2 as well,
  as in the table. That gave up too soon: with R2 left in, seeds 9770, 16772 and 24996 of the first
  40,000 made a member vote for two blocks. The bug is planted alone again, and one seed in fifty now
  draws the situation that it needs, so seed 176 found it.
- **A clock fault that never healed.** We first left each start's clock error in place after the
  faults ended. With an error of up to 1 s and a lifetime of 1.5 s, members rightly refused every
  new transaction as too long-lived, and the run never ended. We then ended the error with the
  others, which asked too little, as progress is owed with clocks a second apart. It now stays, cut
  to an eighth of the lifetime.
- **Cheap signatures were too cheap.** In seed 116744 the flooder garbled one byte of its own
  signature, which made it member 0's. Shown a vote of "its own" for view 2^64 - 1, member 0 rightly
  stopped signing, and with the liar that made two. A signature now names its signer twice.
- **One rare path was left to luck.** A lane was reopened only 3 times in 5,000 seeds, so any change
  could have failed the campaign's check of paths. Eight more seeds now stage it, and each takes it.
- **A clean campaign is not a proof.** The first missed the bug fixed in "Let a wiped member whose
  first write tore start midway again", which needs a wipe, then a torn write at one exact moment.
- **"Votes again" was first taken from the member's own status.** It must now send a vote.

## What is left

Blocks that a member voted for in failed views stay in memory until their height is certified, as
one may have a QC that it has not seen. That is now one view's blocks for each timeout, but it has
no fixed bound. Nor do drafts, if blocks keep committing while no header gets a quorum of shares.
