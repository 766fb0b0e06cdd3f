//! A transaction's inclusion in the log, from certified to settled, with the proof of each stage.

use std::time::Duration;

use bytes::Bytes;
use larkspur_api::{
    Code, Refusal,
    v1::{self, lookup_request::By, standing::Proof},
};
use larkspur_proof::{
    CertificateKind, Claim, ClaimedEntry, Committee, Committees, Digest, Evidence, FinalRound,
    ForcedProof, ForcedReceipt, Header, Height, LedgerSignature, Position, Preconfirmation,
    RoundHeader, SettlementProof, TxId, codec::Codec,
};

use crate::{
    Client, Contradiction, Error, Source,
    ledger::{POLL_EVERY, SettledLog, poll},
    name_culprits,
    network::now_ms,
};

/// It doubles with each look-up that finds nothing.
const FIRST_UPGRADE_PAUSE: Duration = Duration::from_millis(25);

/// A way to name a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// By its id.
    Id(TxId),
    /// Whichever is at this position.
    Position(Position),
}

impl Key {
    pub(crate) fn matches(self, id: &TxId, position: Position) -> bool {
        self == Self::Id(*id) || self == Self::Position(position)
    }
}

impl From<Key> for v1::LookupRequest {
    fn from(key: Key) -> Self {
        let by = match key {
            Key::Id(id) => By::Id(id.to_bytes().into()),
            Key::Position(position) => By::Position(position.into()),
        };
        Self { by: Some(by) }
    }
}

/// The strongest available proof of a transaction's position.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "callers hold one at a time")]
pub enum Inclusion {
    /// The committee has fixed its position.
    Certified(Preconfirmation),
    /// The ledger has its batch too, and settles it when the open round closes.
    Posted(Preconfirmation),
    /// It is forced into the open round, at this slot or earlier.
    Accepted(ForcedReceipt),
    /// It is final at its forced slot or earlier, but ahead of the settled head.
    SettledAhead(ForcedProof),
    /// It is final at exactly this position, and the settled log has no gap before it.
    Settled(SettlementProof),
}

impl Inclusion {
    /// The transaction's id.
    pub fn id(&self) -> &TxId {
        match self {
            Self::Certified(proof) | Self::Posted(proof) => &proof.id,
            Self::Accepted(receipt) => &receipt.id,
            Self::SettledAhead(proof) => &proof.id,
            Self::Settled(proof) => &proof.id,
        }
    }

    /// Its position, or its forced slot.
    pub fn position(&self) -> Position {
        match self {
            Self::Certified(proof) | Self::Posted(proof) => proof.position(),
            Self::Accepted(receipt) => receipt.position,
            Self::SettledAhead(proof) => proof.position(),
            Self::Settled(proof) => proof.position(),
        }
    }

    /// The header of its batch. `None` for a forced slot, which may yet turn out to be void.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Certified(proof) | Self::Posted(proof) => Some(proof.header()),
            Self::Accepted(_) | Self::SettledAhead(_) => None,
            Self::Settled(proof) => Some(&proof.header),
        }
    }

    /// The round that it rests on.
    pub fn round(&self) -> Option<&FinalRound> {
        match self {
            Self::Certified(_) | Self::Posted(_) | Self::Accepted(_) => None,
            Self::SettledAhead(proof) => Some(&proof.round),
            Self::Settled(proof) => Some(&proof.round),
        }
    }

    /// The ledger's signature. A pre-confirmation has none.
    pub(crate) fn ledger_signature(&self) -> Option<&LedgerSignature> {
        match self {
            Self::Accepted(receipt) => Some(&receipt.signature),
            _ => self.round().map(|round| &round.signature),
        }
    }

    /// Whether the ledger can never take it back.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Settled(_) | Self::SettledAhead(_))
    }

    /// Checks the proof offline, with this machine's clock, and returns its position. The client
    /// has done this already for every inclusion that it returns.
    pub fn verify(&self, committee: &Committee) -> Result<Position, larkspur_proof::Error> {
        match self {
            Self::Certified(proof) | Self::Posted(proof) => proof.verify_at(committee, now_ms()),
            Self::Accepted(receipt) => receipt.verify(committee),
            Self::SettledAhead(proof) => proof.verify(committee),
            Self::Settled(proof) => proof.verify(committee),
        }
    }

    /// [`Self::verify`], for a proof of any epoch that `committees` knows.
    pub fn verify_with(&self, committees: &Committees) -> Result<Position, larkspur_proof::Error> {
        self.verify(match self {
            Self::Certified(proof) | Self::Posted(proof) => committees.of(proof.header())?,
            Self::Accepted(_) | Self::SettledAhead(_) => committees.newest(),
            Self::Settled(proof) => return proof.verify_with(committees),
        })
    }

    /// [`Self::verify_with`] on Ethereum, given the true digest of [its round](Self::round).
    pub fn verify_on_chain(
        &self,
        committees: &Committees,
        trusted: &Digest,
    ) -> Result<Position, larkspur_proof::Error> {
        match self {
            Self::SettledAhead(proof) => proof.verify_on_chain(committees.newest(), trusted),
            Self::Settled(proof) => {
                proof.verify_on_chain(committees.nearest(proof.header.epoch), trusted)
            }
            _ => self.verify_with(committees),
        }
    }

    /// Whether this and `certified`, which share an id or a position, can both be true.
    fn agrees_with(&self, certified: &Preconfirmation) -> bool {
        *self.id() == certified.id
            && match self.header() {
                Some(header) => {
                    header == certified.header() && self.position() == certified.position()
                }
                None => certified.position() <= self.position(),
            }
    }
}

