//! Telling nodes that may have missed a change of committee (N12).

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use larkspur_base::handover::offer;
use rand::seq::IteratorRandom;
use tokio::{sync::watch, time::sleep};

use crate::{Status, epochs::Epochs};

const PAUSE: Duration = Duration::from_secs(2);

/// Offers the closing proofs to one member that has no link to this one, as its disk may be empty.
/// On Ethereum it also offers them to the follower in the ledger's place, which nobody posts to.
pub async fn run(
    epochs: Arc<Epochs>,
    ledger_url: Option<String>,
    status: watch::Receiver<Status>,
) -> Infallible {
    loop {
        sleep(PAUSE).await;
        let (known, Status { role, connected, .. }) = (epochs.known(), &status.borrow().clone());
        let (Some(_), crate::Role::Seated(me)) = (known.last_closing(), role) else { continue };
        let (committee, ledger) = (known.newest(), &known.newest().file().ledger);
        let unlinked = committee.ids().filter(|id| id != me && !connected.contains(*id));
        let member = unlinked.choose(&mut rand::rng()).and_then(|id| committee.member(id));
        let follower = ledger.contract().map(|_| ledger_url.as_ref().unwrap_or(&ledger.url));
        let urls = member.map(|it| &it.url).into_iter().chain(follower);
        join_all(Vec::from_iter(urls.map(|url| offer(url.clone(), &known)))).await;
    }
}
