# 2190. Bug: a large copy overran its deadline

**Found by** an independent tester. Twenty calls with a deadline of 5 s took about a minute, on a moved wallet of 10,000 payments.

**Cause.** To choose the start of its search, each call verified every attempt's signature, outside its timeout.

**Fix.** It stops reading at the deadline, after 100 attempts at least. Any subset gives a start that is early enough. Python and TypeScript also verify only an attempt that is the newest so far.

**Test.** "A large copy stops reading its attempts at the deadline", in Python and TypeScript. Rust has the same rule, and no test of it.

**Cost.** A first call that is too short to read them all makes the search longer.
