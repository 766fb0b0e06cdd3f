# Acknowledge bundles, and keep one deadline

## The problem

The pacemaker of [121](121-long-terms-and-complaints.md) blamed a leader for what other members control. Ten Byzantine members of 31 gave each
honest leader a bundle that nobody else had. The leader proposed it, voters had to fetch it, the block was late, and the leader was replaced. In the
simulator that halted the committee for as long as they liked. On 31 machines p50 was 4.4 s, with a gap of 26 s. A leader could censor a lane for 8 s, and with f down one
silent link stopped all certificates.

Each earlier flaw had got a rule of its own: overdue lanes, distrusted lanes, slow leaders. The attacks used those rules as levers. So this time we wrote the
proof first, for two designs, and had both read by someone who was looking for a way to break them.

## Two designs

Both rest liveness only on bundles that a quorum has acknowledged, and both keep proposing at once as a bounded optimisation.

**1. A voter holds what it votes for.** An acknowledgement means *in memory*. A voter fetches what it lacks within the leader's deadline.
The known gap in this design was that Byzantine members can show their acknowledgements to voters and not to the leader. A bundle is then due, while the leader sees just
f+1, which it cannot tell from f false ones and its own. We closed the gap with the second step of Bracha's broadcast: a member *reports* a bundle that a quorum has
acknowledged and that is still uncommitted after half a deadline. With an honest leader no report is ever sent.

**2. Ordering never waits for acknowledged data.** An acknowledgement means *on disk*. A member votes on f+1 acknowledgements without holding the bundle, and
fetches before it signs the header. The same gap is closed by an *echo*: whoever sees f+1 acknowledgements adds its own. Its argument is shorter. The first honest
member to acknowledge has the bundle on disk. What is due anywhere is echoed by all within 2δ. So an honest leader commits within 6δ + β and the time to
serve its optimistic bundles, and no other data moves within the deadline.

### What the outside reading found

Neither proof held as first written.

| design | flaw | repair |
|---|---|---|
| both | A private bundle with a bad signature cannot be relayed, so the honest leader that proposed it fails. | The leader verifies optimistic bundles' signatures (L8). |
| 1 | The time to fetch grew with the deadline, as a source could answer just in time. So the deadline never caught up with it. | Fetching leaves out the backoff, and prefers the fastest source (L7). |
| 1 | A Byzantine leader could outrun the slowest f honest members by more, the longer its view. | A view has at most 4,096 blocks (B6). |
| 1 | The wording let a leader commit one bundle of a lane in each deadline. | A bundle is due however many wait before it (L5). |
| 1 | We claimed that D ≥ T covers serving 1 MiB at 1 Gbit/s. It covers half of that. | The page says so. The backoff pays for the rest. |
| 2 | With the echo, a committed bundle may have *one* honest holder, which must serve twenty: 336 ms for a full block at 1 Gbit/s, against 17 ms. | None. |
| 2 | Ordering may not run far past certification (E2), so slow fetching stops the leader, and comes back as complaints. | None that keeps the proof short. |
| 2 | If that one holder loses its disk, a committed block has no contents, and the committee stops for good. | None. |

## The choice

We built the first. A client waits for a certificate, and that needs the data in both designs. The second only moves the fetch out of the deadline, and has fewer
honest holders to fetch from. It also puts a sync before every acknowledgement. **The second was argued and not built, so there are no measurements of it.**

Options that we dropped on paper:

- *Signed acknowledgements*, as in Narwhal, would let a voter show the leader a certificate. They cost a signature and n checks for each bundle.
- *Votes as acknowledgements* give nothing for a bundle that the leader leaves out, which is the case that matters.
- *Two views for each leader*, or *two kinds of complaint*, are more rules of the kind that failed.
- *Optimism that grows with the rate* lets Byzantine lanes choose how much a leader may have to serve.

The pacemaker is now PBFT's one timer: a member complains when some work has been due for a deadline. It takes observations and returns decisions, and has a table of tests.
[Liveness](../docs/spec/liveness.md) has the proof, and [160](160-hold-the-simulator-to-the-proof.md) how the simulator holds every run to it.

## What we measured

All runs had 31 four-core machines on `continent`, with `larkspur host`. The machines lost 5 to 8% of their CPU to neighbours, and eleven of them failed within
40 minutes. The builds ran in turn, with leaders from the same regions. Figures are p50/p99 in ms
([reports](158)).

| flags | `99910d6` | `b99c5e8` |
|---|---|---|
| `--seconds 12` | 160/198, 161/202, 164/210 | 159/224, 161/212, 165/213 |
| `--seconds 12 --down 10 --down-region 1` | 205/267, 224/1,080 | 221/332, 207/256 |
| `--seconds 7 --rate 400000`, confirmed a second | 263,000, 251,000, 251,000 | 307,000, 313,000, 305,000 |

A third pair with ten down had no quorum, as one more machine had failed. The median is unchanged. With all up, p99 is 1 to 13% worse, and CPU 5% dearer in the one pair that has it.

These are single short runs of `c6fbd26`, before the fixes of [163](163-attack-the-built-liveness-rules.md) and [164](164-keep-every-fault-test-as-strict.md). Nothing was refused or unknown.

| case | seconds | p50/p99 | longest gap, ms |
|---|---|---|---|
| ten frozen, the leader among them | 14 | 242/576 | 356 |
| `private-bundles,decoy-votes,instant-handover,false-complaints`, which used to halt it | 15 | 279/833 | 236 |
| `flood-bundles` | 12 | 421/1,626 | 261 |

We wanted a smaller protocol, and did not get one. Without tests and comments its crate went from 4,732 lines to 5,145, and from 96 constants to 97. The specification went from 64 rules to 66.

## What we guessed wrong

- We expected the second design to win.
- We thought that a member need not send its bundle again once it is available. Others could not acknowledge past the gap, and the lane stuck (seed 582).
- Without the old rule for slow leaders, nothing bounded the uncertified batches that a Byzantine leader could cause (seed 4376). E2 now does.
