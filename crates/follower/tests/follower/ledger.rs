//! The watcher and the ledger: posting, and a ledger and a committee that disagree.

use std::{fs::File, io::Read, os::unix::fs::FileExt};

use futures::StreamExt;
use larkspur_follower::{Begin, Role};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, Entries, FinalRound, Height, Inbox, Position, Round,
    codec::Codec,
};
use larkspur_store::fixtures::FailingReads;
use serde_json::json;

use crate::{
    member::Script,
    stage::{Chain, Stage, eventually},
};

async fn round(stage: &Stage, number: u64) -> Inbox {
    stage.ledger.rounds(Round(number)).next().await.unwrap()
}

fn absorb<'a>(chain: &'a mut Chain, inbox: &Inbox) -> &'a mut Chain {
    chain.batches.push(chain.log.absorb(chain.log.last.log_time_ms + 1_000, inbox, Vec::new()));
    chain
}

fn damage_certificate(stage: &Stage, batch: &Batch) {
    let (path, mut log) = (stage.watcher_file("log/000000000001.log"), Vec::new());
    let file = File::options().read(true).write(true).open(path).unwrap();
    (&file).take(1 << 20).read_to_end(&mut log).unwrap();
    let certificate = batch.certified.to_bytes();
    let at = log.windows(certificate.len()).position(|it| it == certificate).unwrap();
    file.write_all_at(&[!log[at]], at as u64).unwrap();
}

#[tokio::test]
async fn it_posts_what_no_member_does_and_finds_nothing_wrong() {
    let (mut stage, mut ours) = Stage::new().await;
    ours.add(0..2).add(0..0);
    absorb(&mut ours, &round(&stage, 1).await).add(2..5);
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_settled(&ours).await;
    stage.serve(0..4, ours.add(5..6));
    stage.until_settled(&ours).await;
    stage.until_status("checked_round", json!(1)).await;
    assert_eq!((stage.alarms().await, stage.metric("conflicts_total").await), (vec![], 0));
}

#[tokio::test]
async fn it_still_serves_a_round_after_a_restart_while_the_ledger_is_down() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, absorb(ours.add(0..2), &round(&stage, 1).await));
    stage.start();
    stage.until_status("checked_round", json!(1)).await;
    let saved = stage.watcher_file("ledger-seen");
    eventually("it saves a round", async || saved.metadata().ok().filter(|it| it.len() > 0)).await;

    let mut file = stage.committee.file().clone();
    file.ledger.url = "http://127.0.0.1:1".into();
    stage.config.committee = Committee::new(file).unwrap().into();
    stage.start();
    assert!(stage.status().await["settled"]["round"].as_u64() >= Some(1));
}

#[tokio::test]
async fn checks_that_meet_a_damaged_batch_wait_for_its_repair() {
    let (mut stage, mut ours) = Stage::new().await;
    // It does not post, so the ledger has no copy until the test gives it one.
    stage.config.role = Role::Follower;
    let behind = absorb(ours.add(0..2), &round(&stage, 1).await).clone();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    stage.until_height(Height(3)).await;
    stage.stop();
    damage_certificate(&stage, &ours.batches[1]);

    // The damaged batch is the one that absorbs the round, and the newest that member 3 shows.
    stage.show(3..4, &behind);
    stage.start();
    stage.until_status("members_answering", json!([0, 1, 2, 3])).await;
    stage.settle(&ours).await;
    stage.until_status("checked_round", json!(1)).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn checks_that_meet_a_read_error_are_tried_again() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..2));
    stage.start();
    stage.until_settled(&ours).await;
    // The store's own threads read far less often than the checks do.
    for _ in 0..20 {
        let failing = FailingReads::of(stage.watcher_file("log/000000000001.log"), 0..u64::MAX);
        eventually("a read fails", async || failing.has_struck().then_some(())).await;
    }
    stage.serve(0..4, absorb(&mut ours, &round(&stage, 1).await));
    stage.until_status("checked_round", json!(1)).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn a_damaged_header_does_not_stop_the_polling_of_sources_while_the_ledger_is_down() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.settle(ours.add(0..2).add(2..4)).await;
    let shown_round = stage.ledger.status().await.unwrap().final_round;
    stage.silence_ledger();
    let script = Script { chain: ours.add(4..5).batches.clone(), shown_round, ..Script::default() };
    stage.script(0..4, script.clone());
    stage.config.begin = Begin::First;
    stage.start();
    stage.until_height(Height(3)).await;
    stage.stop();
    damage_certificate(&stage, &ours.batches[1]);

    stage.start();
    stage.until_status("members_answering", json!([0, 1, 2, 3])).await;
    stage.script(3..4, Script { is_halted: true, ..script });
    stage.until_status("members_answering", json!([0, 1, 2])).await;
}

