# 1930. Bug: joiners that had restarted waited for a dead ledger

**Found by** an independent tester. It is a regression of R19.

**Seen.** Three joiners of four were restarted in turn after signing, with the ledger up. The ledger then died, and the plan was submitted. The working committee stopped until the ledger was back.

**Cause.** A restart loses the nonce that shows a first start (N8), and a member in standby dropped the ledger's answers. So nothing informed the joiners.

**Fix.** A member in standby keeps the ledger's last up-to-date answer, and gives it to its replica when it gets a seat. The replica checks it like any other. It is later than the start of the process, which is all that R19 needs.

**Test.** `joiners_that_restarted_after_signing_take_over_while_the_ledger_is_down`.

**What is left.** Joiners that restart while the ledger is already down still wait for it, as members do, and `epoch submit` does not notice that.
