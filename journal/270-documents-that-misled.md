# 270. Documents that misled, and four limits that had no test

**How it showed.** The review of known limits compared the documents with the raw reports, and with the journal.

**Corrected.**

- The threat model marked 2 of 16 attacks as missing the latency promise. In windows of 5 s, the raw reports have 9.
- The README gave 360/1,300 ms as the worst under attack. Another run had 446/1,478, and one window a p99 of 2,425.
- The threat model had lost a caveat about links of 300 Mbit/s that is still true, and did not say that some simulated runs exceed the bound.
- The page of promises did not say how much its audit on many machines predates, and listed the silent link as open, though it has a rule (V9) and a test.

**Now known issues.** None loses data or gives a wrong answer, and no fix was tried.

| limit | what its test shows |
|---|---|
| A sudden overload delays a light client. | In the first 1.2 s it waits 789 ms at the median and up to 1,152, on a committee that can carry 57,000 a second and is offered 240,000. |
| A burst misses the latency promise. | 300,000 in 100 ms take 1.7 s at the median, and up to 2.9 s, where the capacity is about 120,000 a second. |
| A ledger that stalls until the segment is full stops confirmations. | With a segment of 100 positions, members refuse only if the ledger stalls. |
| The ledger keeps every round in memory while the committee is silent. | All of 1,000 headers stay. |

**What failed.** We tried to reproduce the light client's median of 430 ms ([183](183-measure-faults-overload-and-attacks.md)) in the simulator. With 7 or 13 members on a continent, all flooded, limited by CPU or by
their links, and with none or two down, six runs had medians of 201 to 276 ms. So the README lists that figure with the test of one flooded member.

**Not listed.** Version 0.1 also missed p99 with ten members down, and once took 28 s to clear a backlog on a machine without spare CPU. The runs of 183 with ten down kept the promise within capacity. The slow backlog was not measured again. Neither gives a case to test.

**Promises that are not restored.** These are still false, so the documents keep their weaker words: 2 GiB of memory for clients, 50 ms for new connections, charging the kernel's buffers,
an answer for every surplus connection, naming the signers of any early certificate, and a ledger that cannot contradict itself on old disks.
