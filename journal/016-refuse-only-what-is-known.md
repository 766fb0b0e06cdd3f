# 016: A member says "expired" or "not found" only when it knows

## The problem

A client that hears `expired` or `not_found` may sign a replacement. If the first transaction does
have a position, it pays twice. An honest member can be wrong in four ways: its clock is fast, it is
behind, it has forgotten the id, or the batch arrived while it was looking.

## What we chose

These were settled by reasoning, and are pinned by tests. There was nothing to time.

- **Expiry by certified log time.** The plan was to admit by the member's clock. But `expired` tells
  a client never to retry, so a fast clock would have cost more than that member. A transaction
  that the clock calls expired and log time does not goes to the core, which decides.
- **A position comes before a refusal.** The id is looked up before `expired`, and before any refusal
  about the member's state. Only `overloaded` skips this, as it must be cheap. The signature is
  checked first of all, so a forged copy is never confirmed.
- **Absence is reported only from a log that is level.** Otherwise the answer is `catching_up` or
  `stalled`. An id old enough to have been forgotten is `pruned`. A feed that has sent all it has
  from a member that is behind ends, where it could have waited in silence.
- **Look up, then wait, and look again if the head moved.** Adding the waiter first and looking
  afterwards also closes the race with a new batch. But then log time can expire a waiter whose
  look-up is still on its way to finding an old position.

## Testing the tests

We planted eight bugs, one at a time, and ran `cargo test -p larkspur-member --test gateway`.

| bug | caught |
|---|---|
| Batches leave memory before the store has them | yes |
| "Not found" while behind | yes |
| An id is trusted on the part that the index compares | yes |
| Two checkers take from one connection at once | yes |
| What the core dropped is refused without a look-up | yes |
| Clients that hoard memory are never cut off | yes |
| A waiter expires one millisecond early | no |
| No second look-up when the head has moved | no |

The first miss was hidden by a shortcut that skips the sweep until some waiter is due. Its test now
has two expiries a millisecond apart. The second shows that 2,000 submissions racing their batches
over real sockets never hit a window of microseconds. A unit test now moves the head from inside the
look-up. Both bugs are now caught.
