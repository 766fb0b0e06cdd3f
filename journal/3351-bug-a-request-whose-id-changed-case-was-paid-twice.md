# 3351. Bug: a request whose id changed case was paid twice

**Found by** an independent tester. "Pay a request" in the Python and TypeScript guides paid a UUID in upper case, and then paid it again in lower case.

**Cause.** `from_id` normalises the order's name, but the guides put the id into the payload as it came.

**Fix.** In all three SDKs, and so in `larkspur order --id`, `from_id` refuses a payload that has the id in another case than the name, with or without hyphens. The guides put the name in the payload, until [that proved wrong](3374-bug-the-guides-respelt-an-id-that-was-already-paid.md).

**Why it does not correct the payload.** An order that 0.3.0 made would get other bytes, and its retry after the upgrade would be another payment. For the same reason `paying.md` shows how to keep the payloads of earlier requests. Saved orders decode as before.

**Tests.** `a_payload_may_have_the_id_only_as_the_orders_name_spells_it` in each SDK, and `test_a_request_whose_id_changes_case_is_paid_once_in_python_and_typescript`, which runs the guides' own functions.

**Cost.** A program that always put an upper-case UUID in its payloads now gets an error, and must take the upgrade step. An id that is hashed or encoded into a payload cannot be seen.
