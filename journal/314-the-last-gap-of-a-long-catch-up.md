# 314. The last gap of a long catch-up was fetched too late

**How it showed.** With [313](313-abstain-after-a-start.md), which makes each report eight bytes longer, `a_member_rejoins_within_seconds_under_a_load_of_43_percent_of_its_link` failed. So did one of 23 other seeds.

**Cause.** R5 has a member ask again if catching up took over a second. The code went by the last round alone. After a long round and a short one, the member joined 27 batches behind, and asked for those only
300 ms later, when its certificates were late. By then its peers were sending it bundles again. Those queued behind the batches, so it fetched copies of them too (L7), which kept its link full.

**Fix.** Any slow round counts, so the member asks at once.

**Test.** That test, unchanged. Of seeds 0 to 15, all now rejoin within 8 s of the restart. Without the fix three took longer. The copies remain, and can still keep a busier link full.

**Cost.** One more round of reports after a long catch-up.
