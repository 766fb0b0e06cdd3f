//! Plans for a change of committee, as they reach a member: first from its own operator, who is about
//! to accept one, and then from anyone, once it has all its signatures.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use larkspur_api::{
    Code, Refusal,
    server::Connection,
    v1::{
        self,
        operator_server::{Operator, OperatorServer},
        plans_server::{self, PlansServer},
    },
};
use larkspur_proof::{Committee, Plan, PlanError, codec::Codec};
use larkspur_protocol::Event;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};
use tonic::{Request, Response, server::NamedService};

use crate::{
    PlanStatus, Status,
    connector::Connector,
    epochs::Epochs,
    gateway::Routes,
    input::Input,
    keys::{KeyRing, Seat},
    readiness,
    status::Standby,
    upgrade,
};

#[cfg(test)]
mod tests;

/// The largest committee file, and two signatures from each member.
const MAX_REQUEST_BYTES: usize = 320 << 10;
/// A plan is kept for this long after its expiry, which is in log time and not by this clock.
const EXPIRY_MARGIN_MS: u64 = 10_000;
const TIDY_PERIOD: Duration = Duration::from_millis(250);

pub struct Plans {
    pub epochs: Arc<Epochs>,
    pub connector: Connector,
    pub keys: Mutex<KeyRing>,
    pub status: watch::Sender<Status>,
    /// Goes into this member's acceptances (N8).
    pub nonce: u128,
    /// The plan that the replica should propose.
    pub submitted: watch::Sender<Option<Arc<Plan>>>,
    /// Held while a plan is taken in or dropped, so that none is taken for an epoch that has ended.
    pub changing: Mutex<()>,
}

impl Plans {
    pub fn routes(self: &Arc<Self>) -> Routes {
        let path = |service| format!("/{service}/{{method}}");
        let public =
            PlansServer::new(Service(self.clone())).max_decoding_message_size(MAX_REQUEST_BYTES);
        let admin =
            OperatorServer::new(Service(self.clone())).max_decoding_message_size(MAX_REQUEST_BYTES);
        let epochs = self.epochs.clone();
        Routes {
            public: axum::Router::new().route_service(&path(PlansServer::<Service>::NAME), public),
            admin: larkspur_api::server::epochs::router(move || epochs.known())
                .route_service(&path(OperatorServer::<Service>::NAME), admin),
            shutter: None,
        }
    }

    /// This member's seat. If it has none, the keys are read again, as new ones may have been made.
    pub fn seat_in(&self, committee: &Committee) -> Option<Seat> {
        let has_seat = self.keys.lock().seat_in(committee).is_some();
        let config = self.connector.settings.borrow().clone();
        if !has_seat && let Some(read) = KeyRing::load_again(&config) {
            self.keys.lock().extend(read);
        }
        self.keys.lock().seat_in(committee)
    }

    /// Gets ready for a plan, and returns the nonce for the acceptance. The admin port has no
    /// credentials, so the plan must already be accepted with this member's key, and a nonce of 0.
    fn prepare(&self, plan: &Plan) -> Result<u128, Refusal> {
        let _changing = self.changing.lock();
        let current = self.epochs.known().newest().clone();
        let next = Arc::new(plan.next(&current).map_err(refusal)?);
        if let Some(ago_ms) = now_ms().checked_sub(plan.expiry_ms) {
            return Err(refusal(PlanError::Expired { ago_ms }));
        }
        let has_accepted = |seat: &Seat| {
            let mut signed = plan.clone();
            signed.accept(&current, &seat.keys.identity(), 0).is_ok() && signed == *plan
        };
        let seat = self.seat_in(&next).filter(has_accepted);
        let seat =
            seat.ok_or_else(|| refusal("the running member does not have the keys that signed"))?;
        self.require_ready_for(&next)?;
        self.link_ahead(plan, &next, &seat);
        Ok(if self.status.borrow().must_recover { 0 } else { self.nonce })
    }

    /// Readiness (N14): repeats the checks of an acceptance, for a plan that both committees have
    /// signed. This may not be the process that accepted it, nor have the same disk.
    fn check(&self, plan: &Plan) -> Result<(), Refusal> {
        let current = self.epochs.known().newest().clone();
        let next = Arc::new(plan.verify(&current, now_ms()).map_err(refusal)?);
        let _changing = self.changing.lock();
        plan.next(self.epochs.known().newest()).map_err(refusal)?;
        let seat =
            self.seat_in(&next).ok_or_else(|| refusal("it does not have the plan's keys"))?;
        self.link_ahead(plan, &next, &seat);
        if self.status.borrow().must_recover {
            return Err(refusal("it has lost its safety state"));
        }
        self.require_ready_for(&next)?;
        // A process that finds its nonce in the closing block needs no word from the ledger (N8, R19).
        let has_accepted = plan.acceptances.iter().any(|it| it.nonce == self.nonce);
        if self.status.borrow().waits_for_ledger && !has_accepted {
            let why = "it has restarted since it accepted the plan, and would wait for the ledger";
            return Err(Refusal::new(Code::CatchingUp, why));
        }
        Ok(())
    }

    fn require_ready_for(&self, next: &Committee) -> Result<(), Refusal> {
        let config = self.connector.settings.borrow().clone();
        upgrade::check_staged(&config, None, next).map_err(refusal)?;
        crate::check_copies(&config, next).map_err(refusal)?;
        let status = self.status.borrow();
        if status.is_spare_short_of_disk() {
            return Err(Refusal::new(Code::DiskFull, "it has less than `min_free_disk_mib` free"));
        }
        if !status.voting && status.standby() != Some(Standby::Level) {
            let why = "the member has not caught up, or its clock is wrong: see its /readyz";
            return Err(Refusal::new(Code::CatchingUp, why));
        }
        Ok(())
    }

