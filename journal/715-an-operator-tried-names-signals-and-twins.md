# 715: An operator tried names, signals and twins

Someone who had not written [641](641-names-and-logs-get-threads-of-their-own.md) or [642](642-reloading-and-a-key-that-runs-twice.md) tested them from the guides, in network and mount namespaces with name servers of their own.

**Names.** `larkspur status` dialled a name under 44 settings of `resolv.conf`, `hosts` and the servers, once each, with `df182bc1` beside it. These had worked and now failed. Members dial with the same code, so each could have cut a member off at its upgrade.

| setting | cause | now |
|---|---|---|
| A name with an underscore, in DNS or in `hosts` | The library's strict parser | fixed |
| Any listed server refuses the query, or knows the name without an address | The fastest answer ended the look-up. Only "no such name" and SERVFAIL did not. | fixed |
| A faster second server has another address for the name | The fastest answer won. | fixed, if the first answers within 200 ms |
| Search domains, and a dead second server | Its timeout was waited for at each domain. | fixed |
| A comment in Latin-1 in `hosts` | The whole file was dropped in silence. | fixed |
| No server in `resolv.conf`; the address `127.1` | The C library has defaults for these. | an error, and a step in the changelog |
| `options timeout:0`; a search domain like `a..b` | The C library forgives them. | an error, left as it is |

One resolver that asks all servers at once has no option for the second, third or fourth row. So each server gets its own, and they start 200 ms apart, in the file's order. A dead first server now costs a look-up 200 ms, where it cost nothing.
We did not build the alternative of pooling all answers, as it would dial the public address of a private name in turn.

These held: search domains and `ndots`, a final dot, SERVFAIL, a closed or silent server, an IPv6 server, unknown options, a dead first address, CRLF in `hosts`, and `localhost` with no server or no entry.
`status` fails in both versions if the only server takes 3 s, or drops queries for IPv6 addresses.

**Under load, with the fix.** Four members dialled short names with underscores, through a refusing, a good and a silent server. At 500 transactions a second for 25 s, two members and the ledger got ten SIGHUPs a second, for 2 s with a broken file.
The last member was killed and its name silenced. It came back at another address, and had all its links in 1.7 s. All 12,500 transactions were confirmed and settled, `check` found every promise kept, and no alarm was raised.

**Readers that leave.** `half_close` costs more than 642 expected. Of 200 HTTP/1 readers that opened the ledger's feed and left, one after another, 72 were refused, and the places were still held 35 s later. `df182bc1` refused none.
A member's feed refused 136, and was free after half a second. Submissions whose senders had left were held for 10 s. This is a known issue. A fix must read the socket beside `hyper`, and end only a feed when its input ends.

**Twins.** A second copy of member 0, 1 or 2 raised the alarm at every higher member within 6 s, and the committee went on confirming. A copy of member 3 raised none, as the runbook says.

**Signals and errors.** A removed issuer's token was refused half a second after SIGHUP, and accepted again when it was put back. Removing the last issuer is refused, and logged. A failed start printed its error in 30 of 30 runs.
SIGHUP killed a member up to 30 ms after its start, on a busy machine, and no longer at 100 ms. The guide now says so. Every unit and guide gives the ledger `--mirror`, and without it the ledger refuses and creates nothing.

**Not tried:** nginx, a missing `resolv.conf`, and false alarms from a Byzantine member.
