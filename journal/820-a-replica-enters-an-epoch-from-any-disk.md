# 820. A replica enters an epoch from any disk

Verifiers could follow a change of committee ([660](660-follow-the-committee-by-closing-proofs.md)), but members halted at a closing header. [The rules](../docs/spec/closing.md) follow a design that two throw-away models had checked.
We changed that design in four places.

## What we changed

| the design | what we built | why |
|---|---|---|
| A replica sees only its own epoch. Standby brings any log up to the origin first. | A replica fetches earlier epochs' batches itself. Standby is only for machines without a seat. | A safety state whose tip is Z, above a shorter log, is just what damage to a log leaves (R9). So sleepers, late joiners and empty disks take the path that the simulator already tests. It took one function that reads an old checkpoint as the new committee sees it. |
| Entering is three ordered writes: vouchers, the proof, the new state. | Only the proof is written first. The rest happens in memory at every start. | Vouching can be done again from the proof, and the new state is synced before anything signed leaves (D1). There is then no order to get wrong. |
| The old replica answers its peers for a minute. | It sends the whole closing proof once, and ends. | A slower peer can enter with the proof alone. No two replicas ever share a store. |
| Every member abstains in the first view (R12), and a nonce is added only if that is too slow. | The nonce is there from the start (N8). | A simulated restart of 31 members took 499 to 506 ms to its first confirmation with abstaining, and 144 to 154 ms without. With about 200 ms to certify Z, abstaining left no room under a target of 750 ms. |

Entering with a short log has a price. A member cannot tell which of its own transactions the missing batches hold, and one that was excluded there must not be sequenced after its successor (L2). So it keeps its old lane until its log has Z (N9).

The design also found a trap. Each replica numbered its syncs from 1, and an open store ignored a state with a lower number, yet reported success. The numbers now carry on, and the store fails on one that goes back.

Checking 31 proofs of possession takes 42 ms, and would have happened at the vote and again at the switch. A committee now remembers the last successor that it checked.

## Variants that fail

Each is a planted bug, and most are also rules that the models can leave out.

| variant | harm in the simulator |
|---|---|
| Descendants of Z become headers | A fork after Z, at which a member halts |
| The epoch closes on Z's QC | Honest members derive different batches |
| Z may have no descendants, or members stop voting once they have signed Z | The committee is stuck |
| Only members that were given the plan vote for it | Stuck, once an attacker has helped to make its QC |
| The proof is not passed on | A sleeper is stranded |
| Every entry counts as a first start | An old disk votes twice at one rank |
| Entering ends a recovery, or is repeated | The same after an empty disk or a crash. Abstaining (R12) hides these two unless a peer lies, so their plants remove that too. |
| Entering begins a recovery | The committee is stuck |

Two plants went unnoticed at first. In a calm run Z is certified before it has a descendant, and an uninformed member's order vote is enough to commit it. Both need a view that fails.

## Results

| run | result |
|---|---|
| Simulator: 10 of 31 members replaced, one continent, 200 transactions a second | No view failed and nothing was refused. The slowest final confirmation took 381 ms. Links and the sync of the proof take no time there. |
| Simulator: 1,500 seeds from 82,000,000,100 | 2,972 changes, with 3,257 faults at their steps, and 2,461 starts below the origin. Eight seeds panicked, all for one fault of the simulator's: it gave a wiped machine an event with another epoch's numbering. |
| `larkspur-model closing --views 2 --blocks 2 --views-ended 1` | Holds: 2576384 states |
| `larkspur-model entering --crashes 1 --loss old` | Holds: 1257981 states |
| `larkspur-model entering --crashes 1 --loss empty` | Holds: 422526 states |
