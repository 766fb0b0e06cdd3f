# 1042: A feed of chosen senders sends an excerpt of every batch

## The problem

A market maker had to read the whole log to see its own orders. At 500,000 transactions a second that is 190 MB/s.

## The options

Sizes are computed for a batch of 16,384 entries, and leave out the transaction itself. Only the last was built.

| option | bytes for each entry | why not |
|---|---|---|
| A stream of pre-confirmations | 890 | Silence would look like a frozen source, and it needs its own failover, cursor and check for forks. |
| Each header, and a path for each entry | 453 | A busy sender's share of a full batch could take 90 MB, where a message may have 17 MiB. That would stop the feed for good. |
| An index by sender in each header | | It alone could prove that nothing is left out. It changes the signed format, and costs every member a sort and a second tree for each batch. |
| Each header, and one proof for all its entries | 452 for one, falling to 4 for all | Chosen. An excerpt is never much larger than its batch. |

An excerpt is a third kind of item in the same feed, beside a batch and a header. So it shares [their failover](1040-a-feed-tries-a-rival-beside-its-source.md) and their comparison with the ledger's rounds.

## What it costs

A header commits to its entries' signatures only all together, so the reader verifies each one itself. A follower scans every batch once for each such feed, on the threads that also read its disk.
We have not measured that at 500,000 a second. Only the Rust SDK can pick entries out of whole batches, so only it can fall back on the ledger.
