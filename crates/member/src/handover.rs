//! Telling nodes that may have missed a change of committee (N12).

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::Router;
use futures::future::join_all;
use larkspur_base::{BaseLedger, handover::offer};
use rand::seq::IteratorRandom;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::{Status, epochs::Epochs};

const PAUSE: Duration = Duration::from_secs(2);

/// Takes what other members offer.
pub fn router(epochs: &Arc<Epochs>, ledger: Arc<dyn BaseLedger>) -> Router {
    let (known, learner) = (epochs.clone(), epochs.clone());
    let learn = move |proof| {
        let epochs = learner.clone();
        spawn_blocking(move || epochs.learn_from_the_ledger(&proof))
    };
    larkspur_base::handover::router(ledger, move || (*known.known()).clone(), learn)
}

/// Offers the settled closing proofs to one member that has no link to this one, as its disk may be empty.
/// On Ethereum it also offers them to the follower in the ledger's place, which nobody posts to.
pub async fn run(
    epochs: Arc<Epochs>,
    ledger_url: Option<String>,
    status: watch::Receiver<Status>,
) -> Infallible {
    loop {
        sleep(PAUSE).await;
        let reader = epochs.clone();
        let Ok(Some(settled)) = spawn_blocking(move || reader.settlement()).await else { continue };
        let (known, Status { role, connected, .. }) = (epochs.known(), &status.borrow().clone());
        let crate::Role::Seated(me) = role else { continue };
        let (committee, ledger) = (known.newest(), &known.newest().file().ledger);
        let unlinked = committee.ids().filter(|id| id != me && !connected.contains(*id));
        let member = unlinked.choose(&mut rand::rng()).and_then(|id| committee.member(id));
        let follower = ledger.contract().map(|_| ledger_url.as_ref().unwrap_or(&ledger.url));
        let urls = member.map(|it| &it.url).into_iter().chain(follower);
        join_all(Vec::from_iter(urls.map(|url| offer(url.clone(), &known, &settled)))).await;
    }
}
