# 1290. An honest list of known issues

**Problem.** `docs/known-issues.md` said that no lost data or wrong answer was known. A review of our own journal and manuals found 131 recorded failures, and 90 were not on that page.
Independent testers then found over 66 more. The README listed none.

## The shape

| option | verdict |
|---|---|
| Write the README's lines by hand, each with a link to its entry. | Rejected on paper. Each line would hold its words twice, and each fix would edit two pages. |
| **Give each entry a heading, and copy the headings to the README.** | Chosen. `tools/check-known-issues --write` copies them, and the check fails if they differ. |

The check now also requires a strict mark on each test. We tried Python's on a test that passes and on one that fails with another message, and both failed the run.

## The tests

An expected failure passes for any mistake that gives its message, above all if it only waits in vain. So most tests that wait either play a control first, or were run once without their trigger, and then passed.

These show a bug's cause, and not its whole effect. A fix elsewhere may leave one failing, and must then replace it.

| bug | what the test leaves out |
|---|---|
| A fast ledger has members say `expired` early. | It moves log time by hand. |
| A paused virtual machine answers from its old log. | It asks the replica, and not a server. |
| A freeze stalls a change of committee. | It counts a joiner's calls for the closing proof, and measures no latency. |
| Steady forcing delays settlement. | A proxy hides that rounds are due. Nothing is forced. |
| A watcher prunes the settled batch. | It gives the poster such a log. Nothing prunes. |
| A deployment is reorganised away. | It shows that `deploy` returns before finality. |
| A member needs a batch that nobody has. | The member is cut off from the ledger, whose copies are whole. |
| Four uploads time out together. | The chunks are small, and the store moves the clock. |
| A client fills its uplink with copies. | It counts a Python stream's copies while four members are silent. |

**What failed.** We first gave the Rust router's model an uplink, for the last of those. With pauses of 1 to 4 s on links 50 to 75% full, the stream always recovered, and sent at most 1.06 copies.
Real Rust streams do not recover, so the model lacks something. We did not find what.

**Moved.** That one merchant's file may show no fork was under "What no design can prevent". It is only not built, so it is now a known issue.

[Entry 1291](1291-recorded-failures-that-break-no-promise.md) has the failures that got no test.
