# 310. The senders of a rush waited minutes for their proofs

**How it showed.** With the committee silent, an independent tester filled one round, and had each sender ask once for its proof. After 64 s, 5,201 of 16,384 had one, and a bystander's look-up took 19 s.

**Cause.** Each look-up read the whole inbox, and hashed it again.

**Fix.** The ledger keeps the ids and the tree of the newest 32 rounds that it has proved a slot of.

**Test.** `the_proofs_of_a_round_take_one_read_of_its_inbox`.

**Cost.** Up to 52 MiB of memory.

**What is left.** Once the committee has absorbed the round, each look-up reads and hashes its batch, which took 17 ms for a full one. Those transactions are final, and can be read from the feed.
