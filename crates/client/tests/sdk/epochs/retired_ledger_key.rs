//! A merchant with the first committee file checks proofs online, after the ledger's first key has leaked and
//! has been retired.

use std::time::{Duration, Instant};

use larkspur_api::v1::ledger_server::LedgerServer;
use larkspur_client::{
    Certificates, Client, Code, Contradiction, Error, ExpectedPayment, Inclusion, Key, Options,
    Start,
};
use larkspur_proof::{
    Committees, Digest, Error::RetiredKey, ForcedProof, Height, Inbox, Round, SettlementProof,
    Transaction, codec::Codec, merkle::Path,
};
use tokio::net::TcpListener;
use tonic::service::Routes;

use super::{Network, listen, serve};
use crate::{
    ledger::Ledger,
    member::Behaviour,
    stage::{Chain, eventually},
};

impl Network {
    /// Its log has absorbed round 1, and then has transactions 0 and 1.
    async fn with_payments() -> Self {
        let network = Self::new(Behaviour::Honest).await;
        let log = network.epochs[0].fixture.log();
        network.chain.absorb(&log.round(Round(1), 1, Digest::ZERO, Vec::new()));
        network.chain.certify(&[network.transaction(0), network.transaction(1)]);
        network
    }

    async fn retire_the_first_key(&mut self) {
        let (first, told) = (
            self.epochs[0].fixture.clone(),
            [&self.members_know, &self.ledger_knows].map(Clone::clone),
        );
        self.hand_over_with(4, &told.each_ref(), |file| first.name_ledger_key(file, 1)).await;
    }

    /// A client of a ledger that has settled the whole log, and signs with the key of this number.
    async fn till(&self, key: u8) -> Client {
        let (first, (listener, url)) = (&self.epochs[0].fixture, listen().await);
        let mut ledger = Ledger::new(first);
        ledger.chain = self.chain.clone();
        ledger.key.set(first.ledger_key(key)).unwrap();
        serve(listener, Routes::new(LedgerServer::new(ledger)), &self.ledger_knows);
        self.client(Options { ledger_url: Some(url), ..Options::default() })
    }

    /// By the first key: round 1 forced these, and the proof is of the last.
    fn forced(&self, closed_ms: u64, salts: &[u64]) -> (ForcedProof, Transaction) {
        let forced = Vec::from_iter(salts.iter().map(|&salt| self.transaction(salt)));
        let (entry, last) = (forced.len() - 1, forced[forced.len() - 1].clone());
        let Inbox { round, entries } =
            self.epochs[0].fixture.log().round(Round(1), closed_ms, Digest::ZERO, forced);
        let path = entries.tree().path(entry);
        (ForcedProof { round, id: *last.id(), entry: entry as u32, path }, last)
    }

    /// By the first key, which has settled a log with only this transaction.
    fn forged_settlement(&self, salt: u64) -> (SettlementProof, Transaction) {
        let (mut log, paid) = (self.epochs[0].fixture.log(), self.transaction(salt));
        let held = log.append(Chain::START_MS, vec![paid.clone()]).preconfirmation(0).unwrap();
        let round = log.round(Round(1), Chain::START_MS, Digest::ZERO, Vec::new()).round;
        let (header, header_path) = (held.header().clone(), Path::default());
        (
            SettlementProof { round, header, header_path, id: held.id, entry: 0, path: held.path },
            paid,
        )
    }
}

async fn sell(till: &Client, (proof, paid): &(impl Codec, Transaction)) -> Result<(), Error> {
    let expected = ExpectedPayment { sender: None, payload: paid.payload() };
    expected.verify_by(till, &proof.to_bytes(), Some(paid.bytes())).await.map(drop)
}

#[tokio::test]
async fn a_proof_that_is_dated_after_the_retirement_fools_neither_a_new_till_nor_a_running_one() {
    let mut network = Network::with_payments().await;
    let (forged, running) = (network.forced(Chain::START_MS + 60_000, &[9]), network.till(1).await);
    sell(&running, &forged).await.unwrap();
    network.retire_the_first_key().await;
    assert_eq!(sell(&network.till(1).await, &forged).await, Err(RetiredKey.into()));
    let inclusion = Inclusion::SettledAhead(forged.0.clone());
    assert_eq!(network.till(1).await.verify_inclusion(&inclusion).await, Err(RetiredKey.into()));
    // The ledger's last answer is good for a second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(sell(&running, &forged).await, Err(RetiredKey.into()));
}

#[tokio::test]
async fn a_proof_that_is_dated_before_the_retirement_passes_only_if_the_ledger_confirms_it() {
    let mut network = Network::with_payments().await;
    network.retire_the_first_key().await;
    let (till, forced) = (network.till(1).await, |salts| network.forced(1, salts));
    assert_eq!(sell(&till, &forced(&[9])).await, Err(RetiredKey.into()));
    assert_eq!(sell(&till, &forced(&[1])).await, Err(RetiredKey.into()), "it came later");
    let beyond_the_log = sell(&till, &forced(&[7, 8, 9])).await;
    assert_eq!(beyond_the_log.unwrap_err().code(), Some(Code::NotFound));
    sell(&till, &network.forged_settlement(9)).await.unwrap_err();
    sell(&till, &network.forged_settlement(0)).await.unwrap_err();

    assert_eq!(sell(&till, &forced(&[0, 1])).await, Ok(()));
    assert_eq!(sell(&till, &forced(&[7, 8, 0])).await, Ok(()), "it is at this slot or earlier");
    let nobody =
        network.client(Options { ledger_url: Some(listen().await.1), ..Options::default() });
    let unconfirmed = sell(&nobody, &forced(&[0, 1])).await;
    assert_eq!(unconfirmed.unwrap_err().code(), Some(Code::Unreachable));
}

