# 132. Audit the new pacemaker, store and admission from outside

The pacemaker, the store, admission and the links were all replaced after [the last full audit](129-the-measurements-of-version-0.1.md#the-audit).
Someone who had not read the member's code listed what the documents now promise, and ran [the audit](../testing/audit/README.md)
on commit `a02c3b5`. **Neither of the two runs had a violation.** Each was run once, with the recorder and the checker unchanged.

## What the changes promise, and what was checked

| change | promise | checked |
|---|---|---|
| Pacemaker | Latency holds while f members are crashed, frozen, cut off or have wrong clocks. | Yes, by `p3_fast`. |
| | A Byzantine leader's delay is bounded, and Byzantine members cannot depose an honest leader. | No. |
| Store | Nothing certified is lost in a power cut, or when f disks are lost, rolled back or full. | Yes, by `p6_kept` and `p6_returns`. |
| | Damage is found and repaired, and the member keeps voting meanwhile. | No. The audit damages no file. |
| Admission | Every transaction is answered, under floods too, and a stream keeps its order. | Yes, by `p4_answered` and `stream_order`. |
| | Clients share fairly, a light client passes a backlog, and tokens and rates are enforced. | No. |
| Links | A link of two connections comes back after any fault. | Indirectly, by `p3_fast` and `p6_returns`. |
| | A vote never waits for bulk data. | No. No link was full. |
| Absence proofs | A transaction that is proved dead never settles. One that is not sequenced is proved dead in the end. | Yes, by a temporary program. |
| | That takes at most two rounds after the expiry, and `fate` in each SDK reports it. | No. |
| Follower | Its feed has the settled batches, with no gap, through its own crashes. | Yes, by the same program. |
| | It rejects invalid data, raises an alarm at a fork, and answers look-ups. | No. |

## The runs

Each run had 10 four-core members in the four regions of `continent`, a ledger with 5 s rounds, a follower, and four recorders
of 10,000 transactions a second each. One had the default 10 s terms. The other had `tuning.term_ms=1000`, so that faults
meet handovers. They ran at the same time, on separate virtual machines, and with the same [schedule](132/faults.csv):

    testing/audit/draw-faults.py --members 10 --seed 1 --episodes \
      kill,pause,cut,wipe,power_all,rollback,flap,split,fill,skew,mixed,deaf,kill_all,ledger_kill,silence,mute

That is 16 of the 23 episodes, and 320 s of faults in 575 s. The others were left out for lack of time: `ledger_stall`, `ledger_fill`,
`power_some`, `power_members`, `power_ledger`, `loss` and `slow_disk`. In `power_all`, all members and then, under a second
later, the ledger were killed and lost their unsynced writes. They were started again about 6 s later.

[The results](1060-earlier-checks-of-the-promises.md#results-on-many-machines) have the totals, and [the raw reports](132) have every check and every window of time.
No check was unexercised.

- The slowest windows had a p50 of 193 ms, while three disks were full, and a p99 of 577 ms, while three members could not hear the others.
  Both were with 1 s terms. The slowest timed transaction took 1.3 s.
- 22% of all transactions were ordinary ones that were not timed, because they came in or near a power cut or a time with more than f members down.
- About 89,000 submissions in each run had no answer. All were on streams that broke during their member's fault, which the promise allows.
- Members ended by themselves 41 and 38 times, only where a full disk excuses it.
- **Overload was hardly tested.** The floods drew no `overloaded` with 10 s terms, and the other run had 19,170 in all.

## The temporary program

It used the audit's own verifier, and is not in the repository, so the audit still lacks these two checks.

It sampled about 28,900 transactions from each run's records, half of them made to expire about when they would be sequenced. From
2 s before each expiry, or as soon after that as the transaction existed, it asked the ledger for an absence proof every 2 s, throughout the faults.
Afterwards it searched every settled batch and every round for those ids. Of 7,709 and 7,708 that were proved dead, none had settled. All the others had
settled, and the ledger said `already_sequenced` of them.

It also read the full feed of a follower that was killed every 99 s. All 16,643 and 16,431 batches had the settled header and data.
In a trial on one machine, the program reported both a planted false `dead` and a planted wrong batch.

## A failure that is still unexplained

Relayed commits (V9) have since made one silent link harmless with f members down. Why that link went silent is still unknown.

An earlier run of 7 members, before the new pacemaker and links, broke the latency promise (P3) with a p99 of 2.9 s. Two members were down, and the
link between two others went silent at about the time that the clock of one of them was stepped back by 4 s.

To see whether the network between our machines does that, every member's machine exchanged a byte with every other ten times a second, over plain TCP.
That probe saw the scheduled cuts. It saw no delay over 0.7 s when clocks were stepped by 1, 30 and 120 s in both directions during the runs, nor
when ten machines' clocks were stepped forward and back by 4 s afterwards. So a clock step alone does not silence that network. The
failure did not recur, but we have not found its cause, and cannot rule out our own links.
