# 162. A handover skips the next leaders if they are down

## The problem

With rule T7 alone, a handover to a leader that was already down cost a TC: a message delay and a sync for each such leader,
and the next leader's early proposals. The fault test `members_that_die_before_their_turn_cost_no_view` failed.

## The options

- **Let the leader skip whom it likes.** A Byzantine leader would skip honest ones. With the voter's check removed, `skip-honest-leader` does.
- **Let voters go by the complaints that stand.** A Byzantine member can come back just as it is skipped, and the honest leader's last block
  then gets no QC. With voters that forget withdrawn listings, `flap` deposes honest leaders in a committee of 7.
- **Put each voter's own opinion in its vote.** No vote would ever be refused, but one block could have QCs that start different views, and the
  next leader could not propose early. It was not built.
- **A quorum's listings to propose a skip, and f+1 recent ones to vote for it.** We chose this. [Liveness](../docs/spec/liveness.md) has the argument.

The flag for a view's last block became a count of the views that the block ends, in the same byte. V1 and V3 read that count,
so no safety rule was added. The model checker finds a fork if a member may vote in a view that it has voted to skip.

## The result

`larkspur-sim outages`, with 10 of 31 members down, in milliseconds. With none down it is 142, 177 and 194, before and after.

| down | p50 | p99 before | p99 after | most before | most after |
|---|---|---|---|---|---|
| region 0 | 152 | 194 | 191 | 250 | 248 |
| region 1 | 177 | 255 | 245 | 372 | 304 |
| region 2 | 173 | 201 | 200 | 294 | 266 |
| region 3 | 154 | 205 | 197 | 320 | 265 |

A term is 10 s, so few transactions meet a handover, and the worst case gains more than the p99. The voting model's tests take 173 s of CPU, up from 110.

## What we guessed wrong

- A limit of f skipped views is too low: f members can lead 2f views in a row where two rotations meet.
- A leader counts its own complaint before it sends it, so voters could have had only f witnesses. The block now counts as its leader's listing.
- A skip that gets no QC can be followed by a view that it would have skipped, whose last block hands over to the same leader. That leader
  must not start a second chain of early blocks.
- `the_first_block_after_a_tc_waits_for_its_pace` got its TCs from handovers to members that were down. One leader in it now hears no complaints,
  so that it still hands over to them. Its assertions are unchanged.
