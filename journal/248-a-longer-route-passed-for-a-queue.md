# 248: A longer route passed for a queue

**How it showed.** The review of overload and ports took f members down, and delayed one survivor's messages by 40 ms without breaking a link. Within four seconds the committee confirmed 19,000 of 40,000 a second, and refused the rest until the route changed back.

**Cause.** The queue on the way to a peer was its acknowledgements' delay beyond the least that the link had ever had. A longer route was thus a queue over the target of 30 ms, which no narrowing could drain, and the window shrank to its floor.

**Fix.** Only the delay beyond the least of the last eight round trips of a small message counts too. Until those have all grown, [the floor](250-the-window-followed-the-rate-down.md) carries the load. Members time one each second anyway (T5), on the connection that carries no bundles.
A Byzantine member that answers slowly hides only the queue on the way to itself, which it could do before by acknowledging evenly.

**Tests.** `a_route_that_grows_longer_still_carries_the_peak_load` and `a_delay_that_small_messages_meet_too_is_no_queue_for_as_long_as_they_do`.

**Cost.** A queue in a router that both connections share passes for a route if it never drains in 8 s. What waits in the sender's socket still shows.

**What failed.** The first fix took the newest round trip alone. On full links that lose packets, that one is often slow, and hid the queue. In the fault player's `burst`, on links of 24 Mbit/s,
eight views then failed in the first overload where none had, and the longest gap grew from 0.24 to 1.4 s. With the least of three, two failed, and with eight none
(`a_few_slow_round_trips_on_a_full_link_do_not_hide_its_queue`).

**Not chosen.** Subtracting the round trip before taking the least: one slow answer then spoils the least for good. Letting the least expire: it creeps up by the standing queue each time, without limit.
