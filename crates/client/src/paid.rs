//! A merchant's check of the proof that a customer hands over.

use std::fmt;

use bytes::Bytes;
use larkspur_api::{Code, Refusal};
use larkspur_proof::{
    Committee, Committees, Error, Position, PublicKey, Transaction, codec::Codec,
};

use crate::{Client, Inclusion, epochs::Freshness, network::now_ms};

/// An older pre-confirmation of an epoch that has closed may have been forged with retired keys.
const RECENT_MS: u64 = 300_000;

/// A transaction that has a position for ever, and the verified proof of that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paid {
    /// What was paid, and by whom.
    pub transaction: Transaction,
    /// Where the proof puts it.
    pub position: Placement,
    /// The file that proves it: a pre-confirmation, a settlement proof or a forced proof.
    pub proof: Bytes,
}

/// What a proof shows of a transaction's position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It has this position.
    Exact(Position),
    /// It is at this forced slot, unless the committee has sequenced it earlier.
    /// [`Client::wait_settled`](crate::Client::wait_settled) with its id gives the exact position.
    UpperBound(Position),
}

impl Placement {
    /// What `inclusion` shows of the transaction that it proves.
    pub fn of(inclusion: &Inclusion, transaction: &Transaction) -> Self {
        match inclusion.header().is_some() || transaction.is_ledger_only() {
            true => Self::Exact(inclusion.position()),
            false => Self::UpperBound(inclusion.position()),
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exact(position) => position.fmt(f),
            Self::UpperBound(slot) => write!(f, "{slot} or earlier"),
        }
    }
}

/// The payment that a merchant has asked for.
#[derive(Clone, Copy, Debug)]
pub struct ExpectedPayment<'a> {
    /// The payer's public key, or `None` if anyone may pay.
    pub sender: Option<PublicKey>,
    /// The whole payload. Put a reference of your own in it, or one payment could serve for two orders.
    pub payload: &'a [u8],
}

impl ExpectedPayment<'_> {
    /// Verifies, with no network, that the file `proof` is of this payment. The ledger's proofs name
    /// only an id, so they need the signed `transaction`. On Ethereum they need [`Self::verify_by`].
    pub fn verify(
        &self,
        committees: &Committees,
        proof: &[u8],
        transaction: Option<&[u8]>,
    ) -> Result<Paid, Error> {
        let inclusion = decode(proof)?;
        inclusion.verify_with(committees)?;
        self.paid_by(committees.newest(), &inclusion, proof, transaction)
    }

    /// The same through a client, which keeps up with closing proofs, and asks
    /// [its Ethereum node](crate::Options::ethereum) whether a round is final. A pre-confirmation by
    /// a retired committee must be recent, or settled. The ledger must confirm a proof under a key that
    /// it has retired. Only [`FalseProof`](crate::Error::FalseProof)
    /// says anything against the proof.
    pub async fn verify_by(
        &self,
        client: &Client,
        proof: &[u8],
        transaction: Option<&[u8]>,
    ) -> Result<Paid, crate::Error> {
        let inclusion = decode(proof)?;
        if let Inclusion::Certified(_) = inclusion {
            client.network.refresh_if_due(Freshness::Hour).await;
        }
        if let Some(header) = inclusion.header() {
            client.learn_epoch(header.epoch).await?;
        }
        client.verify_inclusion(&inclusion).await?;
        let paid = self.paid_by(client.committee(), &inclusion, proof, transaction)?;
        let Inclusion::Certified(held) = inclusion else { return Ok(paid) };
        let is_retired = held.header().epoch < client.network.certificates.newest().epoch();
        if !is_retired || now_ms().saturating_sub(held.header().log_time_ms) < RECENT_MS {
            return Ok(paid);
        }
        match client.settle(&[held]).await {
            Ok(proofs) if proofs[0].is_some() => Ok(paid),
            Ok(_) => Err(Refusal::new(
                Code::Pending,
                "its committee has retired, and it has not settled",
            )
            .into()),
            Err(crate::Error::Contradiction(_)) => Err(Error::Mismatch("the settled log").into()),
            Err(error) => Err(error),
        }
    }

    /// `inclusion` is what `proof` holds, and has been verified.
    fn paid_by(
        &self,
        committee: &Committee,
        inclusion: &Inclusion,
        proof: &[u8],
        transaction: Option<&[u8]>,
    ) -> Result<Paid, Error> {
        let held =
            if let Inclusion::Certified(it) = inclusion { it.transaction.clone() } else { None };
        let transaction = match (held, transaction) {
            (Some(held), _) => held,
            (None, Some(bytes)) => Transaction::from_bytes(bytes.to_vec())?,
            (None, None) => return Err(Error::Malformed("the proof does not show what was paid")),
        };
        transaction.verify_signed(committee)?;
        if transaction.id() != inclusion.id() {
            return Err(Error::Mismatch("the transaction"));
        }
        self.check(&transaction)?;
        let position = Placement::of(inclusion, &transaction);
        Ok(Paid { position, transaction, proof: Bytes::copy_from_slice(proof) })
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Error> {
        if self.sender.is_some_and(|sender| sender != transaction.sender()) {
            Err(Error::Mismatch("the expected sender"))
        } else if self.payload != transaction.payload() {
            Err(Error::Mismatch("the expected payload"))
        } else {
            Ok(())
        }
    }
}

/// Reads any of the three kinds of proof, and verifies nothing.
fn decode(proof: &[u8]) -> Result<Inclusion, Error> {
    let proof = Bytes::copy_from_slice(proof);
    Ok(match proof.first_chunk() {
        Some(b"LKSP") => Inclusion::Settled(Codec::from_bytes(proof)?),
        Some(b"LKFP") => Inclusion::SettledAhead(Codec::from_bytes(proof)?),
        _ => Inclusion::Certified(Codec::from_bytes(proof)?),
    })
}
