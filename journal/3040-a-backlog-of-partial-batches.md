# 3040. A backlog of partial batches

## The problem

With fewer copies, the backlog of an outage of the ledger took a sixth as long as the outage to post. The audit's `settles_in_time` failed for that in three runs of six ([2940](2940-the-new-features-together.md)).
We blamed the poster's window of 40 batches. That was one cause of three.

## What we found

    larkspur bench --members 7 --copies 4 --rate 2000 --seconds 76 --round-seconds 1 --set tuning.bare_parts_from_mbit=1 --faults FILE

The file kills the ledger for 60 s, which leaves 1,900 batches. We polled its posted height. Everything shared four cores, which were full, and the ledger takes no post in its first 0.75 s.

| build, each with the changes above it | level after, in s | what we saw |
|---|---|---|
| Before | 8.5, 9.7 | Another member took a turn every 0.4 s, and gathered the same batches. |
| A window of 128, and fetches in a map in place of a list that each fetch searched | 6.7 | The same rivals, each of which now wasted three times as much. |
| No probe while the ledger races (G15) | 11.2, and 7.7 for 45 s | **Worse.** The first wave of 128 took over a second, in which all seven won a probe and began a turn. |
| The window starts at 7, and grows with what the turn has posted | 6.1, 7.2 | One poster from the third second on, at 400 to 700 batches a second. |

A probe is one batch, and gathered batches come in waves, so a probe between two waves is won. With whole batches the poster is never idle, and a won probe does show that nobody posts.

**On 32 idle cores no gain showed.** After an outage of 40 s, the old build was level by the 4th, 5th and 4th round of 1 s, and the new one by the 4th, 5th and 5th, in turn. The old one reached about 500 batches a second there, and the slow start costs the new one up to a round.
So the gain that we measured is on busy cores, where rivals' waste matters, and which the audit has. A gain from the larger window over long round trips is only reasoned. We did not run the audit's scenario again.

## What we chose

All three changes. The window is sized by the entries of the batches ahead, which the store knows. Sized by the last batch alone, it would ask for 128 full batches where a backlog goes from an idle log to a busy one.
A faulty poster gains nothing from the new rule. To keep others out by it, it must clear the backlog at three times the log's rate, where a fifth was already enough.

## What is left

- **Any backlog takes time in proportion to the outage**, so a long enough one still misses the audit's fixed 10 s. A holder serves 1,024 requests a second at most (F4), and a batch takes one or two, so the limit is 500 to 1,000 batches a second. More would take queries for many heights at once, which we did not build.
- Sharing the backlog among members would not help, as they would share each holder's bucket.
- If a racing poster dies, the others wait for up to a cycle.

The expected failure allowed 3 s of real time for 840 fetches of 200 ms, which is 56 at once. Its successor has no clock: the peers answer for a batch only once as many after it have been asked for as came before it, or a hundred. That allows about as many round trips.
