# One member killed or hung a TypeScript client on Node 20

**How it showed.** An answer with six content encodings raised an uncaught exception. One that falsely claimed gzip made `follow`
hang, and ignore its signal. Asking that member for its status was enough.

**Cause.** Node 20's `fetch` decodes any encoding that a server names, and mishandles the errors.

**Fix.** In Node the SDK uses `node:http`, which decodes nothing. Browsers still use `fetch`.

**Cost.** Node's global `fetch` dispatcher no longer applies to the SDK. Its global HTTP agents do.

**Test.** `sdk/typescript/test/transport.test.js`.

**Not explained.** In 2 of 172 runs, a member that sent endless CONTINUATION frames and an endless HTTP/1.1 body made Node 20 abort in
`~Http2Session`, with `current_nghttp2_memory_ == 0` failing. Thirty-six variants of unfinished header blocks, with forced garbage
collection, did not repeat it, so there is no test and no fix. With `httpOnly`, the SDK uses no HTTP/2. [385](385-a-member-can-abort-node-20.md) has since reproduced it.
