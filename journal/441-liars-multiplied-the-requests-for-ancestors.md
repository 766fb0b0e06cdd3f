# 441: Liars multiplied the requests for ancestors

**How it showed.** It was suspected when [journal 400](400-an-ancestor-shows-a-distant-fork.md) was written, and a test confirmed it. Ten members of 31 answer each request for a header with a true one of a lower height, as a member that is behind may.
With two files, `larkspur evidence` then asked every member for 231 ancestors at once, which is 7,161 requests. That grew with the cube of the committee's size.

**Cause.** It asked about every pair of the headers that it knew.

**Fix.** It sorts them by height, and asks only about neighbours, as a follower does. That is 21 requests to each member here.

**Why no fork is missed.** Take a header of which an honest signer is up, and a lower one that is not on its chain. Going down from the higher one, some header of that chain has a neighbour below that is not on it.
If the signer's certified log has reached that neighbour's height, its header there has been compared already. If not, both are above that log, and it serves the ancestor (A5).

**Test.** `liars_add_at_most_one_request_for_an_ancestor_with_each_header_that_they_send`.
