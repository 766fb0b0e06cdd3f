# An abandoned ledger key made genuine receipts look forged

## How it showed

The guide says that if the ledger's new key is lost before the committee names it, the operator restarts the ledger with the old key and begins again. We did that, and finished with a second new key.
Both new keys have the number 1. From the change of committee on, everything that the first had signed was `bad_signature`:

- A settlement proof that was saved in those seconds got "do not rely on it".
- `archive verify` found 31 faults, and the follower's scrub could not repair them.
- `ledger restore` from that archive stopped at the first such round. With a ledger that prunes, no other source has the log.

## The cause

Rule H3 chose the trusted key by its number alone. So it checked the abandoned key's signature against the key that the committee had named.

## The fix

| option | |
|---|---|
| Have the scrub fetch those rounds again, as the ledger signs them now | It mends archives only while the ledger has the rounds, and no saved proof. |
| Forbid going back to the old key | A lost new key would then stop the ledger for good. |
| **Pass over a named key if the signature carries another with its number** | Chosen. The signature is then followed from the key before, which is retired, so H5 bounds its dates. |

That gives a thief nothing. A retired key could already sign anything that is dated before its retirement, and its rival can now do just that. A verifier that pins the later file accepts neither.

Two other places compared numbers, and would have taken a rival for the present key: the ledger's judgement of a receipt that a caller shows (H7), and re-anchoring in the three SDKs. All now ask the same question as H3.

## The tests

Three new vectors have an old round by a rival, before each kind of verifier. Two vectors of later rounds by rivals still fail, now as `retired_key`. The ledger's test of H7 has a rival beside the thief.
The fault player loses a key in half of its replacements.
