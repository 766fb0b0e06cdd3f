# 356: Tests that passed by their seed

**How it showed.** Journal 281 lists them. We played each with ten other random streams again, and read the traces.

**Three in `checking.rs`** failed with one stream. At its start a member says that it is down. The first leader proposed after 23 ms, before it had heard all the others withdraw that. Rows pass over members that are down (K1),
so it rightly checked a lane from place 26. The tests assume that nobody is down, so their load now begins after 50 ms. Their assertions are unchanged, and they pass with 21 streams of 21.

**`a_backlog_waits_where_it_came_in_and_outlives_its_leader`** failed with five. In one, the clients, who send at random, got only 69,004 transactions in. In four, a lane had 21 to 30 bundles out, but only 100 to 200 ms after the stall had ended,
when the window had rightly opened (L6). During the stall those runs had at most 13. So its limits are not promises for every seed. Limits that hold for every seed would be weaker, so the test is unchanged, and says so.
