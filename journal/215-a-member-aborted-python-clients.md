# One member aborted a Python client, or filled its memory

**How it showed.** A GOAWAY with error code 13 aborted the process under grpcio 1.84 to 1.86. Under 1.81 and older, a compressed
message of 1 MB took 1.6 GiB. Under 1.70, an unknown `grpc-status` also raised `KeyError`.

**Cause.** All three are in grpcio, where the SDK cannot catch the first two. It allowed any version from 1.70.

**Fix.** It requires `grpcio>=1.82.3,<1.84`. Raise the bound once a later release passes the tests.

**Cost.** A program that needs another grpcio cannot share an environment with the SDK.

**Tests.** `sdk/python/tests/test_transport.py` sends every HTTP/2 error code, odd statuses and a compression bomb. It fails under 1.70.0 and 1.86.1.
