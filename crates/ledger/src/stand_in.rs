//! The client of the stand-in ledger.

use std::{
    collections::VecDeque,
    ops::Range,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use larkspur_api::{
    Channel, ChannelError, Code, MAX_MESSAGE_BYTES, Patience, Refusal, channel, ledger_client,
    member_token,
    v1::{self, epochs_client::EpochsClient, ledger_client::LedgerClient},
};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Digest, FinalRound, Height, Inbox, MemberId, Round,
    SecretKey, codec::Codec,
};
use tokio::{task::spawn_blocking, time::sleep};
use tonic::{Request, Streaming};

use crate::{
    SEEN_ROUND_HEADER,
    draft::{Draft, StartNumber},
    excerpt::{Excerpt, Wanted},
    seats::{Seat, Seats},
    witness::{Challenge, Disowning, Kept, Memory, Seen, optional},
};

/// The most batches in one post. Each costs the ledger a certificate's check, however small it is.
pub const MAX_POST_BATCHES: usize = 256;

/// With Linux's default buffers, one connection carries at most 4 MiB in a round trip.
const BULK_CONNECTIONS: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Longer than any round trip.
const SLOW_STATUS: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
/// More rounds than a member reads ahead of its log.
const REMEMBERED_ROUNDS: usize = 32;
/// A round with a longer signature is shown only in `Witness`, and not in every call's headers.
const MAX_SHOWN_SIGNATURE_BYTES: usize = 2 << 10;
const NO_PANIC: &str = "nothing panics while the lock is held";

/// The ledger's status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The last batch that it has checked and stored. It is not final, so prune only by `final_round`.
    pub posted_height: Height,
    /// The newest final round, verified.
    pub final_round: Option<FinalRound>,
    /// How long a round lasts.
    pub round_length: Duration,
    /// Batches that are damaged or lost on its disk, and that it wants posted again.
    pub damaged: Range<Height>,
    /// Whether the caller is a member, and should post only what the ledger assigns to it (G15a).
    pub is_assigning: bool,
}

/// The answer to a post.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posted {
    /// The ledger, with the post in it.
    pub status: Status,
    /// How many of the batches it already had.
    pub repeats: u32,
}

/// The answer to a witness.
pub(crate) struct Witnessed {
    pub(crate) clock_ms: Option<u64>,
    /// The newest that the ledger has signed, verified.
    pub(crate) newest: Seen,
    /// What it has written since, verified.
    pub(crate) draft: Option<Draft>,
    /// That of the ledger's start, verified.
    pub(crate) start_number: Option<StartNumber>,
    /// Whether the ledger disowns what was shown.
    pub(crate) disowned: bool,
    /// The last posted header. Its certificate is not verified.
    pub(crate) posted: Option<CertifiedHeader>,
    /// The next part for the backup, verified.
    pub(crate) excerpt: Excerpt,
}

/// A handle on the stand-in ledger. All that it returns is signed by the present key, under which the
/// true ledger serves all of history (H6).
#[derive(Clone)]
pub struct StandIn {
    seats: Arc<Mutex<Seats>>,
    client: LedgerClient<Channel>,
    epochs: EpochsClient<Channel>,
    /// Separate from `client`, so that no small call waits behind batches.
    bulk: Arc<[LedgerClient<Channel>]>,
    bulk_calls: Arc<AtomicUsize>,
    /// Its round is shown in every call (G22).
    memory: Arc<Memory>,
    /// The digests of the last rounds that the ledger has sent.
    received: Arc<Mutex<VecDeque<Digest>>>,
    /// The last one that the ledger has sent (G22g).
    challenge: Arc<Mutex<Challenge>>,
    /// What limits its poster.
    pub(crate) budget: larkspur_api::budget::Budget,
}

