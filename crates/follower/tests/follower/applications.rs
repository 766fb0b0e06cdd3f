//! An application's runner, between members on the losing side of a fork and the ledger.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use larkspur_application::{Application, Batch, BoxError, Cursor, Error, Finality, Runner};
use larkspur_client::{Client, Options};
use larkspur_proof::Height;
use tokio::time::timeout;

use crate::{member::Script, stage::Stage};

/// An application whose only state is its cursor.
#[derive(Clone, Default)]
struct Bookmark(Arc<Mutex<Option<Cursor>>>);

impl Application for Bookmark {
    fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        Ok(self.0.lock().unwrap().clone())
    }

    fn execute(&mut self, _: &Batch) -> Result<(), BoxError> {
        Ok(())
    }

    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError> {
        *self.0.lock().unwrap() = Some(cursor.clone());
        Ok(())
    }
}

/// Runs until it has executed `height`, or stops.
async fn run(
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
    let (mut stage, mut losing) = Stage::new().await;
    let relayed_round = Some(stage.settle_a_rival_of(&mut losing).await);
    stage.silence_ledger();
    stage.serve(0..4, &losing);
    let state = Bookmark::default();
    run(&stage, Finality::Certified, &state, 5).await.unwrap();

    stage.script(0..4, Script { chain: losing.batches, relayed_round, ..Script::default() });
    let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
    let stopped = timeout(Duration::from_secs(9), restarted).await;
    let stopped = stopped.expect("it does not wait for the silent ledger");
    assert!(matches!(stopped, Err(Error::Contradiction(_))), "{stopped:?}");
}

#[tokio::test]
async fn a_runner_stops_if_its_log_has_lost_though_no_member_passes_the_round_on() {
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
        // A feed waits 10 s before it asks the ledger, and a supervisor would grant those again and again.
        let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
        [first, timeout(Duration::from_secs(9), restarted).await.expect("it stops at once")]
    };
    let stopped = tokio::select! {
        stopped = run_twice => stopped,
        never = keep_certifying => never,
    };
    assert!(stopped.iter().all(|it| matches!(it, Err(Error::Contradiction(_)))), "{stopped:?}");
}

#[tokio::test]
async fn a_runner_that_was_stopped_before_a_fork_asks_the_ledger_at_once_too() {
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
    let restarted = run(&stage, Finality::Certified, &state, u64::MAX);
    let stopped = tokio::select! {
        stopped = timeout(Duration::from_secs(9), restarted) => stopped.expect("it stops at once"),
        never = keep_certifying => never,
    };
    assert!(matches!(stopped, Err(Error::Contradiction(_))), "{stopped:?}");
}

#[tokio::test]
#[should_panic(expected = "it waits as in an outage")]
async fn known_issue_a_restarted_runner_cannot_tell_that_it_has_lost_if_no_source_serves_its_side()
{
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
