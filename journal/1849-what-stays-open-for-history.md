# 1849. What stays open for history

## A member that needs a batch which nobody has

**Tried**, in `member: start midway if the ledger and every archive lack the next batch`. Once f+1 members had let the batch go, and the ledger and the archives had twice answered that they lack it,
the member set its log aside, kept its safety state, and started again.

**It failed.** With real processes, the member fetched batches 1 and 2 again, stopped at the lost batch 3, and set its log aside every 30 s. A member that remembers its last header must reach it (R4), so an empty log is not enough.
It would have to give up its safety state too, and recover (R3). That was not built: a member would then discard that state on answers that nobody signs. The known issue's test also only cuts the member off from the ledger, which no member should take for a loss.

## Not tried

- **An unmounted archive, while the first batch is unpruned.** On a new machine, a wiped follower has the same inputs as a new one with a new archive, so only its operator can tell them apart ([1702](1702-bug-a-wiped-follower-made-an-unmounted-archive-anew.md)).
  A file beside the directory would pass the test, but is on the same volume or unwritable in most real set-ups.
- **A cold chunk keeps a leaver waiting.** Its test can pass only if a leaver gives up what may be the last good copy, for bytes that it cannot read.
- **A standby's feed keeps its own order of sources.** It follows a log that may be idle for a second, where the shared fetcher would hedge and demote a source after 400 ms. They share the list of holders.

## Leads of [1398](1398-leads-left-by-the-testers-of-the-fixes.md), by reading

| lead | verdict |
|---|---|
| Letting a batch go believes members of 0.2.0. | Still true, if f+1 members have logs that began under 0.2.0. A member that lists `archives` prunes and leaves by those alone. |
| A follower's settlement port says `SERVING` while it is `stalled`. | Still true. It then serves every proof that it has, and denies nothing. |
| The simulator never sends `Shown` or `Kept::UpTo`. | Not changed. |

The rest under "Members and followers" and "Archives" have their verdicts in [1610](1610-leads-about-members.md), 1702, 1704 and 1709.
The member's part of [1459](1459-bug-members-and-clients-needed-a-rounds-events.md) now has a test, which fails without it: `members_take_a_round_from_the_archive_if_their_node_has_dropped_its_events`.
