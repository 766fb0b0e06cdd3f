# 1472. A search that gave up said `pruned`

**Found by** [1701](1701-bug-one-lost-object-hid-intact-ones.md).

**Cause.** After 128 unreadable objects or 5 s, a look-up by position passed on their `pruned`, though it had not tried the others.

**Fix.** A search of `headers/` that leaves any object untried says `internal`.

**Test.** `a_search_that_gives_up_does_not_say_pruned`.

**Cost.** A position inside a gap of more than 128 chunks gets `internal`, even if it is truly gone, or a new archive has yet to be filled there.

**What remains.** The search of `rounds/` still takes giving up for `pruned`. Only 128 rounds make such a gap, so an archive that is being filled would often look broken. A listing of `rounds/` would make it exact.
