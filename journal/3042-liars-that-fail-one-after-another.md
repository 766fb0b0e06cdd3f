# 3042. Liars that fail one after another

## The problem

Nobody had attacked [the gathering of parts](2861-gather-parts-from-their-holders.md). We played eight kinds of faulty holder in simulated time (`member/src/holders/gather/tests.rs`). The f nearest members were faulty, and each part had two honest copies.
**No false part was taken, and nothing panicked. But liars could stall posting.** Each part was asked of one holder at a time, and each liar cost a timeout that grew with every failure. Its author's test had 39 parts missing, which spends four liars at once. A small batch spends one.

| ms for one batch | f = 10, 39 parts | f = 10, one part | f = 33, 39 parts | f = 33, one part |
|---|---|---|---|---|
| Silent, before | 2,044 | **8,542** | **15,690** | **66,082** |
| Forging just in time, before | 1,144 | 3,642 | 3,330 | 11,962 |
| The worst of all eight, now | 920 | 840 | 946 | 880 |

A fetch ends after 20 s, and a liar stays demoted for 30. So we reason that 33 liars could have stopped settlement for good. They also kept members without links from being asked, for 241 s.

## Options

| option | verdict |
|---|---|
| Ask a random holder after a failure | With two honest holders among 35, that still takes a dozen timeouts. Not built. |
| Ask twice as many holders after each failure | If the member's own link is full, every holder is late, and it would soon ask for all twelve copies. Not built. |
| After 800 ms and a failure, ask each idle holder for one part, as in BitTorrent's endgame | Chosen. When every holder takes a second, 108 parts are sent for 39, against 98 before. |

A request now stays open until its own holder answers, so a holder has at most one such copy on the link.

## Also found

A request to a silent peer was remembered for 30 s, with its channel, and every new request searched them all. At 600 batches a second that is 18,000 for each such peer. There are now at most 512.

## What is left

- A holder that delivers just in time is never demoted, and makes each batch take 400 ms. The poster's window still carries 320 small batches a second.
- These are mock holders. No Byzantine process lies about parts on real links.
