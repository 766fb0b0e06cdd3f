# 450: The TypeScript SDK speaks HTTP/2 itself

**How it showed.** An independent tester saw one member abort a client on Node 20, and [385](385-a-member-can-abort-node-20.md) reproduced it.

**Cause.** `node:http2` asserts things that a server can make false. This one fails if a stream still holds part of a header block when its session is collected. Node's tracker has others of the kind, also in newer versions.

**Options.** We built only the last.

| option | why not |
|---|---|
| `httpOnly` on Node 20 | It loses a stream's order, the heartbeats and most of the speed. Nor do we know a version that is safe. |
| Give Node only whole header blocks | A whole block that is invalid halfway probably leaves the same remains, and the other assertions stay. |
| **No native HTTP/2** | |

**Fix.** `src/node/grpc.ts` is a client for one streaming call at a time, over `node:net` or `node:tls`. It is small because it never decodes a response's headers: members refuse in messages, and the SDK already took every end of a call as `unreachable`.
Whatever is malformed throws, and ends the connection. It holds one frame, one message of 4 MiB and 1,000 unsent writes at most, and reads at most 50,000 frames or 100 MB a second.

**Tests.** `a member cannot abort Node with a header block that never ends` is the known issue's test, no longer marked `todo`. It aborted after 5 s before the fix. `http2.test.js` has raw and random frames, Node's own server with tiny windows,
and a check that the SDK does not load `node:http2`. The older tests run it against `@grpc/grpc-js` and real members. We tried TLS by hand with a real member, also with a wrong name and an unknown CA.

**Cost.** About 300 lines of our own in place of a library, which is now only for tests. When a proxy or a full server ends a call, the refusal's text no longer has the gRPC status. The first test now always takes its 40 s.
Submitting and verifying took 97 to 140 µs of CPU a transaction, against 100 to 125 before, in three runs each on a very busy machine.
