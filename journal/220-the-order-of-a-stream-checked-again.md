# The order of a stream, checked again

[234](234-a-byzantine-member-can-reorder-a-stream.md) argues that one Byzantine member can reorder any stream. A second reader checked that, and looked for a fix.

**The argument holds**, with two assumptions that it did not state. The attacker can read a bundle before the other members have it, which the network allows, and the honest member's bundle may be
late. The others then hold b from one lane and nothing of a, exactly as after a hedge. It does not help that a client never hedges, as the others cannot know that.

| idea | why it fails |
|---|---|
| Vote for a copy only after the lane that showed it first. | Members disagree on which was first, and the attacker wins that race at a quorum. An attacker that shows a copy first and withholds its lane could also hold the original back. |
| Order each sender's transactions by expiry or salt, which are signed already. | That works within one block. The attacker gets b into an earlier block, when nobody knows that a exists. |
| Refuse a transaction whose salt is below one that its sender has had sequenced. | The order is kept, but the attacker can then kill a by copying b, which is worse. Salts are random today, and members would keep state for each sender. |
| Have the entry member sign for the transactions. | Any member can sign for any. |
| Encrypt bundles until they are ordered. | This works, so a signed dependency is not quite the *only* way. But it needs a threshold key and another round, and members could no longer check signatures before they vote. |
| Sign the entry member. | A new format, and a failover would need a second transaction with another id, so a payment could be made twice. |

None is a fix that keeps the formats, so the known issue stays. A client that waits for each pre-confirmation, or numbers its payloads, is safe.

**What was untrue.** `member.proto`, the API's page and L2 promised the order without exception. `Route::Pinned` and its guide said that only the pinned member is trusted for it, where every member is.
They now say so, and so does the threat model. The audit's check `stream_order` is unchanged.
