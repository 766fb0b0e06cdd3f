# 3312. Bug: `settle` now and then called a kept position unsettled

**Found by** Python's restart test on busy cores, in two runs of eight. All three SDKs of 0.3.0 have the same code.

**Seen.** After a wait had proved a kept pre-confirmation, `settle` gave no proof for it.

**Cause**, by reading. A bridge is shorter than the log that it replaces, so a kept position settles before its old height does. `settle` heard that the height had not settled, and then read the newest round, to find the headers that it rules out. If the height settled between the two questions, that round ruled nothing out.

**Fix.** If the round has reached the height, `settle` asks for the paths once more, and then goes by that same round.

**Cost.** One more call in that case.

**Tests.** `settle_asks_again_if_the_height_settles_between_two_of_its_questions` in Rust, and the last part of "settle takes the same position under another header only after a restart" in Python and TypeScript.