#[tokio::test]
async fn what_the_ledgers_url_says_under_a_retired_key_is_no_answer() {
    let mut network = Network::with_payments().await;
    network.chain.certify_after(2_000_000, &[]);
    network.retire_the_first_key().await;
    // The thief's log ends before the closing batch, so all that it signs is dated in time.
    let whole = network.chain.batches.borrow().clone();
    network.chain.batches.send_replace(whole[..2].to_vec());
    let (client, paid) = (network.till(0).await, network.transaction(0));
    eventually(client.refresh_committees()).await.unwrap();
    let held = whole[1].preconfirmation(0).unwrap();
    for answer in [
        client.ledger_status().await.map(drop),
        client.ledger_inclusion(Key::Id(*paid.id())).await.map(drop),
        client.settle(&[held]).await.map(drop),
        client.force(&paid).await.map(drop),
        sell(&client, &network.forced(1, &[0])).await,
    ] {
        assert_eq!(answer.map_err(|it| it.code()), Err(Some(Code::CatchingUp)));
    }
}

#[tokio::test]
async fn only_the_present_key_can_end_a_feed_of_the_settled_log() {
    let mut network = Network::with_payments().await;
    network.chain.certify_after(2_000_000, &[]);
    network.retire_the_first_key().await;
    // It serves the true batches, under a round that settles another.
    let (first, (listener, url)) = (&network.epochs[0].fixture, listen().await);
    let ledger = Ledger::new(first);
    ledger.chain.certify(&[network.transaction(9)]);
    ledger.rival.get_or_init(|| (network.chain.clone(), true));
    serve(listener, Routes::new(LedgerServer::new(ledger.clone())), &network.ledger_knows);
    let client = network.client(Options { ledger_url: Some(url), ..Options::default() });
    eventually(client.refresh_committees()).await.unwrap();
    assert_eq!(ledger.round().verify(client.committees().newest()), Ok(()));

    let mut feed = client.follow_settled(Start::Height(Height(1)));
    let early = tokio::time::timeout(Duration::from_secs(1), feed.next()).await;
    assert!(early.is_err(), "{early:?}");
    ledger.key.set(first.ledger_key(1)).unwrap();
    let Err(Error::Contradiction(found)) = eventually(feed.next()).await else { panic!("none") };
    assert!(matches!(*found, Contradiction::SettledElsewhere { .. }), "{found}");
}

#[tokio::test]
async fn the_members_show_a_retirement_that_the_ledgers_url_does_not() {
    let mut network = Network::with_payments().await;
    let (forged, running) = (network.forced(Chain::START_MS + 60_000, &[9]), network.till(0).await);
    sell(&running, &forged).await.unwrap();
    let (first, members) = (network.epochs[0].fixture.clone(), network.members_know.clone());
    network.hand_over_with(4, &[&members], |file| first.name_ledger_key(file, 1)).await;
    assert_eq!(sell(&network.till(0).await, &forged).await, Err(RetiredKey.into()));
    // The last answers are good for a second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(sell(&running, &forged).await, Err(RetiredKey.into()));
}

#[tokio::test]
async fn a_silent_member_delays_no_check_and_a_silent_committee_only_the_first() {
    /// How long a client waits for closing proofs.
    const TIMEOUT: Duration = Duration::from_secs(3);
    let network = Network::with_payments().await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, paid) = (format!("http://{}", silent.local_addr().unwrap()), network.forced(1, &[9]));
    for count in [1, 4] {
        let members = network.epochs[0].fixture.committee.ids().take(count);
        let member_urls = members.map(|id| (id, url.clone())).collect();
        let till = network.client(Options { member_urls, ..Options::default() });
        if count == 4 {
            sell(&till, &paid).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let began = Instant::now();
        sell(&till, &paid).await.unwrap();
        assert!(began.elapsed() < TIMEOUT, "it waited for {count} silent members");
    }
}

#[tokio::test]
async fn a_till_that_has_learnt_a_false_closing_proof_stops_when_the_ledger_has_the_true_one() {
    let mut network = Network::with_payments().await;
    let mut fooled = Committees::from(network.epochs[0].fixture.committee.clone());
    fooled.learn(&network.rival()).unwrap();
    let certificates = Some(Certificates::new(fooled));
    let till = network.client(Options { certificates, ..Options::default() });
    let forged = network.forced(Chain::START_MS + 60_000, &[9]);
    sell(&till, &forged).await.unwrap();
    network.retire_the_first_key().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let Err(Error::Contradiction(found)) = sell(&till, &forged).await else { panic!("it goes on") };
    assert!(matches!(*found, Contradiction::RivalClosings { .. }), "{found}");
}

#[tokio::test]
async fn a_retired_key_cannot_give_a_forced_payment_another_slot() {
    let mut network = Network::new(Behaviour::Honest).await;
    let (log, forced) = (network.epochs[0].fixture.log(), vec![network.transaction(0)]);
    network.chain.absorb(&log.round(Round(1), 1, Digest::ZERO, forced));
    network.retire_the_first_key().await;
    let till = network.till(1).await;
    assert_eq!(sell(&till, &network.forced(1, &[0])).await, Ok(()));
    assert_eq!(sell(&till, &network.forced(1, &[7, 8, 0])).await, Err(RetiredKey.into()));
}
