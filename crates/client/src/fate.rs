//! Whether a transaction may be replaced by a newly signed one.

use larkspur_api::{Code, Refusal, v1};
use larkspur_proof::{
    AbsenceProof, SecretKey, Transaction, TransactionDraft, TxId, Via, codec::Codec,
};

use crate::{Client, Error, Inclusion, Key, ledger::poll, network::now_ms};

/// The answer to "may I sign a replacement?". It rests on the stand-in's signature, or on
/// the caller's own Ethereum node and [follower](crate::Options::is_own_follower).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No: it is final, behind the settled head or ahead of it.
    Settled(Box<Inclusion>),
    /// Yes: it has no position and can never get one. The proof has been verified. On Ethereum, or once
    /// the ledger has pruned that far, it has no signature, and convinces nobody else.
    Dead(Box<AbsenceProof>),
    /// Not yet: it may still settle. Send the same bytes again, or ask later.
    Unknown,
}

impl Client {
    /// Says whether a replacement may be signed: only after [`Fate::Dead`]. It needs no member.
    ///
    /// It takes the whole transaction, because a mistyped id would be dead too. Its bytes leave the
    /// process only once they can no longer get a position, so asking never makes a payment (O4).
    pub async fn fate(&self, transaction: &Transaction) -> Result<Fate, Error> {
        // This ledger knows nothing of one that is damaged or is another network's.
        transaction.verify_signed(self.committee()).map_err(Refusal::from)?;
        let is_on_ethereum = self.is_on_ethereum();
        let served = match is_on_ethereum {
            true => self.fate_on_ethereum(transaction).await,
            false => self.fate_by_stand_in(transaction).await,
        };
        let round = match served {
            // So far that is the follower's word.
            Ok(Fate::Dead(proof)) if is_on_ethereum && !transaction.is_ledger_only() => proof.round,
            Err(error)
                if error.code() == Some(Code::Pruned)
                    && (!is_on_ethereum || self.network.options.is_own_follower) =>
            {
                self.ledger_status().await?.final_round.ok_or(error)?
            }
            served => return served,
        };
        self.fate_in_log(transaction, round).await
    }

    async fn fate_by_stand_in(&self, transaction: &Transaction) -> Result<Fate, Error> {
        if let Some(inclusion) = self.ledger_inclusion(Key::Id(*transaction.id())).await? {
            let is_final = inclusion.is_final();
            return Ok(if is_final { Fate::Settled(inclusion.into()) } else { Fate::Unknown });
        }
        let round = self.ledger_status().await?.final_round;
        if !round.is_some_and(|round| round.header.decides(transaction)) {
            self.ask_for_a_later_round(transaction).await;
            return Ok(Fate::Unknown);
        }
        let proof = match self.prove_absence(transaction).await {
            Err(error) if matches!(error.code(), Some(Code::NotFound | Code::AlreadySequenced)) => {
                return Ok(Fate::Unknown);
            }
            response => AbsenceProof::from_bytes(response?.proof)?,
        };
        if proof.transaction.id() != transaction.id() {
            return Err(Error::UNRELATED_PROOF);
        }
        match self.network.with_ledger_keys(|known| proof.verify(known.newest())).await {
            Ok(()) => self.require_present_key(&proof.signature).map(|()| Fate::Dead(proof.into())),
            Err(Error::FalseProof(larkspur_proof::Error::Premature)) => Ok(Fate::Unknown),
            Err(error) => Err(error),
        }
    }

    async fn prove_absence(&self, shown: &Transaction) -> Result<v1::AbsenceResponse, Error> {
        let request = v1::AbsenceRequest { transaction: shown.bytes().clone() };
        self.call_ledger(request, |mut it, request| async move { it.prove_absence(request).await })
            .await
    }

    /// After an outage, with no committee to tell the time, the ledger's rounds pass an expiry only if
    /// somebody asks about it (G25). So this asks about an empty transaction by a throwaway key.
    async fn ask_for_a_later_round(&self, transaction: &Transaction) {
        let (network, expiry_ms) = (transaction.network(), transaction.id().expiry_ms());
        if transaction.is_ledger_only() && expiry_ms <= now_ms() {
            let (via, key) = (Via::Ledger, SecretKey::from_seed(&rand::random()));
            let empty = TransactionDraft { network, via, expiry_ms, salt: 0, payload: &[] };
            _ = self.prove_absence(&empty.sign(&key)).await;
        }
    }

    /// Waits until the fate is not [`Fate::Unknown`], which takes up to two rounds after the expiry
    /// while the committee works. It outlasts an unreachable ledger, and has no deadline.
    pub async fn wait_fate(&self, transaction: &Transaction) -> Result<Fate, Error> {
        let known = |fate| (fate != Fate::Unknown).then_some(fate);
        tokio::select! {
            fate = poll(|| async { self.fate(transaction).await.map(known) }) => fate,
            never = self.mind_restarts(None) => match never {},
        }
    }

    /// For a caller that has only an id: waits until it is final, or gives `None` once the settled
    /// log has passed its expiry without it. That allows no replacement, as the id may be mistyped.
    pub async fn wait_final_or_expired(&self, id: TxId) -> Result<Option<Inclusion>, Error> {
        poll(|| async {
            // Asked first, so that the look-up sees at least what this round settled.
            let status = self.ledger_status().await;
            if let Some(inclusion) = self.ledger_inclusion(Key::Id(id)).await? {
                return Ok(inclusion.is_final().then_some(Some(inclusion)));
            }
            let has_passed = status?.final_round.is_some_and(|round| {
                round.header.closed_ms.min(round.header.settled_log_time_ms) >= id.expiry_ms()
            });
            Ok(has_passed.then_some(None))
        })
        .await
    }
}
