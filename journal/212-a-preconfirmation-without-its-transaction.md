# A member could leave the transaction out of a pre-confirmation

**How it showed.** Over HTTP, one member answered a TypeScript client with a valid pre-confirmation that lacked the transaction. The
payment succeeded, and the till refused the file. Look-ups in TypeScript and Python took such answers too. Rust did not.

**Cause.** The format makes the transaction optional, and these clients checked only that the file was valid.

**Fix.** They count such an answer as the member's failure, and ask the next. Honest members always include it, so this costs nothing.

**Tests.** "one member cannot leave the transaction out of a pre-confirmation" in TypeScript, and
`test_one_member_cannot_leave_the_transaction_out_of_a_look_up` in Python.
