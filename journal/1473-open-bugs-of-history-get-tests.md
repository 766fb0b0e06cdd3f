# 1473. Open bugs of history get tests

Each of these has an expected failure, and an entry in [the known issues](../docs/known-issues.md). No fix was built, and none is shown to be impossible.

- **A false closing proof** ([1454](1454-bug-the-named-follower-never-found-a-committee-that-it-missed.md)). A follower that reaches the stand-in raises the alarm and refuses look-ups, also after a restart:
  `a_follower_with_a_false_closing_proof_stops_once_it_reaches_the_ledger` passed with no change. It ignores an offer of the true proof. A member asks only for later epochs, so it never sees the true one.
  Taking rivals from anyone would let retired keys stop nodes that have the true proof, so a fix must first ask which side has settled.
- **A restore whose only archive has a fork's losing side** ([1713](1713-bug-a-restore-took-a-forks-losing-side.md)). The round that settles the other side then marks the directories as out of date.
- **An archive without a `head`** cannot be told from one that is not mounted, so it never says `pruned`.
- **A cold chunk keeps a leaver waiting** ([1720](1720-what-these-fixes-to-archives-left-open.md)). Letting it go would trust data that it cannot verify.
