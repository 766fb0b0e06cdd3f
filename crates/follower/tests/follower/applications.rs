//! An application's runner, between members on the losing side of a fork and the ledger.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use larkspur_application::{Application, Batch, BoxError, Cursor, Error, Finality, Runner};
use larkspur_client::{Client, Options};
use larkspur_proof::{Digest, Height};
use tokio::time::timeout;

use crate::{member::Script, stage::Stage};

/// An application whose only state is its cursor and its digests.
#[derive(Clone, Default)]
pub struct Bookmark(Arc<Mutex<Option<Cursor>>>, Arc<Mutex<BTreeMap<Height, Digest>>>);

impl Bookmark {
    /// As if a release that saved none had written it.
    fn lose_digests(&self) {
        self.1.lock().unwrap().clear();
    }
}

/// Plays a story twice at once. What it is given before a restart keeps the digests, or loses them.
async fn with_and_without_digests(story: impl AsyncFn(fn(&Bookmark))) {
    tokio::join!(story(|_| {}), story(Bookmark::lose_digests));
}

impl Application for Bookmark {
    fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        Ok(self.0.lock().unwrap().clone())
    }

    fn digest_at(&self, height: Height) -> Result<Option<Digest>, BoxError> {
        Ok(self.1.lock().unwrap().get(&height).copied())
    }

    fn execute(&mut self, batch: &Batch) -> Result<(), BoxError> {
        self.1.lock().unwrap().insert(batch.height(), batch.digest());
        Ok(())
    }

    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError> {
        self.1.lock().unwrap().retain(|height, _| *height >= cursor.oldest_digest_needed());
        *self.0.lock().unwrap() = Some(cursor.clone());
        Ok(())
    }
}

/// Runs until it has executed `height`, or stops.
pub async fn run(
    stage: &Stage,
    finality: Finality,
    state: &Bookmark,
    height: u64,
) -> Result<(), Error> {
    let client = Client::new(stage.committee.clone(), Options::default()).unwrap();
    let runner = Runner::new(client, finality);
    let mut heads = runner.heads();
    let run = async {
        tokio::select! {
            biased;
            Err(error) = runner.run(state.clone()) => Err(error),
            _ = heads.wait_for(|it| it.executed.height == Height(height)) => Ok(()),
        }
    };
    timeout(Duration::from_secs(90), run).await.expect("the runner gets there, or stops")
}

#[tokio::test]
async fn a_runner_stops_if_what_it_executed_before_a_restart_has_lost() {
    with_and_without_digests(async |before_restart| {
        let (mut stage, mut losing) = Stage::new().await;
        let relayed_round = Some(stage.settle_a_rival_of(&mut losing).await);
        stage.silence_ledger();
        stage.serve(0..4, &losing);
        let state = Bookmark::default();
        run(&stage, Finality::Certified, &state, 5).await.unwrap();

        stage.script(0..4, Script { chain: losing.batches, relayed_round, ..Script::default() });
        before_restart(&state);
        let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
        let stopped = timeout(Duration::from_secs(9), restarted).await;
        let stopped = stopped.expect("it does not wait for the silent ledger");
        assert!(matches!(stopped, Err(Error::Contradiction(_))), "{stopped:?}");
    })
    .await;
}

