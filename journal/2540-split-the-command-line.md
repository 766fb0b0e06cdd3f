# Split the command line into two libraries and an empty binary

## The problem

An edit in `crates/protocol` took about 80 s to become a release binary on 32 cores, and `cli` took 43 s of that. The target is 45 s.
Cargo starts a library as soon as its dependencies' metadata exists, but a binary waits for all their machine code. `cli` was a binary, and the largest crate.
Most of its code was not its own: an `async fn` is compiled in the crate that polls it, so `cli` compiled the futures of the ledger, the follower and the SDK after every edit to the protocol.

## What changed

1. The commands that need neither `member` nor `harness` are the library `crates/commands`. It does not depend on `protocol`.
2. The rest of `cli` is a library too, so it compiles beside `member` and `harness`. The binary only names the allocator.

`touch crates/protocol/src/lib.rs; cargo build --release --bin larkspur --timings`, once each, on three cores and without debug information:

| crate | CPU seconds before | after | seconds until its metadata, after |
|---|---|---|---|
| `protocol` | 31 | 31 | 2.9 |
| `member` | 161 | 161 | 13.8 |
| `harness` | 92 | 92 | 9.2 |
| `cli` | 301 | 119 | 6.1 |
| the binary | | 1 | |
| all | 585 | 404 | |

The first three rows were measured once, as they did not change. The first change saves the 181 CPU seconds. The second saves none, but takes the code generation of `member` off the critical path.
That path is now the four times to metadata (32 s here, where other compilers competed for the cores), the code generation of `cli` over 16 units, and 1 s to link.
That suggests 40 to 45 s on 32 cores. **It was not measured there.**

`--help` is unchanged for every command, but for the places of `sender-key` and `token` in the list.

## Not done

- **Boxing the services' futures.** The ledger's and the follower's are now compiled in `commands`, which is off the path, and `member::run` is not async. Boxing the harness's would only move work to a crate that starts 9 s sooner.
- **Moving `Config` and `Keys` out of `member`.** We guessed that this would free `harness` from it. But `harness` also uses `init_data`, `operator`, `protocol`, `Standby` and the names of the stages. Moving all of them would save the 14 s of `member`'s metadata, and is the next step if more is wanted.
