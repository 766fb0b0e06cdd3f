# 1659. Bug: padding froze or held a feed

**Seen.** An independent tester had one source send a TypeScript feed lines of 22 MiB of nested JSON. The first batch took 33 s, with 3.3 GB in use. A review had also noted that trials between sources go by raw bytes.
We reproduced that in TypeScript and Rust: a source that sends junk quickly kept a feed from a rival whose batch was too large for one trial.

**Cause.** Only a line's length was bounded. And bytes counted as progress without end.

**Fix.** TypeScript counts the marks that begin a value before it parses any answer, and refuses more than 100,000. It leaves a source that sends 64 KiB of other lines between two batches.
In Rust, a source that has sent more without a batch than a batch can take loses its trial, and never again wins one by bytes. Python already counted only the parts of a batch.
TypeScript's feed also no longer counts a retired member's `pruned` toward f+1.

**Cost.** Three searches of each line. A source can still send one false batch of the largest size before it is left.

**Tests.** Two in `feed.test.js`, and `a_source_cannot_hold_the_feed_by_padding_its_connection`.
