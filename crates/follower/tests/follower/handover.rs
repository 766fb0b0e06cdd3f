//! A wiped follower that has been offered a false closing proof, signed with retired keys (N12).

use std::time::Duration;

use larkspur_base::handover;
use larkspur_follower::{Begin, Role};
use larkspur_proof::{ClosingProof, Committee, Committees, Height};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::stage::{Chain, Stage};

/// A follower that has taken the false side. The true one is settled.
struct Fooled {
    stage: Stage,
    settled: Chain,
    forged: Chain,
    handover_url: String,
    /// The follower takes this for the ledger. Nothing answers there yet.
    relay: TcpListener,
    ledger_address: String,
}

async fn offer(stage: &Stage, url: &str, chain: &Chain) {
    let mut known = Committees::from(stage.committee.clone());
    known.learn(&ClosingProof::of(&chain.batches[1]).unwrap()).unwrap();
    crate::stage::eventually("it answers", async || handover::offer(url.into(), &known).await.ok())
        .await;
}

async fn fooled() -> Fooled {
    let (mut stage, mut settled) = Stage::new().await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut file = stage.committee.file().clone();
    let ledger_address = file.ledger.url.replace("http://", "");
    file.ledger.url = format!("http://{}", relay.local_addr().unwrap());
    stage.committee = Committee::new(file).unwrap().into();
    stage.config.committee = stage.committee.clone();
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);

    let mut forged = settled.add(0..2).fork();
    stage.hand_over(&mut settled, 4..8).await;
    stage.serve(4..8, settled.add(2..4));
    stage.settle(&settled).await;
    stage.hand_over(&mut forged, 8..12).await;
    stage.serve(8..12, forged.add(7..8));
    let (_, handover_url) = stage.serve_settled().await;
    stage.start();
    offer(&stage, &handover_url, &forged).await;
    stage.until_height(Height(3)).await;
    Fooled { stage, settled, forged, handover_url, relay, ledger_address }
}

#[tokio::test]
async fn a_follower_with_a_false_closing_proof_stops_once_it_reaches_the_ledger() {
    let Fooled { mut stage, forged, relay, ledger_address, .. } = fooled().await;
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = relay.accept().await {
            let mut ledger = TcpStream::connect(&ledger_address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut ledger).await });
        }
    });
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
    let look_up = format!("GET /v1/positions/{}", forged.confirmed(3).position());
    for restarts in [false, true] {
        if restarts {
            stage.start();
        }
        assert_eq!(stage.http(&look_up, b"").await.0, 409);
        assert_eq!(stage.http("GET /readyz", b"").await, (503, b"fork\n".into()));
    }
}

#[tokio::test]
#[should_panic(expected = "it ignores the true closing proof")]
async fn known_issue_a_follower_with_a_false_closing_proof_ignores_an_offer_of_the_true_one() {
    let it = fooled().await;
    offer(&it.stage, &it.handover_url, &it.settled).await;
    let alarm = timeout(Duration::from_secs(5), it.stage.until_alarm("two_headers")).await;
    alarm.expect("it ignores the true closing proof");
}
