# 433. `--disown-through`, left on, denied what the ledger signed later

**How it showed.** A review of the code suspected it. The operator disowns the rounds up to 1,000, and leaves the flag in the unit. The ledger goes on, and later starts on an old copy.
Witnesses show its true rounds and receipts. It disowns them, tells the witnesses to forget them, and signs those rounds again.

**Cause.** The flag named rounds by number, and the chosen directory uses the same numbers.

**Fix.** `--disown-once FILE` replaces the flag. The start reads the number from the file, and deletes that before it serves (G22c). Without the file the flag does nothing.

**Not chosen.** A mark in the directories that the flag has been used: a copy from before the choice lacks it, and looks just as it did at the first start. Keeping the choice in the directories: a receipt does not say which copy signed it,
so a copy from after the choice would still disown later ones.

**Test.** `a_later_start_with_the_same_flags_does_not_disown_what_was_signed_since`.

**Cost.** If the ledger restarts before the log has absorbed the disowned rounds, whoever holds a signature of the abandoned copy can stop it again, until the operator chooses again.
