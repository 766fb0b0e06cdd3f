//! A client that pinned the first committee file, while the committee changes.

mod known_issues;
mod ledger_keys;
mod retired_ledger_key;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use futures::future::join_all;
use larkspur_api::{
    server::epochs,
    v1::{
        ClosingsRequest, ClosingsResponse,
        epochs_server::{Epochs, EpochsServer},
        ledger_server::LedgerServer,
        member_server::MemberServer,
    },
};
use larkspur_client::{
    Certificates, Client, Code, Contradiction, Error, ExpectedPayment, Key, Options, Outcome,
    Route, Start, Submission, Update,
};
use larkspur_proof::{
    ClosingProof, Committees, Height, MemberId, Preconfirmation, Transaction, codec::Codec,
    fixtures::Fixture,
};
use tokio::{
    net::{TcpListener, TcpSocket},
    task::JoinHandle,
};
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    member::{Behaviour, Member},
    stage::{Chain, eventually},
};

/// The closing proofs that some servers have.
type Known = Arc<Mutex<Committees>>;

/// One epoch's members, at the addresses in its committee file.
struct Epoch {
    fixture: Fixture,
    members: Vec<Member>,
    servers: Vec<JoinHandle<()>>,
}

struct Network {
    chain: Arc<Chain>,
    epochs: Vec<Epoch>,
    ledger: Ledger,
    members_know: Known,
    ledger_knows: Known,
}

/// The port stays taken, and refuses connections, once its listener has gone. Clients go on calling
/// retired members, and another test's server there would have closing proofs by the same keys.
async fn listen() -> (TcpListener, String) {
    let reserved = TcpSocket::new_v4().unwrap();
    reserved.set_reuseaddr(true).unwrap();
    reserved.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = TcpListener::bind(reserved.local_addr().unwrap()).await.unwrap();
    std::mem::forget(reserved);
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn serve(listener: TcpListener, routes: Routes, known: &Known) -> JoinHandle<()> {
    let known = known.clone();
    let closings = epochs::router(move || Arc::new(known.lock().unwrap().clone()));
    let (router, forever) = (routes.into_axum_router().merge(closings), std::future::pending());
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), forever))
}

impl Network {
    async fn new(behaviour: Behaviour) -> Self {
        let (listeners, (at_ledger, ledger_url)) =
            (join_all([(); 4].map(|()| listen())).await, listen().await);
        let mut fixture = Fixture::new(4);
        let mut file = fixture.committee.file().clone();
        file.ledger.url = ledger_url;
        file.members.iter_mut().zip(&listeners).for_each(|(it, (_, url))| it.url = url.clone());
        fixture.committee = Arc::new(larkspur_proof::Committee::new(file).unwrap());
        let known = || Arc::new(Mutex::new(Committees::from(fixture.committee.clone())));
        let (chain, members_know, ledger_knows) = (Chain::new(&fixture), known(), known());
        let ledger = Ledger::new(&fixture);
        serve(at_ledger, Routes::new(LedgerServer::new(ledger.clone())), &ledger_knows);
        let mut network = Self { chain, epochs: Vec::new(), ledger, members_know, ledger_knows };
        network.seat(fixture, listeners, behaviour);
        network
    }

    fn seat(&mut self, fixture: Fixture, at: Vec<(TcpListener, String)>, behaviour: Behaviour) {
        let members =
            Vec::from_iter(at.iter().map(|_| Member::new(&fixture, &self.chain, behaviour)));
        let servers = at.into_iter().zip(&members).map(|((listener, _), member)| {
            serve(listener, Routes::new(MemberServer::new(member.clone())), &self.members_know)
        });
        let servers = servers.collect();
        self.epochs.push(Epoch { fixture, members, servers });
    }

    /// Hands over to `size` new members at new addresses. Only `told` get the closing proof.
    async fn hand_over(&mut self, size: u8, told: &[&Known]) -> ClosingProof {
        self.hand_over_with(size, told, |_| ()).await
    }

    async fn hand_over_with(
        &mut self,
        size: u8,
        told: &[&Known],
        edit: impl FnOnce(&mut larkspur_proof::CommitteeFile),
    ) -> ClosingProof {
        let listeners = join_all((0..size).map(|_| listen())).await;
        let first = 10 * self.epochs.len() as u8;
        let next = self.epochs.last().unwrap().fixture.successor(first..first + size, |file| {
            file.members.iter_mut().zip(&listeners).for_each(|(it, (_, url))| it.url = url.clone());
            edit(file);
        });
        let proof = ClosingProof::of(&self.chain.close(&next)).unwrap();
        told.iter().for_each(|known| _ = known.lock().unwrap().learn(&proof).unwrap());
        self.seat(next, listeners, Behaviour::Honest);
        proof
    }

