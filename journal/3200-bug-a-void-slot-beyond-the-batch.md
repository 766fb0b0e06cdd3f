# 3200. Bug: one message from one member aborted every honest member

**Found by** an independent tester, with a member that sends any bytes.

**How it showed.** A `PartialBatch` of 405 bytes that nobody had asked for aborted each peer with "index out of bounds", again after every restart. No log named the sender.

**Cause.** A link decodes a message before anything checks its header. Void slots were compared with the header's `forced`, and only the list of parts compared that with `count`. A batch of version 2 has no such list.
So with `count` 0, `forced` 1 and the void slot 0, `BareEntries::new` indexed an empty list. The commands of a restart decode the same type from other operators' files.

**Fix.** The reader that all forms of a batch share refuses `forced > count`. `PartialEntries::checked`, which the store also calls, checks its ids, leading slots and void slots against the header itself.
A message that cannot be decoded is logged as a warning, with its sender and the reason. The sender is banned, as before.

**Why the fuzzer missed it.** It took its messages from what four replicas send in four short scenarios, and those never send a partial batch. It now has a sample of every kind of message, and a test fails for a kind that has none.
It also has targets for partial batches, parts, manifests, orders, ML-DSA certificates, the ledger's long signatures, and the seven formats of a restart.
Its 200 random changes seldom hit one count, so a second test sets each byte of those samples to zero, and one higher and lower. On the old code that finds this bug in 0.2 s. It found no other.
The files of a follower's index of senders still have no target.

**Cost.** None.

**Tests.** `a_void_slot_beyond_the_last_is_refused_in_either_version`, `no_decoder_panics_if_any_one_byte_is_zero_or_off_by_one`, `every_kind_of_message_has_a_sample`.
