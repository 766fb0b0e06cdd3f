use larkspur_proof::{MemberId, fixtures::Fixture};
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

/// Voters judge a closing block by `Plan::verify` alone (N1).
#[test]
#[should_panic(expected = "voters would accept it")]
fn known_issue_a_byzantine_leader_can_hand_over_to_joiners_without_safety_states() {
    let fixture = Fixture::new(4);
    let verdict = plan(&fixture, &[0; 4]).verify(&fixture.committee, 0);
    assert!(verdict.is_err(), "voters would accept it");
}
