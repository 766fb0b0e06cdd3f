# 2203. Bug: damage to `identity` or to a `copy` file made a wallet pay again

**Found by** a review, and then shown by an independent tester in all three SDKs. One wrong digit in either file made a copy search for other salts or in another time. A wallet whose `identity` was missing got a new one, and did not search.

**Cause.** Neither file had a checksum, and a wallet without an identity was taken for one of 0.2.0.

**Fix.** Both end with a checksum, as `found` files do. `tally` grows only once there is an identity, and `create` now counts once. So a missing `identity` beside a `tally` that is not empty is an error too.

**Tests.** `a_damaged_or_missing_identity_is_an_error` and `damage_to_the_time_of_a_search_is_an_error`, in all three SDKs.

**Cost.** An owner who shortens a search must write its checksum too, and the guide has the command. Such an error also stops the payments that are under way, until the file is restored. No release has had the old formats.

**Left.** A restore that has lost both `identity` and `tally` looks just like a wallet of 0.2.0. One that has lost all the files of an old key does not search that far back. Both are copies that show no sign of what they lack.
