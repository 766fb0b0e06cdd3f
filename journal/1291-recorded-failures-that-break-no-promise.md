# 1291. Recorded failures that break no promise

A review listed every failure that the journal and the manuals record. We judged these by reading, against the promises as they stood in 0.2.0, and ran none of them again. They get no expected failure.

## More faults than the promises allow for

| what happens | verdict |
|---|---|
| One Ethereum provider fools a quorum into a log that cannot settle. | Each member whose node lies is one of the f. |
| A quorum of retired keys fools a verifier that lacks the closing proof. | That is over f in that epoch. What is promised against retired keys needs the closing proof. |
| f+1 checkers pass a forged or misordered transaction. | Authenticity is promised for at most f. |
| On Ethereum, a quorum settles data that nobody has, settles twice, or stops settlement. | That ledger's promises need at most f, as the contract sees only headers. |
| A follower stops answering `fork` once the fork's epoch has settled. | The alarm and the evidence stay, and its answers are then those of the settled log. |
| With f down, one member that cannot carry the load delays all. | It is one more faulty member. |

## Limits that the promises state

| what happens | verdict |
|---|---|
| A watcher whose node lied posts nothing until its alarm is cleared. | It is promised not to post after an alarm about its own log. |
| Readers of 0.1.0 stop at the first ordered transaction. | Only programs that submit and verify were promised to go on, and the changelog gives the step. |
| Strangers' valid transactions fill archives. By default, followers and the ledger keep everything. | There are no fees, and the rate and the retention are settings. Forced transactions are bounded for each round. |
| A member's token can be replayed for five minutes. | The promise says so, and what that gains. |
| Members can front-run, admin ports have no authentication, and keys are not encrypted. | Stated limits of the design. |
| A wiped member takes 25 to 75 s to fetch a lifetime of the log. | It must vote within a term of recovering. The bound on recovery includes the transfer. |
| Attacks push latency past 300 ms or 1 s. | The latency promise is for crashes and cuts. |
| A Byzantine member stops early certificates for a rotation. | Clients get final ones, which keep every promise. |
| The ledger has one copy while it refills a directory. | It outlasts the damage of one directory, and that would be the second. |
| Each faulty source holds a feed for up to 9 s, and a single source for ever. | The promise names the 9 s, and needs several sources. |

## Outside the promises

| what happens | verdict |
|---|---|
| 100 members stall on six cores. Latency and settlement fall behind at 250,000 or 500,000 a second. | The promises are for 31 members and 40,000 a second. |
| The Python SDK aborts in a process pool that forks. | gRPC's threads do not survive a fork, and the guide says to use `spawn`. |
| SIGHUP kills a node in its first 30 ms. | The handler is installed right after the arguments are parsed, before the node has opened anything. |
| Names do not resolve with no listed server, or by mDNS. `status` fails if the only server takes 3 s. | Each is an explicit error. A timeout of 0 and a malformed search domain are already forgiven. |
| Dropped log lines are not counted. | The promise is that a blocked log holds up no work. |

What may break a promise, and has no test yet, is [at the end of the known issues](../docs/known-issues.md#suspected-or-not-yet-shown-by-a-test).
