# The server's own parsers, and one way to keep a small file

## The problem

A review found that `api`, the wire contract, was two thirds an HTTP server, with its own parsers of HTTP/2 frames and HPACK in front of `h2`.
It also found that many files each had their own code to replace a file or append to one.

## Can h2's own limits replace our parsers?

No. We passed frames to `h2` 0.4.21 unchanged, with its limits on streams, resets, frames and header lists set as before, and ran the 44 tests of `tests/server.rs` and `tests/memory.rs` as they were.
A connection may take 96 KiB that it is not charged for.

| passed unchanged | tests that failed | the worst of them |
|---|---|---|
| nothing | 0 | |
| header blocks | 4 | One connection had 304 KB allocated and 164 KB charged when the test stopped. A header block that never ends kept its connection. |
| every frame | 6 | The same, and another had 356 KB allocated and 254 KB charged. |

So `frames.rs` and `hpack.rs` stay, for the reasons in [165](165-leave-the-http2-library-nothing-to-keep.md). We did not go on to the tests of whole ports.

## Small files

`store::durable` has `replace`, `sync_name` and `AppendFile`. They stand for four copies of the first, seven of the second and two of the third. No format changed.

The records' own formats stay with their owners, as released directories have them, and each differs for a reason: `openings` masks what a leader chooses, and the ledger's checksums cover their offsets.
Three writers stay apart:

| writer | why |
|---|---|
| The ledger's `headers`, `forced` and `rounds` | They are read at offsets, and repaired in place from the other copy. |
| `ledger-seen` and the safety files | They are overwritten in turn, which takes one sync where a replacement takes two. |
| The files that commands write for users | They follow links, keep permissions, and may be devices. |
