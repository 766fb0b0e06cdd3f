# 580. One bad record cost a mirror its later blocks

**How it showed.** An independent tester suspected it from the code. With real processes, four members with mirrors confirmed 35 transactions, 30 of them with the ledger down. All lost `data`, and one bit
was flipped in each mirror's first block, which nobody needed any more. The start emptied the files, the committee did not become ready, and 26 confirmations did not settle. Without the flip all settled.

**Cause.** A start cut each file of bodies at its first bad record, as "only a second copy", and kept nothing of the rest. After the loss of `data` it is the only copy. That broke W16 and D54.

**Fix, in part.** The rest of the file goes to `set-aside/` in the data directory before the file is cut (W19). `a_start_sets_aside_what_it_cuts_off_the_mirrors_bodies` fails without that.

**Cost.** The data directory needs room for what is cut off, at most one file, or the start fails and cuts nothing.

**What is left.** The later blocks are kept but not restored, so the committee of the first case still stops (`known_issue_a_damaged_record_hides_the_later_bodies_of_its_file`).

## Tried and undone: stepping over the bad record

A start stepped over a record that failed its checksum, by the length in its header. In the first case all 35 then settled.

Another independent tester broke that. A record has no secret in it, so a client can put false ones in a transaction, at each power of two before the end of the true record. One flipped bit in the length then led to one of them.
The start wrote it to an intact log, and the member never started again. That takes one flip at one member, whereas the first case takes damage at every holder and the loss of all their logs. So we undid it.

A start now reads a record only at the beginning of a file, or where a record ends whose checksum, which covers its length, holds. So it gets inside a body only if damage passes the CRC-32.
`a_damaged_length_does_not_lead_to_a_record_inside_the_body` fails with the stepping. In the tester's case, run again, the member starts.

We rejected these without building them:

- **Search for the next record.** That finds a false one after a crash that tore the body around it. `a_record_inside_a_torn_or_damaged_body_is_not_restored` guards against that.
- **Step only if the records then run exactly to the end of the file.** A false record can claim a length that rejoins the true ones, and a crash can end the file inside a body.
- **Take only what parses as a block of a likely height.** A client can build one.
- **Confirm the length by the body's own encoding.** To the store a body is only bytes, and one bad sector can change both.

A full fix needs a new format, such as a checksum with a secret of the member's in it.

## Three other suspicions of the testers

**Rivals push needed blocks out of a mirror.** True of the store, which counts bodies and not heights (`known_issue_rival_blocks_push_an_uncertified_one_out_of_the_mirror`). It takes 256 to 512 votes while a block stays
uncertified, and then the loss of every log that has it. We could not produce that with real processes: with one of four members down and one Byzantine, three sets of attacks left at most 5 rivals in two minutes, as the log either went on or the views stopped.
Counting only bodies that raise the highest height would keep the block. We did not build that: Byzantine leaders' rivals would then have no bound in a mirror, and a full mirror stops its member. The store does not know which rivals may go.

**After a fork, `status ID` and `upgrade` exit with 0 for the side that lost.** They do, and say `certified`, which is what the committee signed. Neither claims to check a certificate against the ledger, and D5 holds only with at most f faults.
`status FILE` exited with 6, and `status POSITION` showed what had settled. The guide now says so.

**With `--exit-on-alarm`, the request that raises the alarm can go unanswered.** It did in 3 of 9 tries. In all 9 the evidence was on disk and verified, as an alarm is announced only after its files are synced. The guide now says so.
