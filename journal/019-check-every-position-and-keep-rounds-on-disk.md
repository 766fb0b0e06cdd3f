# Check every position, and keep rounds on disk

## The problem

P8 must hold against any number of faulty members, for as long as they stay silent. So the ledger
cannot take a certificate's word that a slot is void, and its memory cannot grow with what is forced
or posted in the meantime.

## Which entries to check

Checking only forced slots would be cheaper. But a dishonest quorum could then put a forced transaction
in a second time, or sequence a ledger-only one ahead of its "exact" slot. So the book looks every
entry up (G5). The index cannot take a claim back, and a rejected batch must leave no trace, so it
looks all of a batch's ids up first and claims them afterwards.

`perf record` during `--example posting -- --seconds 1 --backlog-seconds 14` put the extra look-up
(`Ids::get`) at 3.1% of the process's samples, and the claim at 6.0%, against 14.9% for SHA-256. The
writing thread used half a core. We kept the check.

## Where forced transactions live

A map of all that is settled ahead would be simplest. With full inboxes and a silent committee it would
gain 16,384 ids a round, without end, and refusing is not allowed. So memory holds only the unexpired
ones. An id carries its expiry, and G8 leaves only the rounds of one lifetime that could have taken it.
An expired one is found by reading those rounds. Records of rounds have one size, so they need no index.

The tree of headers is a file of full subtrees' roots. It is synced once a round, and its unsettled
part is rebuilt at each start. We did not measure the alternatives to these two.

## What we nearly missed

The store's index compares only half of an id's hash. That is sound for ids that the ledger computes,
but a look-up can bring a made-up one. The ledger therefore compares the entry's whole id before it
answers, and a test asks for an id that differs only in its last byte.
