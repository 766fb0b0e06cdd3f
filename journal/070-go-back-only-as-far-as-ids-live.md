# 070: An empty disk goes back only as far as ids really live

## The problem

On 31 machines a wiped member took 35 to 128 s to vote again, and the audit failed
([050](050-audit-from-the-documents-alone.md)). It needs every id that may not be forgotten yet. It
could not know which batches held one, so it went back the greatest lifetime: five minutes, or 12
million transactions. The audit's transactions live 20 s. So over nine tenths of what it fetched was
of no use, and as its peers had pruned that part, all of it came from the ledger.

On one machine it took 30 s. `perf` on the member, which used 1.7 of its two cores:

| work | share |
|---|---|
| certificates, in the core | 26% |
| the same certificates, in the ledger's client | 24% |
| SHA-256 | 15% |
| the index of ids | 8% |

Each request to the ledger also opened an endless feed, took 16 batches and hung up. Whatever was
in the stream's window of 8 MiB was sent in vain, and all requests shared one connection. We read
that in the code. Our proxy delays bytes but not acknowledgements, so we could not measure it.

## The options

Only the last was built.

- **Fetch faster.** With no certificate checked at all, half the work would be left.
- **Fetch ids alone**, 40 bytes each. That is still 480 MB and 12 million claims. The store keeps
  only part of each id, so a server would read and hash every batch. And the newcomer could not
  answer a resend with its pre-confirmation, which the API promises.
- **Check one certificate for many batches.** The others would be stored unchecked and served to
  clients, unless each were replaced by a voucher. It saves a third of the work that is now left.
- **Say in the log where the live ids begin.**

## The choice

The carry has one more number: the latest expiry in all earlier batches. It only rises, so the same
bisection finds the start (R4). What the newcomer then needs is what its peers may not prune, so it
comes from many of them at once. Members derive the number, and check it in any batch that they take
from others (C5).

The old margin hid a hole. The start is chosen by the round of one certified batch. After a restart
the member might be shown only a lower certificate, and derive the batches in between, with an older
round and too few ids. It now keeps that batch's height with its promises, and derives nothing up
to it. We found this by reasoning.

Smaller changes, not measured one by one:

- The ledger has a call, `Read`, that ends. Members spread it over four connections, and only the
  core checks the certificates.
- Peers that are catching up themselves are not asked first. The ledger is asked after one failure.

## Figures

Seconds from a member's start until it takes transactions, at 40,000 a second. Seven members, each
held to two cores by a `--binary` that calls `taskset`. Two are hit at once, so all other five are
needed. One is 70 ms from the ledger.

    larkspur bench --members 7 --topology continent --round-seconds 5 --set retention_seconds=5 \
        --binary pin --faults wipes.csv --trace sixteen-bytes.csv [--max-lifetime-ms 40000]

Transactions live 60 s, or 20 s with the last option. These are single runs, on a machine that other
work kept at a load of 60 to 110 where the table says "busy".

| build | payload | lifetime | machine | wiped at | seconds |
|---|---|---|---|---|---|
| before | 16 | 60 s | busy | 320 s | 30.4, 30.6 |
| after | 16 | 60 s | busy | 320 s | 12.7, 14.1 |
| after | 16 | 20 s | busy | 35 s, 48 s | 2.5 to 4.0 |
| after | 16 | 20 s | quiet | 35 s, 48 s | 2.5 to 2.9 |
| after | 256 | 60 s | quieter | 70 s, 85 s | 10.0 to 14.1 |
| after, ten of 31 members, not held to cores | 16 | 20 s | busy | 32 s | 5.1 to 5.9 |

Under the audit's own recorders, with seven members and no delays, a wipe took 1.8 and 2.2 s and a
rollback 1.3 and 1.8 s. No check failed. On 31 machines, when
[the audit](050-audit-from-the-documents-alone.md#what-the-repeat-showed) was repeated, 48 wipes took 3.7 to 10.1 s.

In the second run, a member that had been paused or cut off for a minute took 12 to 13 s from the
first sign of it in its log. After 20 s down the two took 7.4 and 8.6 s, and after half a second down
1.1 and 1.3 s.

The others' p50 rose from about 163 ms to at most 186 in the quiet run, and to 219 with 256 bytes.
On the busy machine it rose past P3, to 485 ms with 31 members and to about 900 with seven. In one
run of seven, with a first version, the committee stalled twice for about 3 s, and one member was
not back after 20 s. There the newcomers shared a disk, a proxy and cores with everything else. We
have not shown that this is the whole reason.

## What is left

- **One transaction that lives five minutes brings the old distance back**, for those five minutes.
  It now comes from peers, as it keeps them from pruning too. We did not measure that.
- **The newcomer also fetches all that is not settled**, and all ids since the last round closed. With
  rounds of 12 minutes at peak that is up to 12 GB, so it takes minutes.
- The search may probe a batch that peers have pruned, and then needs the ledger.

## What the checks showed

The model needed two rules only for the old R4: S3's bound on expiries, and G11's on a round's close.
Nothing broke without them any more. It now checks what they still give, which is P5's upper bound.

The simulator finds the fork that comes of starting by log time (`plant-bugs start-by-log-time`).
It also checks that nobody derives a batch while lacking ids. None of 40,000 seeds reaches the restart that
the kept height is for. A story in `crates/sim/tests/catching_up.rs` does: without the kept height, 12
of its 20 runs derive such a batch.

A later reading found an older fault. A peer that had left a request unanswered was asked again only
when nobody else was left. A liar that promptly says "I have none" is always left. In a story of that
file, a member waited 14 s for the ledger's next round while two honest peers had all that it needed.
Peers are now asked again as soon as no more than f are left. That alone left a tail of up to 3.1 s over
100 seeds, as the liar could be drawn again and again for one run. Now whoever has declined a run is
asked for it again only after all the others, and the longest is 1.0 s.
