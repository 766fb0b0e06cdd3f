# 1619. What stays open for members and evidence

These were reasoned about, and nothing was built for them.

## No fix is possible

| bug | why |
|---|---|
| Over f old disks contradict a confirmation that was never posted. | [The specification](../docs/spec/recovery.md#old-disks-in-turn) has two runs with the same bytes on every reachable disk. The committee must go on in one, so it does in the other. |
| A quorum loses its disks, and the committee stops. | The two runs of [1609](1609-bug-a-quorum-of-old-disks-stopped-in-silence.md), with empty disks for old ones. |
| Every holder loses a block that has a QC, or a batch that is not posted. | Only its hash is left. A client may hold a certificate for it, so nothing else may take its height, and the ledger takes no header without its data. More copies make that rarer, but each is one more disk that can fail. |

## Choices

| bug | what a fix would take |
|---|---|
| A follower stops answering `fork` once the fork's epoch has settled to its end. | By then the ledger has shown that its log is the settled one, so its answers are true, and the alarm stays. To answer `fork` for ever would let retired keys stop every follower ([1020](1020-what-could-stop-settlement-on-ethereum.md)). |
| One file shows no fork whose other side has only early certificates. | New formats for pre-confirmations and evidence, in three verifiers. [The prototype](543-two-of-the-reviewers-ideas-were-tried.md) named nobody, and missed a fork across a handover. |
| Retired keys can fool an online client until the ledger has answered it once. | A client's first verification could wait for that answer, which Rust's `first_asking` already offers. It would cost a timeout while the ledger hangs, and would protect nobody while it is down. Asking members does not help, as the attacker may hold their old addresses. |
| Blocks of failed views have no fixed bound in memory. | A voter may not drop one, as it can have a QC elsewhere. Refusing to vote at a bound would stop the commit that frees them. So they must be read back from disk on demand, which the replica cannot do today. |
| A lane can fill every disk. | A limit on the committee's bytes a second. Fresh transactions cost an attacker no more than copies ([445](445-no-rule-about-copies-bounds-what-a-lane-writes.md)), so a limit that allows the peak load still lets one lane write at that rate. |
| A full segment stops confirmations. | A wider offset, which changes the header and the contract. By then each disk holds over 800 GB that it may not prune ([633](633-defaults-that-lose-nothing.md)). |
| An upgrade of the protocol pauses confirmations for over a second. | The new binary would have to inherit the old one's sockets and open store. |
