# 3374. Bug: The guides respelt an id that was already paid

**Found by** an independent tester, in [the fix for ids that change case](3351-bug-a-request-whose-id-changed-case-was-paid-twice.md). A program that was moved to the new "Pay a request" silently paid again an upper-case UUID, or a lower-case ULID, that the guide of 0.3.0 had paid.

**Cause.** The SDKs refuse to correct a payload, for just this reason. But the guides corrected the id before the SDK saw it.

**Fix.** The guides put the id into the payload as it came, as they did in 0.3.0. An id in the usual case gives the same order as then, and `from_id` refuses any other.

**Test.** `test_the_guides_refuse_a_requests_id_in_the_other_case_and_never_rewrite_it`. It replaces the test that expected the guides to correct an id.

**Cost.** A service whose callers send the other case must take the step in `paying.md`.

**Left.** If 0.3.0 paid an upper-case UUID, and the caller itself repeats it in lower case, that is another payment, as it was then.
