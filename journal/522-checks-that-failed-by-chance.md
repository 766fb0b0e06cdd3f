# Checks that failed by chance

We ran the checks that use real processes over and over at a load of 100 to 500 on 32 cores, on three cores, and with all members frozen for 2.5 s now and then.
Apart from [520](520-the-follower-benchmark-failed-for-being-slow.md) and [521](521-a-stall-made-clients-give-up-on-a-proof.md), these failed.

| check | cause | fix |
|---|---|---|
| `audit`: a mutation was not caught, twice | It took the longest run of rounds that settled nothing for the committee's silence. Members had needed 9 s to start, and that run was longer. | It looks only at the rounds of the record. Both saved runs now pass. The members also start without warming memory, as in the harness's clusters. |
| `audit`: the real fork gave no evidence, once | The second side had 4 s to settle a height that the first had shown. It fails every time if the first side idles for 10 s before its record. | The check is repeated until that side has got so far, 30 times at most. |
| `openapi`, with frozen members | Schemathesis takes `stalled` for a server error. | A request that is answered so is sent again, and the next answer must pass every check. |
| `deploy`, with frozen members | A payment that was only there to feed the dashboard was refused. | It is made again. Each panel still needs one that is confirmed. |
| `python`: one stream's order, with frozen members | Refused transactions move to another member, which no order is promised for. | As in TypeScript, every round must keep the order of what stayed, and in the last all must stay. |
| `python`: a single payment, with frozen members | All members refused it as `stalled`. | Those tests send it again after that code. The guide's programs and the tests in bulk still need a committee that does not stall as a whole. |
| `typescript`: an address in use, once | Other checks call from 127.0.0.2. | It has an address of its own. |

Found by reading: `openapi` chose its ports before it bound them, did not wait until the members were ready, and left Hypothesis to judge the machine's speed. And the Python lints and test tools had no upper bounds.

**Left.** One `audit` failed because another test took a member's port while that member was down. `audit` and `deploy` choose their ports at random, and rely on `test.sh` to run nothing beside them.
