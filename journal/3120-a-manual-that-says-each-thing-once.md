# 3120. A manual for users that says each thing once

**The problem.** `docs/start` and `docs/integrate` had 21,000 words, and no page to read first. The rules for retrying stood on seven pages, and the three SDK guides each explained streams, feeds, certificates and settlement again.
An adopter found HPACK accounting in the API guide, and could not find how to turn saved bytes back into a transaction.

**The options.** We could shorten each page where it stood, but that keeps the repetition, and earlier cuts of that kind gave sentences that only their author could read.
We could put the three languages on one page, but a reader wants one language, and the tests run each guide as one program. We chose one page of concepts, with guides that show only calls.

| page | words at `d1dbb5d0` | now |
|---|---|---|
| Concepts | | 1,220 |
| The API | 5,450 | 920 |
| TypeScript, Python and Rust | 5,900 | 2,880 |
| The command line and the explorer | 2,540 | 1,040 |
| Writing an application | 2,130 | 1,120 |
| Paying, reconciling, and changes of committee | 3,270 | 1,650 |
| Error codes, which are generated | 1,680 | 1,680 |
| All, by `wc -w` | 20,960 | 10,510 |

**Where things went.** About 2,650 of the 10,450 words were moved and not cut, because they are rules that promises cite, or that the author of another SDK needs:

- A server's exact answers and its table of limits are in [serving clients](../docs/spec/serving.md).
- How streams and feeds fail over, and how clients learn of a new committee, are in [how the SDKs choose servers](../docs/spec/submitting.md).
- The fields of an auditor's receipt are with [the other formats](../docs/spec/formats.md#a-receipt-for-an-auditor).

Tables of options and flags are gone, as the SDKs' doc comments and `--help` have them. So is whatever a command's own error message explains.

**What we got wrong.** We checked the first draft against the old pages' warnings, and still lost two that stop a double payment: that an order's step is one of its fields, and that a service which derives orders from ids must choose its key by the id's time. A second reader found both by comparing with the old pages.

Following the Python guide by hand found a fault that the old one had too. Its pool of signers broke in a program with no `__main__` guard. The guide's test missed that, as it does not run the blocks from a file.
