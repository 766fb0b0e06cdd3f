# Prune only by what is settled

## The problem

A member pruned expired ids as soon as its certified log had absorbed the round that made them useless. It then
recorded its newest certified height as the floor, up to which it would fetch batches and never derive them.
That batch need not have reached the ledger. When three members of four lost its certificate, each to one bad
bit, nobody could fetch it and nobody would derive it. The committee stopped for good, with every block and
safety state intact.

The store's test asserted that the floor was the newest height, so it had made the flaw a requirement.

## Options

These were weighed on paper.

| option | verdict |
|---|---|
| Derive below the floor when nobody has the batch | A duplicate could get a second position. |
| Lower the floor to the batch that absorbed the round | That is often the newest batch, so the stop remains. |
| Remember each round, and prune by it once a later round settles it | Built first, and dropped. After a restart it prunes nothing for a round, which is when an operator with a full disk needs it. |
| **Prune by the round that the last settled batch has absorbed** | Chosen. That batch's checkpoint says when the round closed, so there is nothing to remember. |

The floor is now the settled height. The ledger has every batch up to it, and no batch above it needs a pruned
id. The price is that a batch stays about one round longer, if its ids' expiry is what keeps it.

## How we know

The attack now ends with members certified up to 16 and a floor of 15. They lose the certificate of 16, derive
the batch again, and go on. `pruning_never_forbids_deriving_a_batch_that_the_ledger_lacks` and
`ids_stay_until_the_batch_that_made_them_useless_is_settled` each fail without their half of the change. The
simulator's disk prunes by the same rule.
