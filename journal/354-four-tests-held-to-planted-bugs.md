# 354: Four tests, held to planted bugs

**How it showed.** A review of the changed tests doubted each of these.

| test | what it missed | now | planted bug |
|---|---|---|---|
| `a_heavy_client_does_not_starve_a_light_one` | A light client that was served only when the flood had run out. | No flood may have run out. | The scheduler serves whoever holds most: caught 10 times of 10, five of them by the new assertion. All connections share one queue: 5 of 5. |
| `a_delay_that_small_messages_meet_too_is_no_queue_for_as_long_as_they_do` | It fed as many round trips as the code wanted. | The eighth must show a longer route, and not the seventh. The first must show a shorter one. | The least of seven. |
| `a_view_opens_with_an_empty_block_only_if_the_handover_is_slow_to_commit` | Every view opening with a block. With rounds and terms of a second each, that block absorbed the round, and the count stayed the same. | It looks for such a block, with rounds of 5 s. | `every-view-opens-with-a-block`, which is now in `plant-bugs`. |
| the fuzz target `watcher_api` | An answer to the fork that named nobody. | It must have `culprits`. | The field is renamed. |

The test of an idle committee of real processes still allows a third batch a second, since a busy machine rightly makes one (journal 249). It relies on the simulator's test for the rest, which was blind until now.

**Cost.** None.
