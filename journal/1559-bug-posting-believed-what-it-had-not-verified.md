# 1559. Bugs: posting believed what it had not verified

**Found by** a review, and in [1140](1140-attacks-on-the-rules-for-high-loads.md), which bounded some of them with a pause.

| cause | fix | test |
|---|---|---|
| A post that was then rejected raised the height for which later posts wait. They got `gap` at once. | The writer publishes the height that it has accepted. | `a_post_waits_for_the_one_before_though_a_rival_of_that_was_rejected` |
| Suspensions outlived a spell and an epoch, and then named other members. | They end with either, or after a minute. | `a_suspension_ends_with_its_epoch_or_after_a_minute` |
| A member claimed heights that did not exist, and nobody could take over until all did. | A member takes over as much as it has. | `heights_that_a_member_has_falsely_claimed_are_taken_over_as_they_come` |
| A lost post was under way for ever. It raised the timeout, and used up its member's two places. | It counts for 1.5 s, and takes no place once it is late. | `assignments_are_taken_over_if_half_of_the_members_lose_a_post`, `assignments_are_taken_over_after_all_members_have_restarted` |
| A padded repeat set the size of assignments, and its member delivered just in time. | Stored batches set it. One that holds up a full window gets no margin. | `a_faulty_member_that_delivers_just_in_time_does_not_slow_posting` |
| Short bursts, or an attacker, paused striping before a true peak. | Storing 48 MB/s ends the pause. | `a_true_peak_ends_a_pause` |

**Cost.** A post that has overtaken another waits until that is accepted, and not only queued. A link that suddenly takes over 3.2 s for each post gets one wave of copies. Neither was measured.
A faulty member can still take twice the median time, and so halve what a full window carries.
