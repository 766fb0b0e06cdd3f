//! Requests to the base ledger: forcing a transaction, its status, and its rounds.

use std::{sync::Arc, time::Duration};

use futures::{Stream, stream};
use larkspur_api::{
    Channel, Code, Patience, Refusal,
    v1::{self, follow_request, follow_response, force_response, ledger_client::LedgerClient},
};
use larkspur_proof::{
    Batch, CertifiedHeader, FinalRound, ForcedReceipt, Header, Height, Inbox, Position, Round,
    RoundHeader, SettlementProof, Transaction, TxId, codec::Codec,
};
use tokio::time::Instant;
use tonic::Streaming;

use crate::{
    ChainSource, Client, Error, Inclusion, Key, certificates::off_thread, error::answer,
    ethereum::unsigned_receipt, network::now_ms,
};

/// A ledger that is catching up refuses after 20 s (G22f). One that starts with no quorum may take longer (G22b).
pub(crate) const LEDGER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long forcing waits for a follower that is catching up.
const CATCH_UP_WAIT: Duration = Duration::from_secs(15);
/// The interval between polls of the ledger.
pub(crate) const POLL_EVERY: Duration = Duration::from_millis(250);

/// The ledger's verified answer to a forced transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Forced {
    /// It settles at the receipt's position when that round closes, or has an earlier position.
    Accepted(ForcedReceipt),
    /// It was already settled, and takes no slot.
    Settled(Box<SettlementProof>),
}

impl Forced {
    /// The latest position that the transaction can have.
    pub fn position(&self) -> Position {
        match self {
            Self::Accepted(receipt) => receipt.position,
            Self::Settled(proof) => proof.position(),
        }
    }
}

/// The ledger's status. Only `final_round` is verified: the rest is unsigned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerStatus {
    /// The last batch that it has checked and stored.
    pub posted_height: Height,
    /// The newest final round, verified. It holds the settled head.
    pub final_round: Option<FinalRound>,
    /// Forced transactions that are final, and ahead of the settled head.
    pub settled_ahead: u64,
    /// How long a round lasts.
    pub round_length: Duration,
}

impl Client {
    /// Sends a transaction straight to the ledger. It needs no member. After
    /// [`Code::Unreachable`], force the same bytes again.
    ///
    /// On Ethereum, [the node](crate::Options::ethereum) needs an account, and this returns once a
    /// finalized block has the slot. The receipt has no signature.
    pub async fn force(&self, transaction: &Transaction) -> Result<Forced, Error> {
        if self.is_on_ethereum() {
            return self.force_on_ethereum(transaction).await;
        }
        let request = v1::ForceRequest { transaction: transaction.bytes().clone() };
        let response = self
            .call_ledger(request, |mut it, request| async move { it.force(request).await })
            .await?;
        let (id, forced) = match response.outcome.ok_or(Error::UNRELATED_PROOF)? {
            force_response::Outcome::Receipt(bytes) => {
                let receipt = ForcedReceipt::from_bytes(bytes)?;
                self.network.with_ledger_keys(|known| receipt.verify(known.newest())).await?;
                self.require_present_key(&receipt.signature)?;
                (receipt.id, Forced::Accepted(receipt))
            }
            force_response::Outcome::SettlementProof(bytes) => {
                let proof = SettlementProof::from_bytes(bytes)?;
                self.catch_up_with_ledger(&proof.header).await?;
                self.network.with_ledger_keys(|known| proof.verify_with(known)).await?;
                self.require_present_key(&proof.round.signature)?;
                (proof.id, Forced::Settled(Box::new(proof)))
            }
        };
        if id == *transaction.id() { Ok(forced) } else { Err(Error::UNRELATED_PROOF) }
    }

    async fn force_on_ethereum(&self, transaction: &Transaction) -> Result<Forced, Error> {
        let id = *transaction.id();
        let had_expired = id.expiry_ms() < now_ms();
        let forced = self.node()?.force(transaction.clone()).await;
        if forced.as_ref().is_err_and(|it| it.code == Code::Oversized)
            && self.fits_a_later_epoch(transaction).await
        {
            let why = "the contract does not have the committee yet that allows this payload";
            return Err(Refusal::new(Code::CatchingUp, why).into());
        }
        let is_called_expired = forced.as_ref().is_err_and(|it| it.code == Code::Expired);
        // The contract sees only headers, so it cannot tell that a transaction is in the log.
        let inclusion = if is_called_expired || (forced.is_ok() && had_expired) {
            self.inclusion_once_caught_up(id).await
        } else {
            Ok(None)
        };
        if let Ok(Some(Inclusion::Settled(proof))) = inclusion {
            return Ok(Forced::Settled(Box::new(proof)));
        }
        if is_called_expired || inclusion.is_err() {
            match (self.lookup(Key::Id(id)).await, &inclusion) {
                (Ok(Some(confirmed)), _) => {
                    let position = confirmed.position();
                    let why = format!("it is confirmed at {position}, and needs no forcing");
                    return Err(Refusal::new(Code::AlreadySequenced, why).into());
                }
                // Neither the follower nor the members can say whether it is in the log.
                (Err(_), Err(error)) if !transaction.is_ledger_only() => return Err(error.clone()),
                _ => {}
            }
        }
        let slot = forced?;
        // A slot that the settled head has passed may be void.
        inclusion.map(|_| Forced::Accepted(unsigned_receipt(id, slot)))
    }

