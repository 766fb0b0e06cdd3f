# A later batch passed as the opening, and evidence named an honest member

**How it showed.** Three Byzantine members of four had the fourth abandon an early share for a valid TC, as C9 allows. They then
gave it a certified batch with no TC, whose `opened_by` was its `parent`, and had it sign the next. Evidence that offered that
batch as the opening verified, and named the honest member.

**Cause.** An opening needed no parent if `parent` equalled `opened_by`, which was meant for the first header of a later epoch
([174](174-one-header-for-early-certificates-epochs-and-ethereum.md)). No member checks `opened_by`, so a quorum could write anything there.

**Fix.** Only an opening at height 1 may lack a parent, in all three verifiers. Evidence now reads only fields that a member checks
before it signs. Making members check `opened_by` would have left every verifier trusting that they do.

**Relatives.** We went through each field that evidence reads. Heights, views, log time, positions, the inbox and the parent are
checked by `follows`; the history root by `HeaderChain::check`; the checkpoint's TC by C9, with the rule by which evidence
verifies it; and entries by the duplicate check. Only the last could be escaped: see [201](201-a-power-cut-led-to-a-midway-start.md).

**Tests.** `a_batch_that_claims_to_open_an_epoch_does_not_pass_as_the_opening` in `crates/protocol/tests/framing.rs` plays this against a
real replica. The vector "a later batch that claims to open an epoch" holds the three verifiers to it. The model has no such field.

**Cost.** No byte changes. A second epoch will need its own rule for its first header. Verifiers must be upgraded, as older ones still accept such a file.
