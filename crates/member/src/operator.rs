//! An operator's side of a change of committee. Only [`sign`] needs keys, and only its own member's.

use std::{net::Ipv4Addr, time::Duration};

use futures::future::join_all;
use larkspur_api::{
    Channel, Code, Refusal,
    v1::{
        LedgerStatusRequest, PlanRequest, PostRequest, ledger_client::LedgerClient,
        operator_client::OperatorClient, plans_client::PlansClient,
    },
};
use larkspur_proof::{
    Committee, CommitteeFile, Committees, FinalRound, MemberEntry, Plan, PlanError, codec::Codec,
};
use tokio::time::timeout;

pub use crate::readiness::unready_members;
use crate::{
    Config, KeyRing,
    epochs::{closings, dial},
};

const ANSWER_TIME: Duration = Duration::from_secs(10);

/// Why an operator cannot sign a plan.
#[derive(Debug, thiserror::Error)]
pub enum SignError {
    /// It is not a plan for the current committee.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The member is not running, or is not ready for the plan.
    #[error("your member did not accept the plan")]
    Member(#[from] Refusal),
    /// The ledger could not go on after the plan.
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    /// The key that the member would have in the next committee cannot sign.
    #[error("your member could not certify in the next committee")]
    Signer(#[from] larkspur_signer::Error),
    /// There is nothing to sign.
    #[error("your keys belong to no member of the current committee, or of the next")]
    NoSeat,
    /// The operator would sign its own seat away, and probably does not mean to.
    #[error("the next committee has a member called {0}, as yours is, but not with your keys")]
    OtherKeys(String),
}

/// Why the ledger could not go on after a plan.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    /// The plan moves its address to one at which it is not.
    #[error("this network's ledger does not answer at {0}, where the plan moves it")]
    Moved(String, #[source] Refusal),
    /// It is down, so nothing shows that it is ready.
    #[error("the ledger must show that it is ready for this plan, and does not answer at {0}")]
    Silent(String, #[source] Refusal),
    /// It would refuse the closing batch, and nothing after that could settle.
    #[error("the ledger cannot read a committee file of version {0}: upgrade it first")]
    TooOld(u8),
    /// The next committee would refuse all that it signs.
    #[error(
        "the ledger does not sign with the key that the plan names: restart it with that first"
    )]
    OtherKey,
}

/// Calls the ledger, if `next` changes its URL or its key, or has a later version. The call goes to
/// `own_url` if there is one, and a new URL alone is then not checked.
pub async fn check_ledger(
    current: &Committee,
    next: &Committee,
    own_url: Option<&str>,
) -> Result<(), LedgerError> {
    let (old, new) = (current.file(), next.file());
    let is_moved = own_url.is_none() && new.ledger.url != old.ledger.url;
    let is_later = new.version > old.version.max(CommitteeFile::VERSION_WITH_PROTOCOL);
    let has_new_key = new.ledger_key_number() != old.ledger_key_number();
    if !(is_moved || is_later || has_new_key) {
        return Ok(());
    }
    let url = own_url.unwrap_or(&new.ledger.url);
    let call = async {
        let mut server = LedgerClient::new(dial(url.to_owned()).await?);
        let status = answer(server.status(LedgerStatusRequest {})).await?;
        // With a contract, the URL is a follower's, and rounds are not signed.
        if new.ledger.contract().is_some() {
            return Ok((status.committee_file_version, None));
        }
        let round = Some(status.final_round).filter(|it| !it.is_empty());
        let round = round.map(FinalRound::from_bytes).transpose()?;
        round.iter().try_for_each(|round| round.verify(current))?;
        // A follower serves the same status, but takes no posts.
        let refusal = answer(server.post(PostRequest::default())).await.err();
        refusal
            .filter(|it| it.code == Code::ReadOnly)
            .map_or(Ok((status.committee_file_version, round)), Err)
    };
    let failure = if is_moved { LedgerError::Moved } else { LedgerError::Silent };
    let (readable, round) = call.await.map_err(|refusal| failure(url.to_owned(), refusal))?;
    if is_later && readable < new.version.into() {
        return Err(LedgerError::TooOld(new.version));
    }
    let is_ready = !has_new_key || round.is_some_and(|round| round.verify(next).is_ok());
    if is_ready { Ok(()) } else { Err(LedgerError::OtherKey) }
}

/// Brings `known` as far as the operator's own running member has got.
pub async fn learn_from_member(config: &Config, known: &mut Committees) -> Result<(), Refusal> {
    let member = admin_port(config).await?;
    loop {
        let page = closings(member.clone(), known.newest().epoch()).await?;
        if page.is_empty() {
            return Ok(());
        }
        page.iter().try_for_each(|proof| known.learn(proof).map(drop))?;
    }
}

/// Adds the approval of a current member, and the acceptance of a next one whose process is ready.
/// Unless it `gives_up_seat`, it refuses a plan that has the member's name with others' keys.
pub async fn sign(
    (config, keys): (&Config, &KeyRing),
    known: &Committees,
    mut plan: Plan,
    gives_up_seat: bool,
) -> Result<Plan, SignError> {
    let (current, next) = (known.newest(), plan.next(known.newest())?);
    let (old_seat, new_seat) = (keys.seat_in(current), keys.seat_in(&next));
    // A member with a URL of its own may have no route to the public one.
    check_ledger(current, &next, config.ledger_url.as_deref()).await?;
    if let Some(seat) = &old_seat {
        let name = &current.file().members[seat.me.index()].name;
        let is_named = next.file().members.iter().any(|member| member.name == *name);
        if is_named && new_seat.is_none() && !gives_up_seat {
            return Err(SignError::OtherKeys(name.clone()));
        }
        plan.approve(current, &seat.keys.identity())?;
    }
    let Some(seat) = new_seat else { return old_seat.map(|_| plan).ok_or(SignError::NoSeat) };
    if let Some(signer) = seat.keys.signer() {
        signer.try_out().await?;
    }
    plan.accept(current, &seat.keys.identity(), 0)?;
    let mut member = OperatorClient::new(admin_port(config).await?);
    let nonce = answer(member.prepare(request(&plan))).await?.nonce;
    plan.accept(current, &seat.keys.identity(), u128::from_bytes(nonce).map_err(Refusal::from)?)?;
    Ok(plan)
}

/// Gives a plan that has its signatures to each of `members`, and returns their answers in order.
pub async fn submit(plan: &Plan, members: &[MemberEntry]) -> Vec<Result<(), Refusal>> {
    let submit = |url: String| async move {
        let mut member = PlansClient::new(dial(url).await?);
        answer(member.submit(request(plan))).await.map(drop)
    };
    join_all(Vec::from_iter(members.iter().map(|member| submit(member.url.clone())))).await
}

async fn admin_port(config: &Config) -> Result<Channel, Refusal> {
    let mut address = config.admin_listen;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    dial(format!("http://{address}")).await
}

fn request(plan: &Plan) -> PlanRequest {
    PlanRequest { plan: plan.to_bytes().into() }
}

async fn answer<T>(
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T, Refusal> {
    Ok(timeout(ANSWER_TIME, call).await.map_err(|_| Code::Unreachable)??.into_inner())
}
