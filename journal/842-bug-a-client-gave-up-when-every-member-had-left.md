# 842. Bug: a client gave up when every member had left

**Seen.** The first test that replaced all the members under load ended submissions with `shutting_down`.

**Cause.** The Rust SDK learned of a new epoch from that epoch's proofs. Leavers have none to give, so it tried only the members that it knew.

**Fix.** A session that is told `shutting_down` asks for the member's status, which names the epoch. The client then fetches the closing proofs, and has the new addresses.

**Test.** `after_three_changes_no_first_member_remains_and_every_payment_has_been_confirmed`.
