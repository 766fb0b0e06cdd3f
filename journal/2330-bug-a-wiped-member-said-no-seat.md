# 2330. Bug: a wiped member that had a seat said `no_seat`

**Found by** an independent tester's check of a record ([2298](2298-the-last-check-of-a-record.md)).

**Seen.** A member had left the committee and come back. Just after its disk was wiped, it said `no_seat` three times within 0.3 s. A script that withholds the second closing proof shows it every time, for as long as the proof is withheld. The member then also said `leaving`.

**Cause.** A member goes by the newest epoch that it knows of, and a wiped one learns them one by one. Standby chose its code once, from whether the member had a seat in an earlier epoch, and never asked whether this one was current.
A leaver that was cut off while it was given a seat again said the same. A member that came back while it was behind also kept the code until its new replica reported.

**Fix.** Standby chooses the code every 250 ms. It says `no_seat` only while its newest batch is recent, which is the evidence that `standby` has always needed. Otherwise it says `catching_up`, and entering an epoch drops `no_seat`. A member with an empty log does not say `leaving`, as it has nothing to hand over.

Three things stay as they were, on purpose.

- A leaver that was in sync as its epoch closed says `no_seat` at once, and for as long as a batch counts as recent, whatever its clock or disk does. The Rust SDK asks for the successors on that code.
- What a leaver had already taken gets `no_seat`. It may have been sequenced, and SDKs take `catching_up` for a clean refusal.
- A member with a log says `leaving` without such evidence. On an old disk that may be out of date, but a true leaver that is cut off looks the same, and must not be switched off.

A spare that never had a seat always said `catching_up`. A joiner that left and came back takes the same path as a founder.

**Tests.** `a_wiped_member_that_left_and_came_back_is_catching_up_in_its_epoch_without_a_seat`, `a_leaver_says_no_seat_only_while_it_sees_its_successors_work` and `a_member_that_comes_back_no_longer_says_that_it_has_no_seat`.

**Cost.** A true leaver says `catching_up` while the committee has stopped or speaks a later protocol, or its own clock is wrong. Clients go elsewhere on either code. No format changes.
