# 174. One header for early certificates, epochs and Ethereum

## The problem

Three planned features each change what members sign. Each change invalidates every pre-confirmation, the vectors and four verifiers, so we
wanted one change. A pre-confirmation must also stay under 1 KiB while blocks grow. It has 116 bytes beside its header and its path, and the
path has 32 bytes for each level of the tree: 16 levels for 65,536 transactions, 17 once a round's forced ones are added, and 18 for the most
that a header may claim.

## The options

| header | bytes | at 65,536 | at the most slots |
|---|---|---|---|
| Version 1 | 253 | 881 | 945 |
| **With `view`, `opened_by` and `next`** | **325** | **953** | **1,017** |
| Also a hash of the TC that opened the view | 357 | 985 | 1,049 |
| Also the parent's view | 365 | 993 | 1,057 |
| Also the committee's own fingerprint | 397 | 1,025 | 1,089 |

These are sums, except the chosen row's last, which `a_preconfirmation_from_the_largest_batch_fits_in_a_kibibyte` checks. We did not build the others.

We chose the second row, because then every pre-confirmation without a voucher fits, whatever the limit on a block becomes. What it leaves out is bound in other ways:

- **The TC is the first field of the checkpoint**, which the header already hashes. The ledger checks that hash, so whatever settles can be opened.
  No decoder of batches and no record on disk had to change.
- **The parent's view** comes from the parent header, which evidence carries and `parent` binds.
- **The committee** is named by `network` and `epoch`. After the first epoch `opened_by` also binds it, as the header that it names has the fingerprint in `next`.

The byte after the header was a flag for the voucher. It is now the certificate's kind, and an unknown value is an error of version, so a
later kind needs no new header. An early share signs a hash of the header's digest under a tag of its own. Both messages have 32 bytes,
so there is one ciphersuite and one code path.

## Why epochs need no further change

- An epoch's last header has the next fingerprint in `next`, and its final certificate is the link that a client follows.
- Every header of the next epoch has that header's digest in `opened_by`. So a header at any height shows which closing header it extends,
  which evidence across epochs needs. After a disaster there is no closing header, and `opened_by` can be the digest of the operators' record under another tag.
- Cold keys, a protocol version and a chain's address go in the committee file. The header holds only its fingerprint.
- Timeouts already sign their epoch, and an opening needs no parent if `parent` is `opened_by`.

Epochs will add *rules*: how `follows` crosses a boundary, and that nothing follows a closing header in its epoch. Today's verifiers accept any value in the two
fields, so they will reject no header for its sake.

## Why Ethereum needs no further change

- Every field is at a fixed offset, so a contract slices calldata. One call of the SHA-256 precompile gives the digest, which is the message of a final certificate, as it was
  when a prototype verified one in 179,196 gas. The header's 72 more bytes add about 1,200 gas of calldata, at 16 a byte.
- The contract takes final certificates only, and tells the kind from one byte.
- A contract must check that a segment's first batch has the signatures that were forced, and cannot be shown up to 1 MiB of them. So `signatures` now begins with
  a running hash of the forced slots' signatures, which it can keep in one word. For a batch with only forced slots that is the whole input. Other slots cost what they did.
- `inbox` is just a digest, so Ethereum may define a round's digest in its own way.

One thing will cost more than we would like. Evidence with a TC needs an Ed25519 check for each timeout, at about 210,000 gas each in that prototype: 4.4 million with 31 members.
A BLS signature in each timeout would be cheaper there, and slower in every change of leader. Evidence is rare, so we left it.

## What does not fit

A vouched pre-confirmation has two headers and two paths, and passes 1 KiB with all but the smallest batches. It did so before for any large batch. So making
final certificates sparse would break the limit for clients that ask for them.

## What we got wrong

The ledger had the header's length as a literal, and panicked on the first post. The compiler could not see that, and the follower's tests did. It is now `Header::BYTES`.
