# 1248. An archive that was not mounted was made anew

**Found by** independent testers. A follower that started before its archive's volume was mounted wrote a new archive on the disk below, and nodes pruned by that. The mount then hid it.

**Cause.** A missing directory is made, and looked like a new archive.

**Fix.** The follower makes a file `mounted` in the directory, and records that in its own. While the file is gone, each attempt fails with a message, so nothing is written or pruned. It goes on unaided once the volume is back.
Looking for `headers/` was rejected: one write in flight would make that directory again.

**Test.** `a_directory_whose_volume_is_not_mounted_is_not_made_anew`.

**Cost.** To begin a directory again with the same `--data`, an operator must create that file. A follower that has also lost its own disk still takes the empty place for a new archive.
