# Steer the window by the queue

## The problem

The window of [117](117-one-window-for-all-lanes.md) had three constants fitted to one machine and one topology: 52,000 transactions, 220 ms and 62,000 a second.
On 31 machines it capped the committee at 240,000 a second with most of its CPU idle. It called the committee congested when the delay passed 220 ms, which on
`world` it always does.

## Options

- **Compare the delay with the least that was ever seen**, as Vegas does. The delay without load changes with every leader and with who is down, and a
  Byzantine leader can raise it at will. It would then read as a queue, and close the window.
- **Probe for the rate**, as BBR does. Each probe queues on purpose, and a light client pays for it.
- **Time the queue itself.** Members know how long work waits for their CPU and disk, and a lane's own member sees how late each acknowledgement is. The queue
  at a quorum cannot be inflated by f members, and does not depend on the leader.

We built the third, and the other two only on paper. By Little's law the uncertified load, less the rate times the queue, is what the committee holds without a
queue. The window is that and 30 ms more. [Flow control](../docs/flow-control.md#the-window) has the rule.

## What failed on the way

| attempt | what happened | now |
|---|---|---|
| Reopen as soon as the queue is short | A limit cycle: the queue is short *because* the window is narrow. | It reopens after 2 s without a queue. |
| Use the mean queue | With ten down, a quorum needs every survivor, and one machine's jitter read as overload. 383/1,529 ms at 40,000 a second, against 271/405 before. | Only the least recent reading counts, as in CoDel: 239/340. |
| Take the window to be the load that a member sees | Part of a full window is always on its way, so it never looked full, and stayed at 49,000 transactions. 208,000 of 250,000 a second were confirmed. | It is scaled by how much of it shows. All 250,000 are confirmed. |
| Open it to eight blocks | A backlog filled every block that a leader may have in flight. | Seven. |

The second and third showed only on 31 machines.