    /// The contract keeps an epoch's limits until the header that closes it is posted.
    async fn fits_a_later_epoch(&self, transaction: &Transaction) -> bool {
        _ = self.refresh_committees().await;
        let newest = self.committees().newest().clone();
        newest.epoch() > 1 && transaction.check_fits(&newest).is_ok()
    }

    /// A healthy follower says `catching_up` for a moment whenever a round closes.
    async fn inclusion_once_caught_up(&self, id: TxId) -> Result<Option<Inclusion>, Error> {
        let deadline = Instant::now() + CATCH_UP_WAIT;
        loop {
            match self.ledger_inclusion(Key::Id(id)).await {
                Err(error)
                    if error.code() == Some(Code::CatchingUp) && Instant::now() < deadline =>
                {
                    tokio::time::sleep(POLL_EVERY).await;
                }
                answer => return answer,
            }
        }
    }

    /// Calls the ledger. If it is not at its address, and the members know a newer one, calls it there.
    pub(crate) async fn call_ledger<
        R: Clone,
        T,
        F: Future<Output = tonic::Result<tonic::Response<T>>>,
    >(
        &self,
        request: R,
        call: impl Fn(LedgerClient<Channel>, R) -> F,
    ) -> Result<T, Error> {
        let roster = self.network.roster();
        let first = answer(LEDGER_TIMEOUT, call(roster.ledger(), request.clone())).await;
        let code = first.as_ref().err().and_then(Error::code);
        if matches!(code, Some(Code::Unreachable | Code::UnknownPath))
            && self.network.has_ledger_left(&roster.ledger_url).await
        {
            return answer(LEDGER_TIMEOUT, call(self.network.ledger(), request)).await;
        }
        first
    }

    /// Learns of the epoch of a header that the ledger has shown.
    pub(crate) async fn catch_up_with_ledger(&self, header: &Header) -> Result<(), Error> {
        self.network.catch_up(header.epoch, self.network.roster().ledger_channel.clone()).await
    }

    /// Asks the ledger for its status.
    pub async fn ledger_status(&self) -> Result<LedgerStatus, Error> {
        let request = v1::LedgerStatusRequest {};
        let status =
            self.call_ledger(request, |mut it, request| async move { it.status(request).await });
        self.verified_ledger_status(status.await?).await
    }

    /// The ledger's newest round. The stand-in is asked on a connection of its own, which is then
    /// closed: feeds must not hold the connections that others need for forcing.
    pub(crate) async fn newest_round_once(&self) -> Result<Option<FinalRound>, Error> {
        if self.is_on_ethereum() {
            return Ok(self.node()?.newest().await?.map(RoundHeader::unsigned));
        }
        let url = self.network.roster().ledger_url.clone();
        // For `https`, this reads the system's roots from disk.
        let ledger = off_thread(move || larkspur_api::ledger_client(&url)).await;
        let mut ledger =
            ledger.map_err(|error| Refusal::new(Code::Unreachable, error.to_string()))?;
        let status = answer(LEDGER_TIMEOUT, ledger.status(v1::LedgerStatusRequest {})).await?;
        Ok(self.verified_ledger_status(status).await?.final_round)
    }

    async fn verified_ledger_status(
        &self,
        status: v1::LedgerStatus,
    ) -> Result<LedgerStatus, Error> {
        Ok(LedgerStatus {
            posted_height: Height(status.posted_height),
            final_round: self.verified_round(status.final_round).await?,
            settled_ahead: status.settled_ahead,
            round_length: Duration::from_millis(status.round_ms),
        })
    }

