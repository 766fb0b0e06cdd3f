//! Open bugs of restarts. `docs/known-issues.md` describes each.

use std::{fs, os::unix::fs::PermissionsExt, time::SystemTime};

use larkspur_client::{Client, Contradiction, Error, Options, Source};
use larkspur_proof::{Preconfirmation, codec::Codec, fixtures::Fixture};

use super::{
    drill::Drill,
    seen::{lose_every_disk, start_and_cut},
};
use crate::{
    followers::start_follower_with_urls,
    stage::{larkspur, until, within},
};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the restart has dropped the paid order")]
async fn known_issue_pay_presents_nothing_in_a_restarts_window() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    fs::write(drill.dir.join("me.key"), "07".repeat(32)).unwrap();
    fs::set_permissions(drill.dir.join("me.key"), PermissionsExt::from_mode(0o600)).unwrap();
    // The greatest lifetime is 12 s.
    let deadline_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 10_000;
    let terms = format!("--name 1 --deadline-ms {deadline_ms}");
    drill.ok(&format!("order rent --key me.key {terms} --out rent.lkor")).await;
    drill.ok("pay rent.lkor --key me.key").await;
    let paid = Preconfirmation::from_bytes(fs::read(drill.dir.join("rent.lkpc")).unwrap()).unwrap();

    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;
    drill.announce().await;
    drill.run("pay rent.lkor --key me.key --timeout 5").await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&[], &withdrawal).await;
    let checked = drill.stage.client.check(&paid).await;
    let is_dropped = matches!(checked, Err(Error::Contradiction(_)));
    assert!(!is_dropped, "the restart has dropped the paid order");
    checked.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the follower has stopped with an alarm")]
async fn known_issue_a_follower_that_misses_a_restarts_window_must_be_wiped() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let (mut follower, urls) = start_follower_with_urls(&drill.stage, "--data follower").await;
    let unposted = drill.unnoted_payment().await;
    let (source, committee) =
        (Source::member(urls["url"].as_str().unwrap()).unwrap(), drill.stage.cluster.committee());
    let (height, bytes) =
        (unposted.header().height, unposted.transaction.as_ref().unwrap().bytes());
    let has_it = async || {
        source.certified_at(height, committee).await.is_ok_and(|it| it.header.height == height)
    };
    until("the follower has it", has_it).await;
    let log = drill.dir.join("follower/log/000000000001.log");
    let is_written = async || fs::read(&log).unwrap().windows(bytes.len()).any(|it| it == bytes);
    until("the follower has written it", is_written).await;
    follower.kill().await.unwrap();

    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;
    drill.announce().await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&[], &withdrawal).await;

    let (_follower, urls) = start_follower_with_urls(&drill.stage, "--data follower").await;
    let ledger_url = urls["ledger_url"].as_str().map(String::from);
    let options = Options { ledger_url, ..Options::default() };
    let client = Client::new(drill.stage.cluster.committee().clone(), options).unwrap();
    let (paid, alarms) = (drill.unnoted_payment().await, drill.dir.join("follower/alarms"));
    let has_alarm = async || alarms.read_dir().is_ok_and(|mut it| it.next().is_some());
    tokio::select! {
        () = until("it raises an alarm", has_alarm) => panic!("the follower has stopped with an alarm"),
        Ok(_) = within("the follower proves it", client.wait_honoured(&paid)) => {}
    }
}

/// Every operator has lost its disk, and has followed the manual.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the evidence names honest operators")]
async fn known_issue_evidence_from_a_dropped_confirmation_names_honest_operators() {
    let mut drill = start_and_cut(Drill::options(4)).await;
    let dropped = drill.unnoted_payment().await;
    lose_every_disk(&mut drill).await;
    let withdrawal = drill.force_withdrawal().await;
    drill.announce().await;
    drill.carry_out(&[0, 1, 2], &[]).await;
    drill.finish(&[], &withdrawal).await;

    let client = &drill.stage.client;
    if let Error::Contradiction(found) = client.check(&dropped).await.unwrap_err()
        && let Contradiction::Refuted { evidence, .. } = *found
    {
        let culprits = evidence.verify(client.committee()).unwrap().culprits;
        assert!(culprits.is_empty(), "the evidence names honest operators");
    }
}

#[tokio::test]
#[should_panic(expected = "no restart can be planned on Ethereum")]
async fn known_issue_a_committee_on_ethereum_cannot_be_restarted() {
    let (dir, one) = (tempfile::tempdir().unwrap(), 1.try_into().unwrap());
    let old = Fixture::new(4).on_chain();
    let old = old.with_contract(larkspur_ethereum::contract_for(&old.committee, one, one));
    fs::write(dir.path().join("committee.json"), old.json()).unwrap();
    for (number, entry) in old.successor(4..8, |_| ()).committee.file().members.iter().enumerate() {
        let path = dir.path().join(format!("{number}.json"));
        fs::write(path, serde_json::to_vec(entry).unwrap()).unwrap();
    }
    let (_, said) = larkspur(dir.path(), "restart plan 0.json 1.json 2.json 3.json").await;
    let error = said[0]["error"].as_str().unwrap_or_default();
    assert!(!error.contains("no restart is possible"), "no restart can be planned on Ethereum");
}
