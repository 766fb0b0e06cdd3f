//! What a member tells its clients before it exits for a failed write.

use futures::{StreamExt, stream};
use larkspur_api::{member_client, v1};
use larkspur_harness::faults::{Action, Target};
use rustix::process::{Resource, Rlimit, prlimit};

use super::VICTIM;
use crate::stage::{Stage, committee_of, until, within};

#[tokio::test]
async fn a_member_that_exits_for_a_failed_write_first_answers_what_it_has_taken() {
    let mut stage = Stage::start(committee_of(4)).await;
    let url = format!("http://{}", stage.config(VICTIM).api_listen);
    let (mut member, sent) = (member_client(&url).unwrap(), stage.till.sign(100, 100));
    let request = v1::SubmitRequest::of(sent.iter().map(|it| it.bytes().clone()).collect());
    stage.cluster.apply(Action::Pause, Target::members(0..3)).await.unwrap();
    let call = member.submit(stream::iter([request]).chain(stream::pending()));
    let mut responses = call.await.unwrap().into_inner();
    let answers = tokio::spawn(async move {
        let mut count = 0;
        while count < 100
            && let Ok(Some(response)) = responses.message().await
        {
            count += response.confirmed.iter().map(|it| it.entries.len()).sum::<usize>();
            count += response.refused.iter().map(|it| it.numbers.len()).sum::<usize>();
        }
        count
    });
    // On a slow machine it may already refuse them as stalled.
    let has_read = async || {
        let status = member.status(v1::StatusRequest {}).await.unwrap().into_inner();
        status.in_flight > 0 || answers.is_finished()
    };
    until("it has read the request", has_read).await;

    let no_writes = Rlimit { current: Some(0), maximum: None };
    prlimit(Some(stage.pid(VICTIM)), Resource::Fsize, no_writes).unwrap();
    stage.cluster.apply(Action::Resume, Target::members(0..3)).await.unwrap();
    let exit = stage.exit().await;
    assert!(exit.contains("exit status: 1"), "{exit}");
    assert_eq!(within("the call ends", answers).await.unwrap(), sent.len());
}