    /// Every final round from `from` on, in order, with what it forced. The stream never ends: it
    /// retries after any failure of the ledger.
    pub fn rounds(&self, from: Round) -> impl Stream<Item = Inbox> + Send + Unpin + use<> {
        let start = (self.clone(), from.max(Round(1)), None);
        Box::pin(stream::unfold(start, |(client, round, mut call)| async move {
            let mut patience = Patience::default();
            loop {
                let read = patience.wait_for(client.read_round(round, call.take())).await;
                match read.unwrap_or_else(|| Err(Error::timed_out())) {
                    Ok((inbox, call)) => return Some((inbox, (client, round.next(), call))),
                    Err(error) => tracing::debug!(%round, %error, "cannot read the ledger"),
                }
                tokio::time::sleep(POLL_EVERY).await;
            }
        }))
    }

    /// The certified header that the ledger serves at a height that it has settled.
    pub(crate) async fn settled_header(
        &self,
        height: Height,
    ) -> Result<Arc<CertifiedHeader>, Error> {
        let from = Some(follow_request::From::Height(height.0));
        let read = async {
            let request = v1::FollowRequest::of(from, true);
            let mut feed = self.network.ledger().follow(request).await?.into_inner();
            loop {
                let item = feed.message().await?.ok_or_else(Error::stream_ended)?.item;
                if let Some(follow_response::Item::CertifiedHeader(bytes)) = item {
                    return Ok::<_, Error>(bytes);
                }
            }
        };
        let read = tokio::time::timeout(LEDGER_TIMEOUT, read).await;
        let claimed = Arc::<CertifiedHeader>::from_bytes(read.map_err(|_| Error::timed_out())??)?;
        self.catch_up_with_ledger(&claimed.header).await?;
        let certified = self.network.certificates.adopt_final(claimed).await?;
        if certified.header.height == height { Ok(certified) } else { Err(Error::UNRELATED_PROOF) }
    }

    /// The batch that the ledger serves at a height that it has settled. Its certificate is verified.
    pub async fn settled_batch(&self, height: Height) -> Result<Batch, Error> {
        let read = async {
            let request = v1::ReadRequest { from_height: height.0, count: 1 };
            let mut batches = self.network.ledger().read(request).await?.into_inner();
            batches.message().await?.ok_or_else(Error::stream_ended)
        };
        let read = tokio::time::timeout(LEDGER_TIMEOUT, read).await;
        let bytes = read.map_err(|_| Error::timed_out())??.batch;
        let batch = off_thread(|| Batch::from_bytes(bytes)).await?;
        self.catch_up_with_ledger(batch.header()).await?;
        let certified = self.network.certificates.adopt_final(batch.certified).await?;
        if certified.header.height != height {
            return Err(Error::UNRELATED_PROOF);
        }
        Ok(Batch { certified, ..batch })
    }

    async fn read_round(
        &self,
        round: Round,
        call: Option<Streaming<v1::RoundsResponse>>,
    ) -> Result<(Inbox, Option<Streaming<v1::RoundsResponse>>), Error> {
        if self.is_on_ethereum() {
            let inbox = self.node()?.inbox(round).await?;
            return Ok((inbox.ok_or(Refusal::from(Code::NotFound))?, None));
        }
        self.served_round(round, call).await
    }

    /// A verified round from the ledger's API. On Ethereum it needs no events at the node.
    pub(crate) async fn served_round(
        &self,
        round: Round,
        call: Option<Streaming<v1::RoundsResponse>>,
    ) -> Result<(Inbox, Option<Streaming<v1::RoundsResponse>>), Error> {
        let request = v1::RoundsRequest { from_round: round.0 };
        let mut call = match call {
            Some(call) => call,
            None => {
                self.call_ledger(request, |mut it, request| async move { it.rounds(request).await })
                    .await?
            }
        };
        let bytes = call.message().await?.ok_or_else(Error::stream_ended)?.inbox;
        let inbox = off_thread(|| Inbox::from_bytes(bytes)).await?;
        self.verify_round(&inbox.round).await?;
        if inbox.round.header.round == round {
            Ok((inbox, Some(call)))
        } else {
            Err(Error::UNRELATED_PROOF)
        }
    }
}

/// The log that the ledger has settled.
pub(crate) struct SettledLog<'a>(pub &'a Client);

impl ChainSource for SettledLog<'_> {
    async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        self.0.settled_header(height).await.ok()
    }

    async fn checkpoint(&self, height: Height) -> Option<bytes::Bytes> {
        Some(self.0.settled_batch(height).await.ok()?.checkpoint)
    }
}

/// Polls until there is an answer, or an error that retrying cannot cure.
pub(crate) async fn poll<T, F: Future<Output = Result<Option<T>, Error>>>(
    ask: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match ask().await {
            Ok(Some(answer)) => return Ok(answer),
            Err(error) if !error.is_transient() => return Err(error),
            Ok(None) | Err(_) => tokio::time::sleep(POLL_EVERY).await,
        }
    }
}
