# 1260. Bug: `bench` passed a run in which members crashed

**Found by** the review in [1140](1140-attacks-on-the-rules-for-high-loads.md).

**Seen.** Two members aborted. `bench` listed them, printed "Every promise was kept", and exited with 0. A stuck member passed too, as did both in `check --events`.

**Cause.** The verdict came only from the clients' histories, and a quorum hides a lost member from clients. Our own tests each looked at the two lists themselves.

**Fix.** `report/processes.rs` turns the event logs into two more violations, `D58 running` and `B14 recovered`, so the text, the JSON and the exit code agree. Three more places had the same mistake:

- `check` without event logs, or with logs that end too soon, said that every promise was kept. It now says what it could not see.
- A host never asked a process again once it had been ready, so one that hung later was not listed. It now asks every second.
- `demo` never looked at its processes. It now does before its last line.

**Rejected.** To count every exit and every `stuck` would fail correct runs. A member must stop when `fill_disk` fails a write. A host lists whoever is not ready when it is told to stop, which may be a second after a wipe.

**Tests.** `bench_fails_if_a_member_ends_by_itself` and `check_judges_exits_and_stuck_members_by_the_event_logs`. No test crashes a member of the demo, or hangs one on a host.

**Cost.** One request a second to each host's admin port.
