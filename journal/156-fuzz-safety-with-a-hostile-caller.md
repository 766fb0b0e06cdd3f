# Fuzz `Safety` with a hostile caller

## The problem

`safety` says that no bug in its caller can make it sign two conflicting things. Nothing tested that. No test constructed
`Safety`, the model checker covers only `Signer`, and the simulator always calls through the real replica. The claim was false.

## The options

1. **Extend the model checker to `Safety`.** Its state holds blocks, a log and two syncs in flight, and is far too large. Not built.
2. **Choose every call and argument uniformly.** A share takes about ten right calls in a row, so few runs would reach one. Not built.
3. **Mix rounds of ordinary consensus with single odd calls.** Any stage of a round may be left out, and arguments are usually
   near the right ones. Built: 85% of random inputs release a share.

The other three members are all Byzantine, as the rules for one member's signatures must hold however many are. The oracle reads
only what is released, the disk, and what the member was shown.

## What it found

| fault | who could cause it | the rule now |
|---|---|---|
| A child block's state was worked out once and kept. A batch from elsewhere could then bring a checkpoint with another state for the parent, and the member signed a header that did not follow the last. | a Byzantine quorum, with the real replica | A block is sequenced only if it was validated against the state that the log has. Otherwise the member halts. |
| After a `Halt` the log, the index and the signer could disagree. Further calls wrote batches out of turn, and released shares without their batches. | a caller that ignores the error | A halt is final, and nothing is released after it. |
| Every start numbers its syncs from 1, so a `Synced` from before a restart released messages that were on no disk. | a caller that restarts within its process | A sync belongs to the buffer that began it. |
| A `Verified<Batch>` could hold another batch's entries, as only decoding compared them with the header. | a caller that builds a batch from its fields | `Authenticator::batch` compares them. |
| `search_for_start` could lower the floor, and the member then derived batches that its index already reflects. | a caller that names a low goal | The floor never falls. |
| In view 2⁶⁴−1 the next view saturates, so the member voted after that view's last block. | a Byzantine quorum | V1 compares the views themselves. |

Choosing assertions found two more, as each needed an argument that no peer can make it fail. If a Byzantine quorum's keys
add up to zero, each share is good and their sum is not, and the certifier looped for ever. A checkpoint whose history had
almost 2⁶⁴ headers overflowed in a member that started from it. The fuzzer can make neither, so each has a unit test.

After the fixes, 480,000 random inputs found nothing (`LARKSPUR_FUZZ_RUNS=480000 cargo test -p larkspur-fuzz --test hostile_caller`
runs the same ones), and neither did five minutes of libFuzzer. `testing/fuzz/plant-bugs` plants 29 bugs, the six above among
them. The 4,000 inputs of `cargo test` find each, the slowest at seed 1,404.

## Assertions

They check that the parts of `Safety` agree, once for each sync, batch or TC, and never for each transaction. None restates a
voting rule. The simulator must see a planted bug as harm, such as a fork, and an assertion would stop the run first.

## What we guessed wrong

- Letting `Signer::extend` accept a rival header at the tip did no harm, as `shares` signs only what leads back from the tip.
  The planted bug also has to accept a wrong parent.
- We first asserted that votes which fail together include one that fails alone. That would have let any difference between a
  library's batch check and its single check, on a peer's bytes, stop the member. It was removed.
- We expected to make many of the public methods private. The replica uses every method of `Safety`, and only two of
  `Signer`'s were public for no reason.
