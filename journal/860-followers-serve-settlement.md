# 860. Followers serve settlement, and proofs come one path a batch

**The problem.** Every settlement proof came from the stand-in ledger, which reads and hashes a whole batch for each: about 1,000 a second. A contract on Ethereum can serve none at all.

**Proofs in bulk.** A client already holds all of a settlement proof but the round and the header's path. So `Settle` sends only those, and reads no batch.

| option | why not |
|---|---|
| Many look-ups in one call | Each still costs a batch, and an index of ids that followers prune. |
| Paths to the newest round, as the stand-in gives | A follower would need the tree of all headers, also if it began midway. |
| One answer for heights of many rounds | One request could make a follower fetch 256 objects from S3. |

So an answer has one round, and paths for the first heights. A follower uses the round that first settled them, as the archive's `rounds/` has all that this takes.

**A second port.** The members' and the ledger's HTTP APIs share four paths, with other answers, and the TypeScript SDK has no gRPC in a browser. A prefix would have changed how every SDK builds URLs.
With a port of its own, the follower's URL goes wherever the ledger's does. Both servers share the handlers, in `logserver::ledger`.

**The follower stores rounds**, in the archive's format. We first meant to build each on demand from the ledger's round and the log. But then no proof comes while the ledger is down, and each step
of a binary search is a call to it. Rounds that the log has not absorbed are stored too, since a silent committee leaves any number of them. A round whose parent is not the stored one makes the follower step back.

**What it may deny.** A client takes `not_found` after a deciding round to mean that the transaction never settles. So a follower says `pruned` of any id that could be in a batch that it lacks.

**Measured** with 10,000 pre-confirmations in 88 batches, against a follower of four members, in a dev build on four cores that a compiler shared. Three calls in a row got and verified 34,000, 58,000 and 66,000 proofs a second
in Python, and 18,000, 24,000 and 28,000 in TypeScript. `larkspur settle`, which also reads and writes a file for each, did 8,500. The Rust SDK was not timed alone.
