# 424. A disk that went back to blank passed for a new one

**How it showed.** It was what [313](313-abstain-after-a-start.md) left, of the runs that an independent checker and tester had scripted. Before a network's first QC, two members timed out and went back in turn to how set-up had left them.
Both then signed in that view, and a TC of the forgotten timeouts dropped a block that had an early certificate.

**Cause.** A member took a blank disk, and a quorum that had signed nothing, for the network's first start, and did not abstain (R12).

**Fix.** It no longer concludes that from anything that it can see. The exception holds only if whoever launches it says that its keys have never run (`LARKSPUR_FIRST_START`). An operator never does. The harness and the fault player do, once,
for keys that they have just made, and so does the simulator.

**What we rejected.**

| rule | why not |
|---|---|
| No exception at all. | It was tried. 20 scripted tests of the protocol need a first view with a known leader, and every run of real processes would start in a view that depends on timing. |
| Require that all members have signed nothing, and not only a quorum. | A Byzantine member can collect the forgotten timeouts, and deny them. |
| Give no early share in view 1. | More disks that go back then contradict a final certificate, as in [277](277-early-shares-wait-after-a-start.md). |

**Tests.** `blank_disks_before_the_first_qc_contradict_no_early_certificate` was the known issue's test. `a_new_network_starts_though_no_member_knows_that_it_is_new` is for progress, and the tests of `setup` start real members in that way.
The simulator no longer counts a member that is ready in view 1 toward f.

**Cost.** A new network loses its first view, or a few if its members start one by one. Its members are ready only once a block has committed.