    async fn switch_off(&mut self, epoch: usize) {
        for server in self.epochs[epoch - 1].servers.drain(..) {
            server.abort();
            _ = server.await;
        }
    }

    fn client(&self, options: Options) -> Client {
        Client::new(self.epochs[0].fixture.committee.clone(), options).unwrap()
    }

    fn transaction(&self, salt: u64) -> Transaction {
        self.epochs[0].fixture.transaction(salt, Chain::START_MS + 200_000)
    }

    fn received(&self, epoch: usize) -> usize {
        let members = self.epochs[epoch - 1].members.iter();
        members.map(|it| it.received.load(std::sync::atomic::Ordering::SeqCst)).sum()
    }

    /// A closing proof of the first epoch that is not the chain's, and leads away from the ledger.
    fn rival(&self) -> ClosingProof {
        let first = &self.epochs[0].fixture;
        let thieves = first.successor(90..94, |file| {
            file.members.iter_mut().for_each(|it| it.url = "nowhere".into());
            file.ledger.url = first.committee.file().members[0].url.clone();
        });
        ClosingProof::of(&first.log().close(Chain::START_MS + 77, &thieves)).unwrap()
    }
}

fn confirmed(outcome: Outcome) -> Preconfirmation {
    let Outcome::Confirmed(proof) = outcome else { panic!("{outcome:?}") };
    proof
}

#[tokio::test]
async fn after_three_changes_the_first_file_still_verifies_old_and_new_proofs() {
    let mut network = Network::new(Behaviour::Honest).await;
    let old = network.chain.certify(&[network.transaction(0)]).remove(0);
    let ledger = network.ledger_knows.clone();
    for (epoch, size) in [(1, 7), (2, 5), (3, 4)] {
        network.hand_over(size, &[&ledger]).await;
        network.switch_off(epoch).await;
    }

    let client = network.client(Options::default());
    let new = confirmed(client.submit(network.transaction(1)).await);
    assert_eq!((old.header().epoch, new.header().epoch), (1, 4));
    let known = client.committees();
    assert!([&old, &new].iter().all(|it| it.verify(known.of(it.header()).unwrap()).is_ok()));

    let found = network.client(Options::default()).lookup(Key::Id(old.id)).await;
    assert_eq!(found.unwrap().unwrap().position(), old.position());
    assert_eq!(network.client(Options::default()).upgrade(&new).await.unwrap().id, new.id);
}

#[tokio::test]
async fn a_member_that_confirms_in_a_new_epoch_supplies_the_closing_proof() {
    let mut network = Network::new(Behaviour::Honest).await;
    let client = network.client(Options::default());
    confirmed(client.submit(network.transaction(0)).await);
    network.hand_over(5, &[&network.members_know.clone()]).await;

    assert_eq!(confirmed(client.submit(network.transaction(1)).await).header().epoch, 2);
    let before = (network.received(1), network.received(2));
    confirmed(client.submit(network.transaction(2)).await);
    assert!(network.received(1) == before.0 && network.received(2) > before.1);
    assert!(client.member_status(MemberId(4)).await.is_ok());
}

