//! A binary that is started before its committee has been upgraded (N13). An earlier release cannot
//! open a store that this one has written, so this is decided first.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use larkspur_api::v1::{StatusRequest, member_client::MemberClient};
use larkspur_proof::Committee;
use larkspur_store::Opening;
use tokio::{sync::watch, time::timeout};
use tokio_util::sync::CancellationToken;

use super::{Member, RunError};
use crate::{
    Status,
    epochs::{Epochs, dial},
    upgrade,
};

/// How long a peer has to say what it speaks, and the pause before it is asked again.
const ASK_TIME: Duration = Duration::from_secs(1);

impl Member<'_> {
    /// Names the previous binary if that should run. Otherwise, on a store of an earlier version, it
    /// waits until the committee speaks this binary's protocol. It returns false if it is stopped first.
    pub(super) fn until_upgrade_is_due(
        &self,
        store: &Opening,
        stop: &CancellationToken,
    ) -> Result<bool, RunError> {
        let is_of_earlier_version = store.is_of_earlier_version()?;
        // An empty disk says nothing of the committee, so only `next_binary` shows an upgrade under way.
        let is_new_in_upgrade = store.is_new() && self.config.next_binary.is_some();
        let previous = upgrade::previous_binary(is_of_earlier_version || is_new_in_upgrade);
        if !is_of_earlier_version && previous.is_none() {
            return Ok(true);
        }
        let epochs = Arc::new(Epochs::load(self.pinned.clone(), store.reader())?);
        let newest = epochs.known().newest().clone();
        if let Some((binary, spoken)) = previous
            && newest.file().protocol.is_none_or(|named| named <= spoken)
        {
            return Err(RunError::Superseded(binary));
        }
        if !is_of_earlier_version {
            return Ok(true);
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let due = async {
            if !is_too_early(&newest).await {
                return;
            }
            tracing::warn!(
                "this binary is too new: waiting for a later epoch. Until then it leaves the data as \
                 it is, so the previous release can still be started"
            );
            tokio::select! {
                () = until_due(&epochs) => {}
                never = self.fetch_closing_proofs(epochs.clone()) => match never {},
            }
        };
        Ok(runtime.block_on(stop.run_until_cancelled(due)).is_some())
    }

    /// The member may have been down while the committee was upgraded.
    async fn fetch_closing_proofs(&self, epochs: Arc<Epochs>) -> Infallible {
        let newest = epochs.known().newest().clone();
        let url = self.config.ledger_url.clone().unwrap_or(newest.file().ledger.url.clone());
        let status = watch::Sender::new(Status::new(newest, None));
        epochs.keep_up(url, self.quiet(), status.subscribe()).await
    }
}

async fn until_due(epochs: &Epochs) {
    loop {
        let known = epochs.known();
        if !is_too_early(known.newest()).await {
            return;
        }
        _ = timeout(ASK_TIME, epochs.closing_of(known.newest().epoch())).await;
    }
}

/// A first epoch's file need not name a protocol, and its members may all be stopped and upgraded
/// together. It is then too early only while f+1 of them run an earlier one.
async fn is_too_early(committee: &Committee) -> bool {
    if let Some(named) = committee.file().protocol {
        return named < upgrade::protocol();
    }
    let members = committee.file().members.iter();
    let spoken = join_all(members.map(|member| protocol_at(member.url.clone()))).await;
    spoken.iter().flatten().filter(|&&it| it < upgrade::protocol()).count() > committee.max_faulty()
}

async fn protocol_at(url: String) -> Option<u32> {
    let mut member = MemberClient::new(dial(url).await.ok()?);
    Some(timeout(ASK_TIME, member.status(StatusRequest {})).await.ok()?.ok()?.into_inner().protocol)
}
