# 1563. Bug: one IPv6 site could deny forcing

**Found by** a review. One /48 has 65,536 addresses as we count them. 1,500 emptied the large reserve, and 2,000 held all connections.

**Cause.** Shares went by /64 alone.

**Fix.** In every pool of every server, the /48 that holds most gives way first. At the ledger, a /48 gets four addresses' worth of the second half of each reserve. A provider, which is a /32 or an IPv4 /16, gets three quarters of a reserve.
Counting a /48 as one address would have been simpler, but the phones of one network share one, and would be limited with no attack.

**Tests.** `the_addresses_of_one_ipv6_site_keep_nobody_out`, `a_hundred_ipv6_sites_keep_no_other_sender_out` and `the_addresses_of_one_provider_keep_no_other_sender_out`.

**Cost.** One more map in each change of a lease. It was not measured.

**What stays open.** By the rule, some 200 sites of two providers, or 1,500 IPv4 addresses, still keep out a large transaction. Keys are free, so the ledger can tell senders apart only by address, and enough addresses look like an honest rush. That takes a fee or a credential.
For the same reason senders behind one address share its limit: whatever they get, one attacker gets.

## Two verdicts

- **Without an archive the ledger keeps everything, and it always keeps forced transactions.** No promise bounds that disk. It refuses posts before it is full, and the manual gives the rates.
- **A token can be replayed for five minutes.** That takes reading a member's calls, which TLS prevents, and whoever is on that path can drop them anyway. A token cannot vouch (G22g). Whether strangers can slow settlement through the processor is still unmeasured.
