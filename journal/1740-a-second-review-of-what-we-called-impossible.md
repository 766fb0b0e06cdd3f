# 1740. A second review of what we called impossible

**Found by** a review, by someone who wrote none of these entries. It is by reasoning: nothing below was built.

Most of the arguments give two runs that look the same. Those are sound, but several count only the inputs that we chose to read, or prove a loss and conclude a halt.

## Refuted, wholly or in part

| claim | what holds | the fix that is left to try |
|---|---|---|
| [1554](1554-bug-an-old-copy-gave-a-slot-twice-on-the-same-machine.md): after a power cut, with no witness, an old copy gives a slot again. | It holds on a new machine that reaches nothing else. But the run note dies with a boot only because it is unsynced, in a temporary directory. That a third disk can fail too takes one more fault. | Keep the note in a persistent directory outside both stores, and sync it before a receipt that no quorum of witnesses has. |
| [1405](1405-bug-a-wallet-whose-directory-was-missing-paid-again.md): no design keeps an old copy of a wallet from paying again. | It holds for `force`, on another machine, while the committee is silent. It assumes that the wallet has only its directory, which 1554 calls a choice for the ledger. | A count of attempts outside the directory would stop a restore on the same machine. With a running committee, derive the salt from the key, and search a feed of the wallet's own sender. That is small, and what it finds is proved. Only a lying follower or a pruned log would then pay twice. |
| [1609](1609-bug-a-quorum-of-old-disks-stopped-in-silence.md), [1619](1619-what-stays-open-for-members-and-evidence.md): a quorum of old or lost disks must stop the committee. | No rule can go on by itself and keep every certificate. But once the true disks are gone, the forgotten batch never settles during a halt either. To stop for ever is a choice. | A restart that the operators sign, from the newest batch that anyone has. It would wait out one greatest lifetime, and begin in a new round, so that no position is given twice. A forgotten certificate would still conflict by height, so it must not be automatic. |
| 1619: if every holder loses a block with a QC, nothing else may take its height. | The data is lost. But a client holds a certificate only if a quorum gave shares, which members with their safety states can rule out. | Drop the block once a quorum has signed that it gave no share for it or above it, and never will. That is a new rule for locks, and needs the model checker. |
| [1418](1418-two-wrong-answers-that-stay.md): only a new commitment in every batch shows that an excerpt is complete. | That holds for a proof from one follower. Members do have a bound on how many lie. | Have f+1 members give the count of those senders' entries in a range of heights. It takes a new call, no change of headers, and batches that members still keep. |
| 1418: a runner without digests can miss a fork. | It holds for state that is already written, until settlement passes it. That `digest_at` may go on returning nothing is a choice. | Have the runner keep the digests, or stop at the first commit that has not saved its own. |
| [1557](1557-bug-time-alone-confirmed-a-wrong-clock.md): a sender can confirm a wrong clock. | It holds with one clock and silent members. P8 forbids waiting for members, but not asking a time server. | Ask authenticated time servers before a sender may confirm a jump. The case remains while none answers. |
| [1601](1601-bug-a-slow-clock-made-old-blocks-look-new.md): a node that lags by a constant time looks current to a slow clock. | It does by timestamps alone. | Send a transaction with a fresh random number, and wait for a block that has it. That needs no clock, but members would need gas. |

## Upheld

| claim | why |
|---|---|
| [1402](1402-bug-on-ethereum-a-wallet-forgot-that-it-had-paid.md): a merchant with no node must refuse the contract's proofs. | Anyone can make those bytes, so the refusal is true. Other proofs could serve that merchant: the batch's certificate for a sequenced payment, or a proof for an Ethereum light client. Those are features. |
| 1554: a forced transaction that nobody kept, a full backup, and one copy during a refill. | Bytes that are nowhere cannot be rebuilt, and P8 bounds neither an outage nor what is forced in it. A third copy, or a sender who returns with the bytes, only makes each rarer. |
| 1619: over f old disks contradict what was never posted, and a batch that every holder loses never settles. | The first run must go on with f members down. In the second only a hash is left. |
| [1617](1617-bug-positions-in-two-epochs-made-no-evidence.md): two positions in two epochs name nobody. [1611](1611-bug-a-quorum-hid-a-fork-behind-vouchers.md): nor do two behind vouchers. | Each signer is honest in one run that gives the same files. |
| [1563](1563-bug-one-ipv6-site-could-deny-forcing.md): enough addresses deny forcing. | It holds while forcing costs nothing. Proof of work is a third price, beside a fee and a credential. |

Entries 1406, 1600, 1602, 1604, 1618 and 1702, and the second table of 1619, describe choices or work that was not tried. In 1602, `expired` could wait for the same question to a quorum as `not_found` does.
