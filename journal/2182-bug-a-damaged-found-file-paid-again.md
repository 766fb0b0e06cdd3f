# 2182. Bug: a damaged `found` file paid again

**Found by** an independent tester, in all three SDKs. After a copy's search, a flipped bit in a salt, or an emptied file, made `pay` pay again with no error, in 9 of 9 runs.

**Cause.** The wallet looked for a prefix in unchecked text, so damage counted as absence.

**Fix.** Each file ends with its SHA-256, and a wrong one is an error.

**Tests.** "Damage to what a search has found is an error" in Python and TypeScript, and the end of `an_old_copy_finds_in_the_log_what_it_lacks` in Rust.

**Cost.** A restored wallet hashes a sixteenth of its finds for each new attempt. No release wrote these files. One from a development build is reported as damaged.

**Left.** A file that is deleted outright goes unnoticed, just as when all of a key's files are deleted.
