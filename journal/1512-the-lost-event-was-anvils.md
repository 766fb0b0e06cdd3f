# 1512. The event that every node lacked was lost by anvil

**Recorded in** [1061](1061-an-outside-check-of-archives-and-ethereum.md) and [1170](1170-the-check-of-0-2-0.md). After a reorganisation, every node lacked an event of a finalized round for good. Another time a finalized block was missing.
We had suspected anvil, stopped the chain around each reorganisation, and let the player's readers wait out a missing block.

## The trace

We ran anvil with none of our code. A contract of 15 bytes counts its calls, stores each one's block, and emits an event. A script called it all the time, asked for 150 reorganisations of up to three blocks, and then compared the storage with the events. Blocks came every 30 ms.

| who mines | calls in the state | with no event | blocks | missing |
|---|---|---|---|---|
| anvil's own timer | 404 | 5 | 856 | 23 |
| the script, never during a reorganisation | 361 | 0 | 700 | 0 |

So both symptoms come from anvil when it mines during `anvil_reorg`. Its state then has a call that no block has, which no real chain can do. Our nodes were right to take no such round.
In both modes its `finalized` block also steps back for a moment.

## The tests

The fault player now makes the blocks itself, and its calls take turns. So `chain_reorg` hits a running chain again, with no quiet time before it, and a missing block fails the run again.
`no_event_of_a_final_round_is_lost_while_the_chain_keeps_reorganising` does the same in the system tests, and then reads every round from its events. No test mines during a reorganisation, as that tests only anvil.
