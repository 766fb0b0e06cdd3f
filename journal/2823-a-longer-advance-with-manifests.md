# 2823. A longer advance with manifests, and deputies that have just come back

Pairs are p50/p99 in ms, each from one simulated run of 31 members with 12 copies:

    larkspur-sim measure --copies 12 --scale 50 --signature-us 1 --mbit 2600 --uneven --clients-follow-links --ms 2500 ...

**The advance.** With ten down, fewer copies added 80 ms to the median, and half of that came before the proposal. A lane's advance (L8) is about 45 ms of its load, and a quorum's acknowledgements take longer.
While the leader takes manifests, it is now half of what the lane has lately added to the log (L12), and at most four times the usual one.

| flags | before | after |
|---|---|---|
| `--rate 300 --down 1` | 254/309 | 226/304 |
| `--rate 600 --down 1` | 256/454 | 234/371 |
| `--rate 600` | 204/256 | 200/258 |

Attackers can make a leader serve up to four times as much, but only after their lanes have carried that load, and once in a term. A default network keeps its advance.
Proposing a manifest before f+1 members have its payloads would gain 10 ms more. We did not, as any lane could then fail every honest leader's view.

**Deputies.** A member that stands aside comes back just when others die (R22). In one run it was the next deputy: 14 members followed it, 7 had not yet heard of its return, and the view had no QC for 600 ms.
Members now pass over a deputy that f+1 have lately listed as down. Other changes had removed that case before we could measure this one on it. In eleven other runs it changed one: the median fell from 745 to 543, and the longest gap rose from 479 to 589.

**A sudden load.** On 31 machines, the leader was found slow 0.9 s into a load of 600,000 a second, and the handover cost about a quarter of a second of blocks. A member now judges no leader for 2 s after its own lane becomes busy.
That is reasoned from the logs, and was not timed alone. A leader that really is slow keeps its view for that much longer.

**Blocks more often: not kept.** With blocks every 24 ms and bundles every 12, the simulator's median at 40,000 a second fell from 137 to 128. On 31 machines it went from 139/198 to 135/220, for a fifth of a core more, in one run each.
