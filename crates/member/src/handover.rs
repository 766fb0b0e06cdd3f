//! Telling nodes that may have missed a change of committee (N12).

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use axum::Router;
use futures::future::join_all;
use larkspur_base::{BaseLedger, handover::offer};
use larkspur_proof::Committees;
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

/// Offers the closing proofs to one member that has no link to this one, as its disk may be empty.
/// On Ethereum it also offers them to the followers in the ledger's place, which nobody posts to.
pub async fn run(
    epochs: Arc<Epochs>,
    ledger_url: Option<String>,
    status: watch::Receiver<Status>,
) -> Infallible {
    loop {
        sleep(PAUSE).await;
        let reader = epochs.clone();
        let Ok(settled) = spawn_blocking(move || reader.settlement()).await else { continue };
        let (known, Status { role, connected, .. }) = (epochs.known(), &status.borrow().clone());
        let crate::Role::Seated(me) = role else { continue };
        let committee = known.newest();
        let has_contract = committee.file().ledger.contract().is_some();
        if known.last_closing().is_none() || (settled.is_none() && !has_contract) {
            continue;
        }
        let unlinked = committee.ids().filter(|id| id != me && !connected.contains(*id));
        let member = unlinked.choose(&mut rand::rng()).and_then(|id| committee.member(id));
        let followers = has_contract.then(|| ledger_urls(&known, ledger_url.as_ref()));
        let urls = member.map(|it| &it.url).into_iter().chain(followers.unwrap_or_default());
        join_all(Vec::from_iter(urls.map(|url| offer(url.clone(), &known, settled.as_ref()))))
            .await;
    }
}

/// Those of every epoch, as whoever has missed a change knows only the earlier ones.
fn ledger_urls<'a>(known: &'a Committees, configured: Option<&'a String>) -> BTreeSet<&'a String> {
    known.all().iter().map(|it| &it.file().ledger.url).chain(configured).collect()
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{ClosingProof, fixtures::Fixture};

    use super::*;

    #[test]
    fn the_follower_at_a_former_ledger_url_still_gets_offers() {
        let first = Fixture::new(4);
        let second = first.successor(0..4, |file| file.ledger.url = "http://new.invalid".into());
        let mut known = Committees::from(first.committee.clone());
        known.learn(&ClosingProof::of(&first.log().close(1_000, &second)).unwrap()).unwrap();
        let both = [&first, &second].map(|it| &it.committee.file().ledger.url);
        assert_eq!(ledger_urls(&known, None), both.into());
        assert_eq!(ledger_urls(&known, Some(both[1])), both.into());
    }
}
