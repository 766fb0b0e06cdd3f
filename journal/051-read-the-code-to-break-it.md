# Read the code to break it

Our tests are written by whoever wrote the code, and share its blind spots. So somebody who had
written none of it read it against P1 to P8: all of `protocol`, and the parts of `proof`, `store`,
`ledger` and `member` that sign, write, recover and answer. Each finding in code was first shown by a
test that failed.

## What was found

| | what happened | fix | why our tests missed it |
|---|---|---|---|
| 1 | One flipped bit in the ledger's last round made it sign that round again, differently. Members that had absorbed the first could never settle again. A flipped length in `forced` silently dropped receipts. | After each sync the ledger notes where the file ends. A start that finds less stops. | The tests made a "torn write" by tearing a record that had been answered for, so they demanded the bug. The specification listed it as a limit. |
| 2 | Members compare 128 bits of an id. Within one batch the ledger compared all of it. Two look-alikes forced in one round would give a certified void that the ledger rejects for ever. A pair costs about 2^64 hashes: dear, but within reach. | The ledger compares what the index does. | The simulator's index holds whole ids, and no test can afford a real pair. The new one makes ids up. |
| 3 | A record with a good checksum and another build's format counted as damage, and a member discards damaged data. One upgrade that changed a format but not the store's version would have emptied every disk. | It is an error that changes nothing. | Tests flip bits, which the checksum finds first. |
| 4 | A full block has room for 8 full bundles, and the next began only one lane further on. With 31 members a lane waited 23 full blocks, and a member whose lane waits gives up on the leader. A turn was one bundle of any size, so flooding lanes also starved quiet ones. | Turns go on where they stopped, and are equal in load (L3). | The simulator's story of full blocks has 4 members, whose lanes all fit in one. |
| 5 | A wiped member whose first write tore fetched the whole log from height 1. | An untrusted member with an empty log has no tip. | A simulated log is seconds long, so that cost nothing. |
| 6 | The guides said that a replacement is safe once log time is past the expiry and members lack the id. But anyone who has the bytes can force them, and members learn of it up to a round later. The payer would pay twice. | The guides and the codes' advice now send the payer to the ledger. | Each server's answer was true. Only the advice was wrong. |

For 1 we weighed writing each record twice, which would also mend the rot. The note needs no second
sync and no change of format, and stopping is what G13 already did for any other damage. The two
tests of torn writes now also put the note back, as a crash before the sync leaves it.

## What held

No way was found to fork the log, forge a pre-confirmation, frame or mute an honest member, make one
distrust its disk, or reach a panic from a peer's or a client's bytes. That is a reading, not a proof.

## Suspected, and not shown

- **Rot that waits.** Damage in any old file makes a member start from an empty disk, and is found
  only when read. A liar may ask everyone for every batch. If more than f members have such damage,
  they all become untrusted at once, and no marker can commit. Reading the log through now and then
  would find damage one member at a time.
- **Liars' bytes.** Ten liars may each send 32 MB/s that must be decoded and hashed, much of it on
  the core's thread. The simulator charges nothing for that.
- **Trickling.** A liar may take 2.6 s over a run of 16 batches and still be asked again. That could
  keep a returning member catching up for long.
