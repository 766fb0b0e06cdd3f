# 840. One process for every epoch

## The problem

A replica knows one committee. A change of members must cost clients less than 750 ms, refuse nothing, and need no operator at that moment.

## What lasts

A restart at each change would need the least code. But it drops every waiting call, and opens the store again. So the process keeps its store, its client port and its waiters,
and makes a new replica, disk thread and set of links. Only a new version of the protocol restarts (N13), which saves us from keeping two protocols in one binary.

Order votes are unsigned and name no epoch, and a member's number and key may both change. So a connection belongs to one epoch (N11). The caller names it in the TLS server name,
because the listener must choose its key before the handshake ends. The next epoch's links are opened with the plan, so no handshake falls into the gap.

## Who needs standby

The design had a sleeper and a member with an empty log go through standby too. But a replica can enter an epoch from any disk ([820](820-a-replica-enters-an-epoch-from-any-disk.md)),
so standby is only for a member without a seat. The two share `StartSearch`. An empty log of a seated member therefore still starts inside `Safety`.

Keys that are in no committee may belong to a spare, or be the wrong file. A member that silently never votes is the worse mistake, so a spare must say `joins_later`.

## Measured

One run, of a development build on 4 cores that other work shared: 7 members on the `continent` profile at 10,000 transactions a second. Two were replaced, and later every key was rotated.

| | |
|---|---|
| confirmed and settled | 200,000 of 200,000 |
| refused, or left unknown | 0 |
| longest gap between confirmations | 653 ms |
| from the closing proof to voting | 100 to 150 ms; 15 to 30 ms in the tests, on loopback |

The machine was overloaded: the median latency was 760 ms before any change. So this says little about latency, and nothing about 31 members.
