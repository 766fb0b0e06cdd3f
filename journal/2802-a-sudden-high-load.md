# A sudden high load

## The problem

On 31 machines with 12 copies, a load that began at 600,000 a second had 737/2,277, 581/1,253 and 440/901 ms in its first three seconds, and 261/469 after. The members' logs showed three ramps, one behind the other:

| | at first | reached what 600,000 needs |
|---|---|---|
| The window | 44 MB, or 49,000 transactions. It doubled in the time that a certificate takes. | after 1.25 s |
| The full block | 2 MiB. With 8 past the newest QC, that carried 290,000 a second. It follows the log's mean over 500 ms. | after about 1.5 s |
| Manifests | Off until the log had grown at the high rate for 500 ms. | after about 0.75 s |

By then 450,000 transactions waited, and the committee worked them off at about 850,000 a second.

## The options

Simulated, with `measure --copies 12 --rate 600 --scale 50 --signature-us 1 --mbit 2600 --uneven --clients-follow-links --slow-start-ms 60 --ms 3000`, one seed.
For these runs the load began with the measurement, and each transaction cost the window as much as the 50 that it stands for. The figures are for what was sent in the first second.

| option | p50/p99 | |
|---|---|---|
| As it was | 460/714 | |
| Slow start grows by three times what is certified, from half the rate | 341/552 | Rejected. With 16 members and a flood of twice their capacity, a light client had 637/778 in the second second, against 415/518. |
| Start with four times the window and block (`headroom`) | 302/494 | **Chosen**, with fewer copies. |
| That, and manifests at any load | 251/381 | The limit of the next row. |
| That, and manifests once a quorum says that their lanes are busy | 237/388 | **Chosen.** Its build also has other changes, which took about 10 ms off every median. |

A larger first window lets more of a sudden overload in, so a default network keeps the old one unless its operators set `headroom`. At 400,000 a second, 3 took its first second from 240/483 to 204/430.

Two other signs of a sudden load were rejected by reasoning. Bytes that arrive can be Byzantine lanes' junk, which would keep manifests on through a stall. A member's own lane alone would give a few heavy clients the delay of manifests at an ordinary load.

## On machines

**It did not help there.** With headroom, the first three seconds had 630/2,310, 589/1,089 and 446/696 ms, on somewhat slower machines. The window no longer bound the first 400 ms, but the members' TCP receive windows did ([2864](2864-a-cold-start-waited-for-receive-windows.md)), and a leader was then replaced for being slow.
The simulator's slow start had been too mild to show that. Opening a full window to twice the headroom, without waiting for certificates, changed nothing in the simulator (372/527 against 376/533 with `--slow-start-ms 110`), and was not kept.
