//! A member whose clocks were paused with it, so that its last answers from a quorum still look recent (R7).

use std::time::Duration;

use larkspur_api::{Code, uptime::Uptime};
use larkspur_proof::Transaction;
use tonic::transport::Endpoint;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use crate::rig::{Rig, Stream, at, soon};

fn woken() -> Rig {
    let rig = Rig::new();
    let in_an_hour = Uptime::now() + Duration::from_secs(3_600);
    rig.status.send_modify(|status| (status.fresh_until, status.voting) = (Some(in_an_hour), true));
    rig.gateway.note_complete_at(Uptime::now());
    rig
}

/// Two transactions that have expired by the clock, and not yet by log time.
fn expiring(rig: &mut Rig) -> [Transaction; 2] {
    rig.log_time_ms -= 60_000;
    [0, 1].map(|salt| rig.fixture.transaction(salt, rig.log_time_ms + 1_000))
}

fn pass_their_expiry(rig: &mut Rig) {
    rig.log_time_ms += 2_000;
    rig.certify(&[]);
}

/// Plays a quorum that answers every question, once the log has what was `forced` in the meantime.
async fn with_a_quorum<T>(
    rig: &mut Rig,
    forced: &[Transaction],
    call: impl Future<Output = T>,
) -> T {
    let quorum = async {
        rig.gateway.until_freshness_is_wanted().await;
        rig.absorb(forced, Vec::new());
        loop {
            rig.gateway.note_complete_at(Uptime::now() + Duration::from_nanos(1));
            rig.gateway.until_freshness_is_wanted().await;
        }
    };
    tokio::select! {
        answer = soon(call) => answer,
        never = quorum => never,
    }
}

async fn assert_only_the_second_expires(rig: &mut Rig, sent: &[Transaction], mut stream: Stream) {
    let outcomes = with_a_quorum(rig, &sent[..1], stream.outcomes()).await;
    assert_eq!(outcomes, [Ok(at(1, 0)), Err(Code::Expired)]);
}

#[tokio::test]
async fn what_was_forced_during_a_pause_is_not_called_expired_on_arrival() {
    let mut rig = woken();
    let (sent, mut stream) = (expiring(&mut rig), rig.stream().await);
    rig.pass_ms(2_000).await;
    stream.send(&sent).await;
    assert_only_the_second_expires(&mut rig, &sent, stream).await;
}

#[tokio::test]
async fn nor_as_the_member_reads_the_old_batch_that_passed_its_expiry() {
    let mut rig = woken();
    let (sent, mut stream) = (expiring(&mut rig), rig.stream().await);
    stream.send(&sent).await;
    rig.take(2).await;
    rig.gateway.dropped(sent.iter().map(|it| *it.id()).collect(), Code::Expired);
    pass_their_expiry(&mut rig);
    assert_only_the_second_expires(&mut rig, &sent, stream).await;
}

#[tokio::test]
async fn with_no_answer_from_a_quorum_what_has_expired_is_refused_as_stalled() {
    let mut rig = woken();
    let (sent, mut stream) = (expiring(&mut rig), rig.stream().await);
    stream.send(&sent[..1]).await;
    rig.take(1).await;
    rig.pass_ms(2_000).await;
    stream.send(&sent[1..]).await;
    assert_eq!(stream.outcomes().await, [Err(Code::Stalled); 2]);
}

#[tokio::test]
async fn the_grpc_health_check_says_serving_only_once_a_quorum_has_answered() {
    let mut rig = woken();
    let url = Endpoint::try_from(format!("http://{}", rig.gateway.api_address())).unwrap();
    let mut client = HealthClient::new(url.connect_lazy());
    let mut check =
        async || client.check(HealthCheckRequest::default()).await.unwrap().get_ref().status();
    assert_eq!(check().await, ServingStatus::NotServing);
    assert_eq!(with_a_quorum(&mut rig, &[], check()).await, ServingStatus::Serving);
}
