# 2186. Bug: a Rust wallet signed beyond the greatest lifetime

**Found by** an independent tester ([2098](2098-leads-and-a-review-of-the-fixes-from-1800-on.md)). With a lifetime over the limit, `pay` said unknown after 30 s, where the other SDKs raise an error. The saved attempt then held its key until it expired.

**Cause.** The wallet checked only the payload against the limits.

**Fix.** It checks the lifetime too, after asking whether the limit has been raised, and saves nothing.

**Test.** `a_new_process_signs_with_any_lifetime_that_the_network_allows_and_no_other`.

**Cost.** None.
