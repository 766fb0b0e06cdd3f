# f+1 members forked early certificates, and nobody could name them

**How it showed.** The review of safety ran two twins beside each of two honest members. The twins gave early shares and no final ones. Both merchants held a valid
pre-confirmation at 0:0. With both honest members, the ledger and a watcher up, `larkspur evidence` named nobody, though the documents said that escaping takes a whole quorum.

**Cause.** The tools took an opening only from a feed, which has only batches with a final certificate. An honest signer held the opening, and nobody could ask for it.

**Fix.** Rule A4. `Safety` hands each header that joins its chain to the next sync. The member appends those that are openings, or follow an uncertified one, to the file
`openings` before any share leaves, and forgets them when their height is certified. The gRPC service `Forensics` gives an opening with its path to any such header, and certified
headers, in every state. A member that a fork halts goes on serving that alone. `larkspur evidence`, the watcher and the Rust SDK ask every member.

With `Forensics` the watcher also asks a member that is further on for its header at a stalled member's height, as two newest headers can hide a fork.

**Tried, and failed.** The first version served a snapshot of the replica's uncertified and tentative headers, with no file. It lost the opening in three ways, two of which the
attackers can bring about. A restart keeps only a tentative header's digest. A TC makes the member abandon the header. And a rival certificate halted it, which ended the process.

**Tests.** `a_member_keeps_the_opening_behind_each_early_share` plays a handover against a real replica. `a_restarted_member_serves_the_opening_that_was_never_certified` and
`so_does_a_member_that_has_halted` run the real programs. Also
`an_opening_that_was_never_certified_is_fetched_from_the_member_that_has_it` and `two_stalled_members_at_different_heights_are_compared`.
With real twins that withhold final shares, the first case now names them in three runs of three, after both honest members were killed and restarted. A member that a real fork halted was also enough alone.

**What is left.** One merchant's file alone shows no conflict while the other side has no final certificate, as members serve no early ones. The two files must meet.

**Cost.** One more `fdatasync` before each sync that takes up an opening or one of its uncertified descendants: a few for each change of view, and none otherwise. We did not measure
that on a cluster. A halted member no longer exits, so a supervisor sees the halt only by its closed admin port and its log. The file has one copy.
The Python and TypeScript SDKs still ask only the ledger. Their rival is always final, and `larkspur evidence` completes their file.
