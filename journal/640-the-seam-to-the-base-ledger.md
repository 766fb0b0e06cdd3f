# 640: The seam to the base ledger

**The problem.** Members and followers linked the stand-in ledger, whose crate had grown to 6,126 lines, more than the protocol's 5,481. About 1,800 of those protect it from old
copies of its own disks, and they reached into a member's write path. A real chain needs none of that, and keeps batches elsewhere than rounds.

**What we chose.** `crates/base` has three traits, and `cli` hands an implementation to `member` and `follower`. No behaviour changed, and no test but for names and arguments.

| choice | what lost, and why |
|---|---|
| `BaseLedger` and `Batches` are separate handles. | One trait. A contract stores no batches, and an archive has no rounds. |
| `Backend` has `create` and `distrust`. | Methods of `BaseLedger`. Both are called before there is a runtime to connect in, and `distrust` must be synced before the store finishes opening. |
| A finding, the posted header and the kept round are reported apart. | One watched `View`. The member starts its stream of rounds again at each change of the finding, and the posted header is sent with every answer, up to 40 times a second. |
| `run_monitor` and `run_poster` are two futures. | One `attend`. The monitor runs before the replica exists (R5), and the poster only once the start can no longer fail. |
| Trait objects. | Generics, which would have spread through `Driver`, `Background` and the follower's `Shared`. No call is made for each transaction. |

The options that lost were reasoned from the code, and not built. `poster` and `witness` stay public in `crates/ledger`, because its tests, a fuzz target and two benchmarks drive them.
