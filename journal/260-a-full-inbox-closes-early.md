# A few addresses could deny forcing, and so could an honest rush

**How it showed.** The review of settlement found it. 8 addresses kept out the largest transaction, and 345 a payment, round after round. Of 20,000 honest senders, 3,616 were refused.

**Cause.** There was one inbox in a round's time, and an inbox must fit in one batch.

**Fix.** G10. A full inbox closes an early round, which settles no batch. No format changes, as a round could already close without settling (G17). What is bounded is now each address: beyond the one inbox
that is open to all, two reserves serve only addresses that hold little. There are two so that large transactions cannot use up the room for payments.

Real processes, four members, rounds of a minute: 1,000 addresses took all that they could, and then the committee was killed. 100,000 senders with an address each were all accepted, in the 55 s that it took to send them, and
the last was final 40 s later. The committee came back, and a sample of 200 had settled in their slots. During the flood no view failed, and p99 rose from 39 to 62 ms.

**What it meets.**

- An early round takes its time from the same clock (G25), is written to both directories, and waits for witnesses after a start, as any round does. The expiry is judged again after the close, or a transaction could be proved dead and then forced.
- After a restart the next round is timed from the last that was not full, so that an early one cannot put off settlement. Readiness and posters' turns also ignore early rounds.
- None closes on a disk that is nearly full, where strangers could otherwise use up the last 512 MiB in three rounds.
- A look-up of an expired id searched every round of one lifetime. The ledger now keeps hashes of the ids in the rounds that it has searched: 141 ms for the first look-up above, and 18 ms for the next.

**Not chosen.** A queue with a close every second lets twelve addresses write 1 TB a day. One reserve of 128 MiB gives way to 2,000 addresses even for payments.

**Cost.** Strangers can make the ledger write, and members absorb, 168 MiB in a round's time, where it was 6. That takes about 70,000 addresses, and 1,000 get 69 MiB. Rounds' numbers no longer measure time.

**What is left.** 1,541 addresses keep out a transaction of over 1 KiB, and 67,944 a payment. Senders behind one address share its limit. Only fees would end either.

**Tests.** `rush.rs`, and those of `inbox_shares.rs`.
