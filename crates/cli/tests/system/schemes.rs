//! Certificates of ML-DSA-65: from a network's start, and by the steps of docs/operate/keys.md.

use std::{fs, sync::Arc};

use larkspur_api::{
    UNSIGNED_HEADER, ledger_client,
    v1::{FollowRequest, follow_response::Item},
};
use larkspur_archive::{Chunk, Object};
use larkspur_client::{Route, Start, Update};
use larkspur_harness::{cluster::Options, faults::Action, layout::Setting};
use larkspur_member::Keys;
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Error, Height, MemberId, Scheme, codec::Codec,
    fixtures::Fixture,
};
use tokio_util::sync::CancellationToken;

use crate::{
    archives::start_archiver,
    epochs::pay_without_fail,
    keys::{fail, sign_as, succeed},
    stage::{Stage, committee_of, until, within},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_loaded_network_moves_to_ml_dsa_through_crashes_and_the_old_keys_forge_nothing() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, stop) = (&stage.cluster.layout().dir().to_owned(), CancellationToken::new());
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), Route::Nearest, stop.clone()));
    succeed(dir, "submit rent --out rent.lkpc").await;
    let key_of = |member| Keys::load(&stage.config(member).key).unwrap().certifying().unwrap();
    let stolen =
        Fixture { certifiers: stage.everyone().iter().map(key_of).collect(), ..Fixture::new(4) };

    let new_keys = "epoch new-keys --scheme ml-dsa-65";
    for member in 0..4 {
        succeed(
            dir,
            &format!("{new_keys} --config member-{member}/member.toml --out {member}.json"),
        )
        .await;
    }
    let plan = "epoch plan --rotate 0.json 1.json 2.json";
    fail(dir, &format!("{plan} --scheme ml-dsa-65"), "not of ml-dsa-65: member-3").await;
    fail(dir, &format!("{plan} 3.json"), "not of bls").await;
    let plan = succeed(dir, &format!("{plan} 3.json --scheme ml-dsa-65")).await;
    assert!(plan["changes"].to_string().contains("can never move back"), "{plan}");
    for member in 0..4 {
        succeed(dir, &sign_as(member, plan["digest"].as_str().unwrap())).await;
    }
    stage.hit(Action::Kill, MemberId(3)).await;
    succeed(dir, "epoch submit plan.lkpl --quorum").await;
    stage.till.confirm(1).await;
    stage.hit(Action::Restart, MemberId(3)).await;
    stage.client.refresh_committees().await.unwrap();
    stage.status_once(MemberId(3), "votes again", |it| it.epoch == 2 && it.voting).await;
    stage.hit(Action::Kill, MemberId(0)).await;
    let held = stage.till.confirm(1).await.remove(0);
    assert!(held.certified.certificate().signers.contains(MemberId(3)));
    stage.hit(Action::Restart, MemberId(0)).await;
    stop.cancel();
    paying.await.unwrap();
    fail(dir, "epoch plan --scheme bls --overwrite", "move back").await;

    succeed(dir, "epoch fetch --committee-out newest.json").await;
    let newest = Committee::from_json(&fs::read_to_string(dir.join("newest.json")).unwrap());
    let (newest, header) = (newest.unwrap(), held.header().clone());
    assert_eq!(held.verify(&newest), Ok(held.position()));
    let certificate = stolen.certificate(&header, 0..4);
    let forged = held.upgraded(Arc::new(CertifiedHeader { header, voucher: None, certificate }));
    assert_eq!(forged.unwrap().verify(&newest), Err(Error::BadSignature("certificate")));

    stage.client.wait_honoured(&held).await.unwrap();
    fail(dir, "verify rent.lkpc --committee newest.json", "epoch").await;
    succeed(dir, "reanchor rent.lkpc --out anchored --committee newest.json").await;
    succeed(dir, "verify anchored/rent.lksp --committee newest.json").await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_that_begins_with_ml_dsa_heals_a_lost_disk_and_archives_one_certificate_a_chunk()
{
    let settings = vec![Setting::new("tuning.idle_ms", 50)];
    let options = Options { scheme: Scheme::MlDsa65, settings, ..committee_of(4) };
    let mut stage = Stage::start(options).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let (_follower, _paying) = (start_archiver(&stage, "archive").await, stage.till.keep_paying());
    let held = stage.till.confirm(1).await.remove(0);
    assert!(held.to_bytes().len() > 3 * 3_309);
    assert!(stage.client.wait_honoured(&held).await.unwrap().round.signature.is_long());
    let mut settled = stage.client.follow_settled(Start::Height(Height(1)));
    let is_held =
        |update| matches!(update, Update::<Batch>::Batch(it) if it.header() == held.header());
    while !is_held(within("the settled feed goes on", settled.next()).await.unwrap()) {}
    let mut call = tonic::Request::new(FollowRequest::of(None, true));
    call.metadata_mut().insert(UNSIGNED_HEADER, 1.into());
    let mut ledger = ledger_client(&stage.cluster.committee().file().ledger.url).unwrap();
    let mut unsigned = ledger.follow(call).await.unwrap().into_inner();
    let header = loop {
        if let Some(Item::CertifiedHeader(it)) = unsigned.message().await.unwrap().unwrap().item {
            break CertifiedHeader::from_bytes(it).unwrap();
        }
    };
    assert!(header.certificate.signers.is_empty());

    stage.hit(Action::Wipe, MemberId(2)).await;
    stage.prove_that_it_signs(MemberId(2)).await;

    let headers = |chunk| dir.join(format!("archive/{}", Object::Headers(chunk)));
    until("three chunks are archived", async || headers(Chunk(2)).exists()).await;
    let bytes = fs::metadata(headers(Chunk(1))).unwrap().len();
    assert!(bytes < Chunk::LEN * 3 * 3_309 / 4, "it has {bytes} bytes");
    let last = Chunk(1).last();
    until("it has a head", async || dir.join("archive/head").exists()).await;
    succeed(dir, &format!("archive verify archive --to {last}")).await;
    stage.finish().await;
}

#[tokio::test]
async fn ml_dsa_is_refused_with_the_contract_and_the_message_says_why() {
    let dir = tempfile::tempdir().unwrap();
    let addresses = "--peer-address 127.0.0.1:1 --url http://127.0.0.1:1";
    for name in ["a", "b", "c", "d"] {
        let setup = format!("setup member --dir {name} --name {name} {addresses}");
        succeed(dir.path(), &format!("{setup} --scheme ml-dsa-65")).await;
    }
    let assemble = "setup committee a/entry.json b/entry.json c/entry.json d/entry.json";
    let on_chain = format!("{assemble} --chain-id 1 --ledger-url http://127.0.0.1:1");
    fail(dir.path(), &on_chain, "verifies only BLS and Ed25519").await;
    succeed(dir.path(), "setup ledger --dir l --url http://127.0.0.1:1 --scheme ml-dsa-65").await;
    succeed(dir.path(), &format!("{assemble} --ledger l/entry.json")).await;
    succeed(dir.path(), "setup check --dir a --committee committee.json").await;
}
