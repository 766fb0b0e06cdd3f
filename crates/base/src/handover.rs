//! Handing closing proofs to a node that cannot ask for them, as all the members that it knows have
//! left (N12). Retired keys can forge a closing proof, so each must be shown to be settled by
//! the ledger's present key, or on Ethereum to close an epoch whose keys the contract has not retired.

use std::{sync::Arc, time::Duration};

use axum::Router;
use futures::{FutureExt, StreamExt, future::BoxFuture};
use larkspur_api::{
    Code, Refusal,
    server::Connection,
    v1::{
        OfferRequest, OfferResponse,
        handover_client::HandoverClient,
        handover_server::{Handover, HandoverServer, SERVICE_NAME},
    },
};
use larkspur_proof::{
    ClosingProof, Committees, Error, FinalRound, Header, codec::Codec, codec_of_fields,
};
use tokio::time::timeout;
use tonic::{Request, Response};

use crate::{BaseLedger, peers::dial};

const ANSWER_TIME: Duration = Duration::from_secs(5);
/// For a proof that is checked by several calls to an Ethereum node, which may be slow.
const CHECK_TIME: Duration = Duration::from_secs(60);
/// The largest closing proof, and the closing headers of over 1,000 epochs.
const MAX_REQUEST_BYTES: usize = ClosingProof::MAX_BYTES + (384 << 10);

/// The claim that a final round has settled some closing headers.
#[derive(Clone, Debug)]
pub struct Settlement {
    /// The round.
    pub round: FinalRound,
    /// The last header that it settles, and then each earlier epoch's closing header, newest first.
    pub headers: Vec<Header>,
}

codec_of_fields!(Settlement { round, headers });

impl Settlement {
    /// `None` unless `last` is the header that `round` settles, and descends from the `known` ones.
    pub fn of(known: &Committees, round: FinalRound, last: Header) -> Option<Self> {
        let closings = known.closings_from(0).iter().rev().map(ClosingProof::header);
        let earlier = closings.filter(|it| it.epoch < last.epoch);
        let headers = [&last].into_iter().chain(earlier).cloned().collect();
        Some(Self { round, headers }).filter(Self::is_linked)
    }

    /// The first epoch whose closing header this does not settle.
    pub fn open_epoch(&self) -> u64 {
        self.headers.first().and_then(Header::epoch_of_child).map_or(0, |(epoch, _)| epoch)
    }

    /// Whether the round names the first header, and each header the next.
    fn is_linked(&self) -> bool {
        let openers = self.headers.iter().map(|it| it.opened_by);
        let named = [self.round.header.settled_digest].into_iter().chain(openers);
        self.headers.iter().zip(named).all(|(header, digest)| header.digest() == digest)
    }

    /// The first epoch for which `known` has another closing header.
    fn first_conflict(&self, known: &Committees) -> Option<u64> {
        let is_rival = |theirs: &&Header| {
            let ours = known.closings_from(theirs.epoch).first().map(ClosingProof::header);
            theirs.closes_epoch()
                && ours.is_some_and(|it| it.epoch == theirs.epoch && it != *theirs)
        };
        self.headers.iter().rfind(is_rival).map(|it| it.epoch)
    }
}

/// Gives the node at `url` each closing proof that it lacks, and may take. Without `settled`, the
/// claim is that no batch has settled yet.
pub async fn offer<'a>(
    url: String,
    known: &Committees,
    settled: impl Into<Option<&'a Settlement>>,
) -> Result<(), Refusal> {
    let settled = settled.into();
    let open_epoch = settled.map_or(0, Settlement::open_epoch);
    let (mut node, mut offered) = (HandoverClient::new(dial(url).await?), None::<&ClosingProof>);
    loop {
        let closing_proof = offered.map(Codec::to_bytes).unwrap_or_default().into();
        let settlement = settled.map(Codec::to_bytes).unwrap_or_default().into();
        let request = OfferRequest { closing_proof, settlement };
        let answer =
            timeout(offered.map_or(ANSWER_TIME, |_| CHECK_TIME), node.offer(request)).await;
        let epoch = answer.map_err(|_| Code::Unreachable)??.into_inner().epoch;
        let last = offered.map(|it| it.header().epoch);
        offered = known.closings_from(epoch).first().filter(|it| Some(it.header().epoch) > last);
        if offered.is_none() || (epoch >= open_epoch && !has_contract(known)) {
            return Ok(());
        }
    }
}

fn has_contract(known: &Committees) -> bool {
    known.pinned().file().ledger.contract().is_some()
}

