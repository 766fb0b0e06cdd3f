//! A follower in the ledger's place: its proofs, its feeds, and where it stops.

use std::{fs, time::Duration};

use futures::{StreamExt, TryStreamExt};
use larkspur_api::v1;
use larkspur_archive::{Chunk, Object, fixtures::Behaviour};
use larkspur_client::{Client, Code, Contradiction, Error, Inclusion, Key};
use larkspur_follower::{Begin, Role};
use larkspur_ledger::StandIn;
use larkspur_proof::{
    Batch, Height, Inbox, Position, Preconfirmation, Round, RoundHeader, Transaction,
};

use crate::{
    archive::{
        FIRST_FILE, TWO_FILES, archiving, grow_large, settle_and_absorb, until_pruned, until_whole,
    },
    stage::{Chain, Stage, eventually},
};

async fn until_round(client: &Client, holds: impl Fn(&RoundHeader) -> bool) -> RoundHeader {
    let shown =
        async || Some(client.ledger_status().await.ok()?.final_round?.header).filter(&holds);
    eventually("the follower shows the round", shown).await
}

pub async fn until_shown(client: &Client, height: Height) -> RoundHeader {
    until_round(client, |round| round.settled_height >= height).await
}

fn all_held(batches: &[Batch]) -> Vec<Preconfirmation> {
    let of = |batch: &Batch| {
        Vec::from_iter((0..batch.header().count).flat_map(|it| batch.preconfirmation(it)))
    };
    batches.iter().rev().flat_map(of).collect()
}

/// Every proof comes in bulk, and the same one by its position.
pub async fn assert_proves(client: &Client, held: &[Preconfirmation]) {
    let proofs = client.settle(held).await.unwrap();
    assert_eq!(proofs.len(), held.len());
    for (held, proof) in held.iter().zip(proofs) {
        let proof = Inclusion::Settled(proof.unwrap());
        assert_eq!(
            (proof.id(), proof.verify_with(&client.committees())),
            (&held.id, Ok(held.position()))
        );
        assert_eq!(client.ledger_inclusion(Key::Position(held.position())).await, Ok(Some(proof)));
    }
}

/// Forces a transaction, and absorbs the rounds before its own, which it returns.
async fn force(stage: &Stage, chain: &mut Chain) -> (Transaction, Inbox) {
    let ledger = Client::new(stage.committee.clone(), Default::default()).unwrap();
    let transaction =
        ledger.draft(b"forced", std::time::Duration::from_secs(200)).sign(&chain.fixture.sender);
    let slot = ledger.force(&transaction).await.unwrap().position();
    let mut rounds = stage.ledger.rounds(chain.log.last.round().next());
    loop {
        let inbox = rounds.next().await.unwrap();
        if inbox.round.header.round == slot.round {
            return (transaction, inbox);
        }
        chain.batches.push(chain.log.absorb(chain.log.last.log_time_ms + 1, &inbox, Vec::new()));
    }
}

#[tokio::test]
async fn it_proves_what_is_settled_in_any_epoch_and_still_does_after_a_restart_without_the_ledger()
{
    let (mut stage, mut chain) = Stage::new().await;
    let (client, url) = stage.serve_settled().await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    stage.settle(chain.add(0..3).add(0..0).add(3..4)).await;
    stage.hand_over(&mut chain, 4..8).await;
    stage.settle(chain.add(4..9).add(9..11)).await;
    let (settled, held) = (chain.batches.clone(), all_held(&chain.batches));
    stage.serve(0..8, chain.add(11..12));
    for has_ledger in [true, false] {
        stage.start();
        stage.until_height(Height(7)).await;
        until_shown(&client, Height(6)).await;
        assert_proves(&client, &held).await;
        let unsettled = chain.confirmed(7);
        let denial = if has_ledger { Ok(()) } else { Err(Some(Code::Stalled)) };
        let mixed = client.settle(&[unsettled.clone(), held[0].clone()]).await;
        let proof = client.wait_settled(Key::Id(held[0].id)).await.unwrap();
        let mut kept = Vec::new();
        let outcome = client.settle_into(&[unsettled.clone(), held[0].clone()], &mut kept).await;
        assert_eq!(outcome.map_err(|it| it.code()), denial);
        assert_eq!(kept, [None, Some(proof.clone())]);
        assert_eq!(mixed.map_err(|it| it.code()), denial.map(|()| vec![None, Some(proof)]));
        for key in [Key::Id(unsettled.id), Key::Position(unsettled.position())] {
            let found = client.ledger_inclusion(key).await;
            assert_eq!(found.map_err(|it| it.code()), denial.map(|()| None));
        }
        let reader = StandIn::new(&url, stage.committee.clone()).unwrap();
        let read = reader.unverified_batches(Height(1), 100).try_collect::<Vec<_>>();
        assert_eq!(read.await.unwrap(), settled);
        stage.silence_ledger();
    }
    let forced = client.force(&chain.fixture.transaction(0, 1)).await;
    assert_eq!(forced.unwrap_err().code(), Some(Code::ReadOnly));
}

