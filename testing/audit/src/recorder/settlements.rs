//! Asks the ledger, or a follower in its place, about confirmed transactions of every age.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use tonic::transport::Endpoint;

use super::{
    Context, of_any_magnitude,
    questions::{ask, by_id},
};
use crate::{
    format::{FinalRound, Input},
    record::{Heights, Query, Question, Server},
    wire::{self, v1, v1::lookup_request::By},
};

const PAUSE: Duration = Duration::from_millis(100);
/// How many transactions are kept to ask about. Beyond that, a random one goes.
const MAX_KEPT: usize = 1 << 14;

pub async fn probe(context: Arc<Context>, server: Server, endpoint: Endpoint) {
    let mut client = wire::ledger(&endpoint);
    let question = |query| Question::Settlement { server, query };
    let (mut kept, mut settled_height) = (Vec::new(), 0);
    while context.is_loading() {
        sleep(PAUSE).await;
        let status = client.status(v1::LedgerStatusRequest {});
        if let Some(status) = ask(&context, question(Query::Status), status).await
            && let Ok(round) = FinalRound::read(&mut Input(&status.final_round))
        {
            settled_height = round.settled_height.max(settled_height);
        }

        let heights = any_heights(settled_height);
        let call = client.settle(v1::SettleRequest { heights: heights.each().collect() });
        ask(&context, question(Query::Settle(heights)), call).await;

        let Some(sample) = context.sample() else { continue };
        if kept.len() == MAX_KEPT {
            kept.remove(fastrand::usize(..MAX_KEPT));
        }
        kept.push(sample);
        let count = kept.len() as u64;
        let age = if fastrand::bool() { fastrand::u64(..count) } else { of_any_magnitude(count) };
        let (signed, position) = &kept[(count - 1 - age) as usize];
        let (serial, position) = (signed.recipe.serial, fastrand::bool().then_some(*position));
        let by_position = position.map(|it| Some(By::Position(it.into())));
        let request = by_position.map_or_else(|| by_id(signed), |by| v1::LookupRequest { by });
        ask(&context, question(Query::Lookup { serial, position }), client.lookup(request)).await;

        // A ledger that has forgotten an id must not take it for dead.
        if server == Server::Ledger {
            let call =
                client.prove_absence(v1::AbsenceRequest { transaction: signed.bytes.clone() });
            ask(&context, Question::Absence { serial }, call).await;
        }
    }
}

/// They begin anywhere in the settled log, or on either side of its head.
fn any_heights(settled_height: u64) -> Heights {
    let lowest = if fastrand::bool() { 0 } else { settled_height.saturating_sub(8) };
    Heights {
        first: 1 + fastrand::u64(lowest..settled_height + 8),
        step: 1 + of_any_magnitude(64),
        count: 1 + of_any_magnitude(300).min(255),
    }
}
