# A review of the contract, the epochs and the archive

The three were new, and none had been read by anyone but its author. The question for each was whether there is a way to a wrong answer, lost data or a halt for good.
This was a short review, mostly by reading. It is no audit.

## Found

**`archive verify` could not be given closing proofs.** The threat model tells an offline verifier to get them, but this one took only a committee file, and ignored `LARKSPUR_CLOSING_PROOFS`.
So with retired keys, an archive that leaves out its epoch's end was "valid", and no option could show otherwise: a later committee file cannot verify earlier heights.
The test of retired keys had passed because it left the true `head` in place, which led the verifier to the true closing proofs.

| option | verdict |
|---|---|
| Always look for the next object in `epochs/` | The forger deletes it. |
| Accept only what a round settles | It would refuse the newest minutes of every honest archive. The report already gives that height. |
| Take `--closing-proofs`, as the other verifying commands do | Chosen. The archive's own closing proofs are still read, so that a lost one is still a fault. |

**Any ledger's answer ends a client's retries.** A false closing proof names a ledger of its own. If the true one misses one call, the false one's answer starts the hour's wait.
The threat model admitted only the time for which the ledger cannot be reached. It is a known issue, shown in Python and read in the other two SDKs.
Requiring every address to answer is no fix: after a true move, every client would call the new ledger every 10 s for ever. Each address needs a schedule of its own, which backs off.

## What held

| suspicion | how it was checked |
|---|---|
| A valid closing header is too costly to post | `Extremes.t.sol`: 99 members hand over to 100, with every limit at its highest, under Ethereum's cap on gas. |
| The quorum's size, or signers beyond the committee | There too: 67 of 100 certify, 66 do not, and bits 100 and 127 add nothing. |
| A stranger blocks a closing header | There too: a small post and a full inbox cost it only a new path. Each repeat costs the stranger a full inbox, which is cheap only if `max_forced_per_round` is small. |
| Infinity, subgroups, and second encodings of a signature or key | Read. y = 0 and wrong flags are refused, and the precompiles refuse the rest. |
| Overflow or aliasing in Ed25519 and SHA-512, or a departure from ZIP-215 | Read. Each unchecked sum has two terms of at most P. |
| A post that does not extend the settled log | Read, against `Header::may_lead_to`. The path fixes the whole settled tree. |
| One server moves or stops a client | Read, in three languages. Addresses are in the certified checkpoint, and only a fully verified rival stops a client. |
| The released version | `submit`, `force`, `fate`, `status` and `follow` of `df182bc1` against servers of `7230b59c`, and the reverse. Each verified the other's proofs. Its SDKs were not run. |
| A follower prunes what the archive lacks | Read. It prunes in one place, by a log time that moves only after a whole chunk has been read back. |
| The S3 client asks for instance metadata | Read, with `object_store` 0.14.3. A credential provider is always given, which is the first case in `build`, and the builder reads no variable. |

The S3 client does follow redirects, and the usual variables for proxies. With an `http://` endpoint, that server can therefore send it to any address. Otherwise it speaks only HTTPS.
