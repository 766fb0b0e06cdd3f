# Make faults outside the members

## The problem

A benchmark on one machine must delay and cut 465 links, cut one member's power, and never leave a
process behind. Members must hold no code for any of it, or we would measure that code. All figures
here are from a 32-core VM that was shared with other work, so the load average is given with each.

## Delays and cuts

We wrote a TCP proxy and tried nothing else. `tc netem` needs root, and bench must run without it. A
task for each connection on tokio would round every delay up to its 1 ms timer. Instead up to eight
threads poll their sockets, and work in ticks of 250 us while they hold any data.

A throwaway test sent messages evenly over 465 routes with a delay of 30 ms, for 4 s, and timed single
bytes on one more route. One run, load average 18:

| messages a second | MB/s | proxy's cores | extra delay: p50 | p90 | most |
|---|---|---|---|---|---|
| 20,000 | 2 | 1.1 | 0.6 ms | 1.0 ms | 2.8 ms |
| 198,000 | 39 | 3.5 | 1.3 ms | 2.2 ms | 8.5 ms |
| 198,000 | 992 | 4.4 | 2.0 ms | 4.4 ms | 11.1 ms |

We had hoped for a millisecond at every rate, and for ticks that cost next to nothing. Neither held.
Bytes are cheap and messages are not, and a light load still takes a core. So the proxy is in the path
only when a run has delays or partitions, and the report gives `harness_cores`. Waits that matter to
the millisecond should be measured on separate machines.

## Power loss

SIGKILL leaves the page cache, so it tests no sync. A member that may lose power gets an ext4 file
system in a file. To cut the power we kill it, `mount -o remount,abort`, unmount and mount again. That
took 65 ms, kept a synced line and lost an unsynced one. A test now checks the same.

The price is slower syncs. Eight writers at once, each `dd bs=128k count=200 oflag=direct,dsync` into
a reserved file; time a write, three runs, load average 68:

| | ms |
|---|---|
| the host's file system | 1.3 to 1.5 |
| **through a loop device** | 2.9 to 3.5 |
| the same with `losetup --direct-io=on` | 3.1 to 5.9 |

We expected direct I/O to help, and it did not. Telling the loop device to ignore flushes would be
fast, but then no sync would reach a disk, so we did not try it.

`larkspur bench --members 10 --rate 20000 --seconds 5 --round-seconds 1`, with and without such disks,
gave no usable figure at load averages of 44 to 74. The p50 was 122, 127, 680 and 127 ms without, and
1157, 2331, 1704 and 272 ms with. It shows only that they cost something. So only members that a power
loss may hit get one. For `leader` that is all of them.

## Nothing left behind

Asking the kernel to kill a child when its parent dies needs `unsafe`, which we forbid. Instead every
child joins the process group of a shell that waits for the end of a pipe from the parent, and then
kills its group. A second shell unmounts and removes the files. A normal drop closes the same pipes, so
there is one way to clean up, and every run uses it. After SIGKILL of a bench with four mounted disks,
no mount, loop device or file was left.

Ports are held by sockets that are bound and never listen. Linux lets a member listen there, and gives
the port to nobody who asks for a free one, even while that member is down.