impl Client {
    /// A transaction's inclusion, by the ledger and the members. `None` if neither knows it.
    /// While one of the two cannot be reached, this is what the other can prove.
    pub async fn inclusion(&self, key: Key) -> Result<Option<Inclusion>, Error> {
        let ledger = self.ledger_inclusion(key).await;
        if matches!(&ledger, Ok(Some(inclusion)) if inclusion.header().is_some()) {
            return ledger;
        }
        match (ledger, self.lookup(key).await) {
            // The slot is going to be void.
            (Ok(Some(slot)), Ok(Some(certified))) if certified.position() < slot.position() => {
                Ok(Some(Inclusion::Certified(certified)))
            }
            (Ok(Some(slot)), _) => Ok(Some(slot)),
            (_, Ok(Some(certified))) => Ok(Some(Inclusion::Certified(certified))),
            (Ok(None), Ok(None)) => Ok(None),
            // Members forget only what the ledger would have.
            (Ok(None), Err(error)) if error.code() == Some(Code::Pruned) => Ok(None),
            (Err(error), _) | (_, Err(error)) => Err(error),
        }
    }

    /// Verifies a pre-confirmation, and checks it against the ledger. It needs no member. A false
    /// one gives [`Contradiction::Refuted`], with evidence, at the latest once the ledger has
    /// settled a batch with its log time or a later one. One whose position a restart has kept is not
    /// false, although its proof then has another header.
    pub async fn check(&self, preconfirmation: &Preconfirmation) -> Result<Inclusion, Error> {
        let certified = match self.verify_or_refute(preconfirmation).await {
            Err(Error::Contradiction(it)) if matches!(*it, Contradiction::Refuted { .. }) => {
                return self.kept_by_a_restart(preconfirmation).await?.ok_or((*it).into());
            }
            verified => verified?,
        };
        // Asked first, so that the look-ups see at least what this round settled.
        let round = self.ledger_status().await?.final_round.map(|round| round.header);
        let (mut inclusion, mut rival, mut of_another_epoch) = (None, None, None);
        for key in [Key::Position(certified.position()), Key::Id(certified.id)] {
            let found = match self.ledger_inclusion(key).await {
                Err(error) if error.code() == Some(Code::Void) => None,
                // Ids are forgotten sooner than positions.
                Err(error) if error.code() == Some(Code::Pruned) && matches!(key, Key::Id(_)) => {
                    None
                }
                found => found?,
            };
            match found {
                Some(ledger)
                    if !ledger.agrees_with(&certified)
                        && !self.is_in_a_bridge(&ledger, &certified, round.as_ref()).await? =>
                {
                    match self.claim_of(&ledger).await? {
                        Some(claim) if epoch_of(&claim) == certified.header().epoch => {
                            self.refute(&certified, claim).await?;
                        }
                        claim => of_another_epoch = claim.or(of_another_epoch),
                    }
                    rival = Some(ledger);
                }
                found => inclusion = inclusion.or(found.filter(|found| found.header().is_some())),
            }
        }
        let header = &certified.header();
        if let Some(round) = round
            && !inclusion.as_ref().is_some_and(|it| it.is_final() || it.header() != Some(header))
            && (round.settled_height >= header.height
|| round.rules_out(header)
|| self.closed_if_stalled(&round).await >= Some(header.epoch))
            // A bridge may take several rounds to settle, and has yet to reach this position (Z9).
            && (certified.position() < round.settled_head
                || self.windows_if_stalled(&round).await?.is_empty())
        {
            let settled = self.settled_header(header.height.min(round.settled_height)).await?;
            self.refute(&certified, settled.into()).await?;
        }
        // It comes last, as only a rival of the same epoch names anyone.
        if let Some(claim) = of_another_epoch {
            self.refute(&certified, claim).await?;
        }
        match rival {
            Some(ledger) => {
                Err(Contradiction::Displaced { certified, ledger: ledger.into() }.into())
            }
            None => Ok(inclusion.unwrap_or(Inclusion::Certified(certified))),
        }
    }

