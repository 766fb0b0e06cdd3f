# Label every file, and do not take a read error for damage

## The problem

An attack on `99910d6` found two ways to make the store answer wrongly or destroy its own data.

- A page of a run named only the run's number and its own. Another store's `.ids` file passed every checksum,
  and its ids were multiplied by another secret, so every look-up missed. The ledger then proved a settled
  payment dead, and members signed a second position for it.
- A block that the device failed to read came back as zeros. One start during which reads failed found no
  frames and no safety state, deleted the log files, and overwrote the safety files.

The tests changed bytes in files. None moved a whole file, and none failed a read of a real file.

## Options

These were weighed on paper, and only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| What names a run | The log id and the run's number. A number is used again after a crash or with a stale manifest. | A random id for each run, in the manifest and on every page. |
| Which store a directory holds | Believe the manifest: one misplaced manifest then disowns everything else. A plain majority: with a file lost, two old safety files could win, which is a rollback. | Three of the four manifests and safety files outvote the fourth. Any other disagreement stops the start. |
| A read error at a start | Retry, and then call it damage. No number of tries tells a bad sector from a cable that is out. | Stop. |
| A read error while running | Only fail the call. A bad sector would never be repaired. | Fail the call, and add a copy if the read fails twice. |

The price is that a bad sector in a file that a start must read now needs an operator, where the store used
to repair it alone. The runbook has the command.

Listing every kind of file showed three more that did not say where they belonged: a replacement batch, a
safety file's sectors, and a stale copy of the manifest. Setting a log aside also deleted the one that had been
set aside before. Rules W14 to W16 cover them all.

## How we know

`misplaced.rs` puts each file of another member's store, and of an earlier store of the same member, in the
place of the store's own. `failed_reads.rs` fails each read of a start in turn, once and for good, and requires
the next start to find everything. Both fail on the old code. So that this can be tested without a faulty
device, every read goes through one module, where a test can make it fail.

## What we got wrong

We first moved a damaged run aside and then rebuilt it, which left a moment without the file. The scrubber's
test caught that. The run is now copied aside, and replaced atomically.
