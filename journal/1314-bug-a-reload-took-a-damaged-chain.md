# 1314. Bug: a reload took a damaged certificate chain

**Seen.** An independent tester dropped one line from a chain's second certificate, and sent SIGHUP. The member took it and stayed ready, and no client could connect.

**Cause.** The TLS library parses only the server's own certificate. Clients parse all of them.

**Fix.** Every certificate is parsed when the file is read, at a start too, in the one function that all kinds of node use. A file with no certificate now gets a message that names the likely causes.

A second tester then dropped the BEGIN line, which makes the PEM reader pass over the whole certificate. So the END lines are counted too, and the test drops each line in turn.

**Cost.** None. Damage that leaves a certificate well formed is still not noticed.

**Test.** `a_reload_refuses_a_chain_whose_second_certificate_has_lost_a_line`, which was first an expected failure.
