//! Restarts: each of the three disasters under load, and a committee that must not be restarted.

mod drill;
mod dropped;
mod holders;
mod known_issues;
mod seen;

use std::fs;

use larkspur_client::{Client, Contradiction, Error, Options};
use larkspur_harness::{cluster, faults::Action};
use larkspur_proof::{MemberId, Preconfirmation, Scheme, fixtures::Fixture};

use self::drill::{Drill, own};
use crate::{
    damage::{flip, harm},
    followers::start_follower_with_urls,
    stage::{http_get, larkspur, until, within},
};

/// Waits until the follower with this ledger API proves a payment of the new committee.
async fn assert_follows(drill: &Drill, url: &str) {
    let options = Options { ledger_url: Some(url.into()), ..Options::default() };
    let client = Client::new(drill.stage.cluster.committee().clone(), options).unwrap();
    let paid = drill.unnoted_payment().await;
    within("the follower proves it", client.wait_honoured(&paid)).await.unwrap();
    assert!(!drill.dir.join("follower/alarms").read_dir().is_ok_and(|mut it| it.next().is_some()));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_quorum_of_lost_disks_every_presented_confirmation_keeps_its_position() {
    let mut drill = Drill::start(Drill::options(7)).await;
    drill.ok("archive mark archive").await;
    let archiver = "--data follower --archive archive";
    let (mut follower, _) = start_follower_with_urls(&drill.stage, archiver).await;
    let (client, load) = (drill.stage.client.clone(), drill.load());
    client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();

    // Only the five that lose their disks ever have these batches.
    follower.kill().await.unwrap();
    drill.cut_from_ledger(true);
    drill.hit(Action::Kill, [5, 6]).await;
    let [in_sdk, in_status, unpresented, in_settle] = [
        drill.unnoted_payment().await,
        drill.unnoted_payment().await,
        drill.unnoted_payment().await,
        drill.unnoted_payment().await,
    ];
    let last = drill.stage.till.confirm(100).await;
    drill.hit(Action::Kill, 0..5).await;
    let held = [load.stop().await, last].concat();
    (0..5).for_each(|member| fs::remove_dir_all(drill.data(member)).unwrap());
    drill.cut_from_ledger(false);
    let withdrawal = drill.force_withdrawal().await;
    let (_follower, urls) = start_follower_with_urls(&drill.stage, archiver).await;

    drill.save("paid", &held);
    drill.save("status", std::slice::from_ref(&in_status));
    drill.save("settle", std::slice::from_ref(&in_settle));
    drill.refused("restart present paid", "no restart is under way").await;
    let dir = drill.dir.clone();
    let waits = (client.clone(), in_sdk.clone());
    let waits = tokio::spawn(async move {
        let command = async |it| larkspur(&dir, it).await;
        let (status, settle) = ("status status/0.lkpc --wait", "settle settle --wait");
        tokio::join!(waits.0.wait_honoured(&waits.1), command(status), command(settle))
    });

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 5);
    let presented = drill.ok("restart present paid").await;
    assert!(presented["presented"].as_u64() >= Some(100), "{presented}");
    let (code, said) = drill.run("settle paid").await;
    assert!(
        code == 5 && said[1]["advice"].as_str().unwrap().contains("restart present"),
        "{said:?}"
    );
    assert_eq!(drill.run(&drill.sign(0, "--lost --abandon")).await.0, 5, "the window is open");

    drill.until_the_window_has_ended().await;
    drill.refused("restart present paid", "its window ended").await;
    drill.refused(&drill.sign(0, "--abandon"), "seems to have lost data").await;
    drill.refused(&drill.sign(0, "--lost"), "nothing was signed").await;
    assert!(!drill.dir.join("member-0/member.key.sealed").exists());
    drill.ok(&drill.sign(0, "--lost --abandon")).await;
    drill.refused(&drill.submit(), "it takes 5").await;
    drill.carry_out(&[0, 1, 2], &[5, 6]).await;

    let (proof, status, settle) = within("the waits end", waits).await.unwrap();
    assert_eq!((status.0, settle.0), (0, 0), "{status:?} {settle:?}");
    assert_eq!(proof.unwrap().position(), in_sdk.position());
    drill.finish(&[held, vec![in_sdk, in_status, in_settle]].concat(), &withdrawal).await;
    drill.ok("settle paid").await;
    assert_dropped_with_evidence(&client, &unpresented).await;

    assert_follows(&drill, urls["ledger_url"].as_str().unwrap()).await;
    let closing = client.committees().last_closing().unwrap().header().height;
    let chunk = larkspur_archive::Object::Headers(larkspur_archive::Chunk::of(closing));
    let (load, chunk) = (drill.load(), drill.dir.join(format!("archive/{chunk}")));
    until("the closing batch is archived", async || chunk.exists()).await;
    load.stop().await;
    drill.ok("archive verify archive").await;

    // The seal is beside the key too, so a member whose disk is wiped again still does not start.
    fs::remove_dir_all(drill.data(5)).unwrap();
    let (code, said) = drill.run(&format!("member {}", own(5))).await;
    assert!(
        code == 1 && said[0]["error"].as_str().unwrap().contains("signed a restart"),
        "{said:?}"
    );
}

