# 455: Two limits and a lead, left as they are

**A surplus connection in HTTP/2** ([387](387-answer-a-connection-that-cannot-wait.md)). A GOAWAY that says `overloaded` would pass the known issue's test. We did not build it: our SDKs would still report `unreachable`,
and a connection that has not finished its TLS handshake can be told nothing.

**Memory for many connections** ([386](386-charge-a-connections-first-input.md)). Half the limit would probably give a margin under 2 GiB, but not a bound, and honest clients would lose connections sooner. We did not measure it, and the documents keep 4 GiB.

**`Token::new("")` in the Rust SDK, and then a renewal.** A reader of the code suspected that the stream stays anonymous. Against real members, submissions were refused as `token_invalid` until the renewal, and the first one after it was confirmed.