impl StandIn {
    /// Connects on first use, and again after a break. Call it inside a tokio runtime.
    pub fn new(url: &str, committee: Arc<Committee>) -> Result<Self, ChannelError> {
        let bulk = (0..BULK_CONNECTIONS).map(|_| ledger_client(url)).collect::<Result<_, _>>()?;
        let shared = channel(url)?;
        let client = LedgerClient::new(shared.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let (epochs, seats) =
            (EpochsClient::new(shared), Seats::new(Seat { committee, member: None }));
        let seats = Arc::new(Mutex::new(seats));
        let (bulk_calls, memory, received, challenge, budget) = Default::default();
        Ok(Self { seats, client, epochs, bulk, bulk_calls, memory, received, challenge, budget })
    }

    /// Keeps its memory in a file in `dir`, and shows what that holds from the first call on (G22a).
    pub fn remembering(self, dir: &Path) -> Self {
        Self { memory: Arc::new(Memory::open(dir, &self.committee())), ..self }
    }

    /// What it shows to the ledger.
    pub fn memory(&self) -> &Arc<Memory> {
        &self.memory
    }

    /// Authenticates every call as `member`, to be served from reserved capacity (rule G16).
    pub fn authenticated(self, member: MemberId, identity: SecretKey) -> Self {
        let seat = Seat { committee: self.committee(), member: Some((member, Arc::new(identity))) };
        Self { seats: Arc::new(Mutex::new(Seats::new(seat))), ..self }
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let seat = self.seats().at_the_ledger();
        self.request_as(&seat, message)
    }

    fn request_as<T>(&self, seat: &Seat, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some((member, identity)) = &seat.member {
            let token = member_token::sign(&seat.committee, *member, identity);
            request.metadata_mut().insert("authorization", token.parse().expect("it is ASCII"));
        }
        let fits = |round: &FinalRound| round.signature.extra_bytes() <= MAX_SHOWN_SIGNATURE_BYTES;
        if let Some(round) = self.memory.round().filter(fits) {
            let shown = BASE64_STANDARD.encode(round.to_bytes()).parse().expect("it is ASCII");
            request.metadata_mut().insert(SEEN_ROUND_HEADER, shown);
        }
        request
    }

    pub(crate) fn seats(&self) -> MutexGuard<'_, Seats> {
        self.seats.lock().expect(NO_PANIC)
    }

    /// The newest committee, whose limits are the highest.
    pub(crate) fn committee(&self) -> Arc<Committee> {
        self.seats().nearest(u64::MAX).committee
    }

    /// The committee that knows most of the ledger's keys.
    pub(crate) fn verifier(&self) -> Arc<Committee> {
        self.seats().newest.clone()
    }

    /// Finds out which of the known committees is the ledger's (G26). It answers even while it catches up.
    pub(crate) async fn find_epoch(&self) -> Result<(), Refusal> {
        let first = self.seats().nearest(0).committee.epoch();
        let mut epoch = self.committee().epoch();
        while epoch > first {
            let request = self.request(v1::ClosingsRequest { after: epoch - 1 });
            if !answer(self.epochs.clone().closings(request)).await?.closing_proofs.is_empty() {
                break;
            }
            epoch -= 1;
        }
        self.seats().ledger_epoch = epoch;
        Ok(())
    }

    /// Posts encoded batches of consecutive heights. Posts may overlap in time: one that arrives
    /// early waits a little for those before it.
    pub async fn post(&self, batches: Vec<Bytes>) -> Result<Posted, Refusal> {
        let request = self.request(v1::PostRequest { batches, ..Default::default() });
        let v1::PostResponse { status, repeats, .. } = answer(self.bulk().post(request)).await?;
        Ok(Posted { status: self.verify_status(status.unwrap_or_default())?, repeats })
    }

    /// Asks which of the heights up to `newest` this member should post now (G15a). There may be none.
    /// It first gives back the assignment that has the height `declined`.
    pub async fn ask_for_assignment(
        &self,
        newest: Height,
        declined: Option<Height>,
    ) -> Result<(Status, Range<Height>), Refusal> {
        let (newest_height, declined_height) = (newest.0, declined.unwrap_or_default().0);
        let request =
            self.request(v1::PostRequest { batches: vec![], newest_height, declined_height });
        let answered = answer(self.client.clone().post(request)).await?;
        let from = Height(answered.assigned_from);
        let status = self.verify_status(answered.status.unwrap_or_default())?;
        Ok((status, from..from.plus(answered.assigned_count.into())))
    }

    /// The ledger's status.
    pub async fn status(&self) -> Result<Status, Refusal> {
        let unverified = self.unverified_status().await?;
        let has_round = !unverified.final_round.is_empty();
        let status = self.verify_status(unverified)?;
        if has_round && status.final_round.is_none() {
            return Err(larkspur_proof::Error::RetiredKey.into());
        }
        Ok(status)
    }

    async fn unverified_status(&self) -> Result<v1::LedgerStatus, Refusal> {
        answer(self.client.clone().status(self.request(v1::LedgerStatusRequest {}))).await
    }

