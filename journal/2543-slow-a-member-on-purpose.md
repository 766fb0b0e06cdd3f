# Slow a member on purpose

## The problem

The worst runs on separate machines were those in which one survivor happened to be slow. No fault file could ask for that, so a fix could be tested only by luck.

## CPU

| option | why not, or why |
|---|---|
| A cgroup's quota | It needs root and a writable cgroup tree. It limits the sum of all threads, so it leaves a member alone until that is busy. |
| Fewer cores, or a busy neighbour | It depends on the machine, and on what else runs. |
| **Stop and continue the process** | It needs no privilege, works the same on one machine and on many, and slows the busiest thread too. |

The period is 10 ms, far below any deadline. A sleep that ends late is repaid in the next period. We sampled the members' states 2,602 times while three cores were also saturated by tests:

| `slow_cpu` | 20 | 50 | 80 | none |
|---|---|---|---|---|
| share of the time not stopped | 27% | 56% | 83% | 100% |

So on crowded cores a member keeps a few points more than it should. The likely cause is that a stop takes effect only once one of its threads gets a core. Idle cores were not measured.
The kernel still acknowledges the member's packets while it is stopped, as it does for a process that is short of CPU.

## Links

On one machine, all routes of a member share one queue in each direction, in the proxy. Flows take turns of a quarter of a millisecond, so that a bulk connection cannot starve the votes.
The proxy's own socket buffers then hold the backlog, so use [real packets](2544-real-packets-in-bench.md) to judge a sender's flow control.

On a dedicated machine the kernel's `tbf` does it, through an `ifb` device for what arrives. The runner only adds disciplines, and removes only those that it added, so it cannot disturb delays that somebody else has set up.

## A slow member is not faulty

Every other fault logs `down`, and a window with more than f members down is not judged. Ten down and one slow would then always pass. So these two faults log nothing but their row.
