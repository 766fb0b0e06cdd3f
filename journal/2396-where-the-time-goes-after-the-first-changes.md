# 2396. Where the time goes after the first changes to the pipeline

## The question for separate machines

Which rate now keeps the promise while the leader and then a region fail, beside `4e01fe61` on the same 31 machines and keys, and what limits it?
One machine of 32 cores cannot say: 31 members at 300,000 a second need about 100 cores, and the losses of [2392](2392-where-the-time-goes-before-the-pipeline.md) came from uneven machines and real links.
It takes 31 members, the ledger and the checker on eight cores each, and eight load machines of six.
