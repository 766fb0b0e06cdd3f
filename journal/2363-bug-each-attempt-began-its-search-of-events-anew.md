# 2363. Bug: each attempt began its search of events anew

**Found by** an independent tester. The follower was down, and the provider limited searches to 10 blocks, and was slow or limited the rate too. TypeScript's `waitFate` had no forced proof after 120 s.

**Cause.** An attempt ends after 30 s, and nothing of it was kept. The search also read all of the round's blocks, though it had found every transaction. Python did the same, and its wallet's calls end after 30 s too. U2 says otherwise, but only Rust followed it.

**Fix.** Both SDKs note each range's events, or that it had no answer, and a later attempt goes on from those notes. So a range whose search timed out is halved too. The search ends at the round's last transaction. The notes are dropped when it ends, so that events which fail the check against the digest are asked for again.

**Tests.** "A search goes on where it failed" (in TypeScript, "was aborted"), and as a guard "a search that lacked an event is begun again", in both SDKs.

**Cost.** A client keeps the events of up to four unfinished searches, of up to a round's 6 MiB each. The dozen calls before the search are still repeated by each attempt, so they must fit in one.
