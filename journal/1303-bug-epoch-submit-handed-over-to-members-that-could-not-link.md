# 1303. Bug: `epoch submit` handed over to members that could not link

**Seen.** An independent tester gave two joiners of four a wrong peer address. `epoch submit` refused the plan. After a restart of the joiners, or a second plan, it passed the same one, and the network stopped.
[Entry 1151](1151-members-refuse-a-plan-without-a-sound-quorum.md) had recorded the same end for joiners that lose their disks after signing.

**Cause.** Links were checked only between processes that held the plan, and a process holds only the last one that it has accepted. Any other member counted as ready if it answered at all. Its safety state was known only from the time when it signed.

**Fix.** `submit` first shows the signed plan to each member of the next committee, by the new call `Plans.Check`. The member opens its links, and repeats the checks of an acceptance. It counts as ready only on its own evidence (N14).

Asking operators to sign again would have needed no new call. But the manual lets a member restart between the two steps, and tells operators to submit again after a power cut.

**Cost.** One more public call, which takes only a plan that both committees have signed. A member of 0.2.0 lacks it, so after a restart it counts only once its operator has signed again.
A member that is catching up no longer counts as ready.

**Not fixed.** The check is the command's. Anyone who has the signed copies can still call `Plans.Submit` without it.

**Test.** `members_that_have_forgotten_the_plan_are_checked_all_the_same` plays the restart, the second plan and the lost disks. Without the fix, the first submission succeeds.

## What that missed

An independent tester found two more cases.

- Joiners of 0.2.0 lost their disks and signed again, and the first copies of the plan were submitted. Holding a plan says nothing of a disk, so such a member now counts only if it votes (`a_release_without_the_check_is_ready_only_if_it_votes`).
  A joiner must therefore be upgraded first.
- The new check made a second `submit`, run at the same time, call a plan refused that had just been carried out. It now looks whether the epoch has closed (`a_plan_that_another_has_submitted_meanwhile_is_not_called_refused`).
