//! The ledger behind the half of its API that followers serve too.

use std::sync::Arc;

use futures::StreamExt;
use larkspur_api::{Refusal, server::Connection};
use larkspur_logserver::ledger::{
    Feed, HeaderPaths, Inclusion, Item, Key, SettledLog, Start, Status, not_settled,
};
use larkspur_proof::{Height, Inbox, Round};

use super::{Ledger, release::end_of};

impl Ledger {
    /// It does not wait for witnesses (G22b), and its round may not be released (G22h).
    pub(super) fn current_status(&self) -> Status {
        let tip = self.tip.borrow().clone();
        Status {
            fingerprint: self.committee().fingerprint(),
            posted: tip.posted,
            final_round: tip.final_round,
            settled_ahead: tip.settled_ahead,
            round_ms: self.round_length.as_millis() as u64,
        }
    }
}

impl SettledLog for Ledger {
    async fn status(&self) -> Result<Status, Refusal> {
        self.wait_for_start_delay().await?;
        let status = self.current_status();
        if let Some(round) = &status.final_round {
            self.until_released(end_of(round.header.round)).await?;
        }
        Ok(status)
    }

    async fn is_final(&self, round: Round) -> Result<bool, Refusal> {
        self.wait_before_denying(|tip| round > tip.round()).await?;
        Ok(self.tip.borrow().is_final(round))
    }

    async fn look_up(
        self: &Arc<Self>,
        connection: &Connection,
        key: Key,
    ) -> Result<Inclusion, Refusal> {
        match key {
            Key::Id(id) => self.look_up_id(connection, id).await,
            Key::Position(position) => self.look_up_position(connection, position).await,
        }
    }

    async fn header_paths(
        self: &Arc<Self>,
        connection: &Connection,
        heights: Vec<Height>,
    ) -> Result<HeaderPaths, Refusal> {
        let first = heights[0];
        self.wait_before_denying(|tip| first > tip.settled_height()).await?;
        let round = self.tip.borrow().final_round.clone();
        let round = round.filter(|it| first <= it.header.settled_height);
        let round = round.ok_or_else(|| not_settled(first))?;
        self.until_released(end_of(round.header.round)).await?;
        let prove = move |ledger: &Self| {
            let settled = heights.into_iter().take_while(|&it| it <= round.header.settled_height);
            let path = |it| ledger.batches.header_path(&ledger.batches.header(it)?, &round.header);
            Ok(HeaderPaths { paths: settled.map(path).collect::<Result<_, _>>()?, round })
        };
        self.blocking(connection, prove).await
    }

    fn round_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        from: Round,
        encode: fn(Inbox) -> T,
    ) -> Result<Feed<T>, Refusal> {
        Ok(self.inboxes(connection, from, encode)?.boxed())
    }

    fn log_feed<T: Send + 'static>(
        self: &Arc<Self>,
        connection: Connection,
        start: Option<Start>,
        stride: u32,
        headers_only: bool,
        encode: fn(Item) -> T,
    ) -> Result<Feed<T>, Refusal> {
        Ok(self.follow(connection, start, stride, headers_only, encode)?.boxed())
    }
}
