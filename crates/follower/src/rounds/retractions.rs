//! On Ethereum nobody signs a round, so an alarm about one lasts only while the node stands by it (U4).

use std::{convert::Infallible, future, sync::Arc};

use larkspur_client::EthereumNode;
use larkspur_proof::{FinalRound, codec::Codec};
use tokio::time::sleep;

use crate::{Alarm, error::Error, shared::Shared};

impl Shared {
    pub(crate) async fn withdraw_retracted_alarms(self: &Arc<Self>) -> Result<Infallible, Error> {
        let Some(node) = &self.config.ethereum else { return future::pending().await };
        loop {
            sleep(self.config.poll_interval).await;
            for alarm in self.alarms.all() {
                if self.is_retracted(&alarm, &**node).await != Some(true) {
                    continue;
                }
                let summary = alarm.summary.clone();
                match self.off_thread(move |shared| shared.alarms.withdraw(&alarm)).await {
                    Ok(()) => tracing::warn!(
                        summary,
                        "withdrew an alarm: the Ethereum node had shown a false round"
                    ),
                    Err(error) => tracing::warn!(%error, "cannot withdraw an alarm"),
                }
            }
        }
    }

    /// Whether the node agrees with the log, and no longer has the round that the alarm's first file
    /// begins with. `None` if it cannot tell.
    async fn is_retracted(
        self: &Arc<Self>,
        alarm: &Alarm,
        node: &dyn EthereumNode,
    ) -> Option<bool> {
        let is_about_a_round = ["ledger_settlement", "ledger_inbox"].contains(&alarm.kind.as_str());
        let name = alarm.files.first().filter(|_| is_about_a_round)?.clone();
        let file = self.off_thread(move |shared| shared.alarms.file(&name)).await.ok()?;
        let shown = FinalRound::read(&mut file.into()).ok()?.header;
        let is_gone = match node.inbox(shown.round).await.ok()? {
            Some(inbox) => inbox.round.header != shown,
            // A node that is syncing has taken nothing back.
            None => self.ledger.is_current().await.ok()?,
        };
        let newest = node.newest().await.ok()?;
        Some(is_gone && newest.is_none_or(|newest| !newest.rules_out(&self.tip.borrow())))
    }
}
