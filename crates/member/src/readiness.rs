//! Whether a planned committee could begin to work (N14). A closed epoch cannot be opened again, so
//! whoever submits a plan asks first, and members check what the plan itself shows.

use std::time::Duration;

use futures::future::join_all;
use larkspur_api::v1::{MemberStatus, StatusRequest, member_client::MemberClient};
use larkspur_proof::{Committee, MemberId, Plan};
use tokio::time::timeout;

use crate::epochs::dial;

const ANSWER_TIME: Duration = Duration::from_secs(3);

/// Whether a quorum of `next` had their safety states when they accepted this verified plan.
pub fn has_quorum_with_safety_states(plan: &Plan, next: &Committee) -> bool {
    plan.acceptances.iter().filter(|it| it.nonce != 0).count() >= next.quorum()
}

/// One sentence for each member of `next` that would count toward f from the start.
pub async fn unready_members(plan: &Plan, next: &Committee) -> Vec<String> {
    let (members, digest) = (&next.file().members, plan.digest());
    let statuses = join_all(Vec::from_iter(members.iter().map(|it| status(it.url.clone())))).await;
    // Only a process that holds the plan has opened its links, and only to others of its version.
    let holder = |id: MemberId| statuses[id.index()].as_ref().filter(|it| it.plan == digest.0[..]);
    let unlinked = |id, own: &MemberStatus| {
        let peers = next.ids().filter(|&peer| {
            let is_expected =
                peer != id && holder(peer).is_some_and(|it| it.protocol == own.protocol);
            is_expected && !own.plan_connected.contains(&peer.0.into())
        });
        Vec::from_iter(peers.map(|peer| members[peer.index()].name.as_str()))
    };
    let flaw = |id: MemberId| {
        let (name, url) = (&members[id.index()].name, &members[id.index()].url);
        if plan.acceptances.iter().any(|it| it.member == id && it.nonce == 0) {
            return Some(format!("{name} has lost its safety state"));
        }
        if statuses[id.index()].is_none() {
            return Some(format!("{name} does not answer at {url}"));
        }
        let unlinked = unlinked(id, holder(id)?);
        (next.size() - unlinked.len() < next.quorum())
            .then(|| format!("{name} has no link to {}", unlinked.join(", ")))
    };
    next.ids().filter_map(flaw).collect()
}

async fn status(url: String) -> Option<MemberStatus> {
    let mut member = MemberClient::new(dial(url).await.ok()?);
    Some(timeout(ANSWER_TIME, member.status(StatusRequest {})).await.ok()?.ok()?.into_inner())
}
