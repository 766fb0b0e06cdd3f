# 061: Make fewer blocks while a member is woken late

## The problem

A block costs a pairing, three syncs and three broadcasts, however little it holds. On the machine of
journal 060, a member uses 0.48 of a core at 10,000 a second, and only 0.76 at 40,000. Longer waits
between blocks would save much of that, but across a continent we have no wait to spare.

So waits should grow only when CPU is short. A member cannot see its machine, but the protocol knows
when it asked to be woken, and when it was. `pace.rs` keeps the mean lateness. Beyond `prompt_ms`, it
stretches the waits for blocks, bundles and checks, up to fivefold.

## Options

`--rate 70000 --seconds 6`, which is about all that the machine can do. `--set tuning.prompt_ms=1000`
switches stretching off. Rows are comparable only within a series.

| series | stretch | p50, ms | p99, ms | CPU a transaction, µs |
|---|---|---|---|---|
| 1 | none | 1,543; 1,471; 705 | 2,791; 3,865; 1,712 | 15.4, 16.2, 13.9 |
| 1 | lateness / 2 ms | 2,302; 1,785; 2,090 | 6,079; 4,170; 5,472 | 18.2, 16.4, 17.5 |
| 1 | lateness / 1 ms | 257; 792; 179 | 387; 2,052; 312 | 12.5, 13.7, 12.3 |
| 1 | lateness / 2 ms, and one spare checker | 941; 1,602; 692 | 1,899; 3,435; 1,924 | 13.7, 15.8, 13.4 |
| 2 | none | 1,019; 618; 518 | 1,745; 1,411; 914 | 14.3, 13.5, 13.4 |
| 2 | **once more for each 0.5 ms beyond 2 ms** | 545; 374; 379 | 960; 641; 1,736 | 12.8, 12.7, 14.6 |

Our first design ("Make fewer, larger blocks while a member is short of CPU") was worse than none,
though in series 1 it always ran straight after a burst. Dividing by 1 ms did best. We did not keep
it, because timers tick in milliseconds, and we feared that it would stretch an idle machine's waits
too. We did not measure that.

What we kept adds nothing when there is CPU to spare. At 10,000 a second, p50 was 50.7, 50.6 and
51.1 ms with it, and 50.8, 51.8 and 49.7 ms without. At the limit its gain is small beside the noise.
