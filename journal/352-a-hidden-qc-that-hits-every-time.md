# 352: A hidden QC that hits every time

**How it showed.** A review of the changed tests found that `plant-bugs` tried ten seeds for each scripted attack, where it had tried one (journal 238).

**Cause.** `frame-lanes` and `stall-sync` showed their bugs with each of 12 seeds, but `hidden-qc` with only 5. It answered a victim's timeout, and that answer raced the timeouts that complete the victim's TC.
It also showed QCs that earlier victims had already made public.

**Fix.** The attackers choose their victims beforehand, and send the hidden QC on the first honest complaint, which is when a victim times out. They then make the others give the view up, before a victim can show them the QC.
An attacker that leads gives its block to the victims too, after they have timed out, so that they ask nobody for it. `plant-bugs` plays one seed, as before.

**Test.** With `own-tc-judges-proposal` planted, seeds 0 to 99 all break the liveness bound. Without it, seeds 0 to 19 pass, and no honest leader is deposed.

**Cost.** Seeds that draw `hidden-qc` play differently. The row of that attack in the threat model was measured with the older script.

**What failed.** Showing the QC to every member left too few voters for the next hidden one: 7 of 15 seeds. The versions that lacked any of the later steps gave 7 of 15 or fewer.
