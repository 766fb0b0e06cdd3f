# 229: The backoff outlasted the outage

**How it showed.** Half a minute after an outage of a minute had ended, one mute leader of seven stalled the committee for up to 10 s. We publish 1.45 s.

**Cause.** The backoff halved only once in a rotation, which takes 310 s with 31 members (T6).

**Fix.** It also halves each time that no work has been overdue by the plain deadline for `idle_ms` and that deadline. A block falls due within that time even in an idle committee, so
the plain deadline has then been seen to suffice. Work that is never done stays overdue and prevents this, so Theorem 1 stands.

**Test.** `the_backoff_of_an_outage_does_not_outlast_the_recovery`.

**Cost.** Attackers who need a longer deadline only now and then depose more honest leaders, as the backoff is gone again by their next burst. In a trial, `stockpile` deposed 23 in a minute
where it had deposed 15, though the longest wait was shorter.
