# 1889. An attempt that expired while its wallet was down still cannot be forced

We built nothing for this ([1406](1406-bug-after-a-minute-of-pay-a-wallet-could-not-force.md)), because no wallet can fix it alone.

**A new transaction can pay twice.** Take two histories. In one the attempt reached no member. In the other it was certified, the answer was lost, and the committee fell silent before it posted that batch.
The directory and the ledger are the same in both. Whatever new id the wallet forces in the first, it forces in the second, where the attempt settles too once the committee returns.

**The old one can get two positions.** The ledger would have to force an expired id. But members forget an id once they have absorbed a round that closed after its expiry (G8), which they can do without having posted its batch.
They would then not know that its forced slot is void. So members would first have to keep ids until their batches have settled, which is a new protocol. On Ethereum it would also take a new contract.

The key is stuck only while the committee is silent, and no answer is wrong.
