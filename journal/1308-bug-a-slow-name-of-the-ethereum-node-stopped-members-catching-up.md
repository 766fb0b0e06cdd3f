# 1308. Bug: a slow name of the Ethereum node stopped members from catching up

**Seen.** An independent tester let an Ethereum node go down together with its name servers. A member that restarted was still catching up 90 s later. With one more down, nothing was confirmed.

**Cause.** The Ethereum client looked names up with `getaddrinfo`, on the two blocking threads with which a member serves batches to its peers. The clients for peers and for S3 had each been fixed separately.

**Fix.** The crate `http` makes every HTTP client, with our own resolver, and Clippy forbids any other. `--name-servers` and the last good answer now apply to this URL too.

**Cost.** `nsswitch.conf` no longer applies to it, and a connection must be made within 5 s.

**Test.** `the_name_of_an_ethereum_node_is_looked_up_without_a_blocking_thread`. Without the fix, the call times out before it is sent.
