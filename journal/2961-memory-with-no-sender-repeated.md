# 2961. A member's memory when no sender is repeated

## The question for separate machines

Does a member's memory level off, under 16 GiB, during five minutes at 250,000 transactions a second from senders that never repeat? That is 75 million transactions, more than one machine's disk holds for a whole committee.
Every member indexes every id, whatever the committee's size, so four members answer it.

## The answer

**Yes: 1.8 GiB, and level from the second minute.** One run of `0f2b6832`, on four members with eight cores each and no delay between them. Payloads were empty, and every member kept every payload.

| the most resident memory, MiB | 0 to 30 s | to 60 s | to 120 s | to 180 s | to 240 s | to 300 s |
|---|---|---|---|---|---|---|
| The largest member | 1,032 | 1,640 | 1,790 | 1,790 | 1,798 | 1,798 |
| The ledger | 1,406 | 2,654 | 2,850 | 2,837 | 2,850 | 2,784 |

[The samples](2961/memory.txt) have each member. Members' logs show all 75 million certified.

- The ledger's disk of 24 GB was full after 57 million, as it keeps two copies. It refused posts from then on, so the run has no report from the checker, and its last 70 s also show members whose log does not settle.
- Transactions lived 60 s, as in every benchmark. The longest lifetime is 300 s, and that was not run.
- Links and pooled bundles grow with the committee, and add to this.
