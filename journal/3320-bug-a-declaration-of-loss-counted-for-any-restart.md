# 3320. Bug: a declaration of loss counted for any restart

**Found by** an independent tester, on real processes. It came with [3301](3301-bug-what-was-presented-in-a-second-window-was-dropped.md), and no release has it.

**Seen.** An operator declared a loss from the backup of a key, and that restart was called off. An epoch later one other member lost its disk. With the old file, three sound members signed and were sealed. Two files from a rehearsal on another network with the same keys did the same to a committee with no fault at all.

**Cause.** A declaration signed only the closing header's digest, and 3301 stopped comparing that with anything. Its argument was that the member stays sealed, but a seal lies only where the command ran.

**Fix.** A declaration also signs the network, the epoch and the base's height. The verifier takes those from its own seal, so the file's layout is unchanged. Two plans from one base still share their declarations, as 3301 needs. A declaration of 0.3.0 counts for its own closing header, as it did there.

| option | verdict |
|---|---|
| Count only declarations for the same closing header | Two members that have lost data and signed different plans then block both for good. |
| Count one only while its notice stands | Its member cannot sign again until the base moves, so a void notice could block the restart for good. |

**Left.** A declaration counts until the ledger settles another batch. A member that is started again although it has declared from a backup counts as faulty until then.

**Cost.** The `sign` and `submit` of 0.3.0 refuse the new files.

**Test.** `a_declaration_counts_only_for_its_own_network_epoch_and_base`.
