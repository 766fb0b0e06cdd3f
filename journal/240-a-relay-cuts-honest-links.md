# A relay cut the links between honest members

**How it showed.** A TCP relay at each faulty member's address passed the calls that it got on to honest members. It needed no key. With ten
members and round trips of 30 ms, no batch was certified, and all 4,000 transactions were refused. One wrong `[dial]` entry broke a link twice a second.

**Cause.** The caller sent its greeting and link number before it checked whose key had answered. The member that answered took the call
for a new link, and gave up the old one for it. The caller then saw its mistake, and hung up.

**Fix.** The caller checks the key first, and says nothing to any other member. A call counts only once its link number has come, so the
member that answered drops it. A call that is reflected to its caller fails the same check. The other direction needs no rule: only the lower number dials, and
TLS binds a greeting to one connection, so a relay cannot make a call in another member's name.

**Test.** `a_call_that_was_meant_for_another_member_is_not_taken`.

**Cost.** None. The bytes on the wire are the same, and a member's links are safe once their callers are upgraded.
