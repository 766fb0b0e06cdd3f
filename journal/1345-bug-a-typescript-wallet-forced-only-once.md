# 1345. Bug: a TypeScript wallet forced only once

**Seen.** An independent tester forced more than one address's share of a round. Of 20 payments, 16 were never sent again, and ended unknown.

**Cause.** `Ledger.force` throws `inbox_full` at once, and the wallet called it only once.

**Fix.** The wallet forces again a second after each refusal that is not final.

**Cost.** One request a second for each payment that waits for room.

**Test.** "a wallet forces again after inbox_full".
