# Answer a connection that cannot even wait to be refused

**How it showed.** The review of known limits counted it against the promise that overload is refused explicitly. With 1,000 busy HTTP clients and a limit of 512, 736 connections were closed with no answer.

**Cause.** 256 surplus connections wait to be told `overloaded`. One more closed the oldest.

**Fix.** Without TLS, a surplus connection stays on the listener's thread until it has sent something. If it is pushed out before its first turn, it gets a fixed HTTP/1.1 answer, in one write that does not wait.

**Measured.** The same run on a far busier machine, with development builds: 43,658 connections got no answer before, and 87 after.

**What is left.** An answer in TLS needs a handshake, and one in HTTP/2 needs a stream that the client has opened. Both mean keeping the connection, and no bounded server can keep all. A GOAWAY needs no stream, but must follow SETTINGS,
which gRPC clients take for a good connection, so we expect that they would reconnect with no backoff. A connection that is pushed out after its first turn also gets nothing.

**Tests.** `a_surplus_connection_is_answered_in_http1_when_256_more_wait` is the old known issue, and a new one shows HTTP/2. `an_address_that_keeps_connecting_is_turned_away_without_the_clients_thread` had asserted that there is no answer, and now asserts this one.

**Cost.** A read and a write on the listener's thread for each connection that is pushed out, and a registration for each that is silent at first.

**What failed.** At first a connection that stayed silent for 3 s was answered too, which a test of the member caught. It has asked nothing, and is only closed, as before.
And at first only the listener's thread answered, which left 11,601 unanswered: the oldest connections are just those that wait for a turn on the network threads.
