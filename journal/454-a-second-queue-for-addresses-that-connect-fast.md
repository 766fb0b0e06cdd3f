# 454: A second queue for addresses that connect fast

**How it showed.** The review of known limits counted it as a bug ([388](388-one-address-that-connects-fast.md)). We now reproduced it with real members.

**Cause.** The kernel has one queue of new connections for a listener, and drops everyone's attempts while that is full.

**Fix.** Each port has two listeners, and a program in classic BPF chooses between them, which needs no privilege. An address that makes 256 of the connections that are taken from the first queue, before that is empty or 4,096 were taken, is sent to the second from then on.
The newest 16 are remembered. The thread takes from both queues in turn. While at most 16 addresses fill the first queue, one of them must reach 256, so each is soon moved. Only completed handshakes count, so nobody can get another's address listed.

We preferred this to 388's hash. That leaves one address in 32 behind the flooder. It also lets many addresses keep 32 times as many connections waiting, each for 32 times as long.

**Measured.** Five threads connected and reset, while a client at another address connected and waited for an answer, for 6 s. One run each, with development builds on a very busy machine.

| flood | before: waited over 0.9 s | after | after: longest wait |
|---|---|---|---|
| One address, at the clients' port | 3 of 3 | 0 of 167 | 18 ms |
| One IPv6 /64 | 3 of 5 | 0 of 170 | 18 ms |
| One address, at the peers' port | 3 of 3 | 0 of 149 | 255 ms |
| 16 addresses | 3 of 8 | 0 of 146 | 350 ms |
| 17 addresses | 4 of 5 | 1 of 58 | 1.5 s |
| 200 addresses | 3 of 3 | 3 of 4 | over 3 s |

A restarted member had its two connections to the flooded one after 1.7 s in one try, and not within 6 s in two. Now that took 2.0, 0.4 and 0.5 s, its start included.

**Tests.** `one_address_that_connects_fast_does_not_keep_others_from_connecting` replaces the known issue's test, and `nor_do_four_addresses` is new. The old test's port accepted nothing at all, which stood for accepting too slowly.
A rule that learns from what it accepts cannot pass that, so the port now accepts one connection for every two that come. The assertion is the same, and both tests fail without the fix. IPv6 was tried only by hand.

**What is left.** More than 16 addresses, and an honest address that has been listed for a burst of its own, which then shares the flooder's queue as it did before. Test: `known_issue_many_addresses_that_connect_fast_keep_others_from_connecting`.

**Cost.** One more descriptor and queue for each port, and the dependency `nix`, as the option cannot be set without `unsafe`. Another process of the same user can now join a port, if it asks for `SO_REUSEPORT`. A second `larkspur` does not ask, and still fails.
