# 1951. A connection was charged nothing

**Found by** a review. One address took a member to 1.8 GiB, as it could have 12,000 connections and all 256 MiB of buffers at once ([386](386-charge-a-connections-first-input.md)).

**Fix.** Each connection counts 16 KiB against the same limit. A connection that finds no memory left is refused as soon as it speaks, before the HTTP libraries allocate for it.

**Why 16 KiB.** A quiet gRPC connection takes 65 KiB, and one in HTTP/1 takes 23. Charging 65 would leave room for 4,000, where we offer 12,000, and a larger limit would also allow more buffers.
In 386, buffers took 4.8 times their charge, in partly empty pages. At a quarter of its size, a connection costs the machine no more for each charged byte than that.
By 386's figures its attack now comes to about 1.0 GiB, and no mix to over 1.3. **We did not run it again**, so the documents keep 4 GiB.

**What failed.** With the charge alone, the test's server still allocated 15.7 MB, where 8.4 is allowed: 256 surplus connections were each given buffers in order to be refused.

**Test.** `the_limit_on_memory_leaves_out_connections_with_one_idle_call`, which was the expected failure.

**Cost.** With all 12,000 connections open, 68 MiB are left for buffers. A `max_connections` of over 12,288 raises the limit in proportion, so that it can still be reached.
