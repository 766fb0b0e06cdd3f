# Fuzz behind the checksums and signatures

## The problem

Nearly every outside byte meets a checksum or a signature first. A fuzzer cannot make either, so a
plain target tests the first check a million times, and nothing after it.

## Options

- Switch the checks off under `cfg(fuzzing)`. That puts a way round them in production code. Not built.
- Leave production code alone, and give the fuzzer what a real attacker has. Built, as `crates/fuzz`.

So `liar` runs four real cores, whose signatures are a list of who signed what, and one of them has
signed everything. `book` builds batches whose Merkle roots are right. The file targets use the
linearity of a CRC: flip some bits, then the bits of their remainder, and no checksum changes. The
formats keep real signatures, as there the question is whether anything false verifies.

The targets are plain functions, and `cargo test` runs them too. Each must say that its seeds got
past every check. That caught four seeds of ours that did not, and so tested less than we thought.

## The runs

libFuzzer with AddressSanitizer and the limits in `crates/fuzz/run`, one core a run, on an
overloaded machine. Some rows add up several runs.

| target | seconds | executions | | target | seconds | executions |
|---|---|---|---|---|---|---|
| `transaction` | 121 | 497,154 | | `trace` | 121 | 217,670 |
| `certified_header` | 121 | 411,398 | | `faults` | 121 | 234,305 |
| `preconfirmation` | 121 | 313,487 | | `history` | 121 | 391,266 |
| `batch` | 121 | 589,268 | | `message` | 121 | 582,269 |
| `inbox` | 121 | 549,080 | | `liar` | 723 | 38,244 |
| `forced_receipt` | 121 | 539,245 | | `restart` | 121 | 147,418 |
| `forced_proof` | 121 | 411,140 | | `book` | 121 | 116,635 |
| `settlement_proof` | 121 | 383,271 | | `store_files`, once fixed | 602 | 63,556 |
| `evidence` | 121 | 309,054 | | `ledger_files` | 725 | 6,311 |
| `committee_file` | 121 | 591,194 | | `member_api` | 121 | 45,690 |
| `names` | 121 | 600,161 | | `ledger_api` | 422 | 185,154 |
| `settings` | 121 | 193,906 | | `client` | 602 | 15,781 |

Later runs gave more to the slow targets, and to those that were new or changed. Several at a time shared
three or four cores, most of them with `SANITIZER=leak`. These are on top of the runs above.

| target | seconds | executions | | target | seconds | executions |
|---|---|---|---|---|---|---|
| `admin_api` | 601 | 158,325 | | `message` | 541 | 11,774,561 |
| `client` | 1,504 | 47,955 | | `pem` | 61 | 444,568 |
| `history`, once fixed | 301 | 262,309 | | `restart` | 541 | 1,652,070 |
| `ledger_api` | 1,142 | 626,945 | | `settled_log` | 362 | 102,535 |
| `ledger_files` | 3,006 | 25,463 | | `store_files` | 1,142 | 155,992 |
| `ledger_readers` | 1,604 | 31,128 | | `tally`, once fixed | 306 | 258,025 |
| `liar` | 1,924 | 161,890 | | `topology` | 61 | 125,977 |
| `link` | 1,604 | 348,886 | | `watcher_api` | 362 | 195,715 |
| `member_api` | 601 | 105,403 | | `watcher_files` | 1,127 | 6,534 |

Each of the eleven decoders of the Python SDK took 30,000 changed inputs, and each of the TypeScript
SDK's 3,000.

These are still short runs. `liar`, `client` and the files' targets were finding new paths at the end.

## What it found

Two bugs, both in the store, and both only when damage leaves the checksums right.

- A length read from the disk sized a buffer before anything was read: 4.2 GB in one case. A read
  is now cut to what the file has.
- A run's count of slots, from the manifest, overflowed an offset and panicked. A run that is
  shorter than its count is now damage.

Reading for the same mistakes found a third: the ledger sized a buffer by offsets from its file of
rounds. Each of the three has a unit test. Two sums of running indexes in the store now saturate too.

Nothing that came from the network caused a failure in the first runs.
[Journal 072](072-fuzz-what-comes-round-the-message.md) has what the later ones found.

## What failed

`ledger_files` first ran twice a second, as it copied the megabytes of zeros that the store reserves.
It leaves them out now, and runs about ten times a second.

## What is not fuzzed

At first, the links, the watcher and `check`. Journal 072 has the list as it is now.

## The liar had stopped leading

The `liar` target was written when member 1 led the first view. Once leaders were drawn by lot it first
led view 6, and nothing said so. It now proposes the first block, and a test insists on that. Changed
inputs then at once made its own core halt, and later blame an honest member. Both are right: a core
believes what its own key has signed. We first excused that core for any fork or blame once it had lied.
No other failed in 51,193 inputs (`SANITIZER=leak crates/fuzz/run 180 liar`). It is now excused only for
a fork after it has forged a bundle, and for blaming whoever returns its bad signature.
