# A trial from the documents alone

## The problem

The tests run the guides' programs, but those who wrote them knew the product. So a model that had not seen the project tried it at `0f172138`, with only the README, the three SDK guides and the pages that they link to.
It used a release binary that was already built, so it did not try `cargo install`. One `larkspur dev` of four members, a follower and the clients shared two cores.

## From the README

The four commands gave a verified settlement proof at the first attempt. The rule against voting twice, V1, was one link away. Nothing led from there to the code: the way was back to the README's last table, and through
the architecture to `Signer::may_vote_at`. The README and the specification now both link onward.

## As a merchant

Each SDK was installed outside the checkout as its guide says. Each program paid by an idempotency key, checked the proof as a till with no client, and served each reference once. All three shared one wallet directory.

| | Python | TypeScript | Rust, unoptimised |
|---|---|---|---|
| Install or first build, all three at once | 39 s | 58 s | 195 s |
| Lines of the guide's program, with blank lines and comments | 24 | 20 | 25 |
| Lines of the trial's program, which does not wait for settlement | 19 | 11 | 20 |
| The whole process, with each member frozen in turn; 8 payments | 0.32 to 0.57 s | 0.82 to 1.36 s | 0.13 to 0.56 s |
| Of 12 payments killed and run again, those killed before the proof was saved | 9 | 12 | 10 |

The kills were SIGKILL, from 0 to 80 ms after the transaction's file appeared, with no, one or two members frozen. The Python and TypeScript times include a Rust build on the same cores, so they compare nothing.

- **All 63 payments are in the log once**, at the position that the program printed.
- The three SDKs' feeds of chosen senders, read from a follower, gave the same 64 entries: those and the guide's own payment. They left out the log's one other transaction.
- With two members frozen for over 30 s, four more payments ended as unknown. One was then forced, one was found paid by `cancel`, and two were paid again. Each is in the log once.
- `receipt` worked from a wallet's pre-confirmation and from its transaction, and `verify` accepted the result.
- The Python and TypeScript guides of 0.1.0 still run against these SDKs. Its Rust guide compiles, and its first program runs.

## Where the reader stumbled

None of these was a bug in the code.

| stumble | change |
|---|---|
| The till said `231:0` of the forced payment, which settled at `224:0`. Only a comment in the source said that a forced proof's position is an upper bound there. | The page on paying has a table of the three proofs. |
| A till that kept only the proof could make no receipt from a forced one. `settle` found nothing in a directory of proofs without `.lkpc` in their names. | The same page says to keep both files, and how to name them. |
| The guides' tills borrow the customer's client. Without one, the Rust check did not compile, as it takes `Committees`. | That page says what to pass. |
| The TypeScript guide failed with `key_reused` after the Python one. They had one key, sender and directory, and two payloads. | All three make the same payment. |
| The Rust guide did not say what a feed of chosen senders gives. | It does. |
| `status --wait --out paid.lksp` first writes a pre-confirmation to that file. | The page on the command line says so. |

## The other pages

A script compared the pages' flags, identifiers, file names and log messages with the source and `--help`. The tuning numbers of `timing.md` were read against the constants, and none differed.
The flags and public signatures of 0.1.0 were compared with these, to find steps that the changelog lacked. These were false or missing:

- `./test.sh` also needs `micromamba`.
- `GET /v1/committee` gives the network's first committee file, and not the current one.
- The steps for a watcher's machine left out `larkspur-clock.service`, and those for a lost machine left out `member.key.next` and `--standby`.
- The queue at capacity is 30 ms, and 60 ms only under a high load. Short rounds do not make a short benchmark prune.
- Two functions in the architecture's table of trust had moved or been renamed.
- The upgrade did not name the changes to `Code`, `proof::Error`, `Options` and `MemberStatus`, which break an exhaustive `match` or a full literal.
