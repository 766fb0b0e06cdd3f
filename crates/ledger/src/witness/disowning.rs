//! The ledger's word that a witness must forget what it has shown (G22c). It is signed, as it erases
//! what the ledger has signed.

use larkspur_proof::{Committee, Domain, LedgerSignature, LedgerSigner, SignedBy, codec::Codec};

use super::Seen;
use crate::draft::Draft;

const DOMAIN: Domain = Domain::new("larkspur/disowning/v1");

pub(crate) struct Disowning<'a> {
    pub(crate) shown: &'a Seen,
    pub(crate) shown_draft: &'a Option<Draft>,
    /// What takes their place.
    pub(crate) newest: &'a Seen,
}

impl Disowning<'_> {
    pub(crate) fn sign(
        &self,
        committee: &Committee,
        ledger: &impl LedgerSigner,
    ) -> LedgerSignature {
        ledger.sign_as_ledger(DOMAIN, &self.message(committee))
    }

    pub(crate) fn is_signed(&self, committee: &Committee, signature: &LedgerSignature) -> bool {
        let message = self.message(committee);
        signature.signed_by(committee, (DOMAIN, &message), "disowning") == SignedBy::PresentKey
    }

    fn message(&self, committee: &Committee) -> Vec<u8> {
        let mut message = committee.network().0.to_vec();
        for seen in [self.shown, self.newest] {
            seen.round.write(&mut message);
            seen.receipt.write(&mut message);
        }
        self.shown_draft.write(&mut message);
        message
    }
}
