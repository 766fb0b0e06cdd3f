# 2393. More entries in the log than confirmations

**The problem.** Under `bench --members 7 --rate 700000`, `log_entries` exceeded `confirmed` by 507 and by 1,490, with every member honest and no outcome unknown.
That looked like transactions that were refused as `overloaded` and sequenced all the same.

**A wrong guess.** We first suspected the Rust SDK: a hedged copy that is still open when the submission is refused. By reading, it cannot be.
`Pending::given_up` says unknown while any member holds a copy, or if a link closed after one was sent.

**The cause.** The default traffic sends one transaction in 200 a second time, as a `resubmit` row. `confirmed` counts only `submit` rows.
Under overload the first submission is often refused, and the second confirmed. Each got a true answer, and the client that holds both has its proof.

We grouped the rows of each history by id, with the binary of `4e01fe61` on three cores and `--topology loopback`:

| members, offered a second | `log_entries` less `confirmed` | ids whose `submit` was refused and whose `resubmit` was confirmed | ids with only refusals |
|---|---|---|---|
| 4, 400,000 for 3 s | 326 | 326 | 1,009,119 |
| 7, 700,000 for 2 s | 491 | 491 | 1,197,554 |
| the same again | 444 | 444 | 1,275,369 |

The ids that some row had confirmed were exactly as many as the log's entries. So none of 3.5 million that had only refusals was sequenced.

**What changed.** No code. The page on benchmarking says what `log_entries` counts. The two first runs' histories were not kept, so they were not counted again.