/// Serves `Handover`. `learn` is given only a proof that `known` lacks. If it is the rival of a known
/// one, `ledger` has settled it.
pub fn router<S: Clone + Send + Sync + 'static, F: Future + Send + 'static>(
    ledger: Arc<dyn BaseLedger>,
    known: impl Fn() -> Committees + Send + Sync + 'static,
    learn: impl Fn(ClosingProof) -> F + Send + Sync + 'static,
) -> Router<S> {
    let learn = Box::new(move |it| learn(it).map(drop).boxed());
    let service = HandoverServer::new(Service { ledger, known: Arc::new(known), learn });
    let service = service.max_decoding_message_size(MAX_REQUEST_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), service)
}

struct Service {
    ledger: Arc<dyn BaseLedger>,
    known: Arc<dyn Fn() -> Committees + Send + Sync>,
    learn: Box<dyn Fn(ClosingProof) -> BoxFuture<'static, ()> + Send + Sync>,
}

impl Service {
    /// Only a watcher can settle a closing proof on Ethereum, and it may have to get that from this node.
    async fn require_nothing_later_settled(
        &self,
        claim: Option<&Settlement>,
    ) -> Result<(), Refusal> {
        let is_current = self.ledger.is_current().await?;
        let newest = self.ledger.newest_round().await?.filter(|it| it.header.settled_height.0 > 0);
        let is_last = newest.map(|it| it.header.settled_digest)
            == claim.map(|it| it.round.header.settled_digest);
        Ok((is_current && is_last).then_some(()).ok_or(Error::NotOnChain)?)
    }

    /// A contract signs nothing, so its round is compared with what this node's own Ethereum node says.
    async fn require_on_chain(&self, round: &FinalRound) -> Result<(), Refusal> {
        let found = timeout(CHECK_TIME, self.ledger.rounds(round.header.round).next()).await;
        let found = found.ok().flatten().ok_or(Code::CatchingUp)?;
        Ok((found.round.header == round.header).then_some(()).ok_or(Error::NotOnChain)?)
    }
}

#[tonic::async_trait]
impl Handover for Service {
    async fn offer(
        &self,
        request: Request<OfferRequest>,
    ) -> tonic::Result<Response<OfferResponse>> {
        let (connection, known) = (Connection::of(&request)?, self.known.clone());
        let verify = move || Ok(verify(request.into_inner(), &known())?);
        let (settlement, proof) = connection.work(verify).await?;
        if let Some(proof) = proof {
            match settlement.as_ref().filter(|it| proof.header().epoch < it.open_epoch()) {
                None => self.require_nothing_later_settled(settlement.as_ref()).await?,
                Some(it) if has_contract(&(self.known)()) => {
                    self.require_on_chain(&it.round).await?
                }
                Some(_) => {}
            }
            (self.learn)(proof).await;
        }
        let known = (self.known)();
        let conflict = settlement.and_then(|it| it.first_conflict(&known));
        Ok(Response::new(OfferResponse { epoch: conflict.unwrap_or(known.newest().epoch()) }))
    }
}

/// Checks all but a contract's round. It gives a proof only if that is news, so that a stranger who
/// has no keys causes no call to an Ethereum node.
fn verify(
    OfferRequest { closing_proof, settlement }: OfferRequest,
    known: &Committees,
) -> Result<(Option<Settlement>, Option<ClosingProof>), Error> {
    let settlement = (!settlement.is_empty()).then(|| Settlement::from_bytes(settlement));
    let settlement = settlement.transpose()?;
    if closing_proof.is_empty() || known.rivals().is_some() {
        return Ok((settlement, None));
    }
    let proof = ClosingProof::from_bytes(closing_proof)?;
    let epoch = proof.header().epoch;
    let may_be_open = has_contract(known) && epoch == known.newest().epoch();
    let is_open = |it: &Settlement| {
        may_be_open && (1..=epoch).contains(&it.open_epoch()) && it.first_conflict(known).is_none()
    };
    let settles =
        |it: &Settlement| (it.headers.contains(proof.header()) || is_open(it)) && it.is_linked();
    if !settlement.as_ref().map_or(may_be_open, settles) {
        return Err(Error::Mismatch("the settled headers"));
    }
    match settlement.as_ref().map(|it| it.round.signed_by(known.newest()).require_present()) {
        None | Some(Ok(()) | Err(Error::NeedsChain)) => {}
        Some(Err(error)) => return Err(error),
    }
    let is_news = match known.clone().learn(&proof) {
        Err(Error::RivalClosing { .. }) => true,
        learnt => learnt?,
    };
    Ok((settlement, is_news.then_some(proof)))
}
