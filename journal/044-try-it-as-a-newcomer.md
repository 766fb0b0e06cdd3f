# Try it as a newcomer

Each guide had been tested by its writer. Nobody had gone from a fresh clone to a running network by the
documents alone. So somebody who had not seen the project did, without reading its source.

## How long it took

On 32 cores that were busy with other work, once each. These are the commands' times, without reading.

| part | time | result |
|---|---|---|
| The first build | 2 min 50 s | |
| `cargo run --release -- demo` | | **Failed** |
| `cargo install`, which rebuilt part of it | 1 min 12 s | |
| `larkspur demo` | 4.5 s | Worked |
| The commands of `docs/start/cli.md` | 15 s | Worked |
| Installing the TypeScript and the Python SDK | 9 s and 12 s | Worked |
| A program in each: confirm, verify, follow, force, settle | 9 s, mostly the ledger's rounds | Both worked, after the type checkers' complaints below |
| The checkout and the market maker | 5 s and 9 s | Worked. With a member killed, 4,000 of 4,000 quotes were confirmed and in the feed. |
| The POST in `api.md` | | **Failed** |
| Four operators' set-up, a rolling restart, a lost disk and a lost machine | 8 s | Worked. Each member was ready again within half a second, and 33 of 33 submissions made meanwhile were confirmed. |

The explorer was not opened in a browser, and the systemd commands were not run.

## What tripped, and what changed

| what tripped | the change |
|---|---|
| The README's first command: cargo could not choose among four binaries. No test ran it as written. | `default-run`, and `./test.sh demo` runs that command. |
| The POST's body was `AQBmaXh0dXJl...`, and the command line could not make a real one. | `submit --sign-only`. A test runs the page's commands. |
| With two of four members dead, `submit` said "Ask another member", and else to force the transaction. But it had thrown the signed bytes away, and the guides say never to sign twice. | It saves them, and prints the commands that retry and force. Tested. |
| `status` told the operator of a real network to start `larkspur dev`. | It names the runbook's section. |
| The runbook restarts only by systemd, so it could not be tried on the set-up's rehearsal. | A rehearsal of its own, which a test runs. |
| After a lost machine the runbook restored only the key. `join` then writes default addresses, and no TLS. | Back up `member.toml` too. |
| `setup check` on that machine missed `entry.json`, and gave no advice. | It gives some. |
| The first member up says `catching_up`, with nothing to catch up with. | The runbook says so. |
| Every clean restart made its peers log a TLS error, with a link to the library's manual. | "it closed the connection". |
| `force --wait` ended at `settled_ahead` on a healthy committee. The README speaks of that only for a silent one. | Explained in the guide and in `--help`. |
| The TypeScript guide's code did not compile as strict TypeScript: it needs an ES module, and `proof.transaction` may be undefined. | The guide says both, and its code now passes `tsc --strict` (checked by hand). |
| Python: a wrong guess at a pre-confirmation's height, and ids that print as raw bytes. | The guide gives both. |
| The quick start left proofs and a secret key in the clone, ready to be committed. | `.gitignore`. |

The two commands that failed outright were among those that no test ran. The other
commands that were tried worked.
