# An outside check of the upgrade, and two old runs played again

## The problem

Two earlier runs of the fault player were never explained. `four` had 1,225 unanswered submissions at a load average of 40 to 520, and `four` and `seven` together had 111 refusals
that an older audit called false and nobody inspected. The upgrade from `df182bc1` had been tested only on a small stored network, and the history bound (R18) was new.
A model that wrote none of the code listed the new promises from the documents (D71 to D89 of [the promises](../docs/promises.md)), and played these runs.

## The runs

Each was played once, with release builds. `four` and `seven` had ten cores to themselves and their standard rates. The others shared five cores, mostly two at a time.

| run | commit | seed | episodes | confirmed | cores idle | result |
|---|---|---|---|---|---|---|
| `four` | `0828759e` | 392351182 | 52 | 10,118,210 | 56% | Held. The worst of 118 windows had a p50 of 177 ms, and the worst p99 was 703 ms. |
| `seven` | `0828759e` | 884659906 | 51 | 10,034,092 | 43% | Held; **missed** B4 in 3 of 118 windows, with p99s of 1,057 to 1,187 ms on cores that were not full. |
| `upgrade` | `93475eb6` | 852860556 | 1 | 1,063,302 | 8% | Held |
| `upgrade-without-data` | `93475eb6` | 305186184 | 1 | 1,026,223 | 25% | Held |
| `history` | `93475eb6` | 477137767 | 15 | 611,622 | 9% | Held; missed: `p3_fast` 1 of 21, and 2 of 51 windows, with a p50 of up to 340 ms and no idle core in those windows. |
| `bad-bit` | `93475eb6` | 156260664 | 1 | 183,004 | 14% | Held |
| `wipe-without-ledger` | `93475eb6` | 806554089 | 8 | 410,729 | 63% | Held |


No run lost or contradicted anything. Together they applied `p2_settles_there` 25.2 million times, `p4_answered` 29.5 million and `p4_true_refusal` 4.2 million, with no violation.

The slow windows of `seven` held the start of a `cut` (p99 1,181 ms, cores 53% idle), of a `mute` (1,187 ms, 28%) and of `lossy` (1,057 ms, 33%), each on two members. **They are not explained.**
Their medians were about 150 ms. The recorder tries another member after 350 ms and again after 700 ms more, so two faulty members in a row would cost just over a second.
Each also began 2 to 5 s after two members had come back, which [cast no vote for up to a term](../docs/known-issues.md#members-disks-and-recovery). We confirmed neither cause.

**The old seeds do not repeat the old faults.** Those runs used a copy of the fault player that is not in the repository, and the order of episodes depends on their list. Their records are gone too.
So these runs show how the present code behaves, and can only suggest what happened then.

## Unanswered submissions

The audit excuses a submission whose stream broke during a fault of its member. To see what that hides, we kept the records and listed every such stream.

In `four`, 82,134 of 13,053,348 sendings had no answer, on 126 streams. Every one of those broke when its member was killed (79,040), wiped (2,653), rolled back (440) or stopped (1).
37,113 belong to one power loss of all. It came 2 s after two of four members had taken 700 ms for each sync, and the oldest had waited 8 s. No other had waited over 0.5 s when its member's fault began.

In `seven`, 51,795 of 12,628,969 had none, on 207 streams, each of which broke with a kill (36,717), a wipe (14,588) or a rollback (490) of its member. The longest wait before that was 2.7 s, during `chaos`.

The old run's recorder sent up to 38 s late, and the audit stops excusing a stream 10 s after its member's fault. That would explain its 1,225, and is not proved.

## Refusals

The old audit knew neither `pending` on a stream nor the ledger's `already_sequenced`, which answers the forcing of an expired transaction that is posted but not settled.
The two runs had 68 and 60 of the latter, where the old pair had 118 refusals besides `pending`. Each came within 3 s or so after its expiry, and the audit found each true. So the 111 were very likely the same.

All 89 `clock_ahead` came from a member whose clock was 4 s behind at the time. All 36 `internal` came from one member, just after its log had been cut short.

## The upgrade

The released build runs four members with mirrors, the ledger, a follower and payments, under 4,000 transactions a second. The ledger stalls for 10 s and is dead for 20 s. Then all are killed during slow syncs,
and the new build starts on the same directories, with the ledger and the readers first. Nothing had to be drained: in `upgrade`, all were ready 4 s after the first start.

A customer also pays through the released command line. The new one must verify each old proof, find each payment at its position, and give each early confirmation a final certificate.
The balance must be exact, and the state hashes must equal those from before the upgrade and those of a new copy.

In `upgrade`, 744 payments were confirmed, 574 of them early, and 7 unconfirmed ones were proved dead. In `upgrade-without-data`, where members had only their old mirrors and were ready after 11 s,
782 were confirmed, 607 of them early. One more settled unconfirmed, and 3 were dead. Both seeds drew a power loss, so a plain kill was played only in a small trial.

## What went wrong in the check

- The history bound had silently disarmed runs. Members keep a greatest lifetime, 300 s by default, so a shorter run prunes nothing. `bad-bit` and `wipe-without-ledger` now have a lifetime of 20 s. Both held, though the wiped member took 4 to 14 s to recover, and longer each time, where it has 20.
  `damage` and `member-mirrors` still prune nothing or little, and `four` and `seven` nothing in their first five minutes.
- Checking the customer's proofs took three minutes on busy cores, so the episodes that should follow the upgrade were never reached.
- Three small trials of the upgrade ran beside `four`, at the lowest priority. Two failed by faults of the new episode: it gave the released follower a new flag, and it looked for a saved transaction under the wrong name.
- `four` was judged before the audit held `clock_ahead` to the conditions for `expired`. The other runs were judged after.