#[tokio::test]
async fn a_runner_stops_if_its_log_has_lost_though_no_member_passes_the_round_on() {
    with_and_without_digests(async |before_restart| {
        let (stage, mut losing) = Stage::new().await;
        stage.settle_a_rival_of(&mut losing).await;
        let state = Bookmark::default();
        let keep_certifying = async {
            loop {
                stage.serve(0..4, losing.add(0..0));
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        let run_twice = async {
            let first = run(&stage, Finality::Certified, &state, u64::MAX).await;
            before_restart(&state);
            // A feed waits 10 s before it asks the ledger, and a supervisor would grant those again and again.
            let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
            [first, timeout(Duration::from_secs(9), restarted).await.expect("it stops at once")]
        };
        let stopped = tokio::select! {
            stopped = run_twice => stopped,
            never = keep_certifying => never,
        };
        assert!(stopped.iter().all(|it| matches!(it, Err(Error::Contradiction(_)))), "{stopped:?}");
    })
    .await;
}

#[tokio::test]
async fn a_runner_that_was_stopped_before_a_fork_asks_the_ledger_at_once_too() {
    with_and_without_digests(async |before_restart| {
        let (stage, mut losing) = Stage::new().await;
        let (state, mut winning) = (Bookmark::default(), losing.add(0..2).fork());
        stage.serve(0..4, &losing);
        run(&stage, Finality::Certified, &state, 1).await.unwrap();
        stage.settle(winning.add(10..12)).await;

        // The members go on certifying, so that no feed turns to the ledger.
        let keep_certifying = async {
            loop {
                stage.serve(0..4, losing.add(0..0));
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        before_restart(&state);
        let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
        let stopped = tokio::select! {
            stopped = timeout(Duration::from_secs(9), restarted) => stopped.expect("it stops at once"),
            never = keep_certifying => never,
        };
        assert!(matches!(stopped, Err(Error::Contradiction(_))), "{stopped:?}");
    })
    .await;
}

#[tokio::test]
async fn a_restarted_runner_can_tell_that_it_has_lost_though_no_source_serves_its_side() {
    let (stage, mut losing) = Stage::new().await;
    let (state, mut winning) = (Bookmark::default(), losing.add(0..2).fork());
    stage.serve(0..4, losing.add(2..4).add(4..5).add(5..6));
    run(&stage, Finality::Certified, &state, 4).await.unwrap();
    stage.show(0..4, &winning);
    stage.settle(winning.add(10..12)).await;

    let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
    let stopped = timeout(Duration::from_secs(12), restarted).await;
    assert!(stopped.expect("it waits as in an outage").is_err());
}

/// Executes four batches. The ledger then settles `shared` of them and `rivals` others, and no member
/// serves any. Returns the stage and the runner's state.
async fn after_a_fork(shared: u64, rivals: u64) -> (Stage, Bookmark) {
    let (stage, mut executed) = Stage::new().await;
    (0..shared).for_each(|salt| _ = executed.add(salt..salt + 1));
    let (state, mut winning) = (Bookmark::default(), executed.fork());
    (shared..4).for_each(|salt| _ = executed.add(salt..salt + 1));
    stage.serve(0..4, &executed);
    run(&stage, Finality::Certified, &state, 4).await.unwrap();
    stage.script(0..4, Script { withholds: true, ..Script::default() });
    (10..10 + rivals).for_each(|salt| _ = winning.add(salt..salt + 1));
    stage.settle(&winning).await;
    (stage, state)
}

#[tokio::test]
async fn a_restarted_runner_stops_wherever_the_fork_and_the_round_are() {
    let cases =
        [(0, 1), (0, 3), (2, 1), (3, 1), (0, 6), (3, 3)].map(|(shared, rivals)| async move {
            let (stage, state) = after_a_fork(shared, rivals).await;
            for finality in [Finality::Certified, Finality::Settled] {
                let stopped = run(&stage, finality, &state, 5).await;
                let is_fork = matches!(stopped, Err(Error::Diverged(_) | Error::Contradiction(_)));
                assert!(is_fork, "{shared} shared, {rivals} rivals, {finality:?}: {stopped:?}");
            }
        });
    futures::future::join_all(cases).await;
}

/// The round ends before the last header's parent, and the winning side never gets any further.
#[tokio::test]
async fn a_runner_with_no_saved_digests_stops_if_an_early_batch_of_its_has_lost() {
    let (stage, mut losing) = Stage::new().await;
    let (state, mut winning) = (Bookmark::default(), losing.fork());
    (0..4).for_each(|salt| _ = losing.add(salt..salt + 1));
    stage.serve(0..4, &losing);
    run(&stage, Finality::Certified, &state, 4).await.unwrap();
    state.lose_digests();
    stage.settle(winning.add(10..11)).await;
    let stopped = run(&stage, Finality::Certified, &state, 5).await;
    assert!(matches!(stopped, Err(Error::Contradiction(_))), "{stopped:?}");
}

#[tokio::test]
async fn a_runner_with_no_saved_digests_goes_on_if_its_batches_settle() {
    let (stage, mut log) = Stage::new().await;
    let state = Bookmark::default();
    (0..4).for_each(|salt| _ = log.add(salt..salt + 1));
    stage.serve(0..4, &log);
    run(&stage, Finality::Certified, &state, 4).await.unwrap();
    state.lose_digests();
    stage.settle(&log).await;
    stage.serve(0..4, log.add(4..5));
    run(&stage, Finality::Certified, &state, 5).await.unwrap();
}

#[tokio::test]
async fn a_restarted_runner_learns_what_has_settled_from_its_own_digests() {
    let (stage, state) = after_a_fork(2, 0).await;
    let client = Client::new(stage.committee.clone(), Options::default()).unwrap();
    let runner = Runner::new(client, Finality::Certified);
    let mut heads = runner.heads();
    let settled = timeout(Duration::from_secs(90), heads.wait_for(|it| it.settled.height.0 == 2));
    tokio::select! {
        Err(error) = runner.run(state.clone()) => panic!("{error}"),
        settled = settled => drop(settled.expect("the round is proved")),
    }
    assert!(state.1.lock().unwrap().keys().eq(&[Height(3), Height(4)]));
}

#[tokio::test]
async fn digests_that_were_saved_wrongly_are_not_reported_as_a_fork() {
    let (stage, state) = after_a_fork(2, 0).await;
    state.1.lock().unwrap().values_mut().for_each(|digest| *digest = Digest::ZERO);
    let stopped = run(&stage, Finality::Certified, &state, 5).await;
    assert!(matches!(stopped, Err(Error::Application(_))), "{stopped:?}");
}

#[tokio::test]
async fn a_runner_of_the_settled_log_goes_on_beside_members_that_have_lost() {
    let (stage, mut winning) = Stage::new().await;
    let mut losing = winning.add(0..2).fork();
    stage.settle(winning.add(2..4)).await;
    let relayed_round = stage.ledger.status().await.unwrap().final_round;
    let chain = losing.add(10..12).batches.clone();
    stage.script(0..4, Script { chain, relayed_round, ..Script::default() });

    let (state, settle_more) = (Bookmark::default(), async {
        // Long enough for it to hear from the members.
        tokio::time::sleep(Duration::from_secs(2)).await;
        stage.settle(winning.add(4..5)).await;
    });
    tokio::join!(run(&stage, Finality::Settled, &state, 3), settle_more).0.unwrap();
}

#[tokio::test]
async fn a_runner_without_digests_misses_a_fork_if_no_source_serves_its_side() {
    let (stage, state) = after_a_fork(0, 1).await;
    state.lose_digests();
    let stopped = timeout(Duration::from_secs(15), run(&stage, Finality::Certified, &state, 5));
    assert!(stopped.await.expect("it stays on the side that has lost").is_err());
}

#[tokio::test]
async fn a_runner_without_digests_waits_out_an_outage_if_it_can_judge_the_round() {
    let (stage, state) = after_a_fork(3, 0).await;
    state.lose_digests();
    let stopped = timeout(Duration::from_secs(13), run(&stage, Finality::Certified, &state, 5));
    stopped.await.expect_err("it still waits");
}
