//! The service of `member.proto`.

use std::sync::Arc;

use axum::Router;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::{
    Code, MAX_SUBMIT_BYTES, Refusal,
    server::{Connection, awaited_health_and_reflection},
    v1::{
        self,
        member_server::{Member, MemberServer},
    },
};
use larkspur_logserver::grpc as reads;
use larkspur_proof::codec::Codec;
use tonic::{Request, Response, Status, Streaming, server::NamedService};

use super::{shared::Shared, stream::Stream};
use crate::{RELEASE, Standby, protocol};

pub(super) fn router(shared: &Arc<Shared>) -> Router {
    let service =
        MemberServer::new(Service(shared.clone())).max_decoding_message_size(MAX_SUBMIT_BYTES);
    let (name, shared) = (MemberServer::<Service>::NAME, shared.clone());
    let is_ready = move || {
        let shared = shared.clone();
        async move { shared.unready().await.is_none() }
    };
    awaited_health_and_reflection(name, is_ready)
        .route_service(&format!("/{name}/{{method}}"), service)
}

struct Service(Arc<Shared>);

#[tonic::async_trait]
impl Member for Service {
    type SubmitStream = BoxStream<'static, Result<v1::SubmitResponse, Status>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<v1::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        let call = SubmitCall {
            stream: Stream::new(
                self.0.clone(),
                Connection::of(&request)?,
                request.metadata().as_ref(),
            ),
            requests: request.into_inner(),
            shared: self.0.clone(),
            ending: None,
        };
        let next = async |mut call: SubmitCall| Ok(call.next().await?.map(|answer| (answer, call)));
        Ok(Response::new(stream::try_unfold(call, next).boxed()))
    }

    async fn lookup(
        &self,
        request: Request<v1::LookupRequest>,
    ) -> Result<Response<v1::LookupResponse>, Status> {
        reads::lookup(&*self.0, request).await
    }

    async fn follow(
        &self,
        request: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        reads::follow(self.0.clone(), request).await
    }

    async fn status(
        &self,
        _: Request<v1::StatusRequest>,
    ) -> Result<Response<v1::MemberStatus>, Status> {
        let (shared, status) = (&self.0, self.0.snapshot());
        let committee = &status.committee;
        Ok(Response::new(v1::MemberStatus {
            member: status.member().map_or(0, |me| me.0.into()),
            fingerprint: committee.fingerprint().to_bytes().into(),
            epoch: committee.epoch(),
            release: RELEASE.into(),
            protocol: protocol(),
            standby: status.standby().map_or("", Standby::name).into(),
            plan: status.plan.map(|it| it.digest.to_bytes()).unwrap_or_default().into(),
            plan_submitted: status.plan.is_some_and(|it| it.is_submitted),
            plan_connected: status
                .plan
                .iter()
                .flat_map(|it| it.connected.iter())
                .map(|it| it.0.into())
                .collect(),
            refusing: status.trouble().map(|code| Refusal::from(code).into()),
            voting: status.voting,
            awaited_height: status.first_awaited().0,
            abstaining: status.abstaining,
            owed_batches: status.owed_batches(),
            view: status.view,
            leader: status.leader.0.into(),
            certified_header: shared
                .log
                .newest()
                .map(|it| it.to_bytes())
                .unwrap_or_default()
                .into(),
            final_round: status
                .final_round
                .as_ref()
                .map(|it| it.to_bytes())
                .unwrap_or_default()
                .into(),
            oldest_height: shared.log.oldest_height().0,
            in_flight: shared.intake.in_flight().transactions as u64,
            round_trips_ms: status.round_trips_ms(),
            slow_peers: status.members_by_speed(|it| it.is_slow),
            slow_leaders: status.members_by_speed(|it| it.led_slowly),
            signer_down: status.is_signer_down,
            connected: status.connected.iter().map(|member| member.0.into()).collect(),
        }))
    }
}

/// Requests are read only while no answer waits, so a client that stops reading stops being read.
struct SubmitCall {
    shared: Arc<Shared>,
    stream: Stream,
    requests: Streaming<v1::SubmitRequest>,
    /// How the call will end, once all that it has taken is answered.
    ending: Option<Result<(), Refusal>>,
}

impl Drop for SubmitCall {
    fn drop(&mut self) {
        self.stream.abandon();
    }
}

impl SubmitCall {
    async fn next(&mut self) -> Result<Option<v1::SubmitResponse>, Status> {
        loop {
            if let Some(ending) = &self.ending {
                if self.stream.is_answered() {
                    return ending.clone().map(|()| None).map_err(Status::from);
                }
                return Ok(Some(self.stream.answers().await));
            }
            tokio::select! {
                biased;
                answers = self.stream.answers() => return Ok(Some(answers)),
                () = self.shared.stopping.cancelled() => {
                    self.ending = Some(Err(Code::ShuttingDown.into()));
                }
                request = self.requests.message() => self.ending = self.take(request),
            }
        }
    }

    /// Takes a request in, or says how the call ends.
    fn take(
        &mut self,
        request: Result<Option<v1::SubmitRequest>, Status>,
    ) -> Option<Result<(), Refusal>> {
        match request {
            Ok(Some(request)) => {
                if !request.token.is_empty() {
                    self.stream.show_token(request.token.as_bytes());
                }
                self.stream.submit(&request.transactions, request.kind());
                None
            }
            Ok(None) => Some(Ok(())),
            Err(error) => Some(Err(match Refusal::from(error) {
                // It has no code of ours, so `tonic` could not decode the message.
                refusal if refusal.code == Code::Unreachable => {
                    self.stream.connection().dismiss();
                    Refusal::new(Code::Malformed, refusal.message)
                }
                refusal => refusal,
            })),
        }
    }
}
