# 3450. Tests as strict as they were

**Problem.** A review of the changes between 0.2.0 and 0.3.0 found twelve tests that had become easier, and four checks that could hardly fail. We put each stricter form back and ran it.

| what had become easier | what we did | result |
|---|---|---|
| No campaign ran without spare checkers. | Two drawn tunings in three have none again, and so have both scenarios of `tests/found.rs`. | All campaigns passed but one seed: see below. |
| The test of old disks in turn had been replaced. | It is back. | No promise broke, but its last assertion failed: see below. |
| The planted bug `bare-after-a-start-by-default` had been deleted. | We planted it by hand. | No test notices it, and it does no harm: see below. |
| An attack on lanes ran for 2.5 s, and not 6. | It runs for 6 s. | Passes. |
| A stronger attack with private blocks had been reverted. | It is the new attack `concealed-blocks`. | Passes. |
| A follower that skips history was asked only for its status. | It must prove a payment that was made after it started. | Passes. |
| Python's wallet on Ethereum had an order of 200 s, and a client that gave up at once. | The order has 20 s, and the client is silent until its deadline. | Passes. |
| Six tests passed on a host that could not run them. | They fail if `CI` is set. | They all run. |
| The contract's check could not fail, and nothing guarded that fix. | It first runs a `forge` that must fail. | The package's wrapper exits with 0 there, and the binary with 2. |

**Without spare checkers, seed 5500000198 misses the liveness bound**, by 2,150 ms against 2,111. It has links of 100 Mbit/s, a third of them filled, and `timeout_ms` at 150. One member falls 16 blocks behind with the bundles that it fetches.
That is the known issue of a short timeout on slow links. With twenty other random delays the scenario passes, and with spare checkers all 21 do. We did not fix it. It is a further expected failure of that issue, and the seeds with such a load keep the default spares, as they had in 0.3.0.

**Old disks in turn never hurried.** Peers show such a member a vote that it has forgotten, so it recovers (R2) and owes nothing. That is probably why the test had been replaced. It is now two tests: that scenario, in which all four must recover, and one in which no peer has heard the forgotten votes, so that each hurries.
We found no scenario in which a member first hurries and is exposed later, so that sentence of R24 still has no test.

**The deleted bug is harmless now.** It let a default network adopt bare parts just after a start. But such a member does not ask for them, and since R24 it owes whatever it takes. The loss that it stood for is a batch that is not owed by default. That is planted as `nothing-owed-by-default`, and the second test above catches it.

**Not done.** The simulator still fetches owed batches faster than a real member, and decides for itself when a member is ready. Seven groups of system tests still run in memory. The fault player still has no time limit for the settled feed.