async fn assert_dropped_with_evidence(client: &Client, held: &Preconfirmation) {
    let Err(Error::Contradiction(found)) = client.check(held).await else { panic!("it is kept") };
    let Contradiction::Refuted { evidence, .. } = *found else { panic!("no evidence: {found}") };
    let culprits = evidence.verify(client.committee()).unwrap().culprits;
    assert!(culprits.len() > client.committee().max_faulty());
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_quorum_of_old_disks_what_a_follower_has_settles_unchanged() {
    let mut drill = Drill::start(Drill::options(4)).await;
    let (_follower, urls) = start_follower_with_urls(&drill.stage, "--data follower").await;
    let load = drill.load();
    drill.hit(Action::SnapshotDisk, 0..3).await;
    drill.hit(Action::Kill, [3]).await;
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    drill.cut_from_ledger(true);
    let unposted = drill.unnoted_payment().await;
    let (url, height) = (urls["url"].as_str().unwrap(), unposted.header().height);
    let source = larkspur_client::Source::member(url).unwrap();
    let committee = drill.stage.cluster.committee().clone();
    let has_it = async || {
        source.certified_at(height, &committee).await.is_ok_and(|it| it.header.height == height)
    };
    until("the follower has it", has_it).await;
    drill.hit(Action::Kill, 0..3).await;
    let held = load.stop().await;
    drill.cut_from_ledger(false);
    drill.hit(Action::RollbackDisk, 0..3).await;
    drill.hit(Action::Restart, 0..4).await;
    let admin = drill.stage.config(MemberId(0)).admin_listen;
    let says_so =
        async || http_get(admin, "/readyz").await.is_some_and(|it| it.ends_with("quorum_lost\n"));
    until("a quorum is lost", says_so).await;
    let withdrawal = drill.force_withdrawal().await;

    drill.refused(&format!("restart gather {}", own(0)), "your member is running").await;
    drill.hit(Action::Kill, 0..4).await;
    drill.ok(&format!("restart gather --follower {url}")).await;
    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 3);
    drill.save("paid", &held);
    drill.ok("restart present paid").await;
    drill.carry_out(&[0, 1], &[3]).await;
    drill.finish(&held, &withdrawal).await;
    let proof = drill.stage.client.wait_honoured(&unposted).await.unwrap();
    assert_eq!(proof.header, *unposted.header());
    assert_follows(&drill, urls["ledger_url"].as_str().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_batch_that_every_holder_lost_the_later_ones_are_kept_unpresented() {
    let mut drill = Drill::start(Drill::options(4)).await;
    let load = drill.load();
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    drill.cut_from_ledger(true);
    let lost = drill.unnoted_payment().await;
    for member in 0..4 {
        let is_past = |it: &larkspur_client::MemberStatus| {
            it.certified.as_ref().is_some_and(|it| it.header.height > lost.header().height.plus(5))
        };
        drill.stage.status_once(MemberId(member), "stores it", is_past).await;
    }
    drill.hit(Action::Kill, 0..4).await;
    let mut held = load.stop().await;
    (0..4).for_each(|it| harm(&drill.data(it), lost.transaction.as_ref().unwrap().bytes(), flip));
    drill.cut_from_ledger(false);

    // The committee goes on above the hole for some rounds. One repeats a transaction of the log.
    drill.hit(Action::Restart, 0..4).await;
    let (load, first) = (drill.load(), drill.stage.till.confirm(1).await.remove(0));
    let repeat = drill.stage.client.force(first.transaction.as_ref().unwrap()).await.unwrap();
    let withdrawal = drill.force_withdrawal().await;
    let mut later = vec![first];
    while later.last().unwrap().position().round <= repeat.position().round.next() {
        later.extend(drill.stage.till.confirm(10).await);
    }
    let last = drill.stage.client.upgrade(later.last().unwrap()).await.unwrap().header().height;
    for member in 0..4 {
        let is_past = |it: &larkspur_client::MemberStatus| {
            it.certified.as_ref().is_some_and(|it| it.header.height > last.plus(2))
        };
        drill.stage.status_once(MemberId(member), "stores them", is_past).await;
    }
    drill.hit(Action::Kill, 0..4).await;
    held.extend(load.stop().await.into_iter().filter(|it| it.header().height > last));
    held.push(lost);

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 4);
    drill.save("paid", &held);
    drill.ok("restart present paid").await;
    // One signs twice, as after an interruption.
    drill.carry_out(&[0, 0, 1, 2], &[]).await;
    drill.finish(&[held, later].concat(), &withdrawal).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_f_faulty_members_no_restart_is_possible_though_every_operator_tries() {
    let mut drill = Drill::start(Drill::options(7)).await;
    let load = drill.load();
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    // Killed under load, some have signed headers whose batches they have not synced.
    drill.cut_from_ledger(true);
    drill.stage.till.confirm(100).await;
    drill.hit(Action::Kill, 0..7).await;
    load.stop().await;
    drill.cut_from_ledger(false);
    (0..2).for_each(|member| fs::remove_dir_all(drill.data(member)).unwrap());

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 2);
    drill.until_the_window_has_ended().await;
    for member in [0, 1] {
        drill.ok(&drill.sign(member, "--lost --abandon")).await;
    }
    fs::copy(drill.dir.join("0.lkrs"), drill.dir.join("again.lkrs")).unwrap();
    for member in 2..7 {
        let flags = "--abandon --skip-earlier-plan";
        let twice = drill.sign(member, flags).replace("0.lkrs", "0.lkrs again.lkrs");
        drill.refused(&twice, "3 members must first declare a loss").await;
        drill.refused(&drill.sign(member, &format!("{flags} --lost")), "show no loss").await;
    }
    drill.refused(&drill.submit(), "2 members have signed").await;

    // No sound member is sealed, so they go on, and keep every promise.
    drill.hit(Action::Restart, 2..7).await;
    assert_eq!(drill.stage.till.confirm(10).await[0].header().epoch, 1);
    drill.stage.till.audit().await;
    let client = &drill.stage.client;
    until("the notice is void", async || client.restart_windows().await.unwrap().is_empty()).await;
    // A faulty one cannot recover, and so cannot leave its declaration for another to add to.
    assert_eq!(drill.run(&format!("member {}", own(0))).await.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_on_ml_dsa_is_restarted_too() {
    let options = cluster::Options { scheme: Scheme::MlDsa65, ..Drill::options(4) };
    let mut drill = Drill::start(options).await;
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    drill.cut_from_ledger(true);
    let held = drill.stage.till.confirm(50).await;
    drill.hit(Action::Kill, 0..4).await;
    (0..4).for_each(|member| fs::remove_dir_all(drill.data(member)).unwrap());
    drill.cut_from_ledger(false);
    let withdrawal = drill.force_withdrawal().await;

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 4);
    drill.save("paid", &held);
    drill.ok("restart present paid").await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&held, &withdrawal).await;
}

#[tokio::test]
async fn a_network_on_ethereum_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (fixture, one) = (Fixture::new(4).on_chain(), 1.try_into().unwrap());
    let committee =
        fixture.with_contract(larkspur_ethereum::contract_for(&fixture.committee, one, one));
    fs::write(dir.path().join("committee.json"), committee.json()).unwrap();
    let entry = serde_json::to_vec(&committee.committee.file().members[0]).unwrap();
    fs::write(dir.path().join("entry.json"), entry).unwrap();
    for command in ["restart plan entry.json", "restart present ."] {
        let (code, said) = larkspur(dir.path(), command).await;
        let error = said[0]["error"].as_str().unwrap();
        assert!(code == 1 && error.contains("no restart is possible"), "{said:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_fewer_copies_a_member_that_has_bare_parts_has_lost_nothing_and_keeps_the_rest() {
    let settings = vec!["tuning.bare_parts_from_mbit=0".parse().unwrap()];
    let options = cluster::Options { copies: Some(4), settings, ..Drill::options(7) };
    let mut drill = Drill::start(options).await;
    drill.hit(Action::Kill, [5, 6]).await;
    let load = drill.load();
    drill.stage.client.wait_honoured(&drill.unnoted_payment().await).await.unwrap();
    drill.cut_from_ledger(true);
    let mut paid = Vec::new();
    for member in (0..5).cycle().take(30) {
        paid.extend(
            drill
                .stage
                .till
                .confirm_by(5, 100, larkspur_client::Route::Pinned(MemberId(member)))
                .await,
        );
    }
    drill.hit(Action::Kill, 0..5).await;
    let held = [load.stop().await, paid].concat();
    // Each lane has four holders among these five. So the one that is left lacks the most that it can.
    let bare_parts = async |member: u8| {
        let config = drill.stage.config(MemberId(member));
        let keys = larkspur_member::KeyRing::load(&config).unwrap();
        let stopped = larkspur_member::restart::Stopped::open(
            &config,
            &keys,
            drill.stage.cluster.committee(),
        )
        .unwrap();
        let posted = drill.stage.client.ledger_status().await.unwrap().posted_height;
        (
            stopped.batches_after(posted).map(|it| it.unwrap().bare_parts().count()).sum::<usize>(),
            member,
        )
    };
    let (count, survivor) =
        futures::future::join_all((0..5).map(bare_parts)).await.into_iter().max().unwrap();
    assert!(count > 0, "every member has every payload");
    let lost = Vec::from_iter((0..5).filter(|&it| it != survivor));
    lost.iter().for_each(|&member| fs::remove_dir_all(drill.data(member)).unwrap());
    drill.cut_from_ledger(false);
    let withdrawal = drill.force_withdrawal().await;

    drill.make_new_members().await;
    assert_eq!(drill.announce().await, 4);
    drill.save("paid", &held);
    drill.ok("restart present paid").await;
    drill.until_the_window_has_ended().await;
    drill.refused(&drill.sign(survivor, "--lost --abandon"), "show no loss").await;
    let (_, said) = drill.run(&drill.sign(lost[0], "--lost")).await;
    assert!(said[0]["surviving_kept"].as_u64() > Some(0), "{said:?}");
    drill.carry_out(&lost, &[survivor]).await;
    drill.finish(&held, &withdrawal).await;
}
