# 1407. Bugs: four wrong turns in wallets

**Found by** independent testers, by reading (entry 1398). All four were real.

| what happened | cause | fix | test |
|---|---|---|---|
| Python and TypeScript called a key paid by the proof of another key's like payment. | They compared the sender and the payload, and not the id. | They compare the id. | The vector "the proof of a like payment" |
| Once a damaged attempt was moved away, `cancel` said cancelled of a paid key, and `pay` paid again. | A missing file counted as an attempt that was never made. | An attempt that has a proof or a successor must be there. Those are read first, so another caller's writes cannot look like a loss. | Three vectors, from "a proof without its attempt" |
| One member's `already_sequenced` stopped a TypeScript call from sending. | An unknown outcome carries that code on one member's word. | The wallet goes on sending. | "if one member falsely says that it has a position" |
| On Ethereum, `pay` threw in Python and TypeScript for a ledger-only attempt that Rust had made. | They tried to force it, which they cannot do there. | They wait for its fate. | The vector "a ledger-only attempt" |

**Cost.** Two more failed reads for each payment.
