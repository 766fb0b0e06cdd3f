# 2002. Bug: a test damaged the only current safety file

**Found by** running the timed tests again and again on five busy cores.

**Seen.** `every_kind_of_damage_on_every_member_at_once_loses_nothing` failed once. Member 0 said that "the newest safety state may be among what is damaged or stale", and recovered, which the test forbids.

**Cause.** By that log and rule W2, the kill had come between the writes of the two safety files. The test then damaged the newer. The store cannot tell that from a complete write that the other file has lost, so it was right. We did not force that timing.

**Fix.** The test first copies the file that it will leave over the one that it will damage. That is the state of a kill just before or after the write. Its faults and assertions are the same.
