# The ledger's signatures carry their succession

## The problem

Every settlement proof and receipt rested on one Ed25519 key that could never be replaced. A leak, or one discrete logarithm, voided all of them for good.
We wanted a replacement that both keys sign, on a running network, after which old rounds still verify and the retired key can add nothing. It also had to allow ML-DSA-65, whose signatures have 3,309 bytes and differ each time.

## Options

None of the first three was built. Each failed on paper, for the reason given.

| option | why not |
|---|---|
| The next committee file names the key, and the ledger switches when the closing batch is posted. | Nobody can say where the old key ends. The ledger hears of the closing up to 4 s late, or much later after an outage, and may close a round meanwhile. With rounds of a minute, a few changes in a hundred would void a whole round of saved proofs. Members of the new epoch would also refuse the old key's status, and so never post the batch that makes the ledger switch. Every SDK would have to fetch closing proofs on a bad signature. |
| The same, with a last round or time in the succession, or a grace period. | Early rounds and outages move rounds against time, so it takes both bounds. The retired key is good until then, and the deadlock above becomes rare without going away. |
| The same, bounded only by the settled height. | A thief could still sign any round number and any close, and so prove any ledger-only transaction dead. |
| **Each signature carries the successions, and a later committee file only retires the old key.** | Chosen. |

The chosen design has no race. The ledger switches alone, at a restart, and a verifier with the first file needs nothing else. By the time the epoch closes, all that the old key has signed lies before the closing header, so that header is an exact bound.
ML-DSA needed a signature of variable length in any case. The cost is size, and a bound of 16 KiB on what is carried. A verifier that is further behind needs closing proofs.

Four smaller choices:

- **A long signature begins with 64 bytes of `ff`**, which no Ed25519 signature has. So every existing encoding stays as it is. Files with one get the next version, so that 0.2.0 says "version 3" and not "forged".
- **The signature covers the successions that it carries.** Otherwise a Byzantine peer could hand a member a round that verifies under the new file and fails under the first, and clients would blame that member.
- **The ledger stores no long signature, and signs as it reads.** Its records and its run note keep their fixed sizes, and it serves all of history under the present key, which is most of re-anchoring.
- **An old release quotes the first key of a file that it does not know.** So the key itself names the release: `needs-larkspur-0.3`. The Python and TypeScript verifiers of 0.2.0 quote no key, so they cannot be made to say it.

## What we got wrong at first

- Bounding the retired key by round and time was not enough. A feed compares only `settled_digest` at `settled_height`, so a back-dated round could have settled a new header. The bound now has the height and the settled head too, and the ids' expiries.
- Settlement proofs were verified against the committee of their header's epoch, for which the retired key is still the present one. Their rounds now go by the newest committee. Followers verified all rounds against the first file.
- A witness compared signatures to decide whether to sync. With ML-DSA it would have synced at every answer. Archives and followers compared them to decide whether two copies of a round agree.
- A member's largest offer to a ledger that is catching up already came within 60 kB of the limit on a request, so long signatures needed a higher one.

## Numbers

A signature grows by 245 bytes with a second Ed25519 key, and by 8.7 kB with a first ML-DSA key. A settlement proof of 1.1 kB then has 10 kB. The explorer's script grew from 196 to 227 kB.

All timings are of a release build on four cores of a busy machine, which ran `larkspur dev --round-seconds 0.5` and the clients together. Nothing was timed with 31 members.

`larkspur load --rate 10000 --seconds 12` ran before, during and after `sdk/replace-ledger-key.sh`, which kills the ledger, starts it with an ML-DSA key, and closes the epoch. That took 2.4 to 3.3 s.
In all nine runs, `larkspur check` found 120,000 confirmed and settled, and none refused. The runs vary by more than the key does, so they show no cost of ML-DSA, and could not show one of a few milliseconds.

| three runs each | p50, ms | p99, ms | longest gap, ms |
|---|---|---|---|
| Before | 46, 45, 55 | 71, 70, 83 | 39, 42, 42 |
| During | 48, 56, 58 | 79, 98, 125 | 119, 145, 173 |
| After | 46, 53, 53 | 72, 82, 81 | 42, 45, 41 |

| worst of six runs, or of two for verifying | command line | Python | TypeScript in Node |
|---|---|---|---|
| Re-anchoring one proof, ms | 23 | 27 | 92 |
| Re-anchoring 10,000, s | 0.81 | 1.05 | 1.04 |
| Verifying a proof by the first key, ms | 0.09 | 0.19 | 0.22 |
| By ML-DSA, with the new file | 0.17 | 0.32 | 1.06 |
| By ML-DSA, with the first file | 0.36 | 0.59 | 2.31 |

We also ran 260 of the ledger's tests once with a second Ed25519 key in place of the first. The two that failed assume a signature of 64 bytes, or compare a round with a copy under the first key.

With the binary of `4e01fe61`: its members and ours complete the TLS handshake in both directions with only `X25519MLKEM768` allowed, and then tell each other their protocols. `epoch sign` refuses a plan of version 3 while its ledger runs.

## What is left

1. **ML-DSA for certificates.** The file has the field, and every verifier refuses the value. `Certificate` is `Copy` and has 64 bytes, which the store, the archive's rows, the links' budgets and all three SDKs rely on. Begin with a new `kind` byte and a certificate of variable length, while the scheme is still refused.
   `init`, `dev` and `bench` take no `--scheme` yet, and a network's first ledger key is always Ed25519.
2. **A remote signer.** The ledger signs only through `LedgerSigner`, which is still synchronous. A signature on each read would cost a call each, beyond the 32 rounds that are cached.
3. **The independent audit** in `testing/audit` reads neither long signatures nor files of version 3. Someone else should add them from `docs/spec/keys.md`, against `key-vectors.json`. The harness has no fault that replaces the key.
4. A further top-level key of version 3 goes beside `schemes`, and into `details` only when it is present, so that today's fingerprints stay.
5. A client that calls only the ledger does not fetch closing proofs on `unknown_ledger_key`. That matters from a network's third ML-DSA key on.
