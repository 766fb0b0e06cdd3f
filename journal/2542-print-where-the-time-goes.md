# Print where the time goes with every run

## The problem

The report gave the stages of the mean member, and the threads of the mean member. With ten members down every quorum needs the slowest survivor, and a mean hides it.
Finding it took a script that sampled each machine and parsed the members' debug logs.

## The choice

`bench` and `check --events` now print each figure at the median member, the 90th percentile and the last, and name the members that lagged.
All of it comes from the runner's `measured` event, so one machine and many give the same table, and a build of the members needs no special log level.

| question | options | chosen |
|---|---|---|
| How far behind was a member? | Parse its debug log; scrape `/metrics`; call its status | The status, every 200 ms and at the same moments on every host. The log's format is no interface, and a scrape renders every histogram. |
| What did the machine do? | Sample all the time; read the counters twice | Twice, at the ends of the load. That costs nothing, but cannot say when a core was stolen. |
| Which members? | All; those that ran throughout | Those that ran throughout, as counters start again with a process. |

## A check against the older script

Four members in network namespaces, with member 2 capped at 1 Mbit/s for 3 s. Both named member 2, and put the others within one sample of the median.
The table gave its lag as 4.2 s and the script as 3.2 s. The script compares only one height a second, which can explain that difference.

## Limits

- A member that was restarted is left out, so the table says nothing of how fast it caught up.
- Load machines write no event log, so they have no row.
- Stages are those of a member's own clients' transactions. A slow leader shows as a long `proposal` at every member, and is named only by its own rows.
