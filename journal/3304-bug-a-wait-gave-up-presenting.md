# 3304. Bug: a wait gave up presenting after one refusal

**Found by** an independent tester, in TypeScript and Python. Rust and `settle --wait` were written alike.

**Seen.** The ledger was paused for 20 s, and then answered `expired` to a presentation. The wait logged that, and never tried again, though the window was still open.

**Cause.** It noted the plan as done before it tried, and took `expired` as final although it signs each attempt anew.

**Fix.** A wait notes only success, and tries again every second. After `expired` or `clock_ahead` it signs with an expiry that is later by half the greatest lifetime, and after `lifetime_too_long` with one that is earlier. The ledger takes a range of one whole lifetime, so such steps cannot miss it, and a holder with a wrong clock can present too. The ledger's last round could not serve as the clock, as a round is longer than a lifetime.

**Cost.** A wait that can never present, such as one that asks a follower, makes one more request a second during a restart.

**Tests.** `a_presentation_is_signed_again_if_the_ledger_refuses_its_expiry` in Rust, `test_a_wait_presents_again_after_a_refusal` and `test_a_holder_whose_clock_is_wrong_can_present` in Python, and the same two in TypeScript.
