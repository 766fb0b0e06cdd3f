# Each lane has its own advance

**The problem.** A leader could have half of a full block out before it was available (L8), for all lanes together, and paused all optimism when it had to serve a bundle or saw a queue on its links.
So Byzantine lanes could use up the limit or cause the pause, and every honest bundle then waited for a quorum. With [T10](2421-a-slow-leader-hands-over.md), what they made the leader serve also ended honest terms.

**The choice.** Each lane gets the old limit divided by f: 102 KiB with 31 members, and more as blocks grow. So f Byzantine lanes can put exactly as much at risk as before, and all lanes together three times that.
A lane loses its advance when f+1 members have had to ask for its bundles: for 2 s, or for a term if it does so again. The pause for full links is deleted, as a proposal that overtakes a lane's bundles now pauses that lane.

We had planned two limits: 48 KiB until 14 of 31 members have acknowledged a bundle, and 384 KiB from then on. The old weighting already does that smoothly. A bundle that f+k members have acknowledged counts for a k-th, so 102 KiB becomes 410 at 14 acknowledgements. That needs one constant, and it scales with f.

Pairs are p50/p99 in ms, from one run of `larkspur-sim measure` each, all with T10. The first column's runs were a second longer.

| | the shared limit | **half a block for f lanes** | a quarter |
|---|---|---|---|
| 250,000 a second (`--scale 50 --signature-us 3 --mbit 2000`) | 171/226 | **166/221** | 177/221 |
| 400,000 | 182/238 | **176/223** | 185/234 |
| 350,000, ten down | 203/270 | **195/253** | 205/263 |
| `large-private-bundles,false-complaints`, `--mbit 1000 --from-view 20` | 258/423, three terms ended, one by a TC | **210/252**, none | 213/260, none |
| `private-runs`, likewise | 239/307, one ended | **211/248**, none | 213/255, none |
| `barely-spread`, likewise | 235/305, one ended | **211/251**, none | 213/254, none |
| 30,000 a second through one member: its own transactions | **163/188** | 177/203 | 178/204 |

The quarter is about the planned 48 KiB. It is slower than the shared limit at high rates, and no safer against these attacks. The last two columns had a pause of a term from the first time. The short first pause came later, so that one stall does not cost an honest lane 10 s of optimism.
It lets attackers strike twice in a term. At `a1cf3728`, which has other changes too, `barely-spread` gave 224/473 and `large-private-bundles` 219/259, and still ended no term.

**The price is the last row:** one heavy lane has full bundles of 256 KiB, which now wait for 13 acknowledgements. Letting it borrow from the old shared limit would give that back, but would double what attackers can put at risk. We did not build it.

**We expected** the tests of full links to need the deleted pause. They all passed without it.
