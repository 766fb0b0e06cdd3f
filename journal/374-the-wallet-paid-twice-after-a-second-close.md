# 374. The wallet paid twice after a payment was closed twice

**How it showed.** An independent tester let `force` overtake a stuck `pay`, closed both of their proofs, and paid the same payload again in between. Two withdrawals became three.

**Cause.** `close` let go of whatever was under way for that payload, so a second loop began on the new transaction. Each saw it dead, and each signed again.

**Fix.** Closing a payment that is closed does nothing.

**Test.** "closing a payment twice does not let go of the next one".

**Cost.** None.
