# 288. A killed start lowered the posted height

**How it showed.** An independent tester removed both of the ledger's stores of batches, and killed its next start. The start after that cut off acknowledged headers, from 16 to 8, and
then refused the true store when it was put back.

**Cause.** Having found no commit point, the first start saved one of zeros in the new stores.

**Fix.** It saves the height of the headers that it keeps.

**Test.** `an_interrupted_start_without_either_store_does_not_lower_the_posted_height`.

**Cost.** None.
