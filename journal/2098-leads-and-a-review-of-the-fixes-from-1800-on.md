# 2098. Leads, and a review of the fixes from 1800 on

## The review of changed tests

Someone who wrote none of them read every change to a test since `7b2621ff`, up to `577f0fc0`.

- **One change had eased the simulator.** It did not tell a flooding client of transactions that were shed, so no check of a flood could see those refusals. It now does.
- The audit's `stream_order` is weaker ([2003](2003-the-fault-player-draws-features-together.md)), but no weaker than the promise.
- The test of a burst of 300,000 passes unchanged by refusing 92%. It never had a floor on confirmations.
- The planted bug `declining-costs-nothing` now plants two flaws. The other replacements are as strict.
- Entries 1812 and 1889 show no impossibility. A file of ids, an outside source of time and a change to the protocol are untried.

## Leads that testers had no time for

- On Ethereum, if too few peers answer its first call, `Custody::check` walks the archive from its first chunk.
- Members may stop pruning after a restart as the ledger did in entry 1810.
- A damaged header at a pruned height of a backup was not repaired. A restored backup whose chunks are cold may never prune.
- While the ledger disputes its clock, a member says `stalled`, and gives no reason.
- Once `archive verify --to` has found one fault, it does not list the missing last rounds.
- If a restored wallet pays once before its owner removes `tally`, its search may start too late.
- A Rust wallet whose lifetime is over the limit says unknown after 30 s, where the others raise an error.

## Not tried

No tester has tried entries 1890 to 1897, 1987, 2000 or 2001, the shedding of backlogs, or the second version of offering closing proofs. Nor has one tried the archive's fixes on S3.