#[tokio::test]
async fn what_retired_members_still_hold_is_sent_to_their_successors() {
    let mut network = Network::new(Behaviour::Mute).await;
    let client = network.client(Options::default());
    let (submitter, mut answers) = client.bulk();
    let routes = (0..).zip([Route::Nearest, Route::Stream(7), Route::Stream(7), Route::Stream(7)]);
    let submission =
        |(token, route)| Submission { transaction: network.transaction(token), token, route };
    submitter.submit(routes.map(submission).collect()).await;
    drop(submitter);
    eventually(async {
        while network.received(1) == 0 {
            tokio::task::yield_now().await;
        }
    })
    .await;

    // Nothing tells the client but the silence, after which it asks the ledger again.
    network.hand_over(4, &[&network.ledger_knows.clone()]).await;
    network.switch_off(1).await;
    let mut proofs = BTreeMap::new();
    while let Some(some) = answers.next().await {
        proofs.extend(some.into_iter().map(|it| (it.token, confirmed(it.outcome))));
    }
    assert_eq!(Vec::from_iter(proofs.values().map(|it| it.header().epoch)), [2; 4]);
    assert!(proofs.values().skip(1).map(Preconfirmation::position).is_sorted());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_load_every_submission_gets_one_position_through_three_changes() {
    const EACH: u64 = 5_000;
    let mut network = Network::new(Behaviour::Honest).await;
    let client = network.client(Options::default());
    let ((submitter, mut answers), mut proofs) = (client.bulk(), Vec::new());
    let told = [network.members_know.clone(), network.ledger_knows.clone()];
    for epoch in 1..=4 {
        let route =
            |token| if token % 100 == 0 { Route::Stream(token % 7) } else { Route::Nearest };
        let submission = |token| Submission {
            transaction: network.transaction(token),
            token,
            route: route(token),
        };
        submitter.submit(((epoch - 1) * EACH..epoch * EACH).map(submission).collect()).await;
        // The last change leaves nothing in flight, and the others about half.
        while (proofs.len() as u64) < epoch * EACH - if epoch < 4 { EACH / 2 } else { 0 } {
            proofs
                .extend(answers.next().await.unwrap().into_iter().map(|it| confirmed(it.outcome)));
        }
        if epoch < 4 {
            network.hand_over(4 + epoch as u8, &[&told[0], &told[1]]).await;
        }
    }
    let positions = BTreeSet::from_iter(proofs.iter().map(Preconfirmation::position));
    assert_eq!((positions.len() as u64, client.committees().newest().epoch()), (4 * EACH, 4));
    assert!((2..=4).all(|epoch| network.received(epoch) > 0));
}

#[tokio::test]
async fn a_feed_learns_from_its_batches_though_no_server_gives_closing_proofs() {
    let mut network = Network::new(Behaviour::Honest).await;
    network.chain.certify(&[network.transaction(0)]);
    let mut feed = network.client(Options::default()).follow(Start::Height(Height(1)));
    let mut next = async || loop {
        if let Update::Batch(batch) = eventually(feed.next()).await.unwrap() {
            break (batch.header().epoch, batch.header().height.0);
        }
    };
    assert_eq!(next().await, (1, 1));
    for epoch in 1..=2 {
        network.hand_over(4, &[]).await;
        assert_eq!(next().await, (epoch, 2 * epoch));
        network.switch_off(epoch as usize).await;
        network.chain.certify(&[network.transaction(epoch)]);
        assert_eq!(next().await, (epoch + 1, 2 * epoch + 1));
    }
}

#[tokio::test]
async fn a_feed_of_headers_asks_its_source_for_closing_proofs() {
    let mut network = Network::new(Behaviour::Honest).await;
    for salt in 0..2 {
        network.hand_over(4, &[&network.members_know.clone()]).await;
        network.chain.certify(&[network.transaction(salt)]);
    }
    let mut feed = network.client(Options::default()).follow_headers(Start::Height(Height(1)));
    for expected in [(1, 1), (2, 2), (2, 3), (3, 4)] {
        let Update::Batch(it) = eventually(feed.next()).await.unwrap() else { panic!() };
        assert_eq!((it.header.epoch, it.header.height.0), expected);
    }
}

#[tokio::test]
async fn an_epoch_that_nobody_can_prove_is_refused() {
    let mut network = Network::new(Behaviour::Honest).await;
    network.hand_over(4, &[]).await;
    let unproved = network.chain.certify(&[network.transaction(0)]).remove(0);
    let error = network.client(Options::default()).check(&unproved).await.unwrap_err();
    assert!(matches!(&error, Error::FalseProof(it) if it.needs_closing_proofs()), "{error}");
}

#[tokio::test]
async fn a_false_preconfirmation_above_a_closing_header_names_the_signers_of_both() {
    let mut network = Network::new(Behaviour::Honest).await;
    let first = network.epochs[0].fixture.clone();
    let false_log = Chain::new(&first);
    false_log.certify(&[]);
    let held = false_log.certify(&[network.transaction(0)]).remove(0);
    network.hand_over(4, &[]).await;
    let closing = ClosingProof::of(&network.ledger.chain.close(&network.epochs[1].fixture));
    network.ledger_knows.lock().unwrap().learn(&closing.unwrap()).unwrap();
    network.ledger.chain.certify(&[network.transaction(1), network.transaction(0)]);

    let client = network.client(Options::default());
    // The first check learns of the closing header, and the others begin with it.
    let errors = [
        client.check(&held).await.unwrap_err(),
        client.check(&held).await.unwrap_err(),
        client.settle(std::slice::from_ref(&held)).await.unwrap_err(),
    ];
    for error in errors {
        let Error::Contradiction(found) = error else { panic!("{error}") };
        let Contradiction::Refuted { evidence, .. } = *found else { panic!("{found}") };
        assert_eq!(evidence.verify(&first.committee).unwrap().culprits.len(), 3);
    }
}

#[tokio::test]
async fn the_ledgers_closing_proof_stops_a_client_that_holds_a_rival() {
    let mut network = Network::new(Behaviour::Honest).await;
    let held = network.chain.certify(&[network.transaction(0)]).remove(0);
    network.hand_over(4, &[&network.ledger_knows.clone()]).await;
    let mut fooled = Committees::from(network.epochs[0].fixture.committee.clone());
    fooled.learn(&network.rival()).unwrap();
    let certificates = Some(Certificates::new(fooled));
    let client = network.client(Options { certificates, ..Options::default() });

    let mut feed = client.follow(Start::Height(Height(1)));
    let errors = [
        eventually(feed.next()).await.unwrap_err(),
        client.lookup(Key::Id(held.id)).await.unwrap_err(),
        client.check(&held).await.unwrap_err(),
        client.refresh_committees().await.unwrap_err(),
    ];
    for error in errors {
        let Error::Contradiction(found) = error else { panic!("{error}") };
        let Contradiction::RivalClosings { evidence } = *found else { panic!("{found}") };
        assert_eq!(evidence.verify(client.committee()).unwrap().culprits.len(), 3);
    }
    let outcome = client.submit(network.transaction(1)).await;
    assert!(matches!(&outcome, Outcome::Refused(it) if it.code == Code::Fork), "{outcome:?}");
}

#[tokio::test]
async fn closing_proofs_that_fill_several_answers_all_arrive() {
    let network = Network::new(Behaviour::Honest).await;
    let mut fixture = network.epochs[0].fixture.clone();
    let mut log = fixture.log();
    for log_time_ms in 1..=7 {
        fixture = fixture.successor(0..4, |file| {
            file.members.iter_mut().for_each(|it| it.url = "x".repeat(20_000));
        });
        let proof = ClosingProof::of(&log.close(log_time_ms, &fixture)).unwrap();
        network.ledger_knows.lock().unwrap().learn(&proof).unwrap();
    }
    let known = network.client(Options::default()).refresh_committees().await.unwrap();
    assert_eq!(known.newest().epoch(), 8);
}

struct Dying;

#[tonic::async_trait]
impl Epochs for Dying {
    async fn closings(
        &self,
        _: tonic::Request<ClosingsRequest>,
    ) -> tonic::Result<tonic::Response<ClosingsResponse>> {
        Err(tonic::Status::unavailable("the connection closed"))
    }
}

#[tokio::test]
async fn a_ledger_that_fails_after_showing_a_later_epoch_has_shown_no_false_proof() {
    let mut network = Network::new(Behaviour::Honest).await;
    let mut ledger = Ledger::new(&network.epochs[0].fixture);
    ledger.chain = network.chain.clone();
    network.hand_over(4, &[]).await;
    let paid = network.chain.certify(&[network.transaction(0)]).remove(0);

    let (listener, url) = listen().await;
    let router = Routes::new(LedgerServer::new(ledger))
        .add_service(EpochsServer::new(Dying))
        .into_axum_router();
    let forever = std::future::pending();
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), forever));
    let client = network.client(Options { ledger_url: Some(url), ..Options::default() });
    let failure = client.ledger_inclusion(Key::Id(paid.id)).await.unwrap_err();
    assert_eq!(failure.code(), Some(Code::Unreachable), "{failure}");
}

