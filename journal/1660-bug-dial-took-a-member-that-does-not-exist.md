# 1660. Bug: `dial` took a member that does not exist, with no word

**Seen.** An independent tester misspelt a name in `[dial]`. The member dialled the old address, and logged nothing about the entry.

**Fix.** At each start of an epoch, and each reload, it warns of the entries that name no member. It cannot refuse them, as one may be for a member that is yet to join. **Cost.** None.

**Test.** `a_member_warns_of_a_dial_entry_that_names_nobody`.