#[tokio::test]
async fn with_an_empty_disk_it_denies_nothing_that_has_settled() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    stage.settle(chain.add(0..2)).await;
    stage.silence_ledger();
    stage.start();
    let held = chain.confirmed(1);
    for key in [Key::Id(held.id), Key::Position(held.position())] {
        assert_eq!(client.ledger_inclusion(key).await.unwrap_err().code(), Some(Code::Stalled));
    }
    assert_eq!(client.settle(&[held]).await.unwrap_err().code(), Some(Code::Stalled));
}

#[tokio::test]
async fn it_shows_no_stored_round_that_settles_more_than_its_log_has() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    stage.settle(chain.add(0..2)).await;
    stage.serve(0..4, &chain);
    stage.start();
    until_shown(&client, Height(1)).await;
    stage.stop();
    fs::remove_dir_all(stage.watcher_file("log")).unwrap();
    stage.script(0..4, Default::default());
    stage.start();

    assert_ne!(client.ledger_inclusion(Key::Id(chain.confirmed(1).id)).await, Ok(None));
    let shown = client.ledger_status().await.unwrap().final_round;
    let height = stage.status().await["height"].as_u64().unwrap();
    assert!(shown.is_none_or(|it| it.header.settled_height.0 <= height));
    stage.serve(0..4, &chain);
    until_shown(&client, Height(1)).await;
    assert_proves(&client, &[chain.confirmed(1)]).await;
}

#[tokio::test]
async fn a_rebuilt_index_denies_no_id_of_a_pruned_batch() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    (stage.config.begin, stage.config.retention) = (Begin::First, Some(Duration::from_secs(200)));
    stage.start();
    // The first file leaves the retention, and the expiry of its first transactions does not.
    grow_large(chain.add(0..2), FIRST_FILE);
    chain.batches.push(chain.log.append(250_000, Vec::new()));
    settle_and_absorb(&stage, grow_large(&mut chain, TWO_FILES)).await;
    until_shown(&client, Height(TWO_FILES)).await;
    until_pruned(&stage).await;

    let files = fs::read_dir(stage.watcher_file("log")).unwrap().map(|it| it.unwrap().path());
    let runs = Vec::from_iter(files.filter(|it| it.extension() == Some("ids".as_ref())));
    assert!(!runs.is_empty());
    for run in runs {
        fs::write(&run, Vec::from_iter(fs::read(&run).unwrap().iter().map(|it| it ^ 1))).unwrap();
    }
    let answer = async |id| {
        let level = async || {
            let found = client.ledger_inclusion(Key::Id(id)).await.map_err(|it| it.code());
            (!matches!(found, Err(Some(Code::CatchingUp | Code::Stalled)))).then_some(found)
        };
        eventually("the follower is level", level).await
    };
    assert_eq!(answer(chain.confirmed(1).id).await, Err(Some(Code::Pruned)));
    assert_eq!(answer(*chain.fixture.transaction(9, 1 << 40).id()).await, Ok(None));
}

#[tokio::test]
async fn it_does_not_deny_a_forced_transaction_whose_round_it_has_lost() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    stage.config.begin = Begin::First;
    stage.start();
    let (transaction, inbox) = force(&stage, &mut chain).await;
    let lost = inbox.round.header.round;
    until_round(&client, |round| round.round > lost.next()).await;
    // The log absorbs the round, and nobody posts that. So a start looks only at later rounds.
    stage.config.role = Role::Follower;
    stage.start();
    chain.batches.push(chain.log.absorb(chain.log.last.log_time_ms + 1, &inbox, Vec::new()));
    stage.serve(0..4, &chain);
    stage.until_height(chain.log.last.height).await;
    stage.stop();
    fs::remove_file(stage.watcher_file(&format!("settled/{}", Object::Round(lost)))).unwrap();
    stage.start();
    let level = async || {
        let found =
            client.ledger_inclusion(Key::Id(*transaction.id())).await.map_err(|it| it.code());
        (!matches!(found, Err(Some(Code::CatchingUp | Code::Stalled)))).then_some(found)
    };
    assert_ne!(eventually("the follower is level", level).await, Ok(None));
}

