# 1250. The oldest payments of a very long round got no proof

**Found by** an independent tester, from the code. After six hours without a post, a round adds over 2^20 headers. A follower said `pruned` for all but the last 2^20, and for all of them once it had pruned its own copy.

**Cause.** A round's object has room for only that many digests. The specification has readers take the rest from `headers/`, and none did.

**Fix.** A follower's own copy lists every digest. For an archive's copy it reads `headers/`, and keeps its progress when a client gives up. A larger object was rejected: it would only move the limit, and 0.2.0 would take it for damage.

**Test.** `a_round_with_too_many_headers_for_its_object_still_gives_the_path_of_each`, with 2^20 + 32 headers. It was not run on real processes.

**Cost.** About 100 bytes of memory for each header of such a round. From an archive, the first proof takes one request for each 32 headers, so its client may have to ask again.
