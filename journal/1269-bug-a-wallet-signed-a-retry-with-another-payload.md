# 1269. Bug: a TypeScript wallet signed a retry with another payload

**Found by** an independent tester.

**Seen.** A caller reused one array for three orders. After an outage, all three keys said paid, and the log had the last order three times.

**Cause.** The wallet kept the caller's array, and signed it again for each attempt.

**Fix.** `pay` and `force` copy it. Python's wallet already did, but `sign` kept a `bytearray` as the transaction's `payload`, and `send_all` kept its list while it waited for room. Both now copy. TypeScript's signing and decoding copied already.

**Tests.** "with the payload that the call was given", and `test_a_transaction_does_not_keep_its_callers_buffer`.

**Cost.** One copy for each call.
