# 445: No simple rule about copies bounds what a lane writes

**The problem.** A Byzantine member can fill its lane with copies of one transaction, which every member writes and keeps. We looked for a simple rule against that, and built none.

**Refusing a bundle that has one transaction twice** would pass the test, and change nothing. We gave the test's leader three lanes of four full bundles: copies of one transaction, the same 1,024 different ones
in each bundle, and 4,096 different ones. It proposed 561,152 bytes of each. The second lane costs its member 1,024 signatures, once, and no bundle of it has a copy.

**Slowing a lane whose transactions are mostly duplicates** lets a Byzantine member slow an honest lane, by copying that lane's transactions into its own and having them sequenced first. A client can do it too, by sending everything to two members.

**Counting only a lane's copies of its own transactions** takes an index of ids for each lane, and the third lane gets round it. Transactions cost no fee, and one signature covers 128 KiB, so fresh ones fill a disk as fast as copies.
Those have positions, and must be kept.

**What would bound it.** A limit on each lane's bytes a second. But one honest member may carry the whole peak load, so f lanes could still write f times that. Or fees, and [there are none](../docs/threat-model.md).

**The known issue stays.** `known_issue_a_lane_full_of_copies_is_written_to_every_members_disk`.
