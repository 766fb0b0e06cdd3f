# Break real processes

The simulator runs the protocol, but not the store, the sockets, the ledger's service or the operating
system. `crates/cli/tests/system` covers what it cannot. This is what those tests found when the whole
system first ran. All of it was on 32 cores with a load average of 45 to 160 from other work.

## How a test judges

- *That the committee carries on* says little after a fault: a quorum hides a member that never comes
  back. So f others are killed, and the member must be in every certificate. `bench` had the same blind
  spot, and now reports members that are `stuck`.
- Every test that runs payments ends by checking each of its pre-confirmations against the settled log.
- No test asserts a time. Where order matters, the ledger is stalled or cut off to fix it.

## What they found

| what | how it showed | the fix |
|---|---|---|
| A member started with *another member's key* on its own data. It was then a twin of that member, voting under the wrong promises. | The test of wrong set-ups expected an error. The member ran, and the two fought over their links. | The manifest names the first member that opened it. |
| A limit on file size killed the member with SIGXFSZ, and no word. | The test of failing writes. | The signal is handled, so the write fails and the member says why. |
| A member with a wrong clock never voted, and said nothing. The committee had a fault fewer to spare, unknown to anyone. | Its log under libfaketime was clean. | It logs an error after ten seconds. It still reports itself ready: a member that is merely slow sees the same old batches. It now votes by the others' clocks (journal 066). |
| `larkspur_view` was declared twice in `/metrics`. | Found by reading. | A test of the whole page. |
| Idle connections could stop a member, and lasting overload made everyone wait. | [Journal 035](035-abuse-a-real-committee.md). | |

We guessed that the bugs would be in coming back. None was: wiped, rolled-back, torn and bit-flipped
disks, and a start midway from the ledger, all worked at the first try. The bugs were in how the
process meets the machine.

## Testing the tests

Three bugs were planted. A leader that does not hand over, and a newcomer that starts too late, were
caught. A member that prunes everything was not: the test stalled the ledger before its first round, so
nothing ever asked for pruning. It now waits for a round first, and catches it.

One test went stale. It stalled the ledger, and waited for peers to prune batches whose ids outlived
the last round. "Keep a batch for as long as a resend of its transactions is owed the same answer" forbids
that. It now stalls the ledger after those ids expire, and asserts what it did before.

## Schedules of faults

    larkspur bench --members N --rate 3000 --seconds 40 --round-seconds 1 --topology T --random-faults

`--random-faults` mends each fault before the next. So a throwaway script also wrote fault files whose
actions overlap: about 80 in 33 seconds, often leaving no quorum, with only f members losing disks.

| schedules | members | runs | actions | confirmed, and settled there | refused | unknown |
|---|---|---|---|---|---|---|
| `--random-faults` | 4 and 7 | 30 | 609 | 3,460,072 | 139,928 | 0 |
| overlapping | 4, 7 and 10 | 20 | 1,624 | 1,290,645 | 1,105,648 | 3,707 |

The runs used both topologies, new seeds, and real losses of unsynced writes. No promise but P3 was
broken, no process ended by itself, and no member was called a liar. The last 26 runs could report a
stuck member, and none did. P3 was missed in some window of 17 runs. Some of those windows had no fault
in them, so the machine is one cause; these runs cannot show that it is the only one.

We played 18 more `--random-faults` schedules at "Leave receive buffers to the system", with 4, 7 and 10 members on
both topologies. 2,090,497 were confirmed, 69,503 refused and none unknown, and the checker reported no violation.

With member 1 of 4 set an hour ahead, an hour behind, 3 s ahead and 8 s behind, all 30,000 transactions
of each run were confirmed and no promise was broken. `docs/testing.md` has the script.

## Idle, and small machines

An idle member of the release build used 0.7% of a core in a committee of 4, and 1.1% in one of 31
(`larkspur dev`, 20 s of `/proc/PID/task/*/schedstat`). That is the empty batch each second.

The whole suite took 137 s. Confined to two cores, which it shared with the other work, it took 570 s,
and one test failed: the committee of 100 stayed `stalled`, and was not ready within two minutes.
On four such cores that test passed in 30 s. We left it as it is.
