# Checks that failed by chance

We ran the checks that use real processes over and over at a load of 100 to 500 on 32 cores, on three cores, and with all members frozen for 2.5 s now and then.
Apart from [520](520-the-follower-benchmark-failed-for-being-slow.md) and [521](521-a-stall-made-clients-give-up-on-a-proof.md), these failed.

| check | cause | fix |
|---|---|---|
| `audit`: a mutation was not caught, twice | It took the longest run of rounds that settled nothing for the committee's silence. Members had needed 9 s to start, and that run was longer. | It looks only at the rounds of the record. Both saved runs now pass. |
| `audit`: the real fork gave no evidence, once | The second side had 4 s to settle a height that the first had shown. It fails every time if the first side idles for 10 s before its record. | It has 30 s, and is still checked once. |
| `typescript`: an address in use, once | Other checks call from 127.0.0.2. | It has an address of its own. |

With frozen members, `openapi`, `deploy` and Python's live tests fail too, as they take `stalled` for an error. We made them retry. An independent reviewer found that this would hide a false refusal,
and they had never failed so by themselves, so **those changes are undone**. So are two more that the reviewer called easier: the audit's members warm their memory again, and the harness again starts the ledger without `--mirror`.

Found by reading: `openapi` chose its ports before it bound them, did not wait until the members were ready, and left Hypothesis to judge the machine's speed. And the Python lints and test tools had no upper bounds.

**Left.** One `audit` failed because another test took a member's port while that member was down. `audit` and `deploy` choose their ports at random, and rely on `test.sh` to run nothing beside them.
