# 1515. One proxy for a provider's faults

## The problem

Our tests used a healthy anvil. Testers broke settlement in seven ways with what real nodes do, and the system tests had grown two proxies that the fault player could not use.

## What we chose

`testing/provider` is one proxy, as a library for the system tests and as a program for the player. It plays outages, rate limits, limits on searches, expired history, lagging backends, late finality with dropped state, and a pool with geth's rules.
The player's run `providers` mixes those with wipes, power cuts and reorganisations. The SDKs' unit tests and the fuzzer keep their own fakes, as they have no chain behind them.

Its first run, with seed 778046070, confirmed 547,554 transactions in 15 episodes, and lost or moved none. It failed on latency alone: 25 of 40 windows were slow. That was a development build on four cores, of which at most 9% were idle in those windows.

## No real geth

Neither Debian nor our mirror of conda-forge has it, so nothing has run on one. The model's rules for replacement and for the balance come from reading `list.go` and `validation.go` in its transaction pool.
The model leaves out a full pool, the node's least tip, the sum of several waiting transactions against one balance, and how the node works out its suggestion. The 128 blocks of state are a tester's figure.
