# 551. `setup join` advised spending the permit after any error

**How it showed.** An independent tester followed the set-up on machines without trusted roots, and again with a URL like `http://::1:7200` in one entry. `join` failed for every operator, and advised `--empty-disk`.
Those who obeyed spent their permits, so the network had no founding disk and could never begin.

**Cause.** The advice for keys that have been used also covered a failure to make the client that asks the network. And set-up checked only the characters of a URL.

**Fix.** Only the two refusals advise an empty disk. A failure to ask advises fixing the cause and joining again. Every step of the set-up checks URLs with the client's own parser, and also requires a host, and a port that is a number.

**Tests.** `a_machine_without_trusted_roots_is_not_told_to_spend_its_permit` and `no_step_accepts_a_url_that_clients_cannot_use`.

**Cost.** `setup check` and `setup join` refuse a committee file with such a URL. The fingerprint does not cover URLs, so it can be corrected in place.

**Later.** A second independent tester found that set-up accepted any text in brackets, for which the Python SDK refuses the whole committee file. It must now be an IPv6 address, and the test has two such URLs.
