# 1180. The release on separate machines

## The questions

One machine of 32 cores is full with 31 members at 40,000 a second, so it cannot answer these. [870](870-the-pipeline-on-31-machines.md) had mostly one run of each case, on builds that were not final.

1. Does a quicker second request for batches keep the promise when ten members are killed 3 s after ten others return? Ten members on one machine never showed the miss.
2. Which targets for speed and capacity does the final code meet, in three runs each?
3. What do ten Byzantine members of 31 cost, and a flooding client, and repeats?
4. Is anything lost when every machine loses power, or when members restart with 29 million transactions unsettled?

The smallest clusters that answer them have a machine for each member, of four cores for 40,000 a second and eight for more, and machines for the load and the ledger.
