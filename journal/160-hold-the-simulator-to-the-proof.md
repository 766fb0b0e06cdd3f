# Hold the simulator to the proof, on links with limits

## The problem

The simulator passed a protocol that ten members of 31 could halt. None of its attackers withheld data from
everyone but the leader, moving data took no time, and its bound of 4.4 deadlines for each view was fitted to runs.

## What we chose

- **Attacks.** Fifteen more, on optimistic proposals, acknowledgements, fetching and selection. They are built from parts
  (who gets a bundle, who is told of it, who serves it), so that they can be mixed.
- **Bandwidth.** Every millisecond, each busy connection gets an equal share of its sender's uplink and its receiver's downlink.
  One queue for each sender would be simpler, but would make votes wait for bundles, which the second connection exists to prevent.
- **Seeds.** The new attacks and limits are drawn only from seed 2,000,000,000 on, so every other seed draws what it drew before.
- **The bound** is Theorem 2 of [the proof](../docs/spec/liveness.md). On one continent it allows about 0.9 s, and 0.55 s for each faulty
  leader in a row. The old one allowed 2 s, and 2 s for each.

## What it found

**Voters asked liars for optimistic bundles.** A voter asked the leader only if at most f members claimed to hold a bundle. With ten decoy
votes and the leader, eleven did, so it asked the attackers one after another. With bundles of 240 kB on 1 Gbit/s, seven honest leaders
of 31 were replaced in 7 s, and the longest latency was 1,188 ms. The count now leaves the leader out: none is replaced, and the longest is 509 ms.

We first sent every request to the leader until the bundle was available. That passed too, but under `halves` at 300 Mbit/s it cost
an honest leader its view, as that leader then served bundles which others held too.

**Full links.** Eight members on 100 Mbit/s confirm all that is offered up to 90% of what the links can carry, where [journal 126](126-fetching-can-collapse-full-links.md) saw a
collapse at 57%. At 100% and 150% they confirm 44% and 45%. We guessed that copies were the cause again, but it was 48% with no fetching, and
no different with no resending (both at 110%, where it is 44%). The window fell to within an eighth of its floor after the first burst, and did not grow again.
Since a full window widens by its own size, they confirm 79% at 150%.