#[tokio::test]
async fn a_ledger_that_has_moved_is_found_through_the_members() {
    let ((at_member, member_url), (at_ledger, new_url)) = (listen().await, listen().await);
    let mut first = Fixture::new(4);
    let mut file = first.committee.file().clone();
    file.ledger.url = listen().await.1;
    file.members.iter_mut().for_each(|it| it.url = member_url.clone());
    first.committee = Arc::new(larkspur_proof::Committee::new(file).unwrap());
    let next = first.successor(10..14, |file| {
        file.ledger.url = new_url.clone();
        file.members.iter_mut().for_each(|it| it.url = member_url.clone());
    });
    let mut known = Committees::from(first.committee.clone());
    known.learn(&ClosingProof::of(&first.log().close(Chain::START_MS, &next)).unwrap()).unwrap();
    let (known, ledger) = (Arc::new(Mutex::new(known)), Ledger::new(&first));
    let paid = first.transaction(0, Chain::START_MS + 200_000);
    let held = ledger.chain.certify(std::slice::from_ref(&paid));
    serve(at_member, Routes::default(), &known);
    serve(at_ledger, Routes::new(LedgerServer::new(ledger)), &known);

    let client = || Client::new(first.committee.clone(), Options::default()).unwrap();
    client().force(&paid).await.unwrap();
    client().ledger_status().await.unwrap();
    assert!(matches!(client().fate(&paid).await, Ok(larkspur_client::Fate::Settled(_))));
    assert!(client().settle(&held).await.unwrap()[0].is_some());
}

