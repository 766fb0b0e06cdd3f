# 1654. Bug: a client drowned in its own copies

**Seen.** An independent tester gave each SDK an uplink of 2 Mbit/s, half full, and paused it for 2 s. Streams in all three, and plain submissions in Python and TypeScript, never recovered.

**Cause.** The SDKs blamed each member for the wait on their own link, and sent all that it held to the next. That kept the link full, so the next looked silent too.
Requests of up to 512 KiB, or 1 MiB in Rust, made it worse: a member says nothing until it has a whole one.

**Fix.** One rule in all three, which [the specification](../docs/spec/submitting.md#when-the-clients-own-link-is-the-cause) states. Once more than f members are suspected, copies come from a small token bucket.
Requests hold 64 KiB. In Python and TypeScript, a stream sends the next member only 64 transactions until that confirms one. We first left Rust's plain submissions to their own buckets, but on busy cores they drowned too.

| considered, on paper | why not |
|---|---|
| Double the patience at each false suspicion, as TCP does | Ten Byzantine members could make it a thousand times as long. |
| A bucket for all copies, always | Two members in a row that drip confirmations would hold a burst until its deadline. |
| Halve a stream's window at each suspicion | It does nothing for plain submissions, and slows a stream whose members really fail. |

With the tester's script, all six kinds of client are back to their old median within 20 s. So are the three streams after a pause of 5 s, at 1,000 a second on 10 Mbit/s.
On the model of 31 members, ten members that fail in turn under a stream cost exactly what they did.

**Our first rule was too sticky**, as a second tester showed. Any suspect prolonged congestion, so after one hiccup a single slow member held a burst for 9 to 18 s. And a member had 3 s to confirm something,
though with four members one frozen leader can make two look silent. Now congestion wears off, and the first suspects have 150 ms. Giving every suspect only that long failed the model's pause of 8 s.

**Cost.** Within about 5 s of congestion, what only a failed member holds waits up to a second longer. What a slow one holds waits until congestion ends, which took 3.5 s in that tester's script. After a silent member, a Python or TypeScript stream with over 64 in flight takes one more confirmation time.
The first f copies of a backlog are still free.

**Tests.** `a_stream_on_a_half_full_uplink_recovers_from_a_pause_of_that` on the model, `test_pauses.py`, and the two tests of a paused uplink in `ordered.test.js`. Each failed without the fix.
