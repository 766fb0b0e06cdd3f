# What held the memory under a flood of copies

## The problem

`a_lane_full_of_copies_does_not_starve_the_others` failed once in CI: an honest member reached 401 MiB, and the limit is 400. The test has nine cores there.
On three cores the same attack gave 308 MiB. We reproduced the failure on three by telling the members that they had nine, so that they started as many threads: 346 to 440 MiB in 12 runs, of which three were over the limit.

All figures are the highest peak among the honest members, in a dev build, from `larkspur bench --members 4 --attack flood-lane` with the test's settings and load, for 6 to 10 s.

## Where it was

We suspected the trees that are kept for repeats, and the queues of derivation jobs. Neither showed in mimalloc's heap profile (`MIMALLOC_PROFILE`). Its map of the arena gave the rest:

| | MiB |
|---|---|
| the binary | 31 |
| bundles of the 17 certified blocks that are kept for peers | 51 |
| bundles in flight | 30 to 50 |
| other live data, and rounding to size classes | about 35 |
| nearly empty pages, one for each size that each of 35 threads has used | about 120 |
| free, and too scattered to be used | about 30 |

A bundle of small transactions takes 1.7 times its encoding, as each transaction has a decoded form, an item of the manifest and a leaf. Manifests added about 20 MiB to `df182bc1`'s figure, and the pool of checker threads the rest.
A member that has warmed its memory gives none back, so with the default of 192 MiB the figure cannot fall below 248.

## The options

| change | MiB |
|---|---|
| none | 346 to 440, median 380 |
| mimalloc with pages of half the size (`MI_ARENA_SLICE_SHIFT=15`) | 355, 356, 365, 378 |
| mimalloc frees a page as soon as it is empty (`MI_RETIRE_CYCLES=0`) | 289, 357 |
| mimalloc collects more often (`MIMALLOC_GENERIC_COLLECT=200`) | 374, 378 |
| no transparent huge pages | 334 |
| A: keep fewer certified blocks if they hold much more than their batches | 348, 350, 356 |
| A, and a checker releases its empty pages after 1,024 signatures or more | 310, 314, 316, 319, 348 |

The last row alternated with five runs of the first, which gave 346, 354, 380, 390 and 398.

We chose the last. The allocator's settings would change every allocation for the sake of a few threads, and its authors test them less.
A does nothing under an honest load, where a block and its batch share their bytes. A peer that lacks an older block of copies fetches its batch, which is far smaller.