#[tokio::test]
async fn the_ledger_and_a_follower_take_any_number_of_batches_and_refuse_bad_heights_alike() {
    let (mut stage, mut chain) = Stage::new().await;
    let (follower, url) = stage.serve_settled().await;
    for salt in 1..=300 {
        chain.batches.push(chain.log.append(salt, vec![chain.fixture.transaction(salt, 9_000)]));
    }
    stage.serve(0..4, &chain);
    stage.start();
    until_shown(&follower, Height(300)).await;
    let ledger = Client::new(stage.committee.clone(), Default::default()).unwrap();
    for (client, url) in [(follower, &url), (ledger, &stage.committee.file().ledger.url)] {
        let held = all_held(&chain.batches);
        let proofs = client.settle(&held).await.unwrap().into_iter().flatten();
        assert!(
            proofs
                .map(|it| it.verify(&stage.committee).unwrap())
                .eq(held.iter().map(|it| it.position()))
        );
        for (heights, code) in [
            (vec![], Code::Malformed),
            (vec![0], Code::Malformed),
            (vec![2, 2], Code::Malformed),
            (Vec::from_iter(1..=257), Code::Oversized),
            (vec![u64::MAX], Code::NotFound),
        ] {
            let answer = larkspur_api::ledger_client(url)
                .unwrap()
                .settle(v1::SettleRequest { heights })
                .await;
            assert_eq!(Error::from(answer.unwrap_err()).code(), Some(code));
        }
    }
}

#[tokio::test]
async fn a_forced_transaction_is_proved_ahead_of_the_head_and_then_behind_it() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    stage.start();
    let (transaction, inbox) = force(&stage, &mut chain).await;
    let (id, slot) =
        (Key::Id(*transaction.id()), Position { round: inbox.round.header.round, offset: 0 });
    until_round(&client, |round| round.round > slot.round).await;
    for key in [id, Key::Position(slot)] {
        let found = client.ledger_inclusion(key).await;
        assert!(
            matches!(&found, Ok(Some(Inclusion::SettledAhead(it))) if it.position() == slot),
            "{found:?}"
        );
    }
    assert_eq!(client.ledger_status().await.unwrap().settled_ahead, 1);
    assert_eq!(client.rounds(slot.round).next().await.as_ref(), Some(&inbox));

    chain.batches.push(chain.log.absorb(chain.log.last.log_time_ms + 1, &inbox, Vec::new()));
    stage.serve(0..4, &chain);
    assert_eq!(client.wait_settled(id).await.unwrap().position(), slot);
    assert_eq!(client.ledger_status().await.unwrap().settled_ahead, 0);
}

#[tokio::test]
async fn a_pre_confirmation_of_the_losing_side_of_a_fork_gives_evidence_and_no_proof() {
    let (mut stage, mut ours) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    let mut theirs = ours.add(0..2).fork();
    stage.serve(0..4, ours.add(2..4));
    stage.start();
    until_shown(&client, Height(2)).await;
    let held = [ours.confirmed(2), theirs.add(10..12).confirmed(2)];
    let Err(Error::Contradiction(found)) = client.settle(&held).await else {
        panic!("no contradiction")
    };
    assert!(matches!(*found, Contradiction::Refuted { .. }));
}

#[tokio::test]
async fn settling_in_bulk_refutes_a_height_that_the_ledger_has_not_reached() {
    let (stage, mut losing) = Stage::new().await;
    let mut winning = losing.add(0..2).fork();
    winning.batches.push(winning.log.append(9_000, Vec::new()));
    stage.settle(&winning).await;
    let client = Client::new(stage.committee.clone(), Default::default()).unwrap();
    let settled = client.settle(&[losing.add(2..3).add(3..4).confirmed(3)]).await;
    assert!(matches!(settled, Err(Error::Contradiction(_))), "{settled:?}");
}

