# 1243. One cold object stopped `verify` and the repair

**Found by** an independent tester, with a proxy that answered one GET with 403 `InvalidObjectState`, as Amazon does for an object in Glacier. `archive verify` exited with 1 and hid a later loss, and the repair never ended.

**Cause.** Every error but 404 was taken for a failure of the whole store.

**Fix.** That code is a fault of the object, `cold`. `verify` reports it and goes on. The writer leaves such an object alone. It also passes over any other old object that cannot be read while the store answers, and reports that one.

**Test.** `verify_reports_a_cold_object_and_goes_on`, against a mock. It was not run on Amazon.

**Cost.** None.
