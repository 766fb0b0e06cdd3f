# 1657. Bug: a busy stream with a short lifetime broke

**Seen.** Known since entry 685. An independent tester's stream, with a lifetime of 1 s at 200 a second, broke within a second on a healthy network.

**Cause.** A transaction's deadline is its predecessor's expiry, rounded down to a whole second. With so short a lifetime the stream then named none, and waited for each confirmation in turn.

**Fix.** In all three SDKs, a stream with a lifetime under 2 s that signs again within 100 ms moves the expiry up to a whole second, where the next transaction needs that.
Refusing such lifetimes was rejected, as it would break slow streams that work. Those keep their exact expiry.

**Cost.** Such a transaction may expire later than was asked: by up to 0.6 s with a lifetime of 1 s, and about a second at most.

**Tests.** `a_busy_stream_holds_nothing_back_with_a_shorter_lifetime`, first an expected failure, and its like in `test_pauses.py` and `ordered.test.js`.
