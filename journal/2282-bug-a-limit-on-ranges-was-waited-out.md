# 2282. Bug: a provider's limit on ranges was waited out

**Found by** an independent tester. With the follower down, and a provider that refuses wide searches with -32005, Python took 50 s for a forced proof. TypeScript had none after 120 s.

**Cause.** Providers use that code for rates and for ranges. Both SDKs repeated the search for 7 s before each halving, and TypeScript starts anew after 30 s.

**Fix.** Only the whole range is repeated. If no pause helped that, its halves are halved at once. A search of one block is still repeated, as only the rate can be meant.

**What failed.** The first fix halved the whole range at once too. Another independent tester showed that a true limit on the rate then split a round into 63 searches, which TypeScript never finished.

**Tests.** "The halves of a search that is too wide are not repeated" and "a search that meets a limit on the rate is repeated whole", in both SDKs.

**Cost.** Such a provider still costs 7 s for each round that is read. One that limits both the range and the rate with that code is searched in smaller parts than it needs.