#[tokio::test]
async fn a_ledger_that_settles_the_other_fork_is_noticed() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, &ours);
    stage.start();
    stage.until_settled(&ours).await;
    stage.stop();

    // The heads are at one position, so only the roots differ.
    stage.settle(theirs.add(10..12)).await;
    stage.serve(0..4, ours.add(2..4).add(0..0));
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    let alarm = stage.until_alarm("ledger_settlement").await;
    let round: FinalRound = stage.file(&alarm.files[0]).await;
    let certified: CertifiedHeader = stage.file(&alarm.files[1]).await;
    assert_eq!(round.verify(&stage.committee).and(certified.verify(&stage.committee)), Ok(()));
    assert_eq!((round.header.settled_height, certified.header.height), (Height(2), Height(3)));
    assert!(alarm.culprits.is_empty());
}

#[tokio::test]
async fn a_round_that_settles_the_other_fork_is_noticed_if_only_sources_pass_it_on() {
    for is_in_feeds in [true, false] {
        let (mut stage, mut ours) = Stage::new().await;
        let round = Some(stage.settle_a_rival_of(&mut ours).await);
        stage.silence_ledger();
        stage.config.begin = Begin::First;
        let (relayed_round, shown_round) = if is_in_feeds { (round, None) } else { (None, round) };
        let chain = ours.batches;
        stage.script(0..4, Script { chain, relayed_round, shown_round, ..Script::default() });
        stage.start();
        let alarm = stage.until_alarm("ledger_settlement").await;
        let round: FinalRound = stage.file(&alarm.files[0]).await;
        assert_eq!(round.header.settled_height, Height(2));
    }
}

#[tokio::test]
async fn a_ledger_that_signed_two_versions_of_a_round_is_noticed() {
    let (mut stage, mut ours) = Stage::new().await;
    let mut other = round(&stage, 1).await;
    other.round.header.closed_ms += 1;
    other.round = other.round.header.sign(&ours.fixture.ledger);
    stage.serve(0..4, absorb(ours.add(0..2).add(0..0), &other).add(2..3).add(0..0));
    stage.start();
    let alarm = stage.until_alarm("ledger_inbox").await;
    assert_eq!(stage.file::<Batch>(&alarm.files[1]).await, ours.batches[2]);
}

#[tokio::test]
async fn a_round_of_an_abandoned_copy_that_nobody_absorbed_raises_no_alarm() {
    let (mut stage, mut ours) = Stage::new().await;
    stage.serve(0..4, ours.add(0..2));
    stage.start();
    stage.until_settled(&ours).await;
    let abandoned = round(&stage, 1).await;
    stage.replace_ledger();
    let is_other = |inbox: &Inbox| *inbox != abandoned;
    let other = async || Some(round(&stage, 1).await).filter(is_other);
    let kept = eventually("the other ledger answers", other).await;
    stage.serve(0..4, absorb(&mut ours, &kept));
    stage.until_status("checked_round", json!(1)).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn a_committee_that_makes_up_a_forced_transaction_is_noticed() {
    let (mut stage, mut ours) = Stage::new().await;
    let (inbox, made_up) = (round(&stage, 1).await, vec![ours.fixture.transaction(0, 9_000)]);
    ours.batches.push(ours.log.append_with(1_000, Entries::new(made_up, Vec::new()), |header| {
        header.first = Position { round: Round(1), offset: 0 };
        (header.forced, header.inbox) = (1, inbox.round.header.digest());
    }));
    stage.serve(0..4, &ours);
    stage.start();
    let alarm = stage.until_alarm("ledger_inbox").await;
    assert_eq!(stage.file::<Inbox>(&alarm.files[0]).await, inbox);
}

#[tokio::test]
async fn a_source_that_has_a_retired_key_of_the_ledger_raises_no_alarm() {
    let (mut stage, mut ours) = Stage::new().await;
    let (first, mut theirs) = (ours.fixture.clone(), ours.add(0..2).fork());
    let forged = theirs.add(10..13).log.round(Round(1), 2_000, Default::default(), Vec::new());
    absorb(ours.add(2..4), &forged);
    let next = first.successor(0..4, |file| {
        file.members.clone_from(&stage.committee.file().members);
        file.ledger.url.clone_from(&stage.committee.file().ledger.url);
        first.name_ledger_key(file, 1);
    });
    ours.batches.push(ours.log.close(ours.log.last.log_time_ms + 1_000, &next));
    let genuine = ours.log.round(Round(1), 2_000, Default::default(), Vec::new()).round.header;
    let relayed_round = Some(genuine.sign(&first.ledger_key(1)));
    let script = Script { chain: ours.batches.clone(), relayed_round, ..Script::default() };
    stage.script(0..4, script.clone());
    stage.silence_ledger();
    stage.config.begin = Begin::First;
    stage.start();
    stage.until_height(Height(4)).await;

    // A source is asked again only once its last answer has been compared.
    let lying = Script { shown_round: Some(forged.round), ..script };
    for (is_halted, answering) in [(true, 0..3), (false, 0..4), (true, 0..3)] {
        stage.script(3..4, Script { is_halted, ..lying.clone() });
        stage.until_status("members_answering", json!(Vec::from_iter(answering))).await;
    }
    assert_eq!(stage.alarms().await, []);
}
