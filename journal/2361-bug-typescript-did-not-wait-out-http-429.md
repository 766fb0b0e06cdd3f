# 2361. Bug: TypeScript did not wait out HTTP 429 with another JSON-RPC code

**Found by** an independent tester. The follower was down, and the provider refused calls beyond 10 a second with HTTP 429 and the code -32007. `waitFate` had no forced proof after 75 s.

**Cause.** The SDK looked at the status only if there was no code. So each attempt failed at its eleventh call, and the next began again.

**Fix.** The status is passed on, and 429 is waited out whatever the body says, as in Python.

**Test.** "HTTP 429 is waited out, whatever its JSON-RPC code".

**Cost.** None.
