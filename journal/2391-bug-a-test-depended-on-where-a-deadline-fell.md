# 2391. Bug: a test depended on where a deadline fell

**Found by** a run of all the checks. TypeScript's "a void slot is not given for a settled payment" got `unreachable`, and expected `catching_up`.

**Cause**, by reading. The look-up repeats its attempt until its deadline. It then gives the last refusal, unless an attempt is open just then. Both are refusals, and neither gives the void slot.

**Fix.** After `unreachable` the test calls again, five times at most. Any answer still fails it, and so does any other code. Nobody but its author has checked this change.

**Cost.** None. No shipped code has changed.
