# 239: A stockpile held up the oldest block

**How it showed.** Under `stockpile` and mute leaders at 300 Mbit/s, clients waited up to 2.8 s. The review of known limits found it.

**Cause.** The leader proposes eight full blocks at once. A member that lacks them asks each holder for one bundle, so a few of the first block's go to false holders. Second requests waited for all
first ones (L7), so nothing committed until all eight blocks were fetched.

**Fix.** The oldest block's second requests go first, unless it is committed already. Test: `what_holds_up_the_oldest_block_is_asked_for_again_before_later_blocks_are`.
The longest wait is now 1.6 s with three seeds. That is still over 1.45 s, and honest leaders are still deposed, so both known issues stay.

**Cost.** A few more duplicates on a slow link.

**What failed.** These are for 13 members, with two to four seeds. Without any of them, `stockpile` at 1 Gbit/s deposes four leaders in 9 s, and `halves` at the peak load and 300 Mbit/s five in 7 s.

| rule | `stockpile` | `halves` | why not |
|---|---|---|---|
| The fix, for committed blocks too | 4 | 6 | A member that had restarted under load took longer to rejoin. |
| The fix, with three more copies | 4 | 6 | No gain. |
| The fix, and a window of 256 KiB at peers that answer within D/4 | 2 | not run | It does not end the attack. |
| The same with 512 KiB | 0 to 2 | 5 or 6 | Nor does this, and `halves` with no load then deposed a leader with its test's seed. |
| Acknowledge no more of a lane while a bundle of it has been unavailable for 150 ms | 0 | 3 to 5 | Under `halves` it cost up to a sixth of the throughput. Attackers could get round it by giving the last honest holder everything at once. |
| The fix, and the same for 512 KiB and 400 ms | 3 | 5 | Little gain. |

Under `halves` the attackers' lanes and the honest load together fill the links, so no order of fetching helps. The window would have to narrow sooner.
