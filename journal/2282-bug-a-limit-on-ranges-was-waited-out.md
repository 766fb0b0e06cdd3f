# 2282. Bug: a provider's limit on ranges was waited out

**Found by** an independent tester. With the follower down, and a provider that refuses wide searches with -32005, Python took 50 s for a forced proof. TypeScript had none after 120 s.

**Cause.** Providers use that code for rates and for ranges. Both SDKs repeated the search for 7 s before each halving, and TypeScript starts anew after 30 s.

**Fix.** A search of several blocks that gets that code is halved at once. That of one block is still repeated, as only the rate can be meant.

**Tests.** "A search that a provider finds too wide is halved, and not repeated", in both SDKs.

**Cost.** A true limit on the rate, with that code, makes a search take more and smaller requests.
