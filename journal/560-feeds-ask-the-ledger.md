# 560: Python and TypeScript feeds ask the ledger for its newest round

**How it showed.** An independent tester forked a committee by putting all members back on old disks, and let the ledger settle the other side. The Rust feed stopped within 15 s.
A minute later, the Python and TypeScript feeds still gave the rejected side as fresh. The tester also read that a feed which resumes after the settled head can compare no round.

**Cause.** Both SDKs got rounds only from members. A member in `ledger_mismatch` takes no round from the ledger, so it never sends the one that contradicts it.

**Fix.** Every 10 s, in the background, a feed asks the ledger for its newest round and compares it with its own digests. It keeps a round that is ahead until it has reached it.
If the round ends before the feed began, it asks one member, each in turn, for the header just after the round, and checks whether the round rules that out.

A feed stops only for a round that the ledger signed and a final certificate that conflicts with it, which f members cannot make. No member can change how often the ledger is asked, and no batch waits for the answer.
Asking only after `ledger_mismatch` would have left it to the members whether the ledger is asked at all, when more than f of them have failed. These rounds are not given as events, so those come as before.

**Tests.** `test_a_round_that_the_members_keep_back_is_raised`, and "a round that the members keep back is raised" in TypeScript, from before and after the round. Others have a frozen ledger, a forged round and a forged header.

**Cost.** One status request to the ledger every 10 s for each feed, on a connection of its own. Until the feed's start has settled, also one short feed at a member.
A feed can give the rejected side for 10 s more. For a round that ends before the feed, add 10 s for each member that does not show that side.
TypeScript has the new option `ledgerUrl`.

## The polls held the ledger's connections

**How it showed.** An independent tester let 2,050 Python clients poll as a feed does, each from its own address. Every attempt to force was then refused as `overloaded`.
A ledger with an untrusted certificate also made gRPC print a failed handshake every 2 s.

**Cause.** At first, the polls used the client's lasting connection, and came too often for the ledger's idle timeout. Node kept its socket for 5 s of every 10.

**Fix.** Each poll opens a connection and closes it after the answer or the timeout. That costs a handshake every 10 s, and a failed one is still printed once for each poll.

**Browsers.** A page cannot close a connection. `Connection: close` from the ledger does not exist in HTTP/2, and letting a request end an HTTP/2 connection would let a stranger
cut the calls of all who share a proxy. So a browser polls only if it is given `ledgerUrl`. By default it is as it was before this entry, which is a known issue.

**Tests.** `test_a_feed_closes_the_connection_on_which_it_polled_the_ledger`, and "a feed keeps no connection to the ledger between polls" in TypeScript. Both failed before.

**Python, again.** A further independent tester found that a closed channel of `grpc.aio` keeps its socket until the garbage collector runs, so feeds still held a connection for 46 to 89% of the time.
The poll now uses a plain channel, which costs a thread while it lasts. The test now turns the collector off, and failed so before.
