# 227: An old bundle hid a due one

**How it showed.** In seed 1377003803 a lane was censored for 14 s, which was as long as the attacker led.

**Cause.** A member restarted with its clock set back, so an old bundle had a higher incarnation than its new ones. Members reported, and timed, only the latest
available incarnation of a lane. The old bundle was available at some members only. Those reported it and the rest reported the new one, so neither had a quorum of reports, and step 3 of the proof was false.

**Fix.** A member reports every incarnation that can continue the lane, and the lane is due if any of them is (L5). An honest leader loses nothing by that:
it takes the latest incarnation, which passes all earlier ones.

**Tests.** `a_bundle_becomes_due_although_a_later_incarnation_of_its_lane_never_does`, and the seed.

**Cost.** None that we know of.
