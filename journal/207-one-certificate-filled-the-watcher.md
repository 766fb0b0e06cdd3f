# One certificate filled a lagging watcher's 4,096 places

**How it showed.** A stranger made one certificate that was ahead of the watcher vouch for 4,096 old headers. The next merchant got `overloaded`.

**Cause.** Each pair of a signed header and a vouched one took a place.

**Fix.** At the bound, one claim with a final certificate stands for all that share its signed header, whose history commits to them. The others give way.
So filling the places takes 4,096 certificates that are ahead of the watcher.

**Test.** `a_stranger_with_one_certificate_does_not_crowd_a_merchant_out`.

**Cost.** A fork in a header that gave way shows when the chain contradicts its voucher, which can be later.
