# 1521. Bug: a reorganisation left `force --wait` behind a gap of nonces

**Found by** an independent tester. It came with [1510](1510-bug-force-closed-its-round-too-late.md).

**Seen.** Another account had forced the bytes, and `force --again --wait` sent the close. A reorganisation removed both. The command then forced with nonce 1, which waited for ever behind the unused nonce 0.

**Cause.** The closing sender kept its nonce while the transaction had no slot.

**Fix.** It releases the nonce then, as it does whenever else no close is needed.

**Test.** `forcing_takes_the_nonce_of_a_close_that_a_reorganisation_has_made_needless`.

**Cost.** If the forcing sender sees the reorganisation first, it sends with both nonces. The second call takes no slot, but costs gas.
