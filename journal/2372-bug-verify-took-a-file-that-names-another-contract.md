# 2372. Bug: `verify` took a committee file that names another contract

**Found by** an independent tester. 0.2.0 has it too.

**Seen.** With any address in `ledger.contract`, `verify --fingerprint`, `verify a.lkpc` and `verify a.lksp --round-digest` exited with 0. Rule U1 says that every command refuses such a file.

**Cause.** Only `setup` and the connection to an Ethereum node checked the address.

**Fix.** The check is in the one function by which commands load a committee file. It applies to epoch 1 only, as before, and the contract's code is that of 0.2.0, so true files open as they did.

**Test.** `a_command_with_no_node_refuses_a_first_file_that_names_another_contract`.

**Cost.** One hash of the contract's code at the start of a command.
