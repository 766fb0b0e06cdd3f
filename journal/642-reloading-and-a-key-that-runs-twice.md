# 642: Reloading, and a key that runs twice

**The problem.** A tester tried faults that the users of other systems report. SIGHUP killed every node. A certificate that had expired years ago showed nowhere. Two copies of one member took turns to vote, and nobody warned.

**Reloading.** SIGHUP reloads what changes on someone else's schedule: a peer's address, the certificate and the issuers. A reload is checked whole before any of it is used, as a renewer may signal between its two files.
Open streams check their tokens again, or a stolen issuer's key would stay good for a day. Turning tokens on is refused: an open stream would change from anonymous to named, and a stream keeps its order only as one client.

**An expired certificate** is logged, and `larkspur status` names the cause. Refusing to start was the other option. It would turn a fault of the client port into a lost vote, and a committee with one authority could lose all at once.

**A key that runs twice.** The upper half of a link's random number is now drawn once for each process, so the handshake's format is as it was. A process that has been replaced never calls again, but two live ones keep taking the link from each other.

- *An alarm when a link that is up is replaced* would fire at each restart after a power cut.
- *An alarm for two source addresses* would fire behind a NAT, and miss two copies on one machine.
- *An alarm at the first return of an earlier process* was our first rule. But a killed process's last call can be read late, and its successor then returns too. So it takes three returns in a row.

Only members that are dialled by the copies see them, so the last member's copy goes unseen. Covering that needs a field in the greeting, and a comparison among peers.

**The clock.** `After=time-sync.target` waits only if the time daemon's own wait service is enabled. Those differ by daemon, and systemd's waits for ever. `larkspur-clock.service` polls the kernel's flag for two minutes.
Its command is tested with a false `timedatectl`, and the unit has not been run under systemd.

**Smaller ones.** `hyper` drops a request whose sender has closed its half, unless `half_close` is set. The cost is that a client which has gone is noticed only at the next write. That cost was too high, and we took the setting out again: readers that had left kept their places in the ledger's quiet feed, which then refused 72 of 200 others (715). A fix must end a feed at the end of its input, and still answer a request that is bounded. nginx buffers a feed unless told `X-Accel-Buffering: no`.
Python and TypeScript noticed a forgotten connection after up to 40 s, against a deadline of 30, and now ping every 5 s, as Rust does. In Python we first set only `keepalive_timeout_ms`. That passed with dropped packets, and failed behind a proxy that acknowledges them, where `ping_timeout_ms` decides. Python's guide advised a process pool, whose fork breaks gRPC. It now shows `spawn`, for which a `Committee` had to become picklable.
