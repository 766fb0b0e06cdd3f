# A member can abort Node 20: reproduced, and not fixed

**How it showed.** An independent tester saw it in 2 of 172 runs, and [216](216-a-member-killed-typescript-clients.md) could not repeat it.

**Reproduction.** The member grants large windows and stops reading, so that the client has a write on the socket. It then sends HEADERS with a literal field, and 20 empty CONTINUATION frames.
The client's process allocates all the time, so that the collector runs by itself. On Node 20.20.2 one process then aborted after 5 to over 70 s. We saw no abort with small writes, with no CONTINUATION frames,
with forced collections alone, or with `node:http2` and no SDK.

**Likely cause.** Node leaves a closed stream to the collector if it has a write on the socket. The stream still owns its unfinished headers, which the session's allocator made.
If one collection frees both, and the session first, the session asserts that nothing is allocated.

**What we tried.** We patched `http2.connect` so that a `FinalizationRegistry` keeps each session's native handle until its streams' handles are gone. Three processes then lasted their 70 s each, while two of three controls aborted.
That is too few runs to be sure. We did not ship it: grpc-js does not expose its sessions, so the SDK would have to patch `node:http2` for the whole process, and use Node's private symbols.

**Test.** `known_issue_a_member_can_abort_node_20` runs three processes for at most 40 s, and showed the abort in each of three runs, within 16 s. It is marked `todo`, as a run may miss it.
We tried no other version of Node.

[450](450-the-typescript-sdk-speaks-http2-itself.md) has since fixed it.
