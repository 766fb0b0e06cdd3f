# Open: a whole quorum can hide, and a member on an old disk is named

The review of the known limits asked for a fix of each, or an argument that there is none.

## A quorum that signs a rival alone

2f+1 Byzantine members give a merchant an early certificate E of view v, sign a rival R of a later view, publish nothing of its chain, and stop settlement. The file of E and R verifies
offline, and proves that more than f are faulty. It names nobody.

**No rule that reads only E and R can do better.** Take any member m that signed both. In one run m is honest. It signs E, a quorum of the *other* members makes a TC that drops E, and
m takes the chain that this TC opens and signs R, all by C9. In the second run m is Byzantine too, and the quorum produces the same bytes and serves nothing. R holds the TC only by its
hash. So to whoever has only E and R, each member of both may be honest. It can show that by producing the opening, but a silent member may just as well be down.

We tried three ways round that.

| way | why it fails |
|---|---|
| Name whoever does not produce the opening in time. | Silence is not portable evidence, and it names an honest member that is cut off. |
| Put in each header the signers of every TC that might have dropped an early share. | That is every TC since the settled height, as E may be of any view since. The list has no bound while the ledger is stalled, and must be in every pre-confirmation, which is promised to be compact. A bounded list fails as in [172](172-sign-early-with-the-order-vote.md). |
| Never abandon an early share. | One Byzantine member then stops the committee for good ([172](172-sign-early-with-the-order-vote.md)). |

**What does work is a final certificate**, which any client can ask for, or upgrade to, for 13 to 49 ms. We left the default early. The merchant's loss is the same under both
kinds, the fork is proved under both, and the quorum stays unnamed only for as long as it stops all settlement in public. With fewer than 2f+1 attackers
an honest signer [names them](208-f-plus-one-members-forked-and-were-not-named.md).

**Test.** `known_issue_a_whole_quorum_can_hide_who_broke_an_early_certificate`.

## A member on an old disk

A member signs a header, and is started on a copy of its disk from before. If no peer shows it that share, it signs a rival, and evidence names it.

**No fix exists without something that is not rolled back.** The restarted member has the disk and the messages of one that never signed, and which must sign if the committee is to survive
an ordinary restart. Evidence cannot excuse it either, as a Byzantine member with two copies of its disk produces the same bytes. The same holds for a member that lost its whole
log and started midway (R4): it signs for ids that it could not check, and so can anyone who claims that. P7 therefore covers only a member that kept its disk.

**Test.** `known_issue_a_member_on_an_old_disk_that_no_peer_exposes_is_named`.
