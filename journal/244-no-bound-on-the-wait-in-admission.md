# Nothing bounded the wait in admission

**How it showed.** After a burst of 300,000 on slow links, 230,000 of 630,000 transactions got no answer within the SDK's 30 s. So did half of a burst of 60,000 that met an overload from 60 other addresses.

**Cause.** Admission kept a burst whole up to a bound on memory, and refused only on arrival. How fast the burst would be served was no part of that.

**Fix.** What has waited for 8 s is refused. It has never left the member, so the refusal is as true as one on arrival. Its client then counts as overloading, so that the
SDK's next try is refused at once, and does not wait as long again at one member after another. A prediction on arrival would not do, as a client's share can shrink sixtyfold after it.

**Tests.** `what_admission_does_not_reach_in_time_is_refused_and_never_sequenced` and `a_client_whose_burst_is_overdue_is_refused_on_arrival_until_that_is_gone`.

**Cost.** The end of a burst that takes over 8 s to serve is now refused, though it might have been confirmed in time. So is what has waited out 8 s of a stall.
What is already in the lane still waits for the committee, since no refusal of it could be true.
