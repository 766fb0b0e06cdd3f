# 3356. Bug: a search gave a part as the whole

**Found by** independent testers, in three ways.

| it showed as | cause |
|---|---|
| A follower that was cut off gave 3 of 10 payments, and `is_last`. | The end of its own log ended the search, however old that was. |
| A follower with `--skip-history` gave an empty page that led past all history. | Its first batch was published and not yet stored, and that case returned before the check for `pruned`. |
| A follower of another network gave an empty report. | An empty page proved nothing at all. |

**Fix.** A page is the last only if the log reaches `until_ms`, or the time of the request. The follower waits up to 2.5 s for that, and otherwise says `catching_up`, so old clients are safe too, and turn to another. It also says that until it has stored a batch.
Each page has the follower's newest certified header. All three SDKs verify it, check that it reaches as far as the page claims, and refuse a last page that stops short of a past span. `reconcile` prints how far it searched. `follow --sender` goes on with a feed if the pages fail in this way.

| option | verdict |
|---|---|
| Refuse unless `/readyz` is ready | A ready follower may lack the last 2.5 s, and so a payment that its caller has just made. |
| Give what it has as a page that is not the last | A follower that is always a little behind would never end the search, nor lose it to another. |
| Wait before every page | Each page of a long search would take up to a second on an idle network. |
| **Read the page, and only if it would be the last, wait and read it again** | Chosen. |

A follower of the settled log is always rounds behind the clock. For a span that has not ended it asks the ledger for the settled height, at most once a second for all searches together. [That exception was a bug](3372-bug-a-settled-only-follower-gave-a-part-as-the-whole.md), and is gone.

**Tests.** The module `short_searches`, and `a_client_takes_a_last_page_only_if_a_header_shows_that_it_covers_the_span` with its twins in Python and TypeScript. The older tests of pages searched a log of 1970 with no end to the span, and expected the short answer. They now end the span with the log.

**Cost.** A search up to the present waits for the next batch, which takes up to a second on an idle network, and reads its last page twice. Each page has one more certificate. A new client refuses the last page of a follower of 0.3.0, so upgrade followers first.
