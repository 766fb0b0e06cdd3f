//! Each client gets the kind of certificate that it asked for, and can upgrade an early one.

use std::time::Duration;

use larkspur_api::{Code, v1::lookup_request::By};
use larkspur_proof::CertificateKind::{Early, Final};

use crate::{
    read::lookup,
    rig::{Rig, at, until},
};

#[tokio::test]
async fn an_early_certificate_answers_only_those_who_asked_for_one() {
    let mut rig = Rig::new();
    let (mut stream, sent) = (rig.stream().await, rig.transactions(3));
    stream.send_for(Final, &sent[..2]).await;
    stream.send_for(Early, &sent[1..]).await;
    rig.take(4).await;
    let batch = rig.certify_early(&sent);
    stream.read(2).await;
    assert_eq!(Vec::from_iter(stream.kinds.clone()), [(2, Early), (3, Early)]);

    rig.commit(batch);
    assert_eq!(stream.outcomes().await, [0, 1, 1, 2].map(|offset| Ok(at(0, offset))));
    assert_eq!(Vec::from_iter(stream.kinds.values().copied()), [Final, Final, Early, Early]);
    until(async || rig.in_flight().await == 0).await;
}

#[tokio::test]
async fn a_transaction_that_is_sent_again_before_the_commit_gets_the_final_certificate() {
    let mut rig = Rig::new();
    let (mut stream, sent) = (rig.stream().await, rig.transactions(1));
    stream.send(&sent).await;
    rig.take(1).await;
    let batch = rig.certify_early(&sent);
    stream.read(1).await;
    stream.send(&sent).await;
    rig.take(1).await;
    rig.commit(batch);
    assert_eq!(stream.outcomes().await, [Ok(at(0, 0)); 2]);
    assert_eq!(Vec::from_iter(stream.kinds.values().copied()), [Early, Final]);
}

#[tokio::test]
async fn a_member_never_denies_what_it_has_confirmed_early() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    let batch = rig.certify_early(&sent[..1]);
    let id = |nth: usize| crate::read::id(sent[nth].id());
    let keys = || [id(0), By::Position(at(0, 0).into())];
    for key in keys() {
        assert_eq!(lookup(&rig, key).await, Err(Code::Stalled), "if the batch stays uncommitted");
    }

    let batch = rig.claim(batch);
    let publish = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        rig.gateway.publish(batch);
    };
    let [by_id, by_position] = keys().map(|key| lookup(&rig, key));
    let (by_id, by_position, absent, ()) =
        tokio::join!(by_id, by_position, lookup(&rig, id(1)), publish);
    let upgraded = Ok((at(0, 0), sent[0].clone()));
    assert_eq!([by_id, by_position, absent], [upgraded.clone(), upgraded, Err(Code::NotFound)]);
}
