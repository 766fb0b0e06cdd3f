# 1312. Bug: a small payload limit looked like a broken promise

**Seen.** An independent tester ran `bench` and `check` on a healthy network with a limit of 1,024 bytes. Both exited with 6, for transactions "falsely refused as oversized".

**Cause.** The load signed payloads of up to 4,096 bytes whatever the limit, and the checker took every such row for valid.

**Fix.** The signer cuts a valid row's payload to the limit, in generated traffic and in traces.

**Cost.** On such a network the mean payload is smaller than the trace says.

**Test.** `bench_passes_if_the_payload_limit_is_small`, which was first an expected failure.
