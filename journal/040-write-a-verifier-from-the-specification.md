# Write a verifier from the specification

## The problem

A specification that only its author has used may lean on what its author knows. So the TypeScript
verifier was written from `docs/spec/formats.md` and `vectors.json`, without the Rust verifier's source.

## What happened

It passed every vector on its first run, with the same error names. The byte formats needed no mending.

The vectors say little of the committee file's JSON. So 13 spellings of one file were given both to
`Committee.parse` and to `larkspur verify --committee`. They agreed on 11, among them `1.0`, `"1"`, a
repeated key, a byte order mark and an epoch of 2^64 - 1. They differed on two:

- An unpaired surrogate in a name. TypeScript took it, and Rust did not. Now neither does.
- A list of values in place of an object, as in `"ledger": ["<key>", "<url>"]`. Rust took it, against
  check 1 of section 3, and TypeScript did not. The specification was right.

## Where the documents fell short

| where | what was missing | how we knew |
|---|---|---|
| formats, 3 | How numbers and strings may be spelled, and that common parsers hide a repeated key and round a large epoch. | The comparison above. |
| formats, 6 | That one certificate covers a run of headers. | Without it a reader in JavaScript falls behind: [043](043-share-certificate-checks-in-javascript.md). |
| formats, 9 | Whether an inbox's 6 MiB counts payloads or encodings. | A ledger took 95 payloads of 64 KiB and refused the 96th. So: encodings. |
| formats, 11 | That a batch's expected entries leave out void slots. | Read off the vectors. |
| api, Submit | When to believe a refusal. `never` reads as final, but one member may lie. | Writing `submit`. It takes f+1. |
| api, Follow | What a reader must check to notice a gap. | Writing `follow`. |
| api | Which base64. | Guessed, and tried against a member. |

All are mended. The Python SDK was written at the same time, and apart, and found several of the same
([041](041-write-the-python-verifier-from-the-specification.md)). It also found one that this SDK had got
wrong: f+1 members saying `expired` do not make a refusal if another may have taken the transaction.