    /// Whether `found` has the id and the position of `held` under another header, and as of `round` a
    /// restart may explain that (Z9). Otherwise the two headers prove a fork.
    async fn is_in_a_bridge(
        &self,
        found: &Inclusion,
        held: &Preconfirmation,
        round: Option<&RoundHeader>,
    ) -> Result<bool, Error> {
        let is_in_place = (found.id(), found.position()) == (&held.id, held.position());
        let Some(round) = round.filter(|_| is_in_place) else { return Ok(false) };
        if !self.windows_if_stalled(round).await?.is_empty() {
            return Ok(true);
        }
        if round.settled_height == Height(0) {
            return Ok(false);
        }
        let settled = self.settled_header(round.settled_height).await?;
        Ok(settled.header.closes_epoch() || settled.header.epoch > held.header().epoch)
    }

    /// What the ledger has at the position of `held`, whose header cannot lead to its epoch's closing
    /// header, if that is the same transaction.
    async fn kept_by_a_restart(&self, held: &Preconfirmation) -> Result<Option<Inclusion>, Error> {
        let round = self.ledger_status().await?.final_round;
        let closing = self.closing_against(&held.clone().into());
        match self.ledger_inclusion(Key::Position(held.position())).await {
            Ok(Some(found)) => Ok(Some(found).filter(|it| *it.id() == held.id)),
            Ok(None)
                if round.map(|it| it.header.settled_height)
                    < closing.map(|it| it.certified.header().height) =>
            {
                Err(Refusal::new(Code::Pending, "the end of its epoch has not settled yet").into())
            }
            Err(error) if error.code() != Some(Code::Void) => Err(error),
            Ok(None) | Err(_) => Ok(None),
        }
    }

    /// [`Self::verify`], but with the evidence if its own epoch's closing header rules it out.
    async fn verify_or_refute(&self, held: &Preconfirmation) -> Result<Preconfirmation, Error> {
        let verified = self.verify(held.clone()).await;
        if matches!(verified, Err(Error::FalseProof(larkspur_proof::Error::OutsideEpoch { .. })))
            && let claim = Claim::from(held.clone())
            && let Some(closing) = self.closing_against(&claim)
            && claim.verify(&self.network.certificates.nearest(held.header())).is_ok()
        {
            self.refute(held, closing).await?;
        }
        verified
    }

    fn closing_against(&self, claim: &Claim) -> Option<Claim> {
        self.network.certificates.read(|known| known.closing_against(claim))
    }

    /// Fails with the evidence if a verified claim conflicts with a verified pre-confirmation.
    /// A rival of another epoch has other signers, so the closing header takes its place if it can.
    async fn refute(&self, certified: &Preconfirmation, rival: Claim) -> Result<(), Error> {
        let held = Claim::from(certified.clone());
        let closing = self.closing_against(&held).filter(|_| epoch_of(&rival) != epoch_of(&held));
        let rival = closing.unwrap_or(rival);
        let Some(conflict) = held.conflict_with(&rival) else { return Ok(()) };
        let committee = &self.network.certificates.nearest(certified.header());
        let evidence = Evidence::new(held, rival);
        let mut evidence = name_culprits(evidence, committee, &SettledLog(self)).await;
        if evidence.lacks_opening().is_some() {
            let roster = self.network.roster();
            let members =
                Vec::from_iter(roster.members.iter().flat_map(|it| Source::member(&it.url)));
            evidence = Source::name_culprits(&members, evidence, committee).await;
        }
        // Positions in two epochs conflict just the same, but one committee cannot verify both.
        let conflict = evidence.verify(committee).map_or(conflict, |verdict| verdict.conflict);
        Err(Contradiction::Refuted { conflict, evidence: evidence.into() }.into())
    }

