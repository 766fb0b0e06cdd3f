# 2503. The ledger gets a head start

**The problem.** A new client asked the ledger for closing proofs, and at the same time sent to its pinned members. Whoever had a quorum of retired keys and one old address only had to answer first, which a nearby server always does. [1885](1885-bug-retired-keys-fooled-an-online-till.md) left that, as confirmations must not depend on the ledger.

| option | verdict |
|---|---|
| Wait for the ledger's answer, however long | No new process could pay while the ledger is down, or cut off from it. |
| Wait until its first call has failed | A ledger that drops packets would add 3 s to every run of `larkspur submit`. |
| Ask the pinned members too | The honest ones have retired, and are gone. The forger says that nothing has changed. |
| Refuse a committee file above some age | A network that never changes its committee would have to issue new files, and a file has no date. |
| **Wait for the first answer or failure, for a second at most** | Chosen. A second covers a TLS connection and a call across a continent. We did not measure other limits. |

It costs a new client one call to the ledger, which in Rust and Python runs while it connects to the members, and in TypeScript while its first request is under way. A ledger that refuses connections costs nothing more, and a silent one a second, once.
Rust and Python hold the first request back. TypeScript holds the check of the first certificate, as that is one place for all its transports.

**What is left** is an attacker who also keeps the client from the ledger for that second. From inside, that is the same run as a working committee whose ledger is down, so it is now [in the threat model](../docs/threat-model.md#what-no-design-can-prevent), with the same two tests.
