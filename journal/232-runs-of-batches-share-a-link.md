# 232: Runs of batches share a link

**How it showed.** A member that restarted under a load of a third of its link did not catch up within the bound, with no attacker.

**Cause.** It asks for nine runs at a time, and gave each the time that it would need alone (R10). They share one link, so all were late, and it asked for them again while they were still arriving.

**Fix.** The time that one run earns by delivering is given to the other open runs too, up to a second from now.

**Test.** `a_member_that_restarts_under_a_load_that_fills_a_third_of_its_link_catches_up`.

**Cost.** A silent source keeps its run for as long as the others deliver more than 10 MiB a second, which ends with the eight runs ahead of it.

**What failed.** Without the limit of a second, a silent source saved up all the time that honest ones earned, and the member was back after 17 to 27 s instead of 1.4
(`a_silent_source_is_not_given_the_time_that_honest_ones_earn`).
