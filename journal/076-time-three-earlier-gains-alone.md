# 076: Time three earlier gains alone

CUBIC (journal 006) and the second link thread (journal 008) had been timed three times only together,
against the baseline. Warm memory had been timed on other machines. We ran each against its absence,
alternately, on the machine of journal 074. A trial build left out the call that asks for CUBIC, which gave
the system's BBR.

| gain, and flags | without | with |
|---|---|---|
| CUBIC: `--down 10 --topology continent --seconds 14` | 190/230, 194/234, 193/236 | 189/228, 192/230, 195/241 |
| two link threads: `--members 7 --rate 200000 --seconds 3` | 155/231, 116/154, 125/167 | 150/220, 119/160, 182/268 |
| ... `--seconds 7`, at 40,000 a second (journal 075) | 78/120, 75/108, 77/110 | 89/134, 76/109, 79/112 |
| warm memory: `--seconds 4` | 349/942, 121/191, 102/155 | 154/271, 116/179, 95/134 |

**CUBIC shows nothing here.** Our proxy makes the delays, so every TCP connection has a round trip of
almost zero, and this kernel cannot delay packets itself. We keep it for the runs on separate machines,
where the baseline's wait stepped up by 45 ms after ten seconds, and no later build's did.
On four separate machines with one down, at 6,000 a second for 20 s, it showed nothing either: 198/251, 200/267 and
197/331 without, alternately with 199/247, 197/271 and 198/244. So its gain has been seen only with 31 members.

**The second thread shows nothing here either**, and at 40,000 a second it costs 0.6 to 1.2 µs a
transaction. Seven members have a fifth of the links, and 31 cannot reach such rates on one machine. We keep it for
the first seconds at 250,000 a second on separate machines. That evidence is one run of each.

**Warm memory** was better in all three, but clearly so only in the first. That was the machine's first run,
which also came straight after a build, so it proves little. Journal 008 has three clear pairs.
