//! A member that serves whatever chain a test gives it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{StreamExt, stream, stream::BoxStream};
use larkspur_api::{
    Code,
    v1::{
        self, follow_request::From, follow_response::Item, forensics_server::Forensics,
        member_server::Member,
    },
};
use larkspur_proof::{Ancestor, Batch, Digest, FinalRound, Opening, Tc, codec::Codec};
use tokio::sync::watch;
use tonic::{Request, Response, Result, Streaming};

#[derive(Clone, Default)]
pub struct Script {
    /// From height 1.
    pub chain: Vec<Batch>,
    /// It shows its newest header, and refuses feeds.
    pub withholds: bool,
    /// What each of its feeds begins with.
    pub relayed_round: Option<FinalRound>,
    /// What its status has.
    pub shown_round: Option<FinalRound>,
    /// It serves only `Forensics`.
    pub is_halted: bool,
    /// It has pruned the heights up to this.
    pub pruned: usize,
    /// Its pruning waits for an archive to have this height.
    pub awaited_height: u64,
    /// What it gives to whoever asks for an uncertified opening.
    pub opening: Option<Opening>,
    /// What it gives to whoever asks for an ancestor.
    pub ancestor: Option<Ancestor>,
    /// What it gives to whoever asks for a TC.
    pub tc: Option<Tc>,
    /// It never answers a request for a TC, and holds a clone of this for each.
    pub hangs: Option<std::sync::Arc<()>>,
    /// How many feeds it has been asked for.
    pub feeds: std::sync::Arc<AtomicUsize>,
    /// The heights whose headers it has been asked for.
    pub asked: std::sync::Arc<std::sync::Mutex<Vec<usize>>>,
}

#[derive(Clone)]
pub struct Scripted {
    pub fingerprint: Digest,
    pub script: watch::Receiver<Script>,
}

#[tonic::async_trait]
impl Member for Scripted {
    type SubmitStream = BoxStream<'static, Result<v1::SubmitResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse>>;

    async fn submit(
        &self,
        _: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        Err(Code::Stalled.into())
    }

    async fn lookup(&self, _: Request<v1::LookupRequest>) -> Result<Response<v1::LookupResponse>> {
        Err(Code::Stalled.into())
    }

    async fn follow(
        &self,
        request: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>> {
        let v1::FollowRequest { from, headers_only, .. } = request.into_inner();
        self.script.borrow().feeds.fetch_add(1, Relaxed);
        let (Some(From::Height(from)), false) = (from, self.script.borrow().withholds) else {
            return Err(Code::Stalled.into());
        };
        if from as usize <= self.script.borrow().pruned {
            return Err(Code::Pruned.into());
        }
        let next = move |(mut script, index): (watch::Receiver<Script>, usize)| async move {
            let has_it = script.wait_for(|script| index < script.chain.len()).await.ok()?;
            let item = Some(match &has_it.chain[index] {
                batch if headers_only => Item::CertifiedHeader(batch.certified.to_bytes().into()),
                batch => Item::Batch(batch.to_bytes().into()),
            });
            drop(has_it);
            Some((Ok(v1::FollowResponse { item }), (script, index + 1)))
        };
        let round = self.script.borrow().relayed_round.as_ref().map(Codec::to_bytes);
        let round =
            round.map(|it| Ok(v1::FollowResponse { item: Some(Item::FinalRound(it.into())) }));
        let batches = stream::unfold((self.script.clone(), from as usize - 1), next);
        Ok(Response::new(stream::iter(round).chain(batches).boxed()))
    }

    async fn status(&self, _: Request<v1::StatusRequest>) -> Result<Response<v1::MemberStatus>> {
        if self.script.borrow().is_halted {
            return Err(tonic::Status::unimplemented(""));
        }
        let newest = self.script.borrow().chain.last().map(|batch| batch.certified.to_bytes());
        let round = self.script.borrow().shown_round.as_ref().map(Codec::to_bytes);
        Ok(Response::new(v1::MemberStatus {
            awaited_height: self.script.borrow().awaited_height,
            final_round: round.unwrap_or_default().into(),
            fingerprint: self.fingerprint.to_bytes().into(),
            certified_header: newest.unwrap_or_default().into(),
            ..Default::default()
        }))
    }
}

#[tonic::async_trait]
impl Forensics for Scripted {
    async fn header(
        &self,
        request: Request<v1::HeaderRequest>,
    ) -> Result<Response<v1::HeaderResponse>> {
        let (height, script) = (request.into_inner().height as usize, self.script.borrow());
        script.asked.lock().unwrap().push(height);
        if height <= script.pruned {
            return Err(Code::Pruned.into());
        }
        let batch = script.chain.iter().take(height).next_back().ok_or(Code::NotFound)?;
        let certified_header = batch.certified.to_bytes().into();
        Ok(Response::new(v1::HeaderResponse {
            certified_header,
            checkpoint: batch.checkpoint.clone(),
        }))
    }

    async fn opening(
        &self,
        _: Request<v1::OpeningRequest>,
    ) -> Result<Response<v1::OpeningResponse>> {
        let opening = self.script.borrow().opening.clone().ok_or(Code::NotFound)?;
        Ok(Response::new(v1::OpeningResponse { opening: opening.to_bytes().into() }))
    }

    async fn ancestor(
        &self,
        _: Request<v1::AncestorRequest>,
    ) -> Result<Response<v1::AncestorResponse>> {
        let ancestor = self.script.borrow().ancestor.clone().ok_or(Code::NotFound)?;
        Ok(Response::new(v1::AncestorResponse { ancestor: ancestor.to_bytes().into() }))
    }

    async fn timeouts(
        &self,
        _: Request<v1::TimeoutsRequest>,
    ) -> Result<Response<v1::TimeoutsResponse>> {
        let hangs = self.script.borrow().hangs.clone();
        if hangs.is_some() {
            std::future::pending::<()>().await;
        }
        let tc = self.script.borrow().tc.clone().ok_or(Code::NotFound)?;
        Ok(Response::new(v1::TimeoutsResponse { tc: tc.to_bytes().into() }))
    }
}
