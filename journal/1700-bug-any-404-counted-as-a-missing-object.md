# 1700. Any 404 counted as a missing object

**Found by** an independent tester. Behind a gateway with no route, a follower said `pruned` of archived positions, and `archive verify` called a whole archive broken.

**Cause.** The library makes `NotFound` of every 404.

**Fix.** On S3 an object is missing only if the body says `NoSuchKey`. An answer to HEAD has no body, so a HEAD that finds nothing is followed by a GET.
A GET of one byte in place of every HEAD was rejected, as it fails for objects that are empty or in cold storage.

**Test.** `a_404_that_is_not_about_the_object_does_not_count_as_a_missing_object`.

**Cost.** One more request for each probe that finds nothing, and so for each new object.
