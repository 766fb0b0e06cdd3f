# 1516. Verdicts on Ethereum's limits and leads

## Limits that reviews had recorded

| limit | verdict |
|---|---|
| A provider that fools a quorum makes it certify a log that can never settle. | No promise is broken: a member whose node lies is one of the f. Comparing two nodes would only move the trust to a pair of them. A light client in each member would remove it, and is a feature. |
| A quorum can settle data that nobody has, settle a transaction twice, stop settlement, or take it over. | No promise is broken: on Ethereum each of those guarantees needs at most f faulty members. The released contract cannot change, and sees one header a round. It has still had no audit. |
| One lagging node and f members that withhold votes stop views. | It stays a known issue, with its test. Taking the round on f+1 votes is unsafe ([880](880-ethereum-as-the-base-ledger.md)). A fix seems possible, and we have not built it: members could leave a round out for a while after a view has failed on it. That must not let Byzantine leaders put a round off for ever. |

## Testers' leads

Entries 1500 and 1508 to 1514 fix most of them.

| lead | verdict |
|---|---|
| While gas costs more than the limit, the watcher reports a failure, where the manual says that it waits. | It now sends nothing, and reports a failure after a round ([1501](1501-bug-a-post-at-the-fee-limit-could-not-raise-its-tip.md)). |
| One refusal, or a node that resyncs, ends `force` at once. | It now outlasts a minute of either ([1508](1508-bug-deploy-succeeded-before-finality.md)). No test plays that. |
| A round with over 2^20 headers gives no proofs. | Fixed in [1250](1250-bug-a-long-round-gave-no-proofs.md). |
| One lost DNS packet fails a command. | By reading, the look-up's 8 s allow a second query. We have not run it. |
| The resolver's limits on names also apply to the node's URL. | True, and the same for every address that we look up. The failure is explicit. |
| A watcher that was down for longer than the members' retention depends on the named follower. | Open. We have not run it. |
