//! Open bugs of a client that has learnt a false closing proof. `docs/known-issues.md` describes each.

use larkspur_client::{Certificates, Client, Contradiction, Error, Options};
use larkspur_proof::{ClosingProof, Committees};

use super::Network;
use crate::{
    member::Behaviour,
    stage::{Chain, eventually},
};

fn client_that_has_learnt(network: &Network, false_closing: &ClosingProof) -> Client {
    let mut fooled = Committees::from(network.epochs[0].fixture.committee.clone());
    fooled.learn(false_closing).unwrap();
    let ledger_url = Some(fooled.pinned().file().ledger.url.clone());
    let certificates = Some(Certificates::new(fooled));
    network.client(Options { certificates, ledger_url, ..Options::default() })
}

/// The false log closes the first epoch at height 1, and the settled log goes on in that epoch.
#[tokio::test]
#[should_panic(expected = "the client calls the ledger's true header false")]
async fn known_issue_a_false_closing_proof_makes_a_client_call_the_settled_log_false() {
    let network = Network::new(Behaviour::Honest).await;
    for salt in 0..3 {
        network.ledger.chain.certify(&[network.transaction(salt)]);
    }
    let first = &network.epochs[0].fixture;
    let thieves = first.successor(90..94, |file| {
        file.members.iter_mut().for_each(|it| it.url = "nowhere".into());
    });
    let false_log = Chain::new(first);
    let closing = ClosingProof::of(&false_log.close(&thieves)).unwrap();
    let held = false_log.certify(&[network.transaction(7)]).remove(0);
    assert_eq!(held.header().epoch, 2);

    match eventually(client_that_has_learnt(&network, &closing).check(&held)).await {
        Err(Error::FalseProof(larkspur_proof::Error::OutsideEpoch { epoch: 1 })) => {
            panic!("the client calls the ledger's true header false")
        }
        checked => assert!(matches!(checked, Err(Error::Contradiction(_))), "{checked:?}"),
    }
}

#[tokio::test]
#[should_panic(expected = "the rival stops the client, though the other side has settled")]
async fn known_issue_a_rival_closing_proof_stops_a_client_after_the_true_one_has_settled() {
    let mut network = Network::new(Behaviour::Honest).await;
    let held = network.ledger.chain.certify(&[network.transaction(0)]).remove(0);
    network.hand_over(4, &[]).await;
    let closing = ClosingProof::of(&network.ledger.chain.close(&network.epochs[1].fixture));
    network.ledger_knows.lock().unwrap().learn(&closing.unwrap()).unwrap();
    eventually(network.client(Options::default()).check(&held)).await.unwrap();

    let client = client_that_has_learnt(&network, &network.rival());
    // The first call may report the evidence.
    _ = eventually(client.refresh_committees()).await;
    let checked = eventually(client.check(&held)).await;
    let is_stopped = matches!(
        &checked,
        Err(Error::Contradiction(found)) if matches!(**found, Contradiction::RivalClosings { .. })
    );
    assert!(!is_stopped, "the rival stops the client, though the other side has settled");
    checked.unwrap();
}
