# 2003. The fault player draws features together

**Problem.** The player ran each feature by itself, and missed the 66 bugs that independent testers found in 0.2.0. Nearly all of those lay where two features meet.

**What we built.** The runs `together` and `together-on-ethereum` draw pairs of changes and faults, often while the archive or the follower is down. A shop with only the first committee file judges `not_found` and "dead", and proves every payment at the end. Every run now also fails if a node is stuck for 40 s in silence. That check reads the log and `/readyz`, but evaluates no alert, and we have not seen it fire.

All runs were on five busy cores, so their latency shows nothing.

| build | run and seed | found |
|---|---|---|
| 0.2.0 | Ethereum, 579026445, 300 s | After a flipped bit, the named watcher denied settled payments. A follower pruned what no archive had. No node with a directory archive started while that was unusable. |
| after 1799 | stand-in, 118480744, 480 s | 14 epochs and 292,000 transactions, with none lost. The follower did not start while its archive was unusable, which is now fixed. |
| after 1799 | Ethereum, 579026445, 480 s | The same refusal to start. Leavers waited for the archive. |

**What it did not find on 0.2.0.** That run showed neither a payment lost with its leavers, nor a wiped follower that never reads its archive. Its episode gave up after two of the four replacements, so members with the whole log were left. The watcher was wiped once, at 68 s, when members probably still had the first batch.

**The three mistakes of [1170](1170-the-check-of-0-2-0.md).** The order of an unsigned stream is now judged only without Byzantine members, as any of those can reorder it. A signed order is judged in every run. A leaver is set up anew after a change in which a disk was wiped. Receipts now carry their closing proofs. We did not play `attacks` or `customers-in-epochs` again.

**A false alarm that is left.** A watcher that has just been wiped may say `pruned` of an id that never settled. That is true, but `settled_served` counted it once.
