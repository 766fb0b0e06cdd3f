# A program started in another's directory, or rewrote it

**How it showed.** The check of promises (D55) and an independent tester gave each role each wrong directory. A member on the ledger's `batches/` or a follower's `log/` rewrote the manifests and
the safety files, and then exited. In most other pairings the program started, and added its files.

**Causes.** A store with no owner was anybody's, for the sake of the founding disk. Each program looked only for its own files. And with a mirror, some files of each directory have no vote, so
another member's `data` passed as an empty mirror, and its mirror as empty `data`.

**Fix.** Three checks, all before any write.

- Each role refuses a directory with a name that only another role uses (`DirectoryRole`).
- A member names itself in its first write. So it refuses a store that has been written since its creation and has no owner.
- With a mirror, each of the two directories that has any manifest or safety file must have one of this store.

**Tests.** `no_program_starts_in_or_changes_the_directory_of_another` plays 39 pairings with real processes, and failed before at the first.
`a_member_takes_a_founding_disk_and_no_other_store_without_an_owner_whichever_files_are_left`. The test of the first owner began from a used store with no owner, which is now refused, and begins from a founding disk.

**Cost.** No format changes. Two programs that have shared one directory, as earlier builds let them, are now both refused until their files are parted. A member can no longer be seeded with a follower's log, which no guide offered.
A directory that is still empty, such as `batches/` before the ledger's first start, belongs to nobody.
