# 3080. A hunt for checks that fail by chance

## The problem

About one run of `./test.sh` in four failed, each time in another test. The last was Python's `test_a_stream_whose_uplink_pauses_does_not_send_its_whole_backlog_again`: members received 2,089 transactions of a backlog of 1,000, and the limit is 2,000.

## That failure was a bug in two SDKs

We guessed that a stall of the event loop had freed too many copies. **That was wrong.** We played the test's story 60 times on busy cores, and noted each time that the stream left a member for a refusal. In 59 it never did, and sent at most 1,298. In one it did, after 11 s, and sent 2,298.

A call that has been silent for 10 s is ended, and all that it holds is answered with `unreachable`. A stream takes that for a refusal, and a refusal ended its probing. So if the stream had a copy at that member just then, it sent the next member its whole backlog, with no regard for the budget of copies. A real client would have done so on a link that was already stuck.

Now only a confirmation ends the probing, in Python and in TypeScript. After a silence and then a true refusal, that costs the stream one more round trip. Rust, by reading, does not have the fault: there a broken call makes a stream hedge.

## Each change

| change | reason | what is demanded |
|---|---|---|
| The fix above, with a test in each SDK whose calls are answered by hand | Both tests fail every time without it. | The old test is unchanged. |
| Python's scripted feeds pause in steps of 50 ms | `test_a_member_cannot_hold_the_feed_by_dripping_batches` had a margin of about 0.35 s. A feed does not hold a stall of its own process against its source, but the scripted member's sleep counted it. With a stall every 1.5 s it failed 4 runs of 20, and now none of 20. | The same pace, limit and assertions. |
| The tests of remote signers keep the signer's port bound | Found by reading: while the signer was down, the kernel could give its port to another test. | The same. |
| The `seconds` in `checks.toml` are those of the last whole run | Python's tests were listed at 200 s, took 426, and started last. A model of the schedule gives 1,219 s for that run, which took 1,220, and 1,126 s with the new order. | No check has changed. |

## What we ran

All on seven cores, mostly two or three groups at once, which is two to three times as busy as in CI. There were two kinds of disturbance.

- **Stalls:** `SIGSTOP` for 100 to 500 ms, every 1.5 to 15 s, to all of a check's processes, or to a random quarter of them.
- **Jitter:** a preloaded library that delays single threads by up to 0.1 s around reads of `epoll`, futexes, writes and renames, and one sync in 40 by up to 0.5 s.

The code changed meanwhile, so these are of three builds. Some of the runs had neither disturbance.

| check | whole runs | and parts of it |
|---|---|---|
| `python` | 3 | Most of it 3 times, the scripted members 4 times, the newest tests 10 times |
| `typescript` | 4 | The scripted members 3 times, the newest tests 10 times |
| `clients-after-a-change`, `clients-on-ethereum` | 1 each, without the Rust wallets | |
| `servers` | 2, one without `hosts.rs` | The 801 shortest tests 12 times, the next 439 three times, the newest 12 to 60 times |
| `system` | 2 | All but the floods and schedules twice. Restarts, signers, schemes, keys, copies and gathering 3 times |
| `ethereum`, `byzantine` | 3, 2 | |
| `audit`, `applications`, `openapi`, `deploy` | 4, 3, 5, 5 | |
| `whole-machine` | | The two overloads 3 times |

**We expected many more failures.** Only the dripping feed failed by chance. Two other tests and the checkout's failed for a stale or missing binary, and passed with the right one. A test that fails in one CI of 60, as the first did, would most likely have passed all of these runs, so they do not show that none is left.
The tests of 100 members and of a member short of disk need the whole machine, and were not run. Nor were `s3`, `installed` and `demo`.
