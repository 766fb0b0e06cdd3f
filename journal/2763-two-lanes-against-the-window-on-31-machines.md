# 2763. Two lanes against the window, on 31 machines

## The question for separate machines

Which design keeps the promise at the higher rate while the leader and then a region fail: two lanes with a local rule, or the mended window? And which is better with a slow leader, or a burst?
The simulator charges too little for checks and messages to say. It takes the machines of [2396](2396-where-the-time-goes-after-the-first-changes.md), and the builds in turn on the same keys.

## The answer

**The window stays.** Both held 250,000 a second, and both missed 310,000. But the window was about 20 ms faster with everyone up, used 6% less CPU, and was far better once a few members were slow, which on real machines is the rule.
Two lanes were better under overload: they kept a burst whole, and confirmed a third more. They also added about 700 lines, where we had hoped to delete more than we added.

Two lanes had an hour of tuning, and the window has had far more. So this shows that they do not win easily, and not that they cannot.
Their commits are in the history, as the second parent of "Record the two lanes, which were not kept".

Pairs are p50/p99 in ms. No machine had IFMA, so a signature took about 13 µs. Every member keeps every payload. [Every run](2763/runs.txt) is kept, and in each, every confirmation settled at its position and no outcome was unknown.

## The first try: check, then order

On the machines of [2761](2761-why-slow-machines-got-worse.md), at 250,000 a second through the failures, the worst 5 s were 500/1,532 and 746/2,638. The stage `proposal` took 202 and 230 ms, against 80 with the window.
We had expected a price of 25 ms. But a bundle waited for the slowest of eleven checks before it could be ordered, and the window hides those behind the proposal and the QC.
So members then told the leader at once what they held, and bulk bundles were ordered while they were checked. Everything below has that.

## The leader, and then a region, fail

The window is `e8696df4`. Two lanes are `2966172c` at a plain 250,000, and `2199a1a0` in the other rows.

| offered a second | design | 0 to 5 s | the leader dies | 10 to 15 s | the region is down | it returns |
|---|---|---|---|---|---|---|
| 250,000 | Window | 204/471 | 197/430 | 209/348 | 251/330 | 274/371 |
| | | 202/438 | 188/362 | 205/315 | 238/320 | 281/369 |
| | Two lanes | 222/631 | 215/387 | 230/379 | 253/358 | 287/455 |
| | | 224/614 | 225/395 | 231/362 | 242/328 | 258/348 |
| | `4e01fe61` | 243/631 | 216/332 | 234/360 | 254/334 | 297/426 |
| 310,000 | Window, 0.2% refused | 253/676 | 225/362 | 261/457 | **473/1,458** | **709/2,114** |
| | Two lanes, 0.03% refused | **272/1,020** | 266/408 | 293/684 | **840/1,892** | **1,204/2,720** |
| 250,000, and four members at half speed | Window | 207/631 | 201/358 | 221/426 | 285/389 | **334/455** |
| | Two lanes | 281/799 | 293/416 | **301/799** | **510/934** | **610/954** |
| | The same, without bare parts | **305/918** | 293/457 | **313/696** | **651/999** | **700/1,040** |

`2199a1a0` also catches up from bare parts, and that build of the window does not. The last row shows that this is not why it lost.
With slow members, the median member's queue of checks reached 330 ms once the region was down. We did not trace why.

## Other loads, one run each

| | window | two lanes (`2966172c`) |
|---|---|---|
| Ten down, and a leader at half speed, at 40,000: the worst 5 s | 197/303 | 207/465 |
| The same, offered 600,000: confirmed a second, once steady | 260,000 | 340,000, but at a median of 2.6 s |
| A burst of 300,000, on 40,000 a second | 13,199 refused | Whole, at 704/1,417 |

| cores, in the first run at 250,000 | `4e01fe61` | window | two lanes |
|---|---|---|---|
| Checks, at the mean member | 1.95 | 2.19 | 2.28 |
| The replica, the links, decoding, deriving and indexing | 1.21 | 1.20 | 1.33 |
| Everything, at the median member | 3.82 | 4.18 | 4.42 |