#[tokio::test]
async fn a_false_void_or_an_expired_transaction_raises_the_alarm_and_no_later_round_is_shown() {
    for is_void in [true, false] {
        let (mut stage, mut chain) = Stage::new().await;
        let (client, url) = stage.serve_settled().await;
        stage.serve(0..4, chain.add(0..2));
        stage.start();
        until_shown(&client, Height(1)).await;
        let bad = if is_void {
            let (_, inbox) = force(&stage, &mut chain).await;
            chain.log.absorb(9_000, &inbox, vec![0])
        } else {
            chain.log.append(9_000, vec![chain.fixture.transaction(7, 8_999)])
        };
        chain.batches.push(bad.clone());
        stage.serve(0..4, &chain);
        let alarm = stage.until_alarm("bad_slot").await;
        assert_eq!(stage.file::<Batch>(&alarm.files[0]).await, bad);

        // One more round may have been on its way to the disk.
        let last = until_shown(&client, Height(1)).await.round.next();
        stage.ledger.rounds(last.plus(5)).next().await;
        let mut follower = larkspur_api::ledger_client(&url).unwrap();
        let later = follower.rounds(v1::RoundsRequest { from_round: last.next().0 }).await;
        let refusal = later.unwrap().into_inner().message().await.unwrap_err();
        assert_eq!(Error::from(refusal).code(), Some(Code::Fork));
        assert_proves(&client, &[chain.confirmed(1)]).await;
    }
}

#[tokio::test]
async fn rounds_that_the_ledger_disowns_are_replaced() {
    let (mut stage, mut chain) = Stage::new().await;
    let (client, _) = stage.serve_settled().await;
    stage.serve(0..4, chain.add(0..2));
    stage.start();
    let abandoned = client.rounds(Round(1)).next().await.unwrap();
    stage.replace_ledger();
    let other = async || client.rounds(Round(1)).next().await.filter(|it| *it != abandoned);
    let kept = eventually("the follower has the other ledger's round", other).await;
    assert_eq!(stage.ledger.rounds(Round(1)).next().await, Some(kept));
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn what_it_has_pruned_comes_from_the_archive_and_is_never_denied() {
    let (mut stage, mut chain, store) = archiving().await;
    let (client, url) = stage.serve_settled().await;
    stage.start();
    settle_and_absorb(&stage, grow_large(&mut chain, TWO_FILES)).await;
    let whole = Chunk::of(chain.log.last.height).last();
    while chain.log.last.height < whole {
        chain.add(0..0);
    }
    stage.serve(0..4, &chain);
    until_shown(&client, whole).await;
    until_whole(&stage, whole.0).await;
    until_pruned(&stage).await;

    // Only the archive is left with the rounds that settled the first batches.
    stage.stop();
    for round in (1..chain.log.last.round().0).map(Round) {
        std::fs::remove_file(stage.watcher_file(&format!("settled/{}", Object::Round(round))))
            .unwrap();
    }
    stage.start();
    until_shown(&client, whole).await;
    let held = [1, 20, 70].map(|height| chain.confirmed(height));
    assert_proves(&client, &held).await;
    assert_eq!(client.rounds(Round(1)).next().await, stage.ledger.rounds(Round(1)).next().await);
    let reader = StandIn::new(&url, stage.committee.clone()).unwrap();
    let read = reader.unverified_batches(Height(1), 40).try_collect::<Vec<_>>();
    assert_eq!(read.await.unwrap(), chain.batches[..40]);
    assert_ne!(client.ledger_inclusion(Key::Id(held[0].id)).await, Ok(None));
    let unknown = Key::Id(*chain.fixture.transaction(0, 1_000).id());
    let refusal = async |key| client.ledger_inclusion(key).await.unwrap_err().code().unwrap();
    assert_eq!(refusal(unknown).await, Code::Pruned);

    let (first, object) = (Key::Position(held[0].position()), Object::Batches(Chunk(0)));
    store.behave(Behaviour::Down);
    assert_eq!(refusal(first).await, Code::Internal);
    let read = async || reader.unverified_batches(Height(1), 1).try_next().await.unwrap_err().code;
    assert_eq!(read().await, Code::Unreachable);
    store.behave(Behaviour::ReadOnly);
    store.poke(object, Some(vec![0; 40 << 20].into())).await;
    assert_eq!(read().await, Code::Internal);
    assert_eq!(refusal(first).await, Code::Internal);
    store.poke(object, None).await;
    assert_eq!(refusal(first).await, Code::Pruned);
    assert!(client.settle(&held).await.unwrap().iter().all(Option::is_some));
}
