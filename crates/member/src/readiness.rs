//! Whether a planned committee could begin to work (N14). A closed epoch cannot be opened again, so
//! whoever submits a plan asks first, and so does each member before it proposes the plan or votes for it.

mod links;

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::v1::{
    MemberStatus, PlanRequest, StatusRequest, member_client::MemberClient,
    plans_client::PlansClient,
};
use larkspur_proof::{Committee, MemberId, MemberSet, Plan, codec::Codec};
use larkspur_protocol::Event;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};
use tonic::{Code, Status};

use self::links::MissingLinks;
use crate::{epochs::dial, input::Input};

const ANSWER_TIME: Duration = Duration::from_secs(3);

/// One sentence for each member of `next` that would count toward f from the start. Each of the others
/// has shown that it holds the plan, and all of them are linked to each other.
pub async fn unready_members(plan: &Plan, next: &Committee) -> Vec<String> {
    survey(plan, next, next.size()).await
}

/// Checks the plan that the replica last asked about, each time that it asks.
pub(crate) async fn answer_replica(
    status: &watch::Sender<crate::Status>,
    inputs: &mpsc::Sender<Input>,
) -> Option<()> {
    let (mut changes, mut reported) = (status.subscribe(), Vec::new());
    let current = status.borrow().committee.clone();
    loop {
        let mut plan = None;
        changes.wait_for(|it| it.plan_to_check.is_some()).await.ok()?;
        status.send_modify(|it| plan = it.plan_to_check.take());
        let Some(plan) = plan else { continue };
        let Ok(next) = plan.next(&current) else { continue };
        let unready = survey(&plan, &next, next.quorum()).await;
        if next.size() - unready.len() >= next.quorum() {
            inputs.send(Event::PlanReady(plan).into()).await.ok()?;
        } else if unready != reported {
            let why = unready.join("; ");
            tracing::warn!(why, "the plan waits, as the next committee would lack a quorum");
            reported = unready;
        }
    }
}

/// Asks all of `next`, but waits for no more answers once `enough` members are ready.
async fn survey(plan: &Plan, next: &Committee, enough: usize) -> Vec<String> {
    let (mut calls, mut answers) = (FuturesUnordered::new(), Vec::new());
    for (index, member) in next.file().members.iter().enumerate() {
        calls.push(ask(member.url.clone(), plan).map(move |answer| (index, answer)));
        answers.push(None);
    }
    let mut unready = Vec::new();
    while let Some((index, answer)) = calls.next().await {
        answers[index] = answer;
        unready = flaws(plan, next, &answers);
        if next.size() - unready.len() >= enough {
            break;
        }
    }
    unready
}

fn flaws(plan: &Plan, next: &Committee, answers: &[Option<Answer>]) -> Vec<String> {
    let (members, digest) = (&next.file().members, plan.digest());
    let name = |id: MemberId| members[id.index()].name.as_str();
    let holder =
        |id: MemberId| answers[id.index()].as_ref().filter(|it| it.status.plan == digest.0[..]);
    let own_flaw = |id: MemberId| match &answers[id.index()] {
        _ if plan.acceptances.iter().any(|it| it.member == id && it.nonce == 0) => {
            Some("has lost its safety state".to_owned())
        }
        None => Some(format!("does not answer at {}", members[id.index()].url)),
        Some(Answer { objection: Some(it), .. }) => Some(format!("is not ready ({it})")),
        Some(_) => holder(id).is_none().then(|| "does not hold the plan".to_owned()),
    };
    let unlinked = |id: MemberId| {
        // Releases that speak different protocols can link only once both have been upgraded.
        MemberSet::from_iter(next.ids().filter(|&peer| {
            holder(id).zip(holder(peer)).is_some_and(|(own, other)| {
                let is_linked = own.links.contains(peer) || other.links.contains(id);
                peer != id && own.status.protocol == other.status.protocol && !is_linked
            })
        }))
    };
    let missing = MissingLinks(next.ids().map(unlinked).collect());
    let mut flaws = BTreeMap::from_iter(next.ids().filter_map(|id| Some((id, own_flaw(id)?))));
    let others = MemberSet::from_iter(next.ids().filter(|id| !flaws.contains_key(id)));
    for id in missing.count_out(others, others.len().saturating_sub(next.quorum())).iter() {
        let peers = Vec::from_iter(missing.0[id.index()].iter().map(name)).join(", ");
        flaws.insert(id, format!("has no link to {peers}"));
    }
    flaws.into_iter().map(|(id, flaw)| format!("{} {flaw}", name(id))).collect()
}

/// What a member says once it has been shown a plan.
struct Answer {
    objection: Option<String>,
    status: MemberStatus,
    /// The peers to which it says that it has a link.
    links: MemberSet,
}

async fn ask(url: String, plan: &Plan) -> Option<Answer> {
    let (channel, request) = (dial(url).await.ok()?, PlanRequest { plan: plan.to_bytes().into() });
    let calls = async {
        let refusal = PlansClient::new(channel.clone()).check(request).await.err();
        let status = MemberClient::new(channel).status(StatusRequest {}).await.ok()?.into_inner();
        let peers = status.plan_connected.iter().filter(|&&it| it < u128::BITS);
        let links = peers.map(|&it| MemberId(it as u8)).collect();
        Some(Answer { objection: refusal.and_then(|it| objection(it, &status)), status, links })
    };
    timeout(ANSWER_TIME, calls).await.ok()?
}

/// Of a release without the check, only its voting shows that it has its safety state.
fn objection(refusal: Status, member: &MemberStatus) -> Option<String> {
    if refusal.code() != Code::Unimplemented {
        return Some(refusal.message().into());
    }
    (!member.voting)
        .then(|| "its release cannot show that it has a safety state: upgrade it".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_without_the_check_is_ready_only_if_it_votes() {
        for voting in [false, true] {
            let member = MemberStatus { voting, ..Default::default() };
            assert_eq!(objection(Status::unimplemented(""), &member).is_none(), voting);
        }
    }
}