#[tokio::test]
async fn one_server_that_is_behind_makes_no_true_proof_false() {
    let mut network = Network::new(Behaviour::Honest).await;
    network.hand_over(4, &[]).await;
    network.switch_off(1).await;
    let paid = network.chain.certify(&[network.transaction(0)]).remove(0);
    let verified = network.client(Options::default()).check(&paid).await;
    assert!(!matches!(verified, Err(Error::FalseProof(_))), "a true proof is called false");
}

#[tokio::test]
async fn a_proof_of_a_later_epoch_is_false_once_a_quorum_says_that_there_is_none() {
    let mut network = Network::new(Behaviour::Honest).await;
    network.hand_over(4, &[]).await;
    let claimed = network.chain.certify(&[network.transaction(0)]).remove(0);
    let verified = eventually(network.client(Options::default()).wait_honoured(&claimed)).await;
    assert!(matches!(verified, Err(Error::FalseProof(_))), "{verified:?}");
}

async fn sell(till: &Client, proof: &Preconfirmation, paid: &Transaction) -> Result<(), Error> {
    let expected = ExpectedPayment { sender: None, payload: paid.payload() };
    expected.verify_by(till, &proof.to_bytes(), Some(paid.bytes())).await.map(drop)
}

#[tokio::test]
async fn retired_keys_do_not_fool_an_online_till_that_has_an_old_file() {
    let mut network = Network::new(Behaviour::Honest).await;
    let (paid, unpaid) = (network.transaction(0), network.transaction(1));
    let held = network.chain.certify(std::slice::from_ref(&paid)).remove(0);
    network.hand_over(4, &[&network.members_know.clone(), &network.ledger_knows.clone()]).await;
    let mut ledger = Ledger::new(&network.epochs[0].fixture);
    ledger.chain = network.chain.clone();
    let ((listener, url), nobody) = (listen().await, listen().await.1);
    serve(listener, Routes::new(LedgerServer::new(ledger)), &network.ledger_knows);
    let till =
        |url: &str| network.client(Options { ledger_url: Some(url.into()), ..Options::default() });

    // One is dated before the epoch's end, and one after it.
    for log_time_ms in [Chain::START_MS, Chain::START_MS + 1_000] {
        let thieves = Chain::new(&network.epochs[0].fixture);
        let forged = thieves.certify_after(log_time_ms, std::slice::from_ref(&unpaid)).remove(0);
        let sale = sell(&till(&url), &forged, &unpaid).await;
        assert!(matches!(sale, Err(Error::FalseProof(_))), "{sale:?}");
        sell(&till(&nobody), &forged, &unpaid).await.unwrap_err();
    }
    sell(&till(&url), &held, &paid).await.unwrap();
}

#[tokio::test]
async fn a_till_that_times_its_checks_out_sells_while_the_ledger_is_silent() {
    let network = Network::new(Behaviour::Honest).await;
    let paid = network.transaction(0);
    let held = network.chain.certify(std::slice::from_ref(&paid)).remove(0);
    let (_silent, url) = listen().await;
    let till = network.client(Options { ledger_url: Some(url), ..Options::default() });
    let limit = std::time::Duration::from_secs(1);
    let selling = async {
        loop {
            if let Ok(sale) = tokio::time::timeout(limit, sell(&till, &held, &paid)).await {
                return sale;
            }
        }
    };
    eventually(selling).await.unwrap();
}

/// Their answer to a repeat is the first pre-confirmation, which only an earlier file can verify.
#[tokio::test]
async fn a_client_with_a_later_file_bans_no_member_for_an_earlier_confirmation() {
    let mut network = Network::new(Behaviour::Honest).await;
    let old = network.transaction(0);
    network.chain.certify(std::slice::from_ref(&old));
    network.hand_over(4, &[&network.members_know.clone(), &network.ledger_knows.clone()]).await;
    let later = network.epochs[1].fixture.committee.clone();
    let client = Client::new(later, Options::default()).unwrap();
    // A ban ends the member's stream, and the client opens another later.
    let most_streams = || {
        let members = network.epochs[1].members.iter();
        members.map(|it| it.streams_opened.load(std::sync::atomic::Ordering::SeqCst)).max()
    };
    confirmed(client.submit(network.transaction(1)).await);
    assert_eq!(most_streams(), Some(1));
    let outcome = client.submit(old).await;
    assert_eq!(outcome, Outcome::Unknown { last_refusal: Some(Code::AlreadySequenced) });
    assert_eq!(most_streams(), Some(1), "honest members were banned");
}
