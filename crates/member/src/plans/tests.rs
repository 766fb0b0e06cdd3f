use std::time::Duration;

use larkspur_proof::{Digest, MemberId, MemberSet, fixtures::Fixture};
use larkspur_store::Store;
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Handle};

use super::*;
use crate::{Config, Keys, links::Port, metrics::Metrics};

/// Member 0 of `fixture`. It has no seat in these plans, and so dials nobody.
async fn member(fixture: &Fixture, dir: &TempDir) -> Plans {
    let (pinned, any_port) = (fixture.committee.clone(), ([127, 0, 0, 1], 0).into());
    let mut config = Config::new(any_port, any_port, any_port);
    config.key = dir.path().join("member.key");
    Keys::from_seeds(Fixture::seed(0), Fixture::seed(0)).save(&config.key).unwrap();
    let store = Store::open(dir.path().join("data"), pinned.clone(), Default::default()).unwrap();
    Plans {
        epochs: Arc::new(Epochs::load(pinned.clone(), store.reader).unwrap()),
        keys: Mutex::new(KeyRing::load(&config).unwrap()),
        status: watch::Sender::new(Status::new(pinned.clone(), Some(MemberId(0)))),
        connector: Connector {
            pool: crate::pool::tests::pool(1),
            budget: Default::default(),
            port: Port::open(TcpListener::bind(any_port).await.unwrap()),
            runtime: Handle::current(),
            pinned,
            settings: watch::channel(config).1,
            metrics: Arc::new(Metrics::new(&mut Default::default())),
            ahead: Mutex::default(),
        },
        nonce: 1,
        submitted: watch::Sender::default(),
        changing: Mutex::default(),
    }
}

/// Four joiners replace everyone. The first so many accept, with these nonces.
fn plan(fixture: &Fixture, nonces: &[u128]) -> Plan {
    let next = fixture.successor(4..8, |_| ());
    let mut plan = Plan { acceptances: Vec::new(), ..fixture.plan(&next, u64::MAX) };
    for (key, &nonce) in next.identities.iter().zip(nonces) {
        plan.accept(&fixture.committee, key, nonce).unwrap();
    }
    plan
}

#[tokio::test]
async fn a_member_takes_a_plan_only_if_a_quorum_accepted_it_with_their_safety_states() {
    let (fixture, dir) = (Fixture::new(4), TempDir::new().unwrap());
    let member = member(&fixture, &dir).await;
    for nonces in [&[0, 0, 0, 0][..], &[1, 2, 0, 0], &[1, 2, 0]] {
        let refusal = member.submit(plan(&fixture, nonces)).unwrap_err();
        assert!(refusal.to_string().contains("with their safety states"), "{refusal}");
        assert!(member.submitted.borrow().is_none() && member.status.borrow().plan.is_none());
    }
    for nonces in [&[1, 2, 3][..], &[1, 0, 3, 4]] {
        member.submit(plan(&fixture, nonces)).unwrap();
        assert_eq!(member.submitted.borrow().as_deref(), Some(&plan(&fixture, nonces)));
    }
}

/// A joiner has only accepted the plan, as it is submitted to the current members alone. If its
/// source freezes at the close, the next quorum must not wait for its usual patience.
#[tokio::test]
async fn a_joiner_soon_asks_whether_the_epoch_has_closed() {
    let asks_again = async |is_submitted| {
        let (mut file, dir) = (Fixture::new(4).committee.file().clone(), tempfile::tempdir());
        file.members.iter_mut().for_each(|member| member.url = "no URL".into());
        let (pinned, dir) = (Arc::new(Committee::new(file).unwrap()), dir.unwrap());
        let store = Store::open(dir.path(), pinned.clone(), Default::default()).unwrap();
        let epochs = Arc::new(Epochs::load(pinned.clone(), store.reader).unwrap());
        let (digest, connected) = (Digest::ZERO, MemberSet::default());
        let plan = Some(PlanStatus { digest, expiry_ms: u64::MAX, is_submitted, connected });
        let (_status, status) = watch::channel(Status { plan, ..Status::new(pinned, None) });
        let ledger = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", ledger.local_addr().unwrap());
        let two_calls = async { (ledger.accept().await, ledger.accept().await) };
        tokio::select! {
            never = epochs.keep_up(url, Duration::MAX, status) => match never {},
            calls = tokio::time::timeout(Duration::from_secs(60), two_calls) => calls.is_ok(),
        }
    };
    assert!(asks_again(true).await);
    assert!(asks_again(false).await, "a joiner does not ask for the closing proof");
}

#[tokio::test]
async fn a_key_command_that_hangs_is_given_up() {
    let (fixture, dir) = (Fixture::new(4), TempDir::new().unwrap());
    let mut leaver = member(&fixture, &dir).await;
    let (mut config, ended) =
        (leaver.connector.settings.borrow().clone(), dir.path().join("ended"));
    let hangs = ["sh", "-c", "sleep 15; touch \"$0\"", ended.to_str().unwrap()];
    config.key_command = hangs.map(String::from).into();
    leaver.connector.settings = watch::channel(config).1;
    assert!(leaver.seat_in(&fixture.successor(4..8, |_| ()).committee).is_none());
    assert!(!ended.exists(), "it waits for as long as the command hangs");
}

#[tokio::test]
async fn a_member_with_a_false_closing_proof_never_asks_for_the_true_one() {
    let (fixture, dir) = (Fixture::new(4), TempDir::new().unwrap());
    let member = member(&fixture, &dir).await;
    let [settled, forged] = [4..8, 8..12].map(|members| {
        let next = fixture.successor(members, |file| {
            file.members.iter_mut().for_each(|member| member.url = "no URL".into());
        });
        larkspur_proof::ClosingProof::of(&fixture.log().close(1_000, &next)).unwrap()
    });
    let mut known = member.epochs.known();
    assert!(Arc::make_mut(&mut known).learn(&settled).unwrap());
    assert!(member.epochs.learn(&forged).unwrap());

    let ledger = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", ledger.local_addr().unwrap());
    let router = larkspur_api::server::epochs::router(move || known.clone());
    let never = std::future::pending();
    tokio::spawn(larkspur_api::server::serve(ledger, router, Default::default(), never));
    let patience = Duration::from_millis(200);
    tokio::spawn(member.epochs.clone().keep_up(url, patience, member.status.subscribe()));
    let mut known = member.epochs.subscribe();
    let noticed = known.wait_for(|it| it.rivals().is_some());
    let noticed = tokio::time::timeout(Duration::from_secs(5), noticed).await;
    assert!(noticed.is_ok(), "it never learns of the true closing proof");
}
