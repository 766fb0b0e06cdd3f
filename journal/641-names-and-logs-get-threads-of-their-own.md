# 641: Names and logs get threads of their own

**How it showed.** A tester killed one member of four together with its name servers. The others redialled it every 400 ms at most, twice each time, and each attempt left a `getaddrinfo` that no timeout
can cancel in the pool of four threads that also checks signatures. The same kind had three more cases.

| one run each, four members on loopback | `df182bc1` | now |
|---|---|---|
| One member down, and its name servers silent: submissions without a confirmation in 2 s | 30 of 30 | 0 of 47 |
| The first of two name servers is dead: links of a restarted member | 0 of 3 | 3 of 3 |
| The same: `larkspur submit` | fails | under a second |
| The reader of stderr stops | The member and the ledger freeze, and `/livez` says 200. | They go on, and stop on SIGTERM. |
| Node, with one silent name: the program's own longest look-up | not run again | 26 ms |

**Names in Rust.** These were reasoned, and only the last was built.

- *A larger pool* only takes longer to fill.
- *`getaddrinfo` on one thread for each name* needs no library, and keeps `nsswitch.conf`. But it asks the second name server only after 5 s, which is beyond the deadline of commands that make one call.
- *`hickory-resolver` on one thread* asks all servers at once. It costs `nsswitch.conf`, so mDNS names no longer resolve.

A look-up belongs to its name and not to its caller, so a late answer is not thrown away, and the last good one is kept. Three of the library's defaults would have hurt. It reads the system's files once, so we build a resolver
for each look-up, at most once a second. It asks DNS for the other family of a name in `/etc/hosts`, so we read that file first. And it believes the first "no such name", which may come from a public server listed beside a private one.

Addresses are raced as in RFC 8305, but only as far as TCP: two finished handshakes with one peer would replace each other. Each attempt begins at another address, in case one accepts connections and is no use.

**Names in Node.** `dns.Resolver` takes no thread, but knows neither the hosts file nor search domains. So the SDK reads the file, asks DNS, and gives the system only names that DNS has denied, one at a time.
Sharing one `dns.lookup` for each name was not enough: two silent names would take both threads. A name server that denies one query and ignores the next can still take one thread, and delay other short names.

**Logs.** A node writes through `tracing-appender`, with a queue of 8,192 lines. Its last error goes the same way, or a member with a failed disk could hang while it reported that. Other commands still wait for their reader.
The costs: dropped lines are not counted, an abort loses the lines in the queue, and a panic's own message is still written directly.

`LARKSPUR_LOG=warning` was taken for a module's name, which turned off all else. Every part must now end in a level.
