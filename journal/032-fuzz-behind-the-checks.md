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

These are short runs. `liar`, `ledger_files` and `client` are slow, and far from exhausted.

## What it found

Two bugs, both in the store, and both only when damage leaves the checksums right.

- A length read from the disk sized a buffer before anything was read: 4.2 GB in one case. A read
  is now cut to what the file has.
- A run's count of slots, from the manifest, overflowed an offset and panicked. A run that is
  shorter than its count is now damage.

Reading for the same mistakes found a third: the ledger sized a buffer by offsets from its file of
rounds. Each of the three has a unit test. Two sums of running indexes in the store now saturate too.

Nothing that came from the network caused a failure.

## What failed

`ledger_files` first ran twice a second, as it copied the megabytes of zeros that the store reserves.
It leaves them out now, and runs about ten times a second.

## What is not fuzzed

TLS, HTTP/2 framing and PEM files, which are libraries' work. The greeting and the length prefix on
a link between members. The watcher's HTTP interface (the formats that it takes are fuzzed). What
`check` makes of a history once it has decoded.
