# The rest of the known limits

The review of the known limits listed all that the journal and the documents admit. These are the items that no other entry deals with. We judged them by reading, unless a row says otherwise.

| what is admitted | verdict | reason |
|---|---|---|
| A member abandons a read from the ledger after 3 s. | Fixed | [221](221-a-slow-batch-from-the-ledger-never-came.md) |
| Blocks in memory have no fixed bound. | Fixed, as far as it has shown | The review ran 600 s without shares, 600 s without order votes, and the case of [077](077-keep-no-blocks-far-past-the-log.md), and all stayed within 512. The one way that is known to exceed that is fixed ([236](236-three-stalls-that-seeds-and-searches-found.md)). |
| A leader can use R8 to cost the next one its view. | Dismissed | It needs QCs for 200 uncommitted blocks. Past 48, E2 allows a vote every 250 ms, so they take 38 s, and a term is 10 s. A shorter pile did harm too, which [236](236-three-stalls-that-seeds-and-searches-found.md) fixes. |
| An unposted batch that is damaged on every running holder leaves the others behind. | Beyond f | At least f+1 honest members hold it, and each must be damaged in that batch before it is posted. Nobody gets a wrong answer. |
| A sector that can never be read stops a start until an operator zeroes it. | Design | Taking a read error for damage destroyed good data ([140](140-label-every-file-and-distrust-read-errors.md)). The member counts toward f, and the runbook has the command. |
| A reader with one faulty source stays behind, and faulty sources waste a slow reader's time. | Design | One source can always delay. The reader gets nothing false, and reports its staleness. By default it has every member as a source. |
| Tokens can be replayed. | Design | They are bearer tokens, and buy only a share of capacity, never a signature. TLS stops an eavesdropper. A Byzantine member can use up the rate of a client that showed it a token, as [the manual](../docs/operate/credentials.md#limits) says. Binding tokens to keys is a new format. |
| The ledger's admin port can stall it. | Fixed | [257](257-a-web-page-stalls-the-ledger.md) |
| Reflection's task is not charged, and useless HTTP/2 frames are not garbage. | Dismissed | That task runs at most one answer ahead of its connection's turns, and the frames use up those turns. Both stay within the address's share. |
| Two ids that agree in 128 bits count as one. | Design | It takes 2^64 hashes, both must be the sender's own, and every member drops the second alike. |
| Beyond f, a forged transaction settles with no evidence. | Beyond f | P5 is promised for at most f. An application can check signatures as it executes. |
| A forced transaction is only settled ahead while the committee is silent. | Design | The alternative revokes pre-confirmations. It is in the README's limits. |
| A forced transaction can be executed after its expiry. | Design | It is in the README's limits, and a committee-only transaction has a true deadline. |
| A ledger that restarts faster than its wait for witnesses closes no round. | Known issue | The wait is what keeps an old copy from signing (G22b). A ledger in such a loop is down, and P8 assumes that it is up. |
| A ledger that is stalled for 112 minutes at the peak load stops confirmations. | Known issue ([270](270-documents-that-misled.md)) | The segment is full. Members refuse explicitly, and go on at the next round. |
| The ledger keeps a header in memory for each round that is not absorbed. | Known issue ([270](270-documents-that-misled.md)) | That is about 300 bytes a round, and only while the committee is silent. |
| Python and TypeScript wait out their deadline when told to submit to a follower. | Dismissed | It is a wrong URL. The outcome is `unknown`, which is safe, and its text gives the reason. |
| A follower takes itself as a source. | Dismissed | It is then a source that gives nothing, and the follower reads from its others or the ledger. |
| Python misses 20,000 transactions a second. | Dismissed | That is a target for speed, and no promise. |
| A chained follower's warning ([130](130-try-applications-as-a-newcomer.md)), and two stalls of 3 s after wipes ([070](070-go-back-only-as-far-as-ids-live.md)). | Unexplained | Each came once, on an overloaded machine, and ended by itself. There is nothing to test. |
| `expired` came 102 ms early ([129](129-the-measurements-of-version-0.1.md)), and an audit hung for 80 minutes ([050](050-audit-from-the-documents-alone.md)). | Dismissed | The ledger's clock was measured as 121 ms ahead of the recorder's. The likely cause of the hang was in the audit's script, and is fixed. |
| The small audit's fork, and the test of 100 members on two cores, can fail with nothing wrong. | Dismissed | That takes a freeze of 5 s at one moment, or two shared cores. Both fail loudly, and hide no bug. |
