# 1308. Bug: a slow name of the Ethereum node stopped members from catching up

**Seen.** An independent tester let an Ethereum node go down together with its name servers. A member that restarted was still catching up 90 s later. With one more down, nothing was confirmed.

**Cause.** The Ethereum client looked names up with `getaddrinfo`, on the two blocking threads with which a member serves batches to its peers. The clients for peers and for S3 had each been fixed separately.

**Fix.** The crate `http` makes every HTTP client, with our own resolver, and Clippy forbids any other. `--name-servers` and the last good answer now apply to this URL too.

**Cost.** `nsswitch.conf` no longer applies to it, and a connection must be made within 10 s.

**Test.** `the_name_of_an_ethereum_node_is_looked_up_without_a_blocking_thread`. Without the fix, the call times out before it is sent.

**What that missed.** An independent tester found two more cases, which `a_slow_name_is_waited_for_and_an_address_that_hangs_does_not_hide_the_next` shows.

- Our resolver gave up after 2 s, and left a late answer for the next attempt. A command makes none, so it failed where 0.2.0 had not. This client now waits 8 s.
- Every new connection went to a name's first address, even if that accepted and then hung. The order now turns once for each timeout's length. Turning at each connection would have sent a command's first calls to a dead second address.
