//! The ledger's proof that a transaction is dead: it has no position, and can never get one.

use crate::{
    Committee, Domain, Error, FinalRound, LedgerSignature, LedgerSigner, RoundHeader, Transaction,
    TxId, codec::ledger_file_of_fields,
};

const DOMAIN: Domain = Domain::new("larkspur/absence/v1");

/// The ledger's signed statement that, as of a final round, a transaction is neither in the settled
/// log nor forced. It verifies only if that round is late enough for this to hold for ever.
///
/// It holds the whole transaction. An id would not do: any mistyped id is absent, whereas a damaged
/// transaction fails its own signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AbsenceProof {
    /// The round that the statement is about.
    pub round: FinalRound,
    /// The ledger's signature over the round's digest and the transaction's id.
    pub signature: LedgerSignature,
    /// The transaction.
    pub transaction: Transaction,
}

ledger_file_of_fields!(AbsenceProof, b"LKAP", 2, "an absence proof", {
    round, signature, transaction
}, [round.signature, signature]);

impl AbsenceProof {
    /// Issues the statement.
    pub fn sign(round: FinalRound, transaction: Transaction, ledger: &impl LedgerSigner) -> Self {
        let signature = ledger.sign_as_ledger(DOMAIN, &Self::message(&round, transaction.id()));
        Self { round, signature, transaction }
    }

    /// Checks that the transaction can never settle, whatever the members do.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.round.verify(committee)?;
        self.transaction.verify_signed(committee)?;
        let message = Self::message(&self.round, self.transaction.id());
        let date = self.round.header.date().with_id(self.transaction.id());
        self.signature.verify(committee, (DOMAIN, &message), date, "absence proof")?;
        if self.round.header.decides(&self.transaction) { Ok(()) } else { Err(Error::Premature) }
    }

    fn message(round: &FinalRound, id: &TxId) -> Vec<u8> {
        [&round.header.digest().0[..], &id.0].concat()
    }
}

impl RoundHeader {
    /// Whether `transaction` is dead if it is neither settled nor forced as of this round.
    #[must_use]
    pub fn decides(&self, transaction: &Transaction) -> bool {
        let expiry_ms = transaction.id().expiry_ms();
        // The ledger forces only what expires after the close of its last round (G8).
        let may_be_forced = self.closed_ms < expiry_ms;
        // It settles no entry of the committee's own that is ledger-only or has expired (G5).
        let may_be_sequenced =
            self.settled_log_time_ms < expiry_ms && !transaction.is_ledger_only();
        !may_be_forced && !may_be_sequenced
    }
}
