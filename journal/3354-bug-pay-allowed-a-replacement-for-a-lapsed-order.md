# 3354. Bug: `pay` allowed a replacement for a lapsed order

**Found by** a review. `pay` exited with 7, "you may sign a replacement", when all its orders had lapsed. A copy of such an order with more tries can still be paid, and may have been.

**Cause.** "Lapsed" is final only for one number of tries, and no wallet knows of other copies.

**Fix.** `pay` exits with 4, and never with 7. The line says for how many tries the order has lapsed, and gives the deadline with which to save it again with more. That is safe whatever other copies exist.

**Test.** `saved_orders_are_paid_once_and_never_replaced`, which had expected 7.

**Cost.** A script that looked for 7 must read the lines' `outcome`.
