# 1952. A surplus connection was closed unanswered

**Found by** a review. Beyond 256 surplus connections the oldest was closed, with no answer if it used HTTP/2 or TLS, or if the server had begun to read it.

**Cause.** Only a raw, unused socket could be turned away. We also believed that a refusal in HTTP/2 needs a stream.

**Fix.** The socket of a connection that was never admitted writes the refusal when it is dropped, above TLS. In HTTP/2 that is a GOAWAY with a last stream of 0, the code REFUSED_STREAM, and `overloaded` as its debug data.
It covers requests that are still on their way, and tells any client that none was processed. gRPC libraries report it as `UNAVAILABLE`, so the SDKs say `unreachable`, and go to another member.

A connection that has not finished its TLS handshake cannot be told anything, and has sent no request. Nor can one that is not reading.

**Test.** `a_surplus_connection_in_http2_is_closed_unanswered_when_256_more_wait`, which was the expected failure. No test covers it with TLS.

**Cost.** One write that does not wait.
