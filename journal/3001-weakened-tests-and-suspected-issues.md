# 3001. Weakened tests, suspected issues, and a reading of stepping in and of owed batches

## Three tests that had got weaker

**Members that return.** The wait of [2860](2860-what-a-returning-region-costs.md) applies only with fewer copies, where it had no test. The old test does not carry over: members then catch up from ids so fast that the longest waits with and without the rule were alike (286 to 292 ms against 294 to 325).
The new test gives the member a slow link when it returns, and measures how far behind it is when it takes its first transaction: 0 and 1 batches with the rule, and 6 and 4 without.
We did not try a shorter wait for default networks, so that known issue stays.

**Disks that are lost in turn.** A member takes longer to restore its payloads as the unsettled log grows, so with gaps of 2 s the simulator left out two of the six losses, as they would have exceeded f.
The gaps now grow from 2.4 to 5.6 s, and the test demands all six again. Gaps from 2.2 to 3.8 s were enough too, so it has some margin. The rate of fetching is unchanged.

**`bundles_that_never_get_a_quorum_do_not_hold_the_window_open`** is deterministic, but any change to the protocol draws its figure afresh. With seeds 0 to 5 the median is 275, 297, 260, 319, 237 and 256 ms, against a limit of 300.
Without the attack it is 307, 283 and 331. So the attack costs nothing, and the test measures the third and fourth seconds of a twofold overload, in which the window is still settling.
The bug that it guards against gave over 1,000 ms ([237](237-stranded-bundles-held-the-window-open.md)). We left the test as it is. If it fails by a little, compare it with the same run without the attack.

## Suspected issues

| entry | what became of it |
|---|---|
| The window stays narrow with ten down and several slow survivors (46,000 of 600,000) | Removed. Later machines confirmed 260,000 with ten down and one slow member ([2763](2763-two-lanes-against-the-window-on-31-machines.md)). With four, the simulator confirms 310,000: `--down 0 --sick 1,2,3,5 --rate 80 --flood 560 --scale 80 --signature-us 3 --job-us 0 --mbit 2600 --uneven`. That case has not run on machines again. |
| Worse than the last release on machines that are short of CPU | Removed. Without IFMA the worst 5 s at 250,000 had medians of 274 and 281 against the release's 297 (2763), and with stolen cores 334 against 1,524 at 300,000 ([2962](2962-fewer-copies-on-31-machines.md)). |
| Attackers raise their budgets for a stockpile | Removed. It has a test that passes, and a stockpiled bundle no longer uses that budget ([3000](3000-stockpiles-wait-until-they-are-fetched.md)). |
| A light client beside a flood, with ten down (331 ms) | Removed. That was an earlier build on four cores. The simulator now gives 208/315 for `--down 0 --rate 10 --flood 400 --flood-members 1`. It has not run on machines again. |
| Seed 5500000124 | Removed. It passes in every campaign, and its kind has a known issue and a test. |
| Very slow links look stuck, and a bundle waits for the decoding of a batch | Both are real, and are now known issues with tests. |
| Slow start after a pause, the pause at an upgrade, and windows that missed for no known reason | They stay. The simulator's connections do not cool down, and we have nothing new on the others. |

## Reading K5, K6, R23, R24, W30 and W31 as an attacker

We found no loss and no wrong answer, by reading alone.

- **Fixed:** the reader of W31 made the timeouts of all its calls at once, but ran only twelve at a time. Twelve silent members thus left no time for the rest, and only a lucky shuffle would reach the holder. It has no test, as that would take many seconds of real time.
- **Harmless:** a lane's score for volunteering (K6) falls only while the member takes manifests. A score that is left from one high load can make it volunteer at its first stepping in during the next. That costs one lane's payloads for a minute.
- A leader that shows its blocks only to members that are not holders can make them volunteer for every lane. The threat model already lists that.
