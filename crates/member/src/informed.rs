//! Whether this process has more to go by than disks that may all be old (R19).

use std::time::Duration;

use larkspur_protocol::Event;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{Status, input::Input};

/// Running peers inform a member sooner than this, so a shorter wait is not reported.
const NOTABLE_WAIT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// Is set once the member has heard from the ledger, or from 2f+1 others that have, and lasts as long as
/// its process. Until then it joins no committee. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Informed(CancellationToken);

impl Informed {
    /// A caller that does this vouches that no member is on an old disk.
    pub fn set(&self) {
        self.0.cancel();
    }

    /// Whether it is set.
    pub fn is_set(&self) -> bool {
        self.0.is_cancelled()
    }

    /// Tells the operator what the member waits for, and tells the replica when that is over.
    pub(crate) async fn report(self, status: watch::Sender<Status>, inputs: mpsc::Sender<Input>) {
        let mut wait = NOTABLE_WAIT;
        while timeout(wait, self.0.cancelled()).await.is_err() {
            tracing::warn!(
                "waiting for the ledger: too few members within reach have heard from an up-to-date \
                 ledger since their starts, so nothing shows that this disk is current. Start the \
                 ledger, let it catch up, or bring back the missing members. As a last resort, and only \
                 if no disk was restored from a copy, send SIGUSR1 to each member that waits"
            );
            status.send_modify(|status| status.waits_for_ledger = true);
            wait = WARNING_INTERVAL;
        }
        status.send_if_modified(|status| std::mem::take(&mut status.waits_for_ledger));
        _ = inputs.send(Event::Informed.into()).await;
    }
}
