//! Changes of committee, which the contract must follow.

use larkspur_client::{EthereumNode, MemberStatus};
use larkspur_ethereum::{Error, Ethereum};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::{MemberId, Round, fixtures::Fixture};

use super::{bare::Bare, on_ethereum};
use crate::stage::{Stage, larkspur, within};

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
