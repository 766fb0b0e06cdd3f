//! The same client, while the ledger's key is replaced. The third key in ML-DSA is the first whose
//! signature cannot carry all the successions.

use larkspur_client::{Certificates, Code, Error, Options, Start, Update};
use larkspur_proof::{Digest, Error::UnknownLedgerKey, FinalRound, Height, Round};

use super::{Known, Network};
use crate::{
    member::Behaviour,
    stage::{Chain, eventually},
};

impl Network {
    /// Three changes of committee, each of which names the ledger's next key.
    async fn replace_the_key(&mut self, told: &[&Known]) {
        let first = self.epochs[0].fixture.clone();
        for number in 1..=3 {
            self.hand_over_with(4, told, |file| first.name_ledger_key(file, number)).await;
        }
    }

    /// The first round, which has settled nothing.
    fn round_by(&self, key: u8) -> FinalRound {
        let first = &self.epochs[0].fixture;
        let inbox = first.log().round(Round(1), 1, Digest::ZERO, Vec::new());
        inbox.round.header.sign(&first.ledger_key(key))
    }
}

#[tokio::test]
async fn the_closing_proofs_for_a_later_key_come_from_the_ledger_or_from_a_member() {
    for is_from_ledger in [true, false] {
        let mut network = Network::new(Behaviour::Honest).await;
        let told = if is_from_ledger { &network.ledger_knows } else { &network.members_know };
        network.replace_the_key(&[&told.clone()]).await;
        let (client, round) = (network.client(Options::default()), network.round_by(3));
        assert_eq!(round.verify(client.committee()), Err(UnknownLedgerKey));
        assert_eq!(client.verify_round(&round).await, Ok(()));
    }
}

#[tokio::test]
async fn an_unknown_key_is_false_only_once_a_quorum_has_said_that_its_epoch_is_open() {
    let mut network = Network::new(Behaviour::Honest).await;
    let round = network.round_by(3);
    let verdict = network.client(Options::default()).verify_round(&round).await;
    assert_eq!(verdict, Err(Error::FalseProof(UnknownLedgerKey)));

    network.switch_off(1).await;
    let verdict = network.client(Options::default()).verify_round(&round).await;
    assert_eq!(verdict.unwrap_err().code(), Some(Code::Unreachable));
}

/// Reads the log up to `last` from one member.
async fn follow(network: &Network, last: u64, certificates: Option<Certificates>) {
    let follower_urls = vec![network.epochs[0].fixture.committee.file().members[0].url.clone()];
    let client = network.client(Options { follower_urls, certificates, ..Options::default() });
    let mut feed = client.follow_headers(Start::Height(Height(1)));
    loop {
        match eventually(feed.next()).await.unwrap() {
            Update::Batch(it) if it.header.height == Height(last) => return,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_feed_gets_them_from_its_source_when_a_round_overtakes_the_closing_batches() {
    let mut network = Network::new(Behaviour::Honest).await;
    network.replace_the_key(&[&network.members_know.clone()]).await;
    network.chain.round.send_replace(Some((0, network.round_by(3))));
    follow(&network, 3, None).await;
}

#[tokio::test]
async fn a_round_that_a_retired_key_has_forged_does_not_stop_a_feed() {
    let mut network = Network::new(Behaviour::Honest).await;
    let (first, known) = (network.epochs[0].fixture.clone(), network.members_know.clone());
    network.chain.absorb(&first.log().round(Round(1), 1, Digest::ZERO, Vec::new()));
    network.replace_the_key(&[&known]).await;

    let (mut rival, known) = (first.log(), known.lock().unwrap().clone());
    rival.append(Chain::START_MS, vec![network.transaction(1)]);
    let forged = rival.round(Round(1), Chain::START_MS, Digest::ZERO, Vec::new()).round;
    assert_eq!(forged.verify(known.newest()), Ok(()));
    assert!(forged.header.rules_out(network.chain.batches.borrow()[0].header()));
    network.chain.round.send_replace(Some((0, forged)));
    follow(&network, 4, Some(Certificates::new(known))).await;
}
