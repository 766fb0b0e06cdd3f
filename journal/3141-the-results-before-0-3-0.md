# 3141. The page of results before 0.3.0

These figures left [the page of results](../docs/performance.md), which now has one commit's. Pairs are p50/p99 in ms. [2962](2962-fewer-copies-on-31-machines.md) has the first runs with fewer copies.

## The committee

These are runs of the older commit `7123762d` on 31 machines, with default settings but for retention. Each pair is one run, **bold** misses the promise, and a refusal counts as ∞.
The machines **lacked AVX-512 IFMA**, which makes a signature about four times cheaper to check. [Builds just before this one](870-the-pipeline-on-31-machines.md) were faster on machines that had it.

### Four cores, at 40,000 a second

| case | whole run | worst 5 s |
|---|---|---|
| all up | 165/209, 157/211, 157/199 | 168/213, 159/236, 158/202 |
| the same with version 0.1.0, run alternately | 167/224, 165/243, 163/218 | 175/229, 176/244, 172/218 |
| ten down, including all of region 1 | 186/266, 192/333, 183/279 | 190/289, 198/344, 187/301 |
| ten down, including all of region 2 | 268/611, 205/384, 169/270 | 289/655, 208/401, 171/281 |
| ten frozen in mid-run | 173/350, 170/333, 176/328 | 187/446, 186/522, 188/397 |
| ten killed in mid-run | 174/282, 174/309, 170/259 | 188/381, 186/377, 187/305 |
| ten cut off in mid-run | 173/404, 171/358, 174/369 | 186/586, 192/422, 199/700 |
| ten killed 3 s after ten others return | 191/**1,790**, 178/360, 218/**2,427** | 216/**1,958**, 192/516, **442**/**2,540** |
| ten killed every 3 s | 207/302 | 225/313 |
| one member restarted each second | 170/417 | 181/500 |
| ten members replaced | 169/565 | 192/754 |
| every key rotated | 164/470 | 173/602 |
| a light client, with ten down, while another offers 400,000 a second | **331**/804 | **342**/897 |
| ten Byzantine: `slow-leader`, `withhold-bundles`, `withhold-votes`, `false-complaints`, `flood-lane` | **581**/739 | **623**/786 |
| ten Byzantine: `stockpile`, `abstain`, `mute-leader` | 186/**1,395** | **524**/**2,654** |
| ten Byzantine: `flood-bundles` (clients of three regions) | 200/544 | **436**/**1,581** |

![Latency in each second, while ten members are frozen, killed or cut off](3141/faults.svg)

With all up, a transaction took 28.3 to 28.4 µs of each member's CPU, where 0.1.0 took 29.6 to 29.9.
Changes of committee paused confirmations for at most 298 ms. All of 390,000 repeats, up to 30 s old and sent in runs of 200 over 10 s, were confirmed; we have no latency for them.

### Eight cores, at higher loads

| case | whole run | worst 5 s |
|---|---|---|
| 250,000 a second, while the leader and then a region fail and return | 229/414, 245/548 | 287/520, 283/746 |
| 250,000 a second, while one member is away for 20 s and returns | 219/359 | 236/594 |
| 500,000 a second, while the leader and then a region fail and return | **1,891**/**∞**, **1,895**/**∞**, **2,134**/**∞** | **2,474**/**∞**, **2,556**/**∞**, **2,687**/**∞** |
| a burst of 300,000 on top of 40,000 a second | **569**/**1,759**, **532**/**1,505**, **556**/**1,621** | **729**/**1,761**, **651**/**1,516**, **668**/**1,630** |
| 40,000 a second for 745 s with the ledger stalled, and four members restarted with 29 million unsettled | 144/192 | 165/338 |

Of 500,000 a second, the committee refused 22%, 19%, 22%. Of a million a second with no fault, it refused 54%.

### The method

- **Traffic.** [The default traffic](../docs/benchmarking.md#default-traffic), open-loop, with early certificates. Every signature is checked, and every disk is synced.
  The flood is `tools/overload jump`. The run of 745 s has payloads of half the size, as the ledger's disk was too small for more.
- **Settlement.** The ledger closes a round every 2 s, or every 10 s in the long run. Members' retention is 5 s, and transactions live for a minute. In every run above, all that was confirmed settled at its position.
- **Machines.** They are virtual. Their hosts took a few percent of most members' time, and up to 61% of one's.
- **Network.** Four regions, with the round trips of [the `continent` topology](../docs/benchmarking.md#topology). Between machines, traffic goes through tunnels that use their cores.
- **Length.** 10 s with all up or ten down, 6 s for a burst, 90 s under attack, 45 s at 500,000 a second or with a member away, and otherwise 13 to 30 s.
- **Faults.** Those in mid-run last from 6 to 11 s, and the leader is among the ten. At the higher rates the leader is dead from 6 to 9 s, and region 1 from 14 to 19 s.

[The raw reports](3141/0.2.0) have more, and [the journal](1180-the-release-on-separate-machines.md) says which are incomplete, lists the runs that gave none, and compares earlier versions. Figures drift between sittings, so compare only within a table.

To repeat a run, follow [the benchmarking guide](../docs/benchmarking.md#on-many-machines). `tools/one-heavy-account.py` prints the trace
in which one account sends nine tenths of the load, and `tools/plot-reports.py` plots reports.

### Known limits

- **With ten down, a quorum needs every survivor**, so one slow machine delays everyone, and sets the highest rate.
- **The table's misses just after restarts** are from before [their fix](1924-bug-members-that-rejoin-kept-the-quorum-waiting.md), which only the simulator has measured.
- **A flood or a large burst can break it too.** The tables are from before members [shed such backlogs](../docs/flow-control.md#admission), and part of that is still [a known issue](../docs/known-issues.md#overload-and-strangers).
- **Repeats that are scattered over many old batches are slow at first.** Their client verifies a certificate for each batch, which takes about a millisecond. Only the Rust SDK remembers those of a whole lifetime.
- **At 500,000 a second, settlement and followers fall behind** the log.
- **We miss these targets:** 115/150 with all up, 160/220 with ten down, a p99 of 400 ms through most failures, 250/500 beside a flood, 250/1,000 under attack, 600,000 a second through failures, a million without, and 10 µs of CPU at 40,000 a second.
- **A hundred members** missed their target of 170/250 [on an earlier commit](870-the-pipeline-on-31-machines.md#a-sixth-sitting).
- **A whole committee on one 32-core machine** queues for its cores, so it does not predict a real one. [An earlier commit](725-one-table-for-one-commit.md#known-limits) confirmed about 100,000 a second if the processor has AVX-512 IFMA, and about 70,000 if not.

[The threat model](../docs/threat-model.md#what-each-attack-costs) covers latency under attack, and [flow control](../docs/flow-control.md) under overload.

## On Ethereum

The target is a latency within 5% of that with the stand-in. The medians of three runs each, taken alternately, are 2.9% higher at p50 and 1.8% at p99, which is less than the runs differ.

| `--ledger` | first run | second | third |
|---|---|---|---|
| `stand-in` | 59.4/90.4 | 55.2/83.8 | 55.5/84.9 |
| `ethereum` | 57.1/86.4 | 55.1/85.1 | 58.1/87.7 |

That is `larkspur bench --members 10 --rate 40000 --seconds 20 --round-seconds 4` at `b206d305`, on loopback with a local chain, on 32 cores of an AMD EPYC without IFMA. [The reports](3141/ethereum.txt) have more.

## The other parts

These were last measured before `df182bc1`. Each link leads to the runs, with their commit, method and raw reports.

### Many connections

One member [served 10,000 quiet connections](725-one-table-for-one-commit.md#many-connections) beside 100 busy ones, on under half a core.
Beyond its limit it answers `overloaded`.

### The SDKs

The target for one process is 20,000 verified transactions a second. In [the runs](725-one-table-for-one-commit.md#the-sdks), TypeScript met it except when it sent one at a time.
Python met it for transactions that were signed beforehand, and mostly missed it when it signed or checked signatures itself: it is limited by Ed25519 on the interpreter's one thread.
One wallet [pays over 5,000 orders a second](2502-five-thousand-orders-a-second.md) in either language.
The journal also has [each call through each interface](1043-time-each-call-through-each-interface.md), and [how soon feeds leave a frozen member](1040-a-feed-tries-a-rival-beside-its-source.md#the-numbers).

### A follower and an application

At 40,000 a second, a follower [fed 1,000 readers of headers](725-one-table-for-one-commit.md#a-follower-and-an-application) with 1.1 cores, and the payments application gave its result about 30 ms after the pre-confirmation.
Those runs were too short to reach the follower's pruning, or a database with hours of results.

### Look-ups, and finding a sender's entries

These are newer than the rest of this section. On three shared cores, a node [answered 7,000 to 28,000 look-ups a second](2520-a-look-up-reads-only-its-entry.md#the-numbers), and a follower
[gave one sender's 100,000 entries in about 5 s](2521-an-index-of-senders-by-segments.md#the-numbers), verified. Offered twice its capacity, it [answers 76 to 86% of that capacity](2722-look-ups-get-their-threads-past-a-busy-network.md#the-numbers), and the rest wait.
A proof of a position that it has only in an archive takes about 4 ms of CPU, with batches of 2,000.

### Distant readers

[The runs](725-one-table-for-one-commit.md#distant-readers) model a round trip of 80 ms, and a TCP window of 2 MiB. We have not measured this on real machines.

- **With default buffers, no reader exceeds 16 windows a round trip**, which is 400 MB/s. Raising the server's `net.ipv4.tcp_wmem` lifts that.
- **A member catches up from the ledger over four connections,** which carry about 100 MB/s. That is less than the log grows at 400,000 a second. [Posting is shared out](../docs/spec/ledger.md#who-posts) among all members.
- **The Python and TypeScript SDKs read over one connection.**

### Ports under attack

One address that attacked each endpoint in turn [raised a light client's p99](725-one-table-for-one-commit.md#ports-under-attack) by at most 40 ms, in one run on an idle machine.
