# 1409. Bug: `verify` passed a closing proof as a receipt, and commands refused true files

**Found by** independent testers. The public closing proof, saved as `order-17.receipt.json`, gave exit code 0. Anyone's absence proof gave 7. Meanwhile `verify` called a first epoch's empty `.lkcp` invalid, and `status` a member's answer in JSON.

**Cause.** A file's first bytes chose what the exit code meant, and entry 1261 excepted only four extensions. An empty file has no first bytes. And only two commands unwrapped JSON.

**Fix.** Every file must prove a position, unless it is named `.lkap`, `.lkev` or `.lkcp`, or `--kind` says otherwise. A script that keeps its customers' file names passes `--kind payment`. All commands read proofs through `read_unwrapped`.

**Tests.** `a_closing_proof_passes_for_no_payment_and_is_valid_only_if_it_was_checked`, `verify_takes_the_closing_proofs_of_a_first_epoch`, `commands_take_a_members_answer_in_json`.

**Cost.** A script that verifies evidence, an absence proof or closing proofs under another name must now pass `--kind`.

**Rejected.** To need `--kind` for those three extensions too, which would break the commands in the runbook.
