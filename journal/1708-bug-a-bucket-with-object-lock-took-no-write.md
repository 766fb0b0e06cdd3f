# 1708. A bucket with Object Lock took no write

**Found by** an independent tester. A proxy applied Amazon's rule that each upload needs a checksum.

**Cause.** None was sent.

**Fix.** Uploads have a CRC-64/NVME. The library's other choice, SHA-256, would hash 64 MiB on the runtime's thread.

**Test.** `a_bucket_with_object_lock_takes_writes`. It was not run on Amazon.

**Cost.** One more pass over each upload. A server that refuses that header takes no write.
