//! Changes of committee, which the contract must follow.

use std::future::{pending, ready};

use larkspur_base::{
    Backend,
    handover::{self, Settlement},
};
use larkspur_client::{EthereumNode, MemberStatus};
use larkspur_ethereum::{Error, Ethereum};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::{ClosingProof, Committees, MemberId, Round, RoundHeader, fixtures::Fixture};
use tokio::{net::TcpListener, sync::watch};

use super::{bare::Bare, on_ethereum};
use crate::stage::{Stage, larkspur, until, within};

#[tokio::test]
async fn a_poster_that_is_two_epochs_ahead_of_the_contract_posts_each_closing_header_in_turn() {
    let bare @ Bare { chain, first, node, .. } = &Bare::deploy().await;
    let second = first.successor(2..9, |file| file.parameters.max_lifetime_ms *= 2);
    let third = second.successor(9..13, |_| ());

    let mut log = first.log();
    let batches = [
        log.append(1, Vec::new()),
        log.close(2, &second),
        log.append(3, Vec::new()),
        log.append(4, Vec::new()),
        log.close(5, &third),
        log.append(6, Vec::new()),
    ];
    bare.post(batches, log.history.root()).await;
    for (round, height) in [(1, 2), (2, 5)] {
        let inbox = node.inbox(Round(round)).await.unwrap().unwrap();
        assert_eq!(inbox.round.header.settled_height.0, height);
    }

    // A later epoch's file cannot show the contract's address, so its keys are compared.
    let check =
        async |pinned: Fixture| Ethereum::new(&chain.url(), pinned.committee)?.check().await;
    assert_eq!(check(third).await, Ok(()));
    assert!(matches!(check(second.successor(20..24, |_| ())).await, Err(Error::Mismatch(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_settle_while_members_are_replaced_and_rotate_their_keys() {
    let mut stage = Stage::start(Options { replacements: 1, ..on_ethereum(1) }).await;
    let paying = stage.till.keep_paying();
    let changes = [(Action::Replace, Target::members([2, 3])), (Action::Rotate, Target::All)];
    for ((action, target), epoch) in changes.into_iter().zip(2..) {
        stage.cluster.apply(action, target).await.unwrap();
        stage.cluster.switch_off_leavers().await.unwrap();
        let paid = stage.till.confirm(1).await.remove(0);
        let proof = within("it settles", stage.client.wait_honoured(&paid)).await.unwrap();
        assert_eq!(proof.header.epoch, epoch);
    }
    drop(paying);
    // The command reads the epochs from the member's disk, and the quorum may have gone on without it.
    let is_in_epoch_3 =
        |it: &MemberStatus| it.certified.as_ref().is_some_and(|it| it.header.epoch == 3);
    stage.status_once(MemberId(0), "begins the last epoch", is_in_epoch_3).await;
    let retire = "epoch retire-keys --config member-0/member.toml";
    let (code, printed) = larkspur(stage.cluster.layout().dir(), retire).await;
    assert_eq!(code, 0, "{printed:?}");
    stage.finish().await;
}

#[tokio::test]
async fn an_offered_closing_proof_is_taken_only_if_the_contract_has_settled_it() {
    let bare @ Bare { first, node, .. } = &Bare::deploy().await;
    let [(closing, log), (forged, _)] = [4..8, 8..12].map(|members| {
        let mut log = first.log();
        (log.close(1, &first.successor(members, |_| ())), log)
    });
    bare.post([closing.clone()], log.history.root()).await;
    let round = node.newest().await.unwrap().unwrap();

    let (committee, dir) = (&first.committee, tempfile::tempdir().unwrap());
    let wiped = larkspur_base::Node {
        committee,
        dir: dir.path(),
        url: "http://127.0.0.1:0",
        member: None,
        budget: Default::default(),
    };
    let (pinned, (learn, learnt)) = (committee.clone(), watch::channel(None));
    let router = handover::router(
        node.connect(wiped).unwrap().ledger,
        move || pinned.clone().into(),
        move |proof| ready(learn.send_replace(Some(proof))),
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), pending()));
    let offer = async |batch| {
        let (mut known, proof) =
            (Committees::from(committee.clone()), ClosingProof::of(batch).unwrap());
        known.learn(&proof).unwrap();
        let round = RoundHeader { settled_digest: proof.header().digest(), ..round.clone() };
        let claim = Settlement::of(&known, round.unsigned(), proof.header().clone()).unwrap();
        handover::offer(url.clone(), &known, &claim).await
    };
    assert!(offer(&forged).await.is_err() && learnt.borrow().is_none(), "it takes a false one");
    until("it takes the true one", async || offer(&closing).await.is_ok()).await;
    assert_eq!(*learnt.borrow(), ClosingProof::of(&closing));
}

#[tokio::test]
async fn an_unsettled_closing_proof_is_taken_only_while_the_contract_has_its_epoch_open() {
    offer_before_and_after_it_settles(true).await;
}

#[tokio::test]
async fn so_is_one_that_was_made_before_any_batch_had_settled() {
    offer_before_and_after_it_settles(false).await;
}

async fn offer_before_and_after_it_settles(has_a_batch_settled: bool) {
    let bare @ Bare { first, node, .. } = &Bare::deploy().await;
    let mut log = first.log();
    let last = has_a_batch_settled.then(|| log.append(1, Vec::new()));
    if let Some(last) = &last {
        bare.post([last.clone()], log.history.root()).await;
    }
    let closing = log.close(2, &first.successor(4..8, |_| ()));
    let (committee, dir) = (&first.committee, tempfile::tempdir().unwrap());
    let mut known = Committees::from(committee.clone());
    known.learn(&ClosingProof::of(&closing).unwrap()).unwrap();
    let round = node.newest().await.unwrap().map(RoundHeader::unsigned);
    let claim = last.map(|it| Settlement::of(&known, round.unwrap(), it.header().clone()).unwrap());

    let wiped = larkspur_base::Node {
        committee,
        dir: dir.path(),
        url: "http://127.0.0.1:0",
        member: None,
        budget: Default::default(),
    };
    let (pinned, (learn, learnt)) = (committee.clone(), watch::channel(0));
    let router = handover::router(
        node.connect(wiped).unwrap().ledger,
        move || pinned.clone().into(),
        move |_| {
            learn.send_modify(|count| *count += 1);
            ready(())
        },
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), pending()));
    let offer = async || handover::offer(url.clone(), &known, claim.as_ref()).await.is_ok();
    until("it answers", async || offer().await).await;
    assert_eq!(*learnt.borrow(), 1);
    bare.post([closing], log.history.root()).await;
    assert!(!offer().await && *learnt.borrow() == 1);
}
