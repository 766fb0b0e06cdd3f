# 1040: A feed tries a rival beside its source

## The problem

A feed gave its source a time for each batch, and then left it. One limit had to serve two needs, and met neither.

- **It was too long for a frozen member.** Confirmations resumed in 0.35 s, and the feed was blind for 2.5 s in Rust and 5 s in Python and TypeScript.
- **It was too short for a narrow link.** A batch that took longer was thrown away and asked for again, at every source in turn. Entries
  [218](218-a-large-batch-stopped-slow-readers.md), [406](406-a-feed-kept-the-patience-of-an-outage.md) and [561](561-one-source-and-bursts.md) each added a rule for doubling the limit, and two known issues remained.

A reader cannot tell a slow source from a slow link of its own, except by trying another source.

## The options

| option | why not |
|---|---|
| A shorter limit | It abandons more batches. |
| Count arriving bytes as progress | A faulty source trickles 17 MiB of anything at the least rate allowed. At 16 KB/s that holds the feed for 18 minutes. |
| The same, with a least rate learnt from f+1 sources | Every retransmission timeout, and every handshake behind a full buffer, still costs the batch under way. |
| Race two sources, and count no bytes | On a narrow link the loser takes half of it for as long as a batch lasts, and the doubling stays. |
| Race two sources briefly, and compare their bytes | Chosen. Only this one was built. |

## What we chose

Being overdue no longer ends a source. It starts a *trial* of 1.25 s, in which a rival is read beside it. The rival wins by delivering the next
verified batch first, or by sending four times the bytes. A wrong suspicion is then cheap, so it can come early: after 100 ms without a byte, once another
server has proved that the batch exists. A source that survives a trial is left alone for about 5 s, drawn at random so that it cannot be fast only during trials.
The doubling, its reset, the target height and the background poller are gone from all three SDKs.

Rust counts bytes at the socket, as HTTP/2 hands over only whole frames of up to 256 KiB. TypeScript counts the body's. Python's gRPC shows nothing of a
message until it is whole, so members and followers send it batches in parts of 16 KiB. From an older server it sees no progress, and runs trials without pause, but abandons nothing.

## The numbers

Four members, the readers and the load shared three cores. Each reader reached the members through a relay, which showed whom it read from. No reader had a gap or a repeat.

The longest wait for a batch, in ms, when the reader's member was stopped with `SIGSTOP` under 50 transactions a second. The log itself paused for up to 466 ms when that member led.
The ranges are of 8, 12 and 12 freezes.

| SDK | before | polls every 150 ms, ticks of 50 ms | 125 ms and 25 ms, as chosen | the same, with a second committee and tests on those cores |
|---|---|---|---|---|
| Rust | 2,519, 2,528 | 209 to 522 | 162 to 375 | 164 to 811 |
| Python | 5,073, 5,094 | 227 to 707 | 265 to 589 | 234 to 519 |
| TypeScript | 5,019, 5,040 | 184 to 413 | 236 to 296 | 188 to 717 |

On 1 Mbit/s (a third more for TypeScript's base64), with bursts of three batches of 400 KB that fill 70% of it. Each cell has the lag after two minutes, and the bytes carried for each byte of the log. Four sources were run twice, and one source once.

| SDK | one source, before | after | four sources, before | after |
|---|---|---|---|---|
| Rust | 69 s, 0.98 | 0.3 s, 1.01 | 110 s, 1.25 | 0.7 s, 1.16 |
| Python | 14 s, 1.32 | 0.3 s, 1.02 | 96 s, 1.40 | 0.8 and 14 s, 1.38 |
| TypeScript | 0.3 s, 1.19 | 0.3 s, 1.02 | 42 s, 1.31 | 0.7 s, 1.18 |

## What we guessed wrong

- **We expected trials to cost a tenth of a full link.** In Rust they first cost 41% of the log, and the reader ended 13.5 s behind. Cancelling an HTTP/2 call does not recall what is queued on its connection.
  A rival of a source that is still sending now gets a connection of its own, which is closed. Python's library keeps a closed channel's connection until the next garbage collection, so it still pays.
- **Pings are bytes too.** A server that answered pings and sent no feed never seemed silent for 5 s. Rust asks for 16 KiB in that time.
- **One check relied on the old restlessness.** An idle Rust feed compared the ledger's round only with its next batch, or when its turns over the sources reached the ledger. Once it stayed put, a runner on the losing side
  of a fork did not stop, and a test failed. It now compares each round when it arrives.

## What it costs

While the log is idle, a feed asks for eight statuses a second, where it asked for two. Two faulty servers together can hold a reader for up to 9 s: one trickles, and the other loses its trial on purpose.
Servers take turns as rivals, so each can do that once before an honest one wins. A rival that floods the reader's link can also make it drop a batch that is under way.
