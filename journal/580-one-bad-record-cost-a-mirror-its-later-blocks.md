# 580. One bad record cost a mirror its later blocks

**How it showed.** An independent tester suspected it from the code. With real processes, four members with mirrors confirmed 35 transactions, 30 of them with the ledger down. All lost `data`, and one bit
was flipped in each mirror's first block, which nobody needed any more. The start emptied the files, the committee did not become ready, and 26 confirmations did not settle. Without the flip all settled.

**Cause.** A start cut each file of bodies at its first bad record, as "only a second copy", and kept nothing of the rest. After the loss of `data` it is the only copy. That broke W16 and D54.

**Fix.** A start steps over a record that fails its checksum, by the length in its header. Whatever follows the last good record goes to `set-aside/` in the data directory before the file is cut (W19).

**Tests.** `a_damaged_body_in_the_mirror_costs_no_other` and `a_start_sets_aside_what_it_cuts_off_the_mirrors_bodies` fail without it. In the first case, run again, all 35 settle.

**Cost.** The data directory needs room for what is cut off, at most one file, or the start fails and cuts nothing. A damaged record stays in place, so each start reports one in the older file until that file is deleted.

**What is left.** Damage to a record's fingerprint or length still hides the rest of its file, which is now kept but not restored (`known_issue_a_damaged_header_hides_the_later_bodies_of_its_file`).
We rejected a search for the next record. A record has no secret in it, so a client can put a false one in a transaction, and a search would restore that after a crash that tore the body around it.
`a_record_inside_a_torn_or_damaged_body_is_not_restored` guards against that. A length that is damaged so that it points exactly at such a record would still be followed. A full fix needs a new format.

## Three other suspicions of the testers

**Rivals push needed blocks out of a mirror.** True of the store, which counts bodies and not heights (`known_issue_rival_blocks_push_an_uncertified_one_out_of_the_mirror`). It takes 256 to 512 votes while a block stays
uncertified, and then the loss of every log that has it. We could not produce that with real processes: with one of four members down and one Byzantine, three sets of attacks left at most 5 rivals in two minutes, as the log either went on or the views stopped.
Counting only bodies that raise the highest height would keep the block. We did not build that: Byzantine leaders' rivals would then have no bound in a mirror, and a full mirror stops its member. The store does not know which rivals may go.

**After a fork, `status ID` and `upgrade` exit with 0 for the side that lost.** They do, and say `certified`, which is what the committee signed. Neither claims to check a certificate against the ledger, and D5 holds only with at most f faults.
`status FILE` exited with 6, and `status POSITION` showed what had settled. The guide now says so.

**With `--exit-on-alarm`, the request that raises the alarm can go unanswered.** It did in 3 of 9 tries. In all 9 the evidence was on disk and verified, as an alarm is announced only after its files are synced. The guide now says so.