    /// The same pre-confirmation with a final certificate, from any member, or else from the
    /// ledger. That usually exists a few tens of milliseconds after the early one. Like the other
    /// waits, this has no deadline of its own, and presents it to a restart. If that keeps its
    /// position, the result has another header.
    pub async fn upgrade(&self, early: &Preconfirmation) -> Result<Preconfirmation, Error> {
        let upgrading = async {
            match self.upgrade_unchanged(early).await {
                Err(error @ Error::Contradiction(_)) => self.in_a_bridge(early).await.ok_or(error),
                upgraded => upgraded,
            }
        };
        tokio::select! {
            upgraded = upgrading => upgraded,
            never = self.mind_restarts(Some(early)) => match never {},
        }
    }

    async fn upgrade_unchanged(&self, early: &Preconfirmation) -> Result<Preconfirmation, Error> {
        let early = self.verify_or_refute(early).await?;
        let mut pause = FIRST_UPGRADE_PAUSE;
        while early.kind() == CertificateKind::Early {
            let found = match self.lookup(Key::Position(early.position())).await {
                Ok(Some(found)) => Some(Claim::from(found)),
                _ if pause < POLL_EVERY => None,
                // Members that have pruned the batch, or have forked, will never have it.
                _ => match self.check(&early).await {
                    Ok(Inclusion::Certified(_)) => None,
                    Ok(inclusion) => self.claim_of(&inclusion).await.ok().flatten(),
                    Err(error @ Error::Contradiction(_)) => return Err(error),
                    Err(_) => None,
                },
            };
            if let Some(found) = found {
                let certified = found.certified.as_final().cloned();
                if let Some(upgraded) = certified.and_then(|it| early.upgraded(it)) {
                    return Ok(upgraded);
                }
                self.refute(&early, found).await?;
            }
            tokio::time::sleep(pause).await;
            pause = POLL_EVERY.min(pause * 2);
        }
        Ok(early)
    }

    /// What the committee signed of an inclusion. It has signed nothing of a forced slot.
    async fn claim_of(&self, inclusion: &Inclusion) -> Result<Option<Claim>, Error> {
        match inclusion.clone() {
            Inclusion::Certified(proof) | Inclusion::Posted(proof) => Ok(Some(proof.into())),
            Inclusion::Accepted(_) | Inclusion::SettledAhead(_) => Ok(None),
            Inclusion::Settled(SettlementProof { header, id, entry, path, .. }) => {
                let certified = self.settled_header(header.height).await?;
                let entry =
                    (certified.header == header).then_some(ClaimedEntry { id, entry, path });
                Ok(Some(Claim { certified: certified.into(), entry }))
            }
        }
    }

    /// [`Self::check`]s a pre-confirmation until it has settled. Like the other waits, it outlasts
    /// an unreachable ledger and has no deadline of its own. If a restart's window opens meanwhile, it
    /// logs a warning, and [presents](Self::present) the pre-confirmation.
    pub async fn wait_honoured(
        &self,
        preconfirmation: &Preconfirmation,
    ) -> Result<SettlementProof, Error> {
        tokio::select! {
            proof = poll(|| async { Ok(settled(self.check(preconfirmation).await?)) }) => proof,
            never = self.mind_restarts(Some(preconfirmation)) => match never {},
        }
    }

    /// Waits until the transaction is behind the settled head. It logs a warning if a restart's window
    /// opens meanwhile.
    pub async fn wait_settled(&self, key: Key) -> Result<SettlementProof, Error> {
        tokio::select! {
            proof = poll(|| self.settlement_proof(key)) => proof,
            never = self.mind_restarts(None) => match never {},
        }
    }

