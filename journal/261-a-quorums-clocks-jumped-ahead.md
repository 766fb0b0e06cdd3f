# A quorum's clocks were an hour ahead for two seconds

**How it showed.** The review of liveness found it in the simulator. Log time followed the clocks, and every transaction then counted as expired for an hour.

**Cause.** A member believed its wall clock unless a quorum of others disagreed, and log time never goes back (B1).

**Fix.** T5. A member doubts a jump forward of over 10 s for 30 s. Meanwhile it uses the old time, carried on by its steady clock, and reports that to its peers. It believes the jump at once if f+1 others report as late a time,
so one member's corrected clock costs nothing. One of those is honest, so f members can neither end a doubt nor prolong it.

**Cost.** If all clocks are corrected forward together, or all machines wake from a pause that stopped their steady clocks, log time follows 30 s late.

**What is left.** An error that lasts longer, or is there when members start, is the same input as a true correction or an outage.

**Tests.** `the_committee_confirms_again_after_a_quorums_clocks_were_briefly_ahead`, and `a_jump_forward_is_believed_once_it_has_lasted_or_more_than_f_others_show_that_time`.
