# Any certified batch is a checkpoint

## The problem

A member with an empty disk must get to a state from which it derives exactly the batches that the
others do, believing only proofs. Replaying from the first batch takes longer every day. Snapshots of
the index of ids are hundreds of megabytes, and nobody signs them.

## What we chose

These were settled by reasoning before any code, so there are no numbers for the alternatives.

**The header commits to a small `carry`, which travels with the batch**: lane cursors, the bench, the
last round and the right edge of the tree of headers. It is about 1 KiB. The ledger stores it without
reading it. So a restart reads its last batch, and a newcomer any batch, by the same code.

**Ids are rebuilt from batches.** A block may absorb a round only once log time has reached its close
(B3). That one rule makes "every id in a batch expires within one lifetime of its log time" true for
forced transactions too, so a header's log time alone says whether a newcomer needs that batch.

**The newcomer finds its start by bisection.** We first gave the ledger and peers a "find the height
for this time" call. A peer could answer too late, which must be checked anyway, or too early, which
cannot be. Probing certified batches needs no new message and no trust, so we removed the call.

**A member that has its disk never skips.** If it did, its next share would vouch, through the history
root, for batches that it never checked. With more than f liars those could hold one transaction
twice, and the evidence would then name an honest member. For the same reason it checks every batch
that it takes from others (C5). An operator whose member has been away for days can wipe it instead.

**Order votes are unsigned, and there is no commit proof.** The certificate is the portable proof of a
commit, and a later commit covers any that a member missed. That saves checking 21 signatures a block.

**A TC may mix timeouts of different views.** With one view only, a whole committee that restarts can
be stuck: one member gave up view 5 on a TC that nobody saved, and never again sends the timeout for
view 4 that the rest need.

**A report carries the highest certificate known, even without its batch.** Otherwise a liar can add up
a certificate that no honest member has, show it to each as it starts, and keep them all waiting for
a batch that they hold as a draft.

## What the simulator corrected

- A torn write can keep a member's promise to have voted, and lose the block. It then voted for the
  child, and a block could commit that nobody held. V7 now asks for the parent too.
- A lane's incarnation was the clock's milliseconds. A restart with a slow clock reused one, and lost
  transactions without a word. It now has random bits as well.
