# 1842. An intact round amid hundreds of lost ones counted as pruned

**Found by** [1472](1472-bug-a-search-that-gave-up-said-pruned.md).

**Cause.** The search of `rounds/` probed by name, and took giving up for `pruned`.

**Fix.** When it gives up, it lists the archives: it bisects the directories, and then one directory's rounds. If a listing fails, the answer is `internal`.

**Tests.** The known issue, and `scattered_rounds_are_found_in_any_directory_of_any_archive`.

**Cost.** Such a look-up lists a few directories of up to 10,000 names. Readers needed `s3:ListBucket` already.
