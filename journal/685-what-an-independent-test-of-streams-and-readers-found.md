# What an independent test of streams and readers found

Signed order (610), streams (611), readers' digests (630) and the command line's checks (632) were used from their guides, and read for cases that
their tests miss. Unless it says otherwise, each run had four members on loopback, in a development build on four busy cores.

## Four faults, fixed

**A member refused the wrong submission.** When a batch left a copy out, the gateway refused the newest submission of that id. That was harmless while all
copies shared one fate. With signed order, the older copy is early and the newer one succeeds. We sent B, waited 0 to 38 ms, and sent A and then B again, in one
call. In 34 of 60 tries the second B was refused as `out_of_order`, though it got the position, and the first was confirmed. A stream in Python or TypeScript has withdrawn the first by then,
so it went back for nothing, and after a break could call a sequenced transaction refused. A batch's refusal now goes to the oldest submission. The same 60 tries then never refused the second B.

**A runner without digests could miss a fork for ever.** Journal 630 took that for a delay. It is none if the settled side stops below the parent of the runner's last header:
the rounds then end before the oldest digest, and need not rule the last header out. `df182bc1` stopped there, as it read its side's headers again. Two of its tests of restarts would have failed, but their
application had been changed to save digests. They now run with and without.

| option | verdict |
|---|---|
| Concede it for state that an earlier release wrote. | That state must keep its guarantees, and `digest_at` may return `None` at any time. |
| Read the missing digests before the runner starts. | It would wait, without asking the ledger, whenever no source serves that side. |
| **Read them beside the runner, and then compare rounds with them until the cursor is settled.** | Chosen. It reads up to two rounds of batches twice, and only if digests are missing. |

If digests are missing and no source serves that side, nothing can show such a fork, as in `df182bc1`.

**A stream in Python or TypeScript could slow to one transaction at a time.** A refusal marks a gap, which was cleared only by a change of member. If the stream had come back to a member with a smaller
window, the refusal could be of an old copy beyond that window. All that was in flight was then confirmed, the stream stayed, and so did the gap: in a script, it sent 1 where it had room for 150. A busy stream would break at its
deadline. This was found by reading, and no run on real members showed it. The gap now ends when nothing is in flight. Rust ignores the refusals of old copies.

**`submit` no longer trims a line.** Journal 632 chose to drop the ending and byte order mark of one line of text. Whoever pipes from `echo` gained. But a script of `df182bc1` that signs a file
of one line, such as JSON or a hash, then signed other bytes than it kept, and was told `certified`. Whether it did depended on the content. That is the same kind of false success that 632 set out to end, and no later check would
show it, whereas a stray newline makes payments say `malformed`. Refusing would stop those scripts too. So the bytes are signed as they are, and a person is told of the ending or the mark.

## One limit, recorded

A stream of 300 a second broke on a healthy network with lifetimes of 0.5, 1 and 1.5 s, after 10, 29 and 243 confirmations. With 2 and 2.5 s all 1,200 were confirmed. A predecessor counts only until its second begins, so naming it costs up to
a second of the lifetime, and what names none waits for a confirmation. The order holds, and the refusals are true. It is a known issue.

## What held

| tried | result |
|---|---|
| Python, with a token for 100 a second at each member: 80, 200 and a burst of 1,000. For 20 a second: 40. | All confirmed in order, within 0.81 s. |
| Two streams of one sender. | 1,200 confirmed, each stream in order. |
| A lifetime of 3 s, and two members frozen for 1.5, 2.5 and 3.2 s. | The first two lost nothing. The third broke, with 71 unknown. None of the first 20 that it refused had a position. |
| A client closed with 300 of 600 sent. A new one sent all 600 again, and 50 new ones, by concurrent calls. | 650 confirmed in order. |
| `bench` with 20,000 `ordered` rows in four streams, through a kill, a wipe, a pause and a kill of all. | All confirmed and settled, and every promise kept. |
| The same rows with segments of 3,500 that filled in most rounds; and with 400 a second allowed at each member. | All confirmed. The full segments cost up to 3.2 s at p99. |
| 200,000 `ordered` rows in three streams, at 50,000 a second, which those cores could not carry. | All confirmed, with a median of 2.1 s. |
| A Rust stream through a rolling restart by SIGTERM, with 2,000 in flight. | In order. It is now a test. |
| Payments on a directory that `df182bc1` left at a kill, with 15 batches unsettled. Then 20 kills at random times, some with `--settled-only`, under streamed and forced deposits. Also 45 kills on a new directory. | The exact supply, and the state hash of a fresh copy. |
| The settled feed over 1,806 batches and 75 rounds with forcing, from heights 1, 255, 256, 257 and 1,803. | The heights, counts and first positions of the certified feed, in 3.2 s against 2.9 s. |
| Over 30,000 ordered transactions for a network whose lifetimes end at 4 s, so that members soon prune. They named fresh, expired and forced ids, moved to either edge of their second, into the next and the last, or by 2^32 s, some with another second half of the hash. There were three restarts and two wipes. | No member stopped. All 6,671 that got a position kept S6, and with one member killed, the other three still confirmed. |
| 43 re-saved forms of the committee file, and 10 of a sender's key. | None was misread. Those refused are invalid JSON, have other fields or types, or are empty. |

We found no way, by reading, for a name to make honest members derive different headers. The store and a tentative batch compare the same second and 128 bits, with no truncation. A name whose second has not begun
is above every member's watermark and within the history that a joiner fetches. A void slot repeats an id that is known, a forced predecessor is claimed before any other entry, and an abandoned batch's claims never reach the index.
