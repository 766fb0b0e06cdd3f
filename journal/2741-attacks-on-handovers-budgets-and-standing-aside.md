# Attacks on handovers, budgets and standing aside

The rules of [2421](2421-a-slow-leader-hands-over.md), [2441](2441-fetch-a-stockpile-first-and-owe-it-in-turns.md) and [2481](2481-bug-signed-order-compared-a-part-of-each-id.md), and those for bare parts (R21, R22), were attacked by someone who had written none of them.
Nothing was lost, and no answer was wrong. Three attacks cost time. Pairs are p50/p99 in ms, from one run each.

| attack | result |
|---|---|
| `full-pipeline`: a leader hears of bundles 200 ms late, and fills its pipeline with empty blocks. | Of 31 simulated members it led for 2.2 s, at 307/415, where `late-proposals` leads for 0.8 s. We had expected a whole term, and did not get that. On four processes the worst 5 s had 346/573, against 179/457. |
| `scarce-copies,false-complaints`: copies use up the budget of L12 while a busy lane is kept scarce. | At 30,000 a second through one member of 31, three honest terms ended in 3 s. Without the copies, none did. |
| `outrun`: the attackers' lanes carry 200,000 a second, which f honest members must fetch. | Those stand aside. Of 13 members, 24% of what honest ones were given was refused, at 187/722, and the liveness bound was missed. Without bare parts it was 0.3%, at 227/1,444, and within the bound. |
| `outrun,desert`: the same, and they stop voting for one second in three. | No halt: the longest gap was 415 ms, against 355 without bare parts. |
| `outrun` with 200,000 a second of honest load, or with a fast leader and little load | Nobody was refused. |
| `false-bare-parts`: bare parts in place of whole batches, and changed bits | No harm in 106 seeds with drawn faults, of which 38 had a member take bare parts. |
| `mistyped-order`, `old-bundles` | No position in the simulator. Four processes kept every promise, but `bench` does not look at the order of an attacker's own transactions. |
| `split-deputies`: a leader shows its blocks to some members and gives up, and all attackers tell each member another story of whom to follow (T12). | No promise broken and nobody deposed in 302 seeds with drawn faults. Four such leaders in a row, of 13, gave a gap of at most 1.3 s in three runs, where four mute ones give 2 s. |
| `first-bundles`: every bundle opens an incarnation, to get past the allowance. | 196/258, of 31 |

The figures for `outrun` are of `--members 13 --rate 10 --scale 50 --signature-us 2 --mbit 2000 --ms 6000 --flood 200 --flood-attackers --from-view 9`, with clients that go to every member.
`larkspur-sim measure` shows no refusal there, as its clients avoid a member that is not ready.

The first three were then mended. A member now stands aside only if it lacks the bundles of more than f members. After that `outrun` got nothing refused at three loads, on links of 1 to 4 Gbit/s, though its victims still take bare parts.
Four processes kept every promise under `outrun,desert,flood-lane`, and so did seven under `false-bare-parts,outrun` with a partition and a lost disk. Hardly any bare parts were taken in those two runs.

**A short run may meet no Byzantine leader.** `bench` and `host` make the leaders of views 2 and 4 attackers, but view 2 can pass as members start. Shorten `term_ms`, and look at `attacker_views_led`.

## Only read

The reader of pieces, the reader of whole batches (W28), and the successions of the ledger's key. We found nothing in them. No attacker sends false pieces, as `larkspur-byzantine` has the production links.
