# Fuzz what comes round the message, and what is done with it

## The problem

[Journal 032](032-fuzz-behind-the-checks.md) left three readers out. We did not know whether that
list was whole, so we searched the code for every read of a socket or a file.

| who reads | what | target |
|---|---|---|
| a member | a peer's greeting, lengths and frames | `link` (new), then `message` and `liar` |
| a member, the ledger | requests, now with their headers | `member_api`, `ledger_api` |
| a member, the ledger | the admin port; PEM files | `admin_api`, `pem` (new) |
| a member, a poster, a watcher | the ledger's answers | `ledger_readers` (new) |
| the Rust SDK, and so the CLI and the watcher | answers, now with their headers and trailers | `client` |
| a watcher | requests; its alarms and held claims | `watcher_api`, `watcher_files` (new) |
| `check` | a history, now through to the report; the settled log; tallies | `history`; `settled_log`, `tally` (new) |
| `bench` | a topology | `topology` (new) |
| the Python and TypeScript SDKs | the formats and the committee file | a test in each (new) |

The other files had targets already. The runs are in journal 032.

## Options for a link

- Call the reader of frames on bytes in memory. It would be fast, but makes the inside of `links`
  public, and skips the greeting. Not built.
- Start a real member with a listener in the place of its core, and dial it with a member's key.
  Built. Each input costs a TLS handshake, and it ran about 200 a second.

## What it found

- **Any server could stop its Rust clients.** `tonic` 0.14.11 panics if the header or trailer
  `grpc-status-details-bin` is not base64, and a panic ends our processes. So one lying member could
  stop every client and watcher that asked it anything, and the ledger could stop every member. The
  old target changed only bodies. We found it by reading `tonic` for the inventory, and the new
  target hit it within 200 inputs. Our channel now drops that field unread.
- **A tally of 166 bytes asked for 218 GB**, by its duration.
- **A history could do much the same**, as it might claim 30 days for a run, or for one wait. A run
  is now a day at most and a wait an hour, and `load` refuses to play for longer.
- Sums of counts from tallies could overflow. We saw that while fixing the others. They saturate.

Each has a test.

## Can the new targets fail?

We planted four bugs. `cargo test` caught a watcher that skips a certificate's check, and a reader
that skips a round's. libFuzzer caught a link that takes any version, after 5,933 inputs. Nothing
caught a link without its check of a frame's length, in 40 seconds. Such a frame waits for room that
it never gets, so the link ends as silent, and nothing is allocated.

## What failed

Under AddressSanitizer the targets with servers were very slow. `SANITIZER=leak` still sees each
allocation, and `client` and `liar` ran two to three times as fast with it, on a busy machine. Our code has no
`unsafe`, so most of the later runs use it.

`ledger_files` and `watcher_files` still run only 5 to 10 times a second, as each input opens a store.

## What is not fuzzed

- TLS and HTTP/2 framing, which are libraries' work.
- The Python and TypeScript SDKs' transports. Their tests of decoders change inputs at random, with
  no guidance by coverage.
- The entries that `setup committee` reads. They are parts of a committee file, which is fuzzed.
- The answers that `bench` and `check` wait on: the ledger's status, and the metrics of the
  processes that `bench` started.

Inputs are at most 16 KiB, so a bound that takes more to reach is left to the tests of abuse. The
CLI reads a file that it is given whole, however large.
