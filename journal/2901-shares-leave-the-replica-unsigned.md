# Shares leave the replica unsigned

## The problem

Every secret was in the node's process, and no KMS signs BLS. A member signed its shares inside the replica's step, and the ledger signs wherever it needs to, with calls that cannot fail.

## The member

| option | |
|---|---|
| Call the signer inside the step. | Not built. Each step would wait for two round trips a batch, and a signer that hangs would stop the member's votes. |
| Ask the signer when the rules allow the share, beside the sync. | Not built. It hides the round trip behind the sync, but another process then holds a signature that the disk does not account for, and a crash can make an honest member look guilty. |
| **Ask it after the sync.** | Chosen. The safety rules and the write buffer treat the share as before, with its signature missing. It costs one round trip. |

We expected a late signature to be just a late message. The simulator disagreed at its fifth seed: an early share came back after the member's timeout for that view, and went out behind it.
The member had decided on the two in the right order, but the oracle holds it to the order on the wire. The replica now drops such a share.

The member verifies each signature, which takes about a millisecond for BLS. Otherwise a signer with the wrong key would get it banned by all its peers.

## The ledger

Making its signatures asynchronous and fallible would have reached the writer, the readers of rounds and the witnesses' protocol. A ledger without its key can do nothing, and it already survives a crash at any point.
So a signature blocks, and the process exits after 20 s. Forced receipts are signed on the threads that may block. The last 256 signatures are remembered, as the ledger tells every member the same.

## What the signer checks

It checks almost nothing. A signer that refused two headers of one height would need durable state and the rules for abandoning an early share, and a KMS cannot run those. The guide says that it does not stop an attacker who controls the node.
It does refuse to appoint the ledger's successor by default, as that one signature would give away the key's power for good.

A node's key file names the signer, and its configuration does not. So rotation, `key_command` and retiring keys work as before, and the present and the next key can be at different signers.

## Numbers

The aim was that a signer 1 ms away adds at most 5 ms. Two networks of `larkspur dev` ran on three cores of a busy machine, with a development build. One had its keys at a signer behind a relay that added 1 ms.
`larkspur load` played on each in turn, and these are the medians of three such pairs.

| | without a signer, ms | with one, ms |
|---|---|---|
| ML-DSA, all four members, 2,000 a second | 39.8, 40.6, 41.7 | 43.5, 43.7, 43.6 |
| BLS, the same | 44.6, 47.7, 48.7 | 53.9, 57.9, 60.3 |
| BLS, one member whom the quorum needs, 500 a second | 48.8, 43.6, 37.9 | 49.2, 43.4, 45.5 |

ML-DSA meets the aim. **BLS missed it, by about 5 ms, with four members on three cores.** We believe that their eight extra pairings for each batch queued for those cores.
Only the last row is from after we moved that check to threads of its own. It varies by more than the aim, so it settles nothing. Nothing was timed with 31 members, with the ledger's key, or against a real KMS.
