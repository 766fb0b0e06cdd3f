# 3309. Bug: `upgrade` and `reanchor` called a kept pre-confirmation false

**Found by** an independent tester, in all three SDKs and the commands.

**Seen.** After a restart had kept its position, `upgrade` reported a contradiction and wrote evidence against honest operators. `reanchor` made no proof, and suggested a forgery. An `upgrade` that was waiting presented nothing.

**Cause.** Both looked only for the old header, which a bridge replaces.

**Fix.** Before `upgrade` reports a rival header, it asks what the waits ask: whether a restart has kept the position, or still may. If so it returns the bridge's pre-confirmation, which has a final certificate. It presents while it waits. `reanchor` looks up the position of each file of a closed epoch whose header is not in the log, and takes a proof with the same id.

**Left.** TypeScript's `Client.upgrade` asks only members and has a time limit, so it does not present. A merchant's check still refuses a kept file that the closing header rules out, and the payer must send the settlement proof.

**Cost.** `upgrade` asks the ledger before it reports a contradiction, and if the epoch has closed it waits for that answer. `reanchor` makes one more call for each such file.

**Tests.** `holders_agree_on_what_was_kept_although_the_closing_header_rules_their_files_out`, and for Python and TypeScript `test_waits_present_what_they_hold_and_end_at_the_same_position`.
