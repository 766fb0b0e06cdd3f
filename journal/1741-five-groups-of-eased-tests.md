# 1741. Are five groups of eased tests as strict as they were?

**Found by** a review, which listed them. Someone who had changed none of them read each commit.

| change | verdict |
|---|---|
| `79920764`: the count of an idle committee's messages switches pings off. | **Narrower on real processes.** The limit is the same, and the simulator applies it with pings, but to the sum of all members and not to each. It is not restored, as pings depend on how late the machine runs a member. Counting real messages by kind is left to try. |
| `41081845`: in the simulator, losing `data` beside a mirror is a crash. | That is what a whole mirror makes of it. The stories in `coming_back.rs` kept their old fault under a new name, with the same seeds and limits. **One control in `damage.rs` did not, and now plays both again.** We did not repeat [680](680-an-outside-test-of-the-mirror.md)'s comparison of the store's tests. |
| `b89915a0`, `405ed9e2`: four stories search seeds. | As strict about the promises: each plays every seed that it did, checks every run, and needs its case as often. The backlog's bound again covers the whole run. Why fewer old disks go unnoticed is still unknown. |
| `e68b5020`: the ban after two closing proofs is sought in twelve seeds. | Stricter, as those include the first. It is now a plain test. |
| `394b35f7`: a faulty source's delay is sought in seeds 20 to 119, and not 0 to 20. | As strict while it is expected to fail: if no seed showed the bug, the test would fail. Whoever fixes the bug must play the first twenty seeds again, and should script the fault. |
| `734137c6`: the window's model may give a rate of 16 as well as 15. | As strict where it matters. The model rounds up, so a rate just above the capacity of 15 shows as 16. The lower bound and the latency are unchanged. |
| `b89915a0`: the count of syncs needs 100 blocks, and not 300. | As strict. That is the size of its sample, and 5 s cannot hold 300 blocks that are 32 ms apart. It has 127. |
| `aa68cb13`: the same test lost its limit of four writes to each peer for a block, with no reason given. | **Weaker.** The limit was set for more frequent blocks, and today's take 5.3. **It has a limit again, of six.** |
| `7f0a9593`: Python's test waits until gRPC has dropped a dead connection. | **Weaker in one point:** a call made at once may still fail. Both steps share the old 15 s. It is not restored, as the race is inside gRPC. A test that submits through a client, as its name says, is left to write. |

Both restored assertions are in simulated time, and pass.
