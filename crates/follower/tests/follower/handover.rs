//! A wiped follower that is shown a false closing proof, signed with retired keys (N12).

use std::time::Duration;

use larkspur_api::Code;
use larkspur_base::handover::{self, Settlement};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{ClosingProof, Committee, Committees, Height};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::stage::{Chain, Stage, eventually};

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

fn known(stage: &Stage, chain: &Chain) -> Committees {
    let mut known = Committees::from(stage.committee.clone());
    known.learn(&ClosingProof::of(&chain.batches[1]).unwrap()).unwrap();
    known
}

async fn offer(stage: &Stage, url: &str, chain: &Chain) {
    let (known, round) = (known(stage, chain), stage.ledger.status().await.unwrap().final_round);
    let settled = Settlement::of(&known, round.unwrap(), chain.log.last.clone()).unwrap();
    eventually("it answers", async || handover::offer(url.into(), &known, &settled).await.ok())
        .await;
}

/// Whoever has the retired keys also answers at the retired members' addresses.
async fn fooled() -> Fooled {
    let it = wiped().await;
    it.stage.serve(0..4, &it.forged);
    it.stage.until_height(Height(3)).await;
    it
}

/// The same, before it has been shown either side.
async fn wiped() -> Fooled {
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
async fn a_follower_with_a_false_closing_proof_ignores_an_offer_of_the_true_one() {
    let it = fooled().await;
    offer(&it.stage, &it.handover_url, &it.settled).await;
    let alarm = timeout(Duration::from_secs(5), it.stage.until_alarm("two_headers")).await;
    alarm.expect("it ignores the true closing proof");
}

#[tokio::test]
async fn without_the_ledger_a_wiped_follower_takes_only_the_offer_that_is_settled() {
    let Fooled { stage, settled, forged, handover_url, .. } = &wiped().await;
    let round = stage.ledger.status().await.unwrap().final_round.unwrap();
    let mut unsigned = round.clone();
    unsigned.header.settled_digest = forged.log.last.digest();
    let known = known(stage, forged);
    for (round, last, closing) in [
        (&round, forged, forged),
        (&round, settled, forged),
        (&round, settled, settled),
        (&unsigned, forged, forged),
    ] {
        let headers = vec![last.log.last.clone(), closing.batches[1].header().clone()];
        let claim = Settlement { round: round.clone(), headers };
        let answer = eventually("it answers", async || {
            let refusal = handover::offer(handover_url.clone(), &known, &claim).await.err();
            Some(refusal.map(|it| it.code)).filter(|&it| it != Some(Code::Unreachable))
        });
        assert!(answer.await.is_some(), "it takes a false closing proof");
    }
    offer(stage, handover_url, settled).await;
    stage.until_height(Height(3)).await;
    assert_eq!(stage.hand_in(&settled.confirmed(3)).await.0, 200);
    assert_eq!(stage.alarms().await, []);
}
