# 251: Four limits that stay

The review of known limits listed these as written down in place of a fix. None loses data or gives a wrong answer. No fix was built, and each now has a test that is expected to fail.

| limit | why it stays |
|---|---|
| One address takes a member with TLS to 2.1 GiB. | The waste follows the number of connections ([journal 166](166-attack-the-rewritten-transport.md)). Fewer for one address would shut out clients behind a proxy. [Journal 246](246-memory-that-nobody-was-charged-for.md) removed a worse way, after which four addresses reached 924 MiB by it, but not this one. So the promise of 2 GiB is not restored. |
| One address that connects fast delays everyone's new connections. | The kernel has one queue for a port. A socket filter could drop the heaviest address's attempts, which is a firewall inside the server. |
| Beyond 256, surplus connections are closed unanswered. | Each that waits for an answer takes a descriptor, so some bound is needed. No transaction is taken from such a connection. |
| A repeat of an old transaction reads its whole batch. | Its proof needs the batch's Merkle tree. Storing those would change the store's format, for speed alone. |
