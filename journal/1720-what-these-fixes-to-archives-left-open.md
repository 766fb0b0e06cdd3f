# 1720. What these fixes to archives left open

Entries 1700 to 1719 have the fixes. None of the following was changed or run.

- **`tools/archive-faults.py` still excuses a lost `head`** while its store forgets every write. That store has deleted the object, and `verify` promises to report any that is missing. Its faults are no longer atomic.
- **The fault player's `archive_loses_chunks` still deletes only chunks that are not due.** Its first form deleted chunks that every node may have pruned, which nothing can repair with one archive. Bringing it back needs a second archive in the player.
- **A chunk in cold storage keeps a leaver waiting** until it is thawed. The leaver may have the last readable copy, and says why it stays.
- **Letting a batch go (X13) believes members of 0.2.0.** This lead of [1398](1398-leads-left-by-the-testers-of-the-fixes.md) was not examined.
- **Only `ledger restore` passes over lost batches.** A running old copy waits for them, and says which it lacks.
