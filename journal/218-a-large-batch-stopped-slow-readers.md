# One large batch stopped slow Python and TypeScript readers

**How it showed.** At 10 Mbit/s, a reader that was behind never got past a batch of 2.9 MB, which anybody can make by forcing.

**Cause.** Each member had 1.25 s to deliver a batch that was known to be certified, whatever its size.

**Fix.** Each time that f+1 members in a row run out of time, one of them was honest, so the limits double, up to 16 times. The next
batch restores them. Rust already had such a rule.

**Cost.** After the committee has been silent, a faulty member can hold back the first new batch for up to 20 s, in place of 1.25 s.
A Python feed still gives up, with a `Refusal`, after `deadline_s` without a batch.

**Tests.** "a batch that no member can send in time, as our own link is slow, still comes", and
`test_a_batch_that_no_member_can_send_in_time_still_comes`.
