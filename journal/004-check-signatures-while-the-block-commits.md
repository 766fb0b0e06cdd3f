# Clients' signatures are checked by f+1 members, while the block commits

## The problem

P5 says that only correctly signed transactions get a position. If every member checks every
signature, that is the largest cost there is: 12 to 20 µs a transaction on a processor without AVX-512
IFMA, against a budget of 10 µs for everything.

## The options

1. **Everyone checks, before voting.** Simple, and on the critical path.
2. **A vote says "I checked my share".** A QC must then hold f+1 checkers of every bundle, so 2f+1 must
   be assigned to each. It saves a third. Not built.
3. **Checkers announce each bundle, and voters wait for f+1.** An extra message delay, and a digest for
   every bundle. Not built.
4. **Order first, and learn the verdict meanwhile.** Whether a signature is good is a fact, not a
   decision, so consensus need not wait for it. A member checks its share of a block when it votes, and
   says so in 57 bytes. By the commit, two message delays later, everyone has f+1 such claims for each
   lane, or checks for itself. A lane with a bad signature loses all it has in that block.

With `tuning.spare_checkers = 100`, option 4 has everyone check everything. On 31 four-core machines with
IFMA, `continent`, 40,000 a second, played alternately:

| | p50/p99 in ms | signatures checked, of all | CPU a transaction |
|---|---|---|---|
| f+3 check each | 139/195, 138/179 | 39% | 10.7, 10.7 µs |
| everyone checks | 140/196, 138/177, 138/177 | 97% | 12.0, 12.2, 11.8 µs |

## What we chose

Option 4. The wait is the same. With IFMA it saves only 1.3 µs, far less than we expected, because a batch
of 800 costs 2 µs a signature on these machines. Without IFMA it saves 6 to 12 µs, and decides whether
31 members fit on one machine at all (journal 060).

## The library

Microseconds a signature, best of at least seven, on one core of an AMD EPYC. Half the signatures are by
20 keys, as in the default traffic. "Without" is the same core with the library's IFMA code switched off.
`cargo bench -p larkspur-protocol` times both libraries on any machine.

| batch | `commonware`, with IFMA | `commonware`, without | `ed25519-zebra` (AVX2) |
|---|---|---|---|
| 1 | 11.6 | 32.0 | 37–40 |
| 13 | 6.1 | 27.7 | 15.6–15.8 |
| 300 | 3.1 | 13.7 | 10.1 |
| 1,000 | 2.1 | 12.1 | 8.9–9.4 |

So a member chooses when it runs. Two libraries in one committee must agree on every signature; ZIP-215
says that they do, and a test holds both to its edge cases.

## What we got wrong

- The first fallback waited 25 ms after the commit, so one slow checker too many added 25 ms to every
  transaction. Counting from the start of the member's own check hid that wait, but at 250,000 a second
  members then checked 56% instead of 41%.
- Worse, the fallback fed on itself. Short of CPU, claims come late, so everyone checks everything, and
  CPU is shorter still. The baseline collapsed that way on a machine without IFMA. Journal 060 has the cure.
