//! With fewer copies no member has a batch whole, so whoever needs one gathers its parts (W29). The
//! ledger is cut off meanwhile, or it would soon have them all.

use std::fs;

use futures::future::join_all;
use larkspur_api::{
    member_client,
    v1::{LookupRequest, StatusRequest, lookup_request::By},
};
use larkspur_client::{Outcome, Route};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::{Height, MemberId, MemberSet, Preconfirmation, codec::Codec};

use crate::{
    bare_reads::{once_in_sync, read_log},
    damage::{flip, logs},
    disks::REPAIRED,
    followers::start_follower_with_urls,
    stage::{Stage, committee_of, metric, until, within},
};

/// Seven members with four copies, and payments that entered at all of them at once.
pub async fn start(replacements: usize) -> (Stage, Vec<Preconfirmation>) {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let options =
        Options { copies: Some(4), cuttable: true, replacements, settings, ..committee_of(7) };
    let stage = Stage::start(options).await;
    stage.cluster.cut_from_ledger(stage.everyone()).unwrap();
    let mut paid = Vec::new();
    while paid.len() < 35 || !have_all_bare_parts(&stage).await {
        let pay = |entry| stage.till.confirm_by(5, 100, Route::Pinned(MemberId(entry)));
        let confirmed = within("each has a bare part", join_all((0..7).map(pay))).await;
        paid.extend(confirmed.into_iter().map(|mut it| it.remove(0)));
        assert!(paid.len() < 2_000, "some member is sent every payload");
    }
    (stage, paid)
}

async fn have_all_bare_parts(stage: &Stage) -> bool {
    let bare = |it| metric(stage.config(it).admin_listen, "larkspur_bare_batches_total");
    join_all(stage.everyone().iter().map(bare)).await.iter().all(|count| *count >= Some(2))
}

pub fn last_height(paid: &[Preconfirmation]) -> Height {
    paid.iter().map(|it| it.header().height).max().unwrap()
}

pub fn url(stage: &Stage, member: u8) -> String {
    stage.cluster.committee().file().members[usize::from(member)].url.clone()
}

pub async fn assert_finds(url: &str, paid: &Preconfirmation) {
    let request = LookupRequest { by: Some(By::Id(paid.id.to_bytes().into())) };
    let ask = async || member_client(url).unwrap().lookup(request.clone()).await;
    let found = within("it has found the payment", once_in_sync(ask)).await.into_inner();
    let found = Preconfirmation::from_bytes(found.preconfirmation).unwrap();
    assert_eq!((found.position(), &found.transaction), (paid.position(), &paid.transaction));
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_look_ups_repeats_a_follower_and_posting_all_work_with_f_members_dead() {
    let (mut stage, paid) = start(0).await;
    stage.cluster.apply(Action::Kill, Target::members([5, 6])).await.unwrap();
    let (_follower, urls) = start_follower_with_urls(&stage, "--data follower").await;
    let mut servers = Vec::from_iter((0..5).map(|member| url(&stage, member)));
    servers.push(urls["url"].as_str().unwrap().to_owned());
    until("the follower is in sync", async || {
        let status = member_client(&servers[5]).unwrap().status(StatusRequest::default()).await;
        status.is_ok_and(|it| it.get_ref().refusing.is_none())
    })
    .await;

    let read = servers.iter().map(|url| read_log(url, last_height(&paid)));
    for log in within("every server has given the log", join_all(read)).await {
        for paid in &paid {
            let batch = &log[paid.header().height.0 as usize - 1];
            assert_eq!(batch.entries.slot(paid.entry), paid.transaction.as_ref());
        }
    }
    for (paid, member) in paid.iter().zip((0..5).cycle()) {
        assert_finds(&url(&stage, member), paid).await;
        let (again, route) = (paid.transaction.as_ref().unwrap(), Route::Pinned(MemberId(member)));
        let outcome = stage.till.insist(again, route).await;
        assert!(matches!(&outcome, Outcome::Confirmed(it) if it.position() == paid.position()));
    }
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.round_once("all has settled", |it| it.settled_height >= last_height(&paid)).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_batch_is_repaired_from_the_parts_of_others() {
    let (mut stage, paid) = start(0).await;
    // It entered at member 0, which therefore holds it.
    let (damaged, member) = (&paid[21], MemberId(0));
    stage.till.confirm(1).await;
    stage.hit(Action::Kill, member).await;
    let payload = damaged.transaction.as_ref().unwrap().bytes();
    for file in logs(&stage.config(member).data) {
        let bytes = fs::read(&file).unwrap();
        let copies = bytes.windows(payload.len()).zip(0..).filter(|(it, _)| it == payload);
        copies.for_each(|(_, at)| flip(&file, at + 100));
    }
    stage.hit_all(Action::Restart).await;
    stage.until_refusing(member, None).await;
    assert_finds(&url(&stage, 0), damaged).await;
    until("it has repaired the batch", async || stage.log(member).contains(REPAIRED)).await;
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.finish().await;
}

/// The joiners have no links to the members that have the parts, nor have those to each other any more.
#[tokio::test(flavor = "multi_thread")]
async fn all_settles_if_the_whole_committee_is_replaced_before_anything_is_posted() {
    let (mut stage, paid) = start(1).await;
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.cut_from_ledger(MemberSet::default()).unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    stage.round_once("all has settled", |it| it.settled_height >= last_height(&paid)).await;
    stage.finish().await;
}
