# Check every history against one log

## The problem

A long run has 87 million transactions, sent from several machines. The obvious checker keeps a map
from every id to its position and another back. With 40-byte ids that is over 8 GB before any overhead,
and it needs all histories in one place. We did not build it.

## The choice

Check the ledger's settled log once, on its own, and then look each answer up in it.

- A copy of a transaction has the same expiry. So ids are kept by the second in which they expire, and
  dropped when log time passes it. Forced ids are exempt from log time, but they are few, and are read
  from the rounds first.
- Of the rest of the log, 8 bytes a transaction stay in memory: 700 MB for 87 million.
- Two answers that agree with one duplicate-free log agree with each other. So each machine can check
  its own history, and send back a tally. Tallies hold histograms and a bit for each millisecond, and
  add up to exactly the report that one check gives. A test compares the two.
- The history leaves out Merkle paths, and keeps 16 bytes of each id.

Against `larkspur dev --round-seconds 2`, on a shared 32-core VM with a load average of 37, one run:

    larkspur load --rate 60000 --seconds 30 --history h
    larkspur check h --tally t

| for 1.8 million transactions | |
|---|---|
| history | 65 MB, 36 bytes a row |
| tally | 34 kB |
| `check`, every signature and certificate included | 3.4 s, 19 s of CPU, 576 MiB |
| `load`, signing included | 64 s of CPU, 1,103 MiB |

At that pace 87 million would take under three minutes. We had not run that when this was written.

## Signing

The generator must not be what is measured. A throwaway test timed 20,000 of each, at a load average
of 18:

| | making a key | signing |
|---|---|---|
| `ed25519-zebra` | 25 us | 27 us |
| **`commonware-cryptography-curve25519`** | 12 us | 13 us |

A key costs as much as a signature, and a cache hardly helps: half the load is spread over two million
accounts, most of which a short run sees once. So each thread keeps a few thousand keys, for the busy
accounts, and the gain comes from signing before the clock starts, into a queue of 2 GiB.

A transaction's bytes depend only on its row and the run. A repeat signs them again instead of keeping
them. With `--burst 400000@2000` the last of the 400,000 was handed to the SDK 176 ms late, at a load
average of 45. That time is counted in the wait.

## What counts as a silent drop

With every member dead, "unknown" is the true answer, and breaks no promise. The checker cannot see
faults. So it calls an unknown row a drop only if that row heard no refusal, while the same client had
confirmations in every second that it waited. This can miss a drop during an outage.

## What we got wrong

The first random schedule ended with "every promise was kept" beside a window whose p99 was 1.7 s. The
window had been excused because more than f members counted as faulty, but the report did not say so,
and recoveries were noticed only every 500 ms. Such windows are now marked, and it looks every 50 ms.