    /// The status as far as a poster needs it, also of a ledger that is catching up (G22f). That keeps
    /// all but the members of its own epoch waiting first, so a slow call is hedged with an empty post.
    pub(crate) async fn status_for_posting(&self) -> Result<Status, Refusal> {
        let by_empty_post = async {
            loop {
                sleep(SLOW_STATUS).await;
                let request = self.request(v1::PostRequest::default());
                match answer(self.client.clone().post(request)).await {
                    Ok(posted) if posted.catching_up => return posted.status.unwrap_or_default(),
                    _ => {}
                }
            }
        };
        let status = tokio::select! {
            status = self.unverified_status() => status,
            status = by_empty_post => Ok(status),
        };
        match status.and_then(|it| self.verify_status(it)) {
            Err(Refusal { code: Code::CatchingUp, .. }) => Ok(self.post(Vec::new()).await?.status),
            status => status,
        }
    }

    /// Shows its memory (G22a), and any `offer` from its backup. `newest` is the last header of the
    /// caller's log, and `last_posted` is from the last answer. While transactions are forced, answers come
    /// many times a second, so a long certificate is not sent twice. The inner error is what a ledger wants that is catching up (G22f).
    pub(crate) async fn witness(
        &self,
        newest: Option<&CertifiedHeader>,
        offer: &Excerpt,
        wait: bool,
        last_posted: Option<CertifiedHeader>,
    ) -> Result<Result<Witnessed, Wanted>, Refusal> {
        let Kept { seen, draft: shown_draft, start_number } = self.memory.kept();
        // A ledger that was not reached may be catching up, and must then learn how far the log is.
        let ahead = newest.filter(|newest| !wait || newest.header.round() > seen.number());
        let certified_header = ahead.map(Codec::to_bytes).unwrap_or_default().into();
        let absorbed = newest.map_or(Round(0), |newest| newest.header.round());
        let request = v1::WitnessRequest {
            seen: Some(seen.encode(start_number.as_ref())),
            certified_header,
            wait,
            wanted: Some(self.memory.backup().wanted(absorbed).into()),
            excerpt: (!offer.is_empty()).then(|| offer.encode()),
            draft: shown_draft.as_ref().map(Codec::to_bytes).unwrap_or_default().into(),
            keeps_drafts: true,
            known_posted: last_posted.iter().flat_map(|it| it.header.digest().0).collect(),
        };
        let v1::WitnessResponse {
            newest,
            disowned: _,
            disowning,
            posted_header,
            excerpt,
            wanted,
            draft,
            clock_ms,
        } = answer(self.call_witness(request)).await?;
        if let Some(wanted) = wanted {
            return Ok(Err(wanted.into()));
        }
        let committee = self.verifier();
        off_thread(move || {
            let newest = newest.unwrap_or_default();
            let start_number = optional::<StartNumber>(newest.start_number.clone())?;
            start_number.iter().try_for_each(|it| it.signed_by(&committee).require_present())?;
            let (newest, posted) =
                (Seen::decode(newest)?, optional::<CertifiedHeader>(posted_header)?);
            let posted = posted.map(|new| {
                let is_omitted = new.certificate.signers.is_empty();
                last_posted.filter(|last| is_omitted && last.header == new.header).unwrap_or(new)
            });
            newest.require_present_key(&committee)?;
            let claim = Disowning { shown: &seen, shown_draft: &shown_draft, newest: &newest };
            let disowned = optional(disowning)?.is_some_and(|it| claim.is_signed(&committee, &it));
            let excerpt = Excerpt::verified(excerpt.unwrap_or_default(), &committee, |_| false)?;
            let draft = optional::<Draft>(draft)?;
            draft.iter().try_for_each(|it| it.signed_by(&committee).require_present())?;
            let clock_ms = Some(clock_ms).filter(|&ms| ms > 0);
            Ok(Ok(Witnessed { clock_ms, newest, draft, start_number, disowned, posted, excerpt }))
        })
        .await
    }

    /// A member's first call after a start of the ledger is refused with the challenge to sign (G22g).
    async fn call_witness(
        &self,
        request: v1::WitnessRequest,
    ) -> tonic::Result<tonic::Response<v1::WitnessResponse>> {
        let known = || self.challenge.lock().expect(NO_PANIC);
        let seat = self.seats().at_the_ledger();
        let call = |challenge: Challenge| {
            let (mut client, mut request) =
                (self.client.clone(), self.request_as(&seat, request.clone()));
            seat.member.iter().for_each(|it| challenge.sign(&mut request, &seat.committee, &it.1));
            async move { client.witness(request).await }
        };
        let last = *known();
        let answer = call(last).await;
        let Some(new) = answer.as_ref().err().and_then(Challenge::of) else { return answer };
        *known() = new;
        call(new).await
    }

    /// One final round, in one attempt.
    pub(crate) async fn round(&self, round: Round) -> Result<FinalRound, Refusal> {
        let inbox = tokio::time::timeout(CALL_TIMEOUT, self.receive_round(round, &mut None)).await;
        Ok(inbox.map_err(|_| Code::Unreachable)??.round)
    }

