# 540. The ledger signs its posted height

**How it showed.** [Journal 476](476-posted-copies-give-way-first.md) left this open, and a review of the known issues found that no fix had been tried. An impostor at the ledger's address
claimed a false posted height, and a mirror that was short of room then kept posted batches and gave up unposted ones.

**No rule without a signature can fix it.** A mirror has 150 batches and room for 100. In one run the ledger says 120, and then an impostor says 0. In another the impostor says 120, and then the ledger says 0.
The member sees the same in both, and must keep 121 to 150 in the first, and 1 to 100 in the second. Nothing that the ledger signed so far tells them apart: rounds name only the settled height, and a certificate does not show that its batch was posted.

**Fix (W20).** The status has the ledger's signature on its posted height. A member ignores a height without it, and keeps the highest that has it, also across a restart. So an impostor cannot raise the height, as it cannot sign,
and cannot lower it by repeating an old answer. It can only withhold news, as a ledger that is down does. The note has a new name, so that an unsigned height from an earlier build is not believed.
The height still releases no copy from a mirror that has room, because an old copy of the ledger takes its word back.

**Tests.** `an_old_posted_height_does_not_make_a_full_mirror_keep_the_wrong_copies`, which was the known issue, and `a_posted_height_that_the_ledger_has_not_signed_is_not_noted` both failed before the fix.
`the_ledger_signs_its_posted_height` checks the ledger's side.

**Cost.** One Ed25519 signature and 66 bytes in each status and each answer to a post, and one check by the poster. We have not measured that. With a ledger of an earlier build, no batch counts as posted before it is settled.

**Limits.** If both of the ledger's directories go back to old copies, batches that it had before still count as posted while members post them again. The height used to follow the ledger down.
That loses a batch only if the mirrors are also short of room, and every log is lost before it is posted again. An independent tester then showed that loss, so [journal 590](590-a-nonce-for-the-posted-height.md) replaced the highest height with a challenge, and the first two tests with others.
A crash that tears the note still acts as too low a height until the ledger answers.
