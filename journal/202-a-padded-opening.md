# A quorum padded its opening until the evidence was too large to verify

**How it showed.** A Byzantine quorum gave a merchant an early certificate, and had a real ledger settle a rival whose checkpoint had
1 MiB. `larkspur evidence` wrote a file, which `larkspur verify` refused, as it reads at most 1 MiB.

**Cause.** Evidence holds the opening's whole checkpoint, which only the batch's 16 MiB bounded.

**Fix.** A batch whose checkpoint is over 32 KiB does not decode, in any verifier. So it never settles and no honest member signs after it,
and every opening that can be fetched is small. Raising the limit of `verify` would have left the same hole in whatever else carries evidence.

**Tests.** `a_quorum_cannot_make_the_evidence_against_it_too_large_to_verify`, and the vector "a checkpoint of over 32 KiB".
`the_largest_checkpoint_fits_in_a_batch` shows that members never reach the bound.

**Cost.** The format is narrower, but no honest member ever wrote what it now refuses, so it keeps its version.
