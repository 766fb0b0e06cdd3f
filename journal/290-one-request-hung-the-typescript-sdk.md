# 290. One unanswered request hung the TypeScript SDK

**How it showed.** An independent tester had a proxy before the ledger fall silent on its open connections. `waitFate` was still waiting after 420 s, though new connections were served.

**Cause.** Calls that wait for settlement have no timeout, and no single request had one either. `fetch` had ended it after 300 s, until journal 216 replaced that.

**Fix.** Each request to the ledger is abandoned after 30 s, and made again.

**Test.** "a request that the ledger never answers is made again", in `sdk/typescript/test/transport.test.js`.

**Cost.** An opening that takes over 30 s to download is not fetched.
