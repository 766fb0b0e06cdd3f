# 355: A campaign for the newest attacks

**How it showed.** A review of the tests found that no campaign drew the 13 newest attacks, and that `lost-acknowledgements` and `unseen-due-bundles` panicked the simulator beside other attacks.

**The panic.** Their attackers pass a set of members in a field that other attacks fill with anything. It is now cut down to the honest members. Test: `attacks_on_acknowledgements_can_be_mixed`.

**The campaign.** `NEWEST_ATTACKS_SEEDS` draw twelve of them, beside any others. `reverse-streams` always breaks a promise, and is a known issue. `just simulate` plays 1,000. Of the first 5,600, two broke the liveness bound.

**Seed 6000001365: a fetched round was dropped.** A member holds the eight rounds after its last committed block. Two voters had not seen the commits that their leader had, and the blocks in between absorbed all eight.
They fetched the ninth for the leader's block, dropped it as too far ahead, and asked again at once, until the leader lost its view. Now a linked block keeps the round that it absorbs, however far ahead that is.
A Byzantine leader can so make a member hold one round for each block of a valid chain, as it can that block's bundles.
Test: `a_voter_completes_a_block_that_absorbs_a_round_beyond_those_that_it_holds`, which failed before. It depends on how that seed plays.

**Seed 6000004272: a clock that is put right is doubted for 30 s.** This is not fixed. Members that restart after a stall of over 10 s give no time until it is confirmed (T5). So they cannot confirm another member's correction,
which then votes for nothing. If f members do not vote either, the committee waits out the 30 s. Letting unconfirmed clocks confirm a jump would let members that start with wrong clocks take right ones with them.
Test: `known_issue_a_clock_that_is_put_right_after_an_outage_is_doubted_for_30_s`.
