# Charge a connection's first input: better, but no margin for 2 GiB

**How it showed.** The review of known limits counted it as a bug: one address took a member with TLS to 2,168 MiB ([166](166-attack-the-rewritten-transport.md)).

**Cause.** Each connection's first 32 KiB were free, for the sake of clients with one idle call. A connection with no call could fill them with an unfinished frame or TLS record, free all but one in each of the allocator's pages, and go on to the next size.

**Fix.** Only the first call's own 32 KiB are free. A connection with a call is charged just as before.

**Measured.** We wrote the attack anew: 11,800 TLS connections from one address, and a phase for each size of frame, record and message, which keeps one buffer in 8, 12 or 16. The member was idle, and a development build.

| | peak resident MiB |
|---|---|
| The connections alone | 657 |
| Before, one run | 2,067 |
| After, four variants that stay just within the limit | 1,779, 1,831, 1,851 and 1,877 |

**What is left.** No run passed 2 GiB. But the first attack was 100 MiB better than this one, and a member's own load takes 360 more, so the documents keep 4 GiB.
Each size of buffer can still waste as much as the limit. Half the limit, or a charge for each connection, would give a margin, but would close honest connections at the 12,000 that we offer. We did not try those.

**Tests.** `the_limit_on_memory_bounds_the_unfinished_frames_of_many_connections` is the old known issue, with its scenario and its assertion. `known_issue_the_limit_on_memory_leaves_out_connections_with_one_idle_call` shows what is left.

**Cost.** An address whose connections have no call, but hold unread input or an HPACK table of over 4 KiB, now counts those against its share.