    /// Whether the ledger has lately sent the round of this digest. That saves reading it again.
    pub(crate) fn has_sent(&self, round: &Digest) -> bool {
        self.received().contains(round)
    }

    /// Call it when another directory may answer next (G22c).
    pub(crate) fn forget_sent(&self) {
        self.received().clear();
    }

    fn received(&self) -> MutexGuard<'_, VecDeque<Digest>> {
        self.received.lock().expect(NO_PANIC)
    }

    /// Every final round from `from` on, in order. It never ends: it retries after any failure.
    pub fn rounds(&self, from: Round) -> impl Stream<Item = Inbox> + Send + Unpin + use<> {
        let start = (self.clone(), from.max(Round(1)), None);
        Box::pin(stream::unfold(start, |(ledger, round, mut call)| async move {
            let mut patience = Patience::default();
            loop {
                let received = patience.wait_for(ledger.receive_round(round, &mut call)).await;
                match received.unwrap_or_else(|| Err(Code::Unreachable.into())) {
                    Ok(inbox) => return Some((inbox, (ledger, round.next(), call))),
                    Err(refusal) => tracing::debug!(%round, %refusal, "cannot read the ledger"),
                }
                call = None;
                sleep(RECONNECT_PAUSE).await;
            }
        }))
    }

    /// Up to `count` settled batches from `from` on, or posted ones for a member.
    /// Their data is checked against their headers.
    /// **Their certificates are not checked**: a member's replica does that, whoever brings a
    /// batch.
    pub fn unverified_batches(
        &self,
        from: Height,
        count: u32,
    ) -> impl Stream<Item = Result<Batch, Refusal>> + Send + Unpin + use<> {
        let request = self.request(v1::ReadRequest { from_height: from.0, count });
        let mut client = self.bulk();
        let call = async move { Ok(answer(client.read(request)).await?.map_err(Refusal::from)) };
        let decode = |read: v1::ReadResponse| off_thread(|| Ok(Batch::from_bytes(read.batch)?));
        call.try_flatten_stream().and_then(decode).take(count as usize).boxed()
    }

    /// The next of the connections for bulk data, in rotation.
    fn bulk(&self) -> LedgerClient<Channel> {
        self.bulk[self.bulk_calls.fetch_add(1, Ordering::Relaxed) % BULK_CONNECTIONS].clone()
    }

    async fn receive_round(
        &self,
        round: Round,
        call: &mut Option<Streaming<v1::RoundsResponse>>,
    ) -> Result<Inbox, Refusal> {
        let call = match call {
            Some(call) => call,
            None => {
                let request = self.request(v1::RoundsRequest { from_round: round.0 });
                call.insert(answer(self.client.clone().rounds(request)).await?)
            }
        };
        let bytes = call.message().await?.ok_or(Code::Unreachable)?.inbox;
        let inbox = off_thread(|| Ok(Inbox::from_bytes(bytes)?)).await?;
        inbox.round.signed_by(&self.verifier()).require_present()?;
        if inbox.round.header.round != round {
            return Err(Refusal::new(Code::BadData, "the ledger sent another round"));
        }
        let mut received = self.received();
        received.truncate(REMEMBERED_ROUNDS - 1);
        received.push_front(inbox.round.header.digest());
        Ok(inbox)
    }

    /// It leaves out a retired key's round. Posting must go on, as that is how a ledger which still runs
    /// with that key learns of its retirement (H7).
    pub(crate) fn verify_status(&self, status: v1::LedgerStatus) -> Result<Status, Refusal> {
        let final_round = match optional::<FinalRound>(status.final_round)? {
            Some(round) if round.signed_by(&self.verifier()).is_present()? => Some(round),
            _ => None,
        };
        let round_length = Duration::from_millis(status.round_ms);
        let from = Height(status.damaged_from);
        let damaged = from..from.plus(u64::from(status.damaged_count).min(MAX_POST_BATCHES as u64));
        let posted_height = Height(status.posted_height);
        Ok(Status {
            posted_height,
            final_round,
            round_length,
            damaged,
            is_assigning: status.assigning,
        })
    }
}

async fn answer<T>(
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T, Refusal> {
    let answered = tokio::time::timeout(CALL_TIMEOUT, call).await.map_err(|_| Code::Unreachable)?;
    Ok(answered?.into_inner())
}

/// Runs hashing or reading away from the threads that serve sockets.
pub(crate) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    spawn_blocking(work).await.map_err(|_| Code::ShuttingDown)?
}