    /// The proof that [`Self::wait_settled`] waits for, if there is one yet. On Ethereum only a
    /// follower has it, so the follower's failure is this call's, whatever the contract shows.
    pub async fn settlement_proof(&self, key: Key) -> Result<Option<SettlementProof>, Error> {
        let node = self.is_on_ethereum().then(|| self.node()).transpose()?;
        let mut served = self.served_inclusion(key).await;
        // Ids are forgotten sooner than positions.
        if let (Key::Id(id), Some(node)) = (key, node)
            && served.as_ref().is_err_and(|it| it.code() == Some(Code::Pruned))
            && let Some(slot) = node.slot(id).await?.position
        {
            match self.served_inclusion(Key::Position(slot)).await {
                Err(error) if error.code() == Some(Code::Void) => {}
                Ok(Some(found)) if *found.id() != id => return Err(Error::UNRELATED_PROOF),
                in_slot => served = in_slot,
            }
        }
        Ok(served?.and_then(settled))
    }

    /// Waits until the transaction is settled, behind the head or ahead of it. A forced
    /// transaction gets that far even while the whole committee is silent.
    pub async fn wait_final(&self, key: Key) -> Result<Inclusion, Error> {
        poll(|| async { Ok(self.ledger_inclusion(key).await?.filter(Inclusion::is_final)) }).await
    }

    /// A transaction's inclusion, by the ledger alone.
    pub async fn ledger_inclusion(&self, key: Key) -> Result<Option<Inclusion>, Error> {
        if self.is_on_ethereum() {
            self.node()?;
        }
        let served = self.served_inclusion(key).await;
        match (&served, key) {
            (Ok(Some(inclusion)), _) if inclusion.is_final() => served,
            (_, Key::Id(id)) if self.is_on_ethereum() => self.or_from_contract(served, id).await,
            _ => served,
        }
    }

    /// The better of what the contract shows and a follower's answer that is not final, and may be a lie.
    async fn or_from_contract(
        &self,
        served: Result<Option<Inclusion>, Error>,
        id: TxId,
    ) -> Result<Option<Inclusion>, Error> {
        let Some(found) = self.forced_inclusion(id).await? else { return served };
        let is_better = found.forced.is_final() || !matches!(served, Ok(Some(_)));
        if is_better && !self.is_superseded(&found).await? {
            return Ok(Some(found.forced));
        }
        let why = "the follower does not have this transaction, which is settled";
        served?.map(Some).ok_or_else(|| Refusal::new(Code::CatchingUp, why).into())
    }

    /// By whoever serves the ledger's API.
    async fn served_inclusion(&self, key: Key) -> Result<Option<Inclusion>, Error> {
        let request = v1::LookupRequest::from(key);
        let response =
            self.call_ledger(request, |mut it, request| async move { it.lookup(request).await });
        let response = match response.await {
            Err(error) if error.code() == Some(Code::NotFound) => return Ok(None),
            response => response?,
        };
        let inclusion = match response.proof.ok_or(Error::UNRELATED_PROOF)? {
            Proof::SettlementProof(bytes) => Inclusion::Settled(Codec::from_bytes(bytes)?),
            Proof::ForcedProof(bytes) => Inclusion::SettledAhead(Codec::from_bytes(bytes)?),
            Proof::Receipt(bytes) => Inclusion::Accepted(Codec::from_bytes(bytes)?),
            Proof::Preconfirmation(bytes) => Inclusion::Posted(from_log(bytes)?),
        };
        if let Some(header) = inclusion.header() {
            self.catch_up_with_ledger(header).await?;
        }
        let position = self.verify_as_dated(&inclusion).await?;
        inclusion.ledger_signature().map_or(Ok(()), |it| self.require_present_key(it))?;
        if key.matches(inclusion.id(), position) {
            Ok(Some(inclusion))
        } else {
            Err(Error::UNRELATED_PROOF)
        }
    }
}

/// Decodes a pre-confirmation that a server took from its log, which has only final certificates.
pub(crate) fn from_log(bytes: Bytes) -> Result<Preconfirmation, larkspur_proof::Error> {
    let claimed = Preconfirmation::from_bytes(bytes)?;
    (claimed.kind() == CertificateKind::Final)
        .then_some(claimed)
        .ok_or(larkspur_proof::Error::NotFinal)
}

fn epoch_of(claim: &Claim) -> u64 {
    claim.certified.header().epoch
}

pub(crate) fn settled(inclusion: Inclusion) -> Option<SettlementProof> {
    if let Inclusion::Settled(proof) = inclusion { Some(proof) } else { None }
}
