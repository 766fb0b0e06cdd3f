# 3371. Bug: `wallet export` called a paid number unpaid

**Found by** an independent tester. The paid key `1017` was `unpaid` if it was listed as `1017.0` or `1,017`. So were a long number that had been rounded, and `order-17 500`.

**Cause.** Lines were compared with keys only as text, and one space did not separate columns.

**Fix.** Numbers are compared by value, to the 15 digits that a spreadsheet keeps, and any white space separates columns. A number with an exponent is always doubted. So is a long one, if the wallet knows some keys only by their digests.

**Test.** `export_calls_no_line_unpaid_that_may_be_a_known_number_or_have_a_known_key_as_a_word`.

**Cost.** More new keys are `unknown`: `order 17 refund` if `order 17` or `17` is a key, and a long number that agrees with a key in about its first 14 digits.
