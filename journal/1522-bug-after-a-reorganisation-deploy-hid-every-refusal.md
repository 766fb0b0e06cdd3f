# 1522. Bug: after a reorganisation, `deploy` hid every refusal

**Found by** an independent tester. It came with [1508](1508-bug-deploy-succeeded-before-finality.md).

**Seen.** A reorganisation removed the contract, and the node refused to take the deployment again. The command went on waiting, and gave no reason.

**Cause.** A failed offer is ignored if the contract exists. The check for that remembered having seen it once.

**Fix.** It asks for the contract's code each time.

**Test.** `deploying_reports_a_refusal_after_a_reorganisation_has_removed_the_contract`. It begins a second call after the reorganisation, as a running one outlasts a minute of refusals.

**Cost.** Nothing.
