# 184. A second lost disk stopped the committee while the first member caught up

**How it showed.** Of four members, one was wiped and started. Another was wiped while the first was still fetching the log. The
committee had run for seconds in between, and yet it never certified again.

**Cause.** A recovering member asked for its nonce (R3) only once it had caught up, which can take minutes. After the second loss
no quorum was left to commit either nonce.

**Fix.** It asks as soon as a quorum has reported, and meets the nonce as it catches up. R3's proof needs only that the nonce is fresh, and R5 still
holds back its votes. A nonce that lies below the start of its log, or that a leader leaves out, is sent again until it is met.

**Test.** `the_committee_outlives_a_second_loss_while_the_first_member_catches_up`, in `testing/sim/tests/coming_back.rs`. The tests beside it
crash the member at each moment of its recovery, and play every attack against it.

**Cost.** While a member catches up, leaders propose its nonce five times a second.

**What is left.** Two losses within about a round trip, or a restart of the first member once the committee has stopped, are more than f lost
disks at once. That is among the README's known issues.