    /// A plan that has been submitted keeps its links.
    fn link_ahead(&self, plan: &Plan, next: &Arc<Committee>, seat: &Seat) {
        let is_held = self.status.borrow().plan.is_some_and(|it| it.digest == plan.digest());
        if !is_held && self.submitted.borrow().is_none() {
            self.connector.open_ahead(next, seat);
            self.show(plan, false);
        }
    }

    /// Takes a plan that both committees have signed. Of two, it keeps the one that expires later, so
    /// that nobody can make the member go back and forth.
    fn submit(&self, plan: Plan) -> Result<(), Refusal> {
        let current = self.epochs.known().newest().clone();
        let next = Arc::new(plan.verify(&current, now_ms()).map_err(refusal)?);
        plan.check_safety_states(&current).map_err(refusal)?;
        let _changing = self.changing.lock();
        plan.next(self.epochs.known().newest()).map_err(refusal)?;
        let order = |it: &Plan| (it.expiry_ms, it.digest(), it.acceptances.len());
        if let Some(held) = self.submitted.borrow().as_ref().filter(|it| order(it) >= order(&plan))
        {
            let other = || refusal("the member holds another plan, which expires later");
            return (held.digest() == plan.digest()).then_some(()).ok_or_else(other);
        }
        self.seat_in(&next).iter().for_each(|seat| self.connector.open_ahead(&next, seat));
        self.show(&plan, true);
        self.submitted.send_replace(Some(Arc::new(plan)));
        Ok(())
    }

    fn show(&self, plan: &Plan, is_submitted: bool) {
        let (digest, expiry_ms) = (plan.digest(), plan.expiry_ms);
        tracing::info!(%digest, is_submitted, "holding a plan to close this epoch");
        let connected = self.connector.linked_ahead();
        self.status.send_modify(|it| {
            it.plan = Some(PlanStatus { digest, expiry_ms, is_submitted, connected })
        });
    }

    /// Call it when the member leaves an epoch, and before it takes the links of the next.
    pub fn forget(&self) {
        let _changing = self.changing.lock();
        self.submitted.send_replace(None);
        self.status.send_modify(|status| status.plan = None);
    }

    /// Keeps the status of the plan's links up to date, and drops a plan that has expired.
    pub async fn watch(self: Arc<Self>) -> Infallible {
        loop {
            sleep(TIDY_PERIOD).await;
            let Some(_changing) = self.changing.try_lock() else { continue };
            let connected = self.connector.linked_ahead();
            let update =
                |it: &mut PlanStatus| std::mem::replace(&mut it.connected, connected) != connected;
            self.status.send_if_modified(|status| status.plan.as_mut().is_some_and(update));
            let is_over =
                |it: &mut PlanStatus| it.expiry_ms < now_ms().saturating_sub(EXPIRY_MARGIN_MS);
            if self.status.send_if_modified(|status| status.plan.take_if(is_over).is_some()) {
                tracing::warn!("a plan has expired, and the committee stays as it is");
                self.submitted.send_replace(None);
                self.connector.close_ahead();
            }
        }
    }

    /// Gives the replica of `epoch` each plan that is submitted, the checks that it asks for,
    /// and in the end the closing proof.
    pub async fn pass_on(self: Arc<Self>, epoch: u64, inputs: mpsc::Sender<Input>) -> Option<()> {
        let mut submitted = self.submitted.subscribe();
        let mut checks = std::pin::pin!(readiness::answer_replica(&self.status, &inputs));
        loop {
            let plan = submitted.borrow_and_update().clone();
            if let Some(plan) = plan {
                inputs.send(Event::Plan(plan).into()).await.ok()?;
            }
            tokio::select! {
                changed = submitted.changed() => changed.ok()?,
                ended = &mut checks => return ended,
                proof = self.epochs.closing_of(epoch) => {
                    return inputs.send(Event::Closed(proof).into()).await.ok();
                }
            }
        }
    }
}

struct Service(Arc<Plans>);

#[tonic::async_trait]
impl plans_server::Plans for Service {
    async fn check(
        &self,
        request: Request<v1::PlanRequest>,
    ) -> tonic::Result<Response<v1::CheckPlanResponse>> {
        let (connection, plans) = (Connection::of(&request)?, self.0.clone());
        let check = move || plans.check(&Plan::from_bytes(request.into_inner().plan)?);
        connection.work(check).await?;
        Ok(Response::new(v1::CheckPlanResponse {}))
    }

    async fn submit(
        &self,
        request: Request<v1::PlanRequest>,
    ) -> tonic::Result<Response<v1::SubmitPlanResponse>> {
        let (connection, plans) = (Connection::of(&request)?, self.0.clone());
        let submit = move || plans.submit(Plan::from_bytes(request.into_inner().plan)?);
        connection.work(submit).await?;
        Ok(Response::new(v1::SubmitPlanResponse {}))
    }
}

#[tonic::async_trait]
impl Operator for Service {
    async fn prepare(
        &self,
        request: Request<v1::PlanRequest>,
    ) -> tonic::Result<Response<v1::PrepareResponse>> {
        let (connection, plans) = (Connection::of(&request)?, self.0.clone());
        let prepare = move || plans.prepare(&Plan::from_bytes(request.into_inner().plan)?);
        let nonce = connection.work(prepare).await?.to_bytes().into();
        Ok(Response::new(v1::PrepareResponse { nonce }))
    }
}

fn refusal(why: impl ToString) -> Refusal {
    Refusal::new(Code::BadPlan, why.to_string())
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
