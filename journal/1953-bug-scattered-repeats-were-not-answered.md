# 1953. Repeats that were scattered over old batches got no answer

**Found by** a run on 31 machines ([1180](1180-the-release-on-separate-machines.md)). We reproduced it with four members on four cores: 2,000 transactions a second for 50 s, and then 100,000 repeats in 5 s, drawn at random.
Tens of thousands had no answer after 29 s, so `bench` said that P4 was broken.

**Cause.** The Rust SDK remembered 512 certificates, which is 16 s of the log. It checked any other again for each repeat, at a millisecond each, and one at a time.

**Fix.** It remembers both kinds for a default lifetime, which is 19,200. They are in buckets by height, as the list was searched for each answer and copied for each check. The same trace now keeps every promise, in a development build.

**Test.** `a_verifier_remembers_the_certificates_of_a_minute`. Without the fix, 1,363 of 1,875 were forgotten.

**Cost.** Up to about 10 MB for each client, by the size of a certificate.

**Not done.** The Python and TypeScript SDKs remember 4,096 and 1,024, by all their bytes, so they check each member's certificate of a batch anyway. We did not measure them.
