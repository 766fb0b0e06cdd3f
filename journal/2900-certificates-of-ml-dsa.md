# Certificates of ML-DSA

## The problem

One discrete logarithm forges a whole BLS certificate, as a verifier checks only the sum of the signers' keys. ML-DSA-65 does not aggregate, so with 31 members a certificate grows from 64 bytes to 69,505, and a committee file to 126 kB.
The store, the links, the archive and three SDKs had all assumed that a certificate is small, and a successor's file could have only 96,000 bytes.

## What we chose

The options that lost were weighed on paper, and not built.

| question | chosen | in place of |
|---|---|---|
| How the certifier handles the scheme | The "sum" of ML-DSA shares is their list. So collecting, verifying on the pool, and finding a bad signer are the code that BLS uses. | Verifying each share as it comes. That would take about 0.8 ms off the path of a certificate, but verifies 31 shares where 21 are needed, and is a second path for an auditor to read. |
| The largest committee | 50 members. Any closing proof is then under 512 KiB, which clients of 0.2.0 already allow for an answer. | 100, which needs limits of a mebibyte on proposals, reports and requests, for a certificate of 222 kB. |
| The limits on a successor's file | They rise only for a file that has ML-DSA keys. | Raising them for all, which would turn two released vectors from invalid to valid. |
| The new keys | Each operator makes fresh ones. | Deriving them from the BLS key's seed, which needs no new entries, but lets whoever has an old key file forge in the new scheme. |
| A certificate once for a batch, in gRPC | Groups of 4,096 answers in place of 512, so nothing in the API changes. | A mark that means "as before", which every client would have to learn. It would save 17 bytes an entry at most. |
| The same in `POST /v1/submissions` | Later answers give only the end of their file. | Nothing: the TypeScript SDK's 500 answers would have had 47 MB. |
| Archives | A chunk's last certificate vouches for the other 31 headers, and is stored once. A reader gets ordinary vouched headers. | Storing only parent links, after which a batch from an archive would not verify alone. |

## Numbers

On 31 machines at 40,000 a second, with a release build and one run each:

| | p50, ms | p99, ms | cores for a member |
|---|---|---|---|
| BLS | 139 | 198 | 1.46 |
| ML-DSA-65 | 147 | 218 | 1.54 |

The aim was at most 10 ms and 0.15 cores more. One run each cannot show that by a margin of 2 ms. We did not time BLS against the code before this change.

All other figures are of a development build, which has optimised dependencies, on three cores of a busy machine.
`larkspur bench --members 4 --rate 5000 --seconds 10`, alternately: BLS had a p50 of 47, 44 and 46 ms, and ML-DSA 41, 42 and 40. Three signatures of ML-DSA cost less than a pairing.

Seven members changed scheme at 2,000 a second, with one dead throughout the change, and the leader killed afterwards. In three runs all 40,000 settled, and the longest gaps were 403, 160 and 129 ms.
With 31 members on those three cores, at 20 a second and with slower timers, a change of scheme and then a rotation kept every transaction, with a gap of 5.5 s. Rotations alone had 2.3 s in BLS and 2.7 s in ML-DSA. Those runs were starved, and show only that the long files and proofs pass.

| one pre-confirmation of 31 members, median and worst of nine, ms | BLS, 571 bytes | ML-DSA, 70,012 bytes |
|---|---|---|
| `larkspur verify`, with its start and the committee file | 45, 69 | 8, 11 |
| Python | 2.3, 2.8 | 1.6, 12 |
| TypeScript in Node | 7, 9 | 17, 75 |
| Its code for browsers, run in Node | 30, 54 | 16, 96 |

## Feeds still carry a certificate for each batch

A live feed has no later certificate to cover a batch with, short of holding the batch back. So it carries 2.2 MB/s of them with 31 members, which is 15% on top of 40,000 transactions a second.
A backlog could be vouched for as a chunk is. We did not build that: it needs a voucher's path from three kinds of server, and followers that read such a feed would store the weaker evidence for good.

Two repeats did go. A line of the JSON feed had the certificate twice. And the Rust SDK's settled feed read every certificate a second time, in the headers that it checks against a round.

## What we got wrong at first

- Caches counted certificates, and not bytes. The Rust verifier's 19,200 would have taken 1.3 GB, a server's recent headers 285 MB, and Python's cache 570 MB.
- A follower's page of a sender's entries allowed 2 kB for each header, and could have grown to 100 MB.
- A page of closing proofs had at most 256 KiB, so a longer proof would never have been served, and no client could have followed the next change.
- Each answer to a witness had the last posted certificate, and members call many times a second while transactions are forced. We found that by reading, and did not time it.
- Signers answer for vouched headers only within the committee's look-back. So an archive keeps every certificate if that is 0.
