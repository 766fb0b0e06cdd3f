# 3209. Bug: unread answers to pings filled every member's memory

**Found by** an independent tester, with a member that sends any bytes.

**How it showed.** A member sent 4,000 pings a second, and hardly read the answers. Every honest member grew by 0.9 MiB a second, to 1.1 GiB in 21 minutes.

**Cause.** A link's queue counted a frame by its length. An answer is 1 byte long, and held about 230: a buffer of 160, and its bookkeeping.

**Fix.** A frame keeps no spare capacity, and counts for its length and 128 bytes. At the limit the link ends, as it always did. The queue also keeps a sum for each connection, where `bytes_ahead_of` walked every frame under the lock that the replica needs.

Ending a link whose writes stand still would not have been enough, as this peer reads a little.

**Cost.** One reallocation for each message that is sent, which shrinks in place. We did not measure it.

**Tests.** `the_shortest_frames_close_the_queue_before_their_slots_alone_exceed_its_limit`, `a_frame_holds_no_more_memory_than_its_length`.
