//! A pre-confirmation, and its verification against a committee file and nothing else.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    CertificateKind, CertifiedHeader, ClosingProof, Committee, Committees, ConfirmedHeader, Error,
    Header, Position, Transaction, TxId, codec::file_of_fields, merkle::Path,
};

/// A certificate, and a Merkle proof that a transaction sits at a position in its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Preconfirmation {
    /// The batch's header and certificate, shared among the batch's pre-confirmations.
    pub certified: ConfirmedHeader,
    /// The transaction's id.
    pub id: TxId,
    /// The transaction's place in the batch, from 0.
    pub entry: u32,
    /// From the transaction's leaf to the header's `entries_root`.
    pub path: Path,
    /// The transaction itself, for a reader who does not already have it.
    pub transaction: Option<Transaction>,
}

impl Preconfirmation {
    /// Its batch's header.
    pub fn header(&self) -> &Header {
        self.certified.header()
    }

    /// Whether its certificate is early or final.
    pub fn kind(&self) -> CertificateKind {
        self.certified.kind()
    }

    /// The same pre-confirmation with a final certificate, or `None` if that is for another header.
    /// The certificate is not verified here.
    pub fn upgraded(&self, certified: Arc<CertifiedHeader>) -> Option<Self> {
        (certified.header == *self.header())
            .then(|| Self { certified: certified.into(), ..self.clone() })
    }

    /// The position that it claims. Trust it only after [`Self::verify_at`].
    pub fn position(&self) -> Position {
        self.header().first.plus(self.entry)
    }

    /// Checks everything, and returns the transaction's position. `now_ms` is the verifier's own
    /// clock, in Unix milliseconds. Use this to accept a payment.
    pub fn verify_at(&self, committee: &Committee, now_ms: u64) -> Result<Position, Error> {
        let position = self.verify(committee)?;
        self.certified.check_clock(now_ms).map(|()| position)
    }

    /// Checks everything that needs no clock. A Byzantine quorum can put off the evidence against
    /// what passes this for as long as it likes, by dating it in the future: see [`Self::verify_at`].
    pub fn verify(&self, committee: &Committee) -> Result<Position, Error> {
        self.certified.verify(committee)?;
        self.verify_entry(committee)
    }

    /// Checks everything but the certificate, without which it proves nothing.
    pub fn verify_entry(&self, committee: &Committee) -> Result<Position, Error> {
        if let Some(transaction) = &self.transaction {
            if *transaction.id() != self.id {
                return Err(Error::Mismatch("the transaction"));
            }
            transaction.verify(committee)?;
        }
        self.header().check_entry(&self.id, self.entry, &self.path)?;
        self.check_sequenceable(committee)?;
        Ok(self.position())
    }

    /// The rule for what gets a position (S3). The ledger judged the expiry of a forced transaction
    /// when it took it, which may have been any time before the batch.
    fn check_sequenceable(&self, committee: &Committee) -> Result<(), Error> {
        let (header, expiry_ms) = (self.header(), self.id.expiry_ms());
        let (log_time_ms, is_forced) = (header.log_time_ms, self.entry < header.forced);
        let lifetime_ms = committee.parameters().max_lifetime_ms.into();
        if expiry_ms.saturating_sub(log_time_ms) > lifetime_ms
            || (!is_forced && expiry_ms < log_time_ms)
        {
            return Err(Error::OutsideLifetime { expiry_ms, log_time_ms });
        }
        self.transaction.as_ref().map_or(Ok(()), |transaction| transaction.check_slot(is_forced))
    }
}

file_of_fields!(Preconfirmation, b"LKPC", 2, "a pre-confirmation", {
    certified, id, entry, path, transaction
});

/// Verifies many pre-confirmations, of any epoch that it knows, checking each recent certificate
/// only once.
#[derive(Clone, Debug)]
pub struct Verifier {
    committees: Committees,
    /// In buckets by height, so that a search reads only one, and a clone shares them. Each has its
    /// newest first. The oldest is forgotten, and would merely be checked again.
    known: Vec<Arc<VecDeque<ConfirmedHeader>>>,
}

impl Verifier {
    /// Both kinds of certificate for every batch of a default lifetime, at 32 batches a second. A
    /// repeated transaction may be in any of those.
    const REMEMBERED: usize = 2 * 300 * 32;
    /// Of ML-DSA with 31 members, that is both kinds for the last 8 seconds.
    const REMEMBERED_BYTES: usize = 36 << 20;
    const BUCKETS: usize = 256;

    /// A verifier that knows no certificate yet.
    pub fn new(committees: impl Into<Committees>) -> Self {
        Self { committees: committees.into(), known: vec![Arc::default(); Self::BUCKETS] }
    }

    /// What it trusts.
    pub fn committees(&self) -> &Committees {
        &self.committees
    }

    /// As [`Committees::learn`].
    pub fn learn(&mut self, proof: &ClosingProof) -> Result<bool, Error> {
        let learnt = self.committees.learn(proof);
        // What passed before may lie beyond the closing header.
        for bucket in &mut self.known {
            Arc::make_mut(bucket).retain(|known| self.committees.of(known.header()).is_ok());
        }
        learnt
    }

    /// Accepts exactly what [`Preconfirmation::verify`] accepts, with the committee
    /// [of](Committees::of) its header.
    pub fn verify(&mut self, preconfirmation: &Preconfirmation) -> Result<Position, Error> {
        self.verify_header(&preconfirmation.certified)?;
        preconfirmation.verify_entry(self.committees.nearest(preconfirmation.header().epoch))
    }

    /// Accepts exactly what [`ConfirmedHeader::verify`] accepts, with that committee.
    pub fn verify_header(&mut self, certified: &ConfirmedHeader) -> Result<(), Error> {
        let bucket = &mut self.known[Self::bucket_of(certified)];
        if !bucket.contains(certified) {
            certified.verify(self.committees.of(certified.header())?)?;
            let bucket = Arc::make_mut(bucket);
            let fitting = Self::REMEMBERED_BYTES / certified.certificate().encoded_bytes();
            bucket.truncate((fitting.min(Self::REMEMBERED) / Self::BUCKETS).saturating_sub(1));
            bucket.push_front(certified.clone());
        }
        Ok(())
    }

    /// A verified certificate for the same header as `claimed`: one already known if there is
    /// one, or else `claimed`. Members add up different quorums for one header, so a client that
    /// hears from many of them saves all checks but the first by keeping what this returns.
    pub fn adopt(&mut self, claimed: ConfirmedHeader) -> Result<ConfirmedHeader, Error> {
        if let Some(known) = self.recall(&claimed) {
            return Ok(known);
        }
        self.verify_header(&claimed)?;
        Ok(claimed)
    }

    /// What [`Self::adopt`] would return, if it could do so without checking a signature. It is of
    /// the same kind as `claimed`, and no longer.
    pub fn recall(&self, claimed: &ConfirmedHeader) -> Option<ConfirmedHeader> {
        let as_good = |known: &&ConfirmedHeader| {
            known.header() == claimed.header()
                && known.kind() == claimed.kind()
                && (known.voucher().is_none() || claimed.voucher().is_some())
        };
        self.known[Self::bucket_of(claimed)].iter().find(as_good).cloned()
    }

    fn bucket_of(certified: &ConfirmedHeader) -> usize {
        (certified.header().height.0 % Self::BUCKETS as u64) as usize
    }
}
