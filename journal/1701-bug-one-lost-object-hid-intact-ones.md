# 1701. One lost object hid the positions of intact ones

**Found by** an independent tester. Without one object of `headers/`, a follower said `pruned` of 165 of 165 positions in other chunks.

**Cause.** Its binary search passed on the failure of a probe as the answer. The search for the settling round had the same fault: it took a lost round for the start of the archive.

**Fix.** Both searches go round what they cannot read. A position in the first batch after a gap is known by that batch's own first position.

**Test.** `lost_headers_and_rounds_hide_no_position_of_other_objects`, and `no_set_of_lost_objects_hides_another` for every set of eight.

**Cost.** A look-up inside a gap reads all around it. It gives up after 128 unreadable objects or 5 s, so a few intact objects amid hundreds of lost ones can still be missed.
