# 2480. Derive a header from manifests alone

## The problem

A member that lacks a payload cannot yet do anything with its block, though sequencing reads only the manifest (M1). The types said otherwise. A manifest could be made only from transactions, and had no decoder.
One predicate meant that a block could be derived, checked, stored and served. Deriving computed offsets in the block's body, and the index and the gateway took transactions to get at their ids.
Catching up from ids ([2482](2482-keep-batches-with-bare-parts.md)), and sending payloads to fewer members, both need these apart.

## What changed

- `Manifest` has its name, its member's signature and an encoding. Decoding refuses what no bundle could have. A size under 126 would otherwise have made deriving panic, at every member that took it.
- `Contents` takes a manifest in place of a bundle. `is_derivable`, `is_checkable` and `is_whole` replace `is_complete`. A vote still needs the whole block.
- Deriving gives `BareEntries`: the ids and their tree. Early certificates and the index use those. The transactions join them when the committed batch is indexed, so a block that is abandoned never pays for that.
- A batch ahead of the log keeps 4 bytes for each claimed id, where it kept a key of 24. The ids are in `BareEntries` anyway.

Blocks that `df182bc1` and `4e01fe61` stored still become the batches that those derived. One exception to the title remains: the header of a block with only bundles of version 1 hashes each signature, and such bundles never come without payloads.

## Time

`cargo run --release -p larkspur-store --example derive`, in ns a transaction to derive + to append, on one core of a Xeon that was busy with other work. Each row adds one change. Runs in one column were made alternately.

| | first set | second set |
|---|---|---|
| `4e01fe61` | 287+199, 271+192, 276+194 | 272+195, 256+181, 311+228 |
| The split alone | 314+214, 313+216, 308+215 | |
| An id's accessors inlined | 297+204, 291+199, 293+206 | |
| Runs ruled out without a call | 270+153, 275+158, 288+167 | |
| Whole ids for S6, by SipHash ([2481](2481-bug-signed-order-compared-a-part-of-each-id.md)) | | 278+209, 269+197, 316+248 |
| The same by multiplying | | 275+156, 413+246, 301+173 |
| An id's key hashed as two numbers | | 253+152, 415+263, 304+185 |

The second run of the last two rows was disturbed. In the other two, the end result takes 9 to 13% less time than `4e01fe61`, most of it in appending.

**Wrong guesses.** We expected the split to gain by itself. It lost about 12%, probably because it copies the ids, and joins the transactions after they have left the cache. What gained was a call that `perf` showed in every look-up, to search runs that the
id's expiry had already ruled out. We also took SipHash for 10 ns an id, and it cost 50.

What is left is spread thinly: the tree, the inserts' cache misses, and sorting ids by shard twice, once to look them up and once to claim them.
