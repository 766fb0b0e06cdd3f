# 1261. Bug: `verify` passed JSON with a made-up id

**Found by** an independent tester.

**Seen.** An answer with any `id` and `position`, and the public closing proof as its `preconfirmation`, gave exit code 0. A settled payment's `id` beside another transaction's absence proof gave 7. Neither needs a key.

**Cause.** The two fields were compared only if the proof decoded as one of a position. A failure to decode was dropped, and the three names of the proof's field were aliases.

**Fix.** The rule is turned round. Each kind of proof lists the fields that it gives, and any other field or value fails. The audit of every reader of files found more:

| where | what passed | now |
|---|---|---|
| `verify`, `receipt` | A false `stage`, `height`, `log_time_ms`, `certificate` or `signers`, and any added field, such as `payload_text`, or `ID`, which some JSON readers take for `id` | 3 |
| `verify` | A closing proof, evidence or an absence proof in a file named like a payment's | 3 |
| `verify` | A closing proof or evidence among payments | 1 |
| `verify` | Closing proofs that are all from before the pinned epoch, which were "valid" unchecked | 3 |
| `fate`, `settle`, `--again` | A pre-confirmation with another transaction inside. `fate` answered for that one. | refused |
| `status --wait` | "Dead" for a transaction whose file is a proof of it. `fate` already called that a broken promise. | 6 |

The SDKs were right. TypeScript reads only the binary fields and a `stage` that picks the verifier. Python and Rust read no JSON from our servers.

**What stays.** The stage `posted` passes with any final certificate. Nothing proves that the ledger has a batch until it settles, and to refuse the stage would refuse true answers. `verify` prints `certified` for it.

**Tests.** `no_field_of_the_apis_json_passes_unless_its_proof_gives_it`, `a_closing_proof_passes_for_no_payment_and_is_valid_only_if_it_was_checked` and
`no_command_believes_a_transaction_that_is_in_the_preconfirmation_of_another`. The last row has none.

**Cost.** A script that adds its own fields to a saved answer must keep them elsewhere. A field that a later server adds needs a `verify` that knows it.

**Left as it is.** A second tester saved a public closing proof as `order.receipt.json`, and `verify` exited with 0. Such a file has no field that a reader could believe, and the command prints what it is.
Somebody else's true receipt exits with 0 too, so no exit code alone can show that a given order was paid.
