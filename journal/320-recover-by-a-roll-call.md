# 320. More than f lost disks stopped the committee for good

**How it showed.** The check of promises put two of four members back on old disks (`testing/faults/check.sh old-members`). Both noticed ([188](188-members-on-old-disks-did-not-ask-the-ledger.md)),
and the committee never voted again. From 26 to 50 confirmations never settled, although an intact member held their blocks.

**Cause.** A recovering member waited for a quorum to commit its nonce (R3), and no quorum was left. The confirmations that did not settle were those of the last blocks.
They had early certificates, or final shares that the kill had scattered. The ledger takes only final certificates, and those need a quorum's shares, so the survivor could not post them.

**Fix.** The roll call (R15, R16), which [the specification](../docs/spec/recovery.md#more-than-f-lost-disks) proves. A recovering member asks all the others who else is recovering. It then gives up each
view that all the survivors have given up, and signs again once that is beyond all that it may have forgotten. The next view extends the survivors' highest QC, so those blocks are committed, certified and posted.
A member also counts its highest QC as signed (R7) until it has a header from a view that it has not given up, as it may have forgotten shares up to there.

Nothing new is on disk. A member stays recovering until its last such timeout, so after a crash it begins again, and its nonce can still end its recovery at any time.

**What we rejected.**

| design | what breaks it |
|---|---|
| Take the highest QC of all reports, and resume. | A QC that only the lost disk held reaches the others later, and they commit with the forgotten order vote. Survivors must have given up the view first. |
| Ask the survivors to give up their view. | Any Byzantine member could then depose every leader. They time out by themselves when nothing commits. |
| Jump at once to the view beyond the survivors' horizons. | It breaks T3, which R3 needs. And a Byzantine horizon would silence an honest member for ever. |
| Resume right after the horizon. | The member may have voted there for a block that skips further views. The model finds the fork. |
| One round of answers. | Members that recover in turn add up, and f Byzantine members could use that while no more than f were ever recovering at once. |
| Do without a silent member. | With f members recovering and f Byzantine, it may be the only honest signer of a certificate. |

**Tests.** `more_than_f_disks_lost_at_once_do_not_stop_the_committee` was the known issue's test. `testing/sim/tests/roll_call.rs` draws random losses of up to 2f disks, with second losses, crashes,
delays, and attackers that lie in the roll call. The model has the new steps, holds the real signer to them, and finds a fork without each of four rules.
`members_on_old_disks_catch_up_with_the_ledger_before_they_vote` now goes on until all four are ready. `old-members` keeps every promise, and the committee confirms 2 s after the last member is back.

A search of 1,500 such runs, in 984 of which a roll call succeeded, found one fault in the first version. A member that had joined by forgetful peers took transactions before its log had the last early certificate,
though it denied nothing (R7). It now waits for its log to reach the QC with which its recovery ends.

The simulator used to demand that a timeout names every QC that its member has ever order-voted or signed early for. A QC that only a lost disk held cannot be named. Once more than f members have been faulty,
it demands of a wiped member's timeouts what evidence does (A2): that they name every early certificate that could be made with its share.

**Cost.** The protocol's version is 8. A roll call takes 2f+2 failed views or so. With k > f lost disks, more than 2f−k Byzantine members can now fork the log, where the committee used to stop.

**What is left.** Every member must answer. If a whole quorum has forgotten, the committee stays stopped. No rule can do better: the others cannot tell that from a run in which this quorum alone certified
a batch, and gave a client the certificate. To go on would contradict it.
