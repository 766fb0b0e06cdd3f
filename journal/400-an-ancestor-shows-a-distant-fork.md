# 400: An ancestor shows a fork between distant early certificates

**How it showed.** It was a known issue, whose test held an early certificate at height 1 against one at height 3 of another chain. Their positions and times fitted one chain, and `larkspur evidence` found no conflict, though an honest signer of the higher one was up.

**Cause.** A final certificate can vouch for its ancestor, and an early one cannot (C10). Evidence had no other way to look into a header's history.

**Fix.** Evidence, now of version 3, may carry the digest that the higher header's history has at the lower height, with its path. Members serve that by `Forensics.Ancestor` (A5).
`larkspur evidence` asks for it. So does a follower whose chain stands still, for each held claim against the one below it, or against its own tip.

**Why it names no honest member.** It adds a way to show that two headers are on no one chain, and no rule for whom that names. An honest signer has checked `history_root` against its own chain, and the two heights fix the leaf's place.
So the path can show only that member's own ancestor. A1 and A3 then apply as before: if the lower certificate is early and of an earlier view, naming takes the opening.
With at most f faulty, all certified headers are on one chain, and the digest is the lower header's own, which is no conflict.

**Why a digest, and not the header.** The file `openings` has no headers for a fork within one view, and saving each there would add a sync to every block. Digests need no new write, as the log has the committed headers, and the safety state the tentative ones.
An abandoned header's are lost at a restart. But the TC for which it was abandoned is kept, and [is evidence against it](401-one-file-and-a-tc.md).

**What is left.** The safety state may be synced before the log. A crash just then loses the digests between the log's end and the tip, until the member has those batches again. To close that, every early share would have to wait for the log.
[Journal 442](442-a-crash-lost-the-ancestors-of-an-early-certificate.md) closed it without that.

**Tests.** With a real member, restarted alone: `a_restarted_member_serves_the_ancestor_that_shows_a_fork_within_a_view`, `so_it_does_across_a_handover` and `two_early_certificates_at_distant_heights_show_a_fork`.
For the watcher, beside three members that lie: `two_held_early_ones_at_distant_heights_are_compared_by_an_ancestor`. Thirteen vectors, six of them attempts to frame the signers of one chain, bind the Rust, Python and TypeScript verifiers.

**Cost.** Evidence of version 2 is refused. A member keeps 72 bytes for each uncertified header. The Python and TypeScript SDKs verify such evidence, but do not fetch it.

**A gap, found by an independent tester.** Given one early certificate, `larkspur evidence` said "all agree" though the other side was up, with final certificates at a lower height. It compared each header that it fetched with the user's files and dropped it, so with one file it never asked for an ancestor.
Now it keeps them, compares them with one another, asks every source for its header at their heights, and then for ancestors there. Test: `one_file_shows_a_fork_whose_other_side_is_final_and_lower`, which failed before.
If a source is behind, that costs one more round of questions, of up to 5 s. The questions for ancestors grew with the square of the number of different headers, until [journal 441](441-liars-multiplied-the-requests-for-ancestors.md).
