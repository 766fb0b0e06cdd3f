# Make keys apart, and found once

## The problem

`larkspur init` makes every key in one place, which will not do for 31 organisations. Splitting it
up gives each operator a command that makes a founding disk. That disk says "I have promised
nothing", so with keys that have signed it lets a member vote against itself (R1). It is also just
what an operator would reach for after losing a disk, since it is how the member first came to work.

## Guarding the founding disk

These were weighed on paper. Only the last two were built.

| option | what defeats it |
|---|---|
| Refuse if `data` is not empty | The lost disk itself. |
| Write a "has founded" mark beside the key | Restoring the key alone, which is what operators are told to back up. |
| Write that mark into the key file | A backup made just after the key was, which is when backups are made. |
| **A permit, made with the key and spent by founding** | Restoring the whole directory as it was before joining. |
| **Refuse if any member shows a valid certificate** | No member being reachable. |

The permit fails safe: whatever is lost, the answer is "start on an empty disk". It is removed, and
the directory synced, before the disk is made. A member does not start while its permit stands, or
a key could sign from an empty disk and found later. The two checks together are defeated only by a
restored permit while no member shows a certificate, or by making a permit by hand. There is no flag
to override them.

The price: an operator who joins after the first certificate must recover like one who lost a disk,
and a crash between spending and founding costs the founding. So `join` tries the directory first.

## Not trusting the assembler

The fingerprint covers keys and limits, but not names or addresses, so that a member can move. Equal
fingerprints alone would not show that a seat is its owner's. So `setup check` looks for the
operator's whole entry, and each operator announces its number with the fingerprint. `join` has no
default for `--fingerprint`. Names and addresses must be plain text, since they are printed for
people to compare.

The ledger's entry has no proof of possession. Members need one because their BLS keys are added up,
and a made-up key could cancel the others. The ledger's key is never added to anything, and its
operator's `setup check` shows that the file has the right one.

## Keeping the documents true

`crates/cli/tests/setup.rs` runs the shell blocks of `setup.md` on loopback addresses of its own, and
then attacks each step. It also holds the table of `configuration.md` against `Config`.

There was no container engine to run. So `deploy/test.sh` runs the Compose file's commands as plain
processes under a real Prometheus, and asks it for every metric and panel. `deploy/README.md` says
what that leaves unrun.

## What writing the alerts showed

- "One more failure stops the committee" could not be written without the quorum, which is now a metric.
- Nothing showed a wrong clock. With libfaketime, one member of four was stepped 30 s ahead, back,
  30 s behind and back, for 5 s each. The committee confirmed a payment at every step, and one view
  failed. But that member's `/readyz` said `ok` throughout. It now exports its clock, and an alert
  compares that with Prometheus's.
