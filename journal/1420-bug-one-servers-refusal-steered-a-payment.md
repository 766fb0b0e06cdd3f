# 1420. Bug: one server's refusal steered a payment

**Found by** a review, and by an independent tester's reading. None of the three paid twice.

| how it showed | cause | fix | test |
|---|---|---|---|
| In all three SDKs, `pay` said unknown after 1 s if a gateway at the ledger's address answered `unknown_path`. | Any code that is never worth a retry ended the whole call, even from the wait for a fate. | Only a refusal of the sending ends it. | `a_refusal_at_the_ledgers_address_does_not_end_the_sending_to_members`, and its like in the other two |
| Python took its whole deadline to report a token that f+1 members had refused. | One member's `internal`, or its silence, left the submission in doubt, and it then accepted no refusal. | It ends at once as `Unknown`, with that refusal. So does the wallet. | `test_one_member_cannot_hide_that_a_token_is_refused` |
| TypeScript's unknown outcome carried one member's `already_sequenced`, in ordered streams too. | The reason for a doubt was also the reason given. | The doubt stays, but the code needs f+1 members. | "one member's word that it has a position is not passed on" |

**Cost.** Python no longer waits for a member that might confirm what f+1 others have refused for its token. Sending it again is safe.
