# 2200. Bug: a Python client hung as it closed

**Found by** an independent tester, once, on Python 3.11.7 and after five changes of committee. No stack was taken, so that this was its cause is inferred.

**Cause.** On 3.11, `asyncio.wait_for` returns normally if its task is cancelled just as the awaited call ends. The task that watches the ledger waited in that way for a sign of a change of committee.
If the sign came as the client closed, the task went on for ever, and `close` waited for it. A search of the log could ignore its wallet's deadline in the same way, and `async with Client` its caller's cancellation.

**Fix.** All three use `asyncio.timeout`, which has no second task, and so does the market maker. Nothing in the SDK catches a cancellation.

**Test.** `test_no_cancellation_is_lost` cancels each of them in each of the five turns of the event loop after its wait ends. All three failed before.

**Cost.** None.
