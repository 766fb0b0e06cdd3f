//! The feed of chosen senders.

use std::time::Duration;

use larkspur_client::{Client, Excerpt, Options, Senders, Start, Update};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{Height, SecretKey, TransactionDraft, Via, codec::Codec};
use tokio::time::timeout;

use crate::stage::{Chain, Stage};

fn key(sender: u64) -> SecretKey {
    SecretKey::from_seed(&[sender as u8; 32])
}

/// Adds batches of several sizes, in which fifty senders take turns.
fn grow(chain: &mut Chain) {
    let network = chain.fixture.committee.network();
    let draft =
        TransactionDraft { network, via: Via::Either, expiry_ms: 200_000, salt: 0, payload: b"" };
    for salts in [0..0, 0..1, 1..8, 8..40, 40..400] {
        let signed = salts.map(|salt| TransactionDraft { salt, ..draft }.sign(&key(salt % 50)));
        chain.batches.push(chain.log.append(chain.log.last.log_time_ms + 1_000, signed.collect()));
    }
}

/// Reads the whole chain, and compares it with the batches themselves.
async fn assert_gives_the_chosen(stage: &Stage, chain: &Chain, follower_urls: Vec<String>) {
    let options = Options { follower_urls, ..Options::default() };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    let keys = [0, 1, 7].map(|sender| key(sender).public());
    let mut feed = client.follow_senders(Senders::new(keys).unwrap(), Start::Height(Height(1)));
    for batch in &chain.batches {
        let excerpt: Excerpt = loop {
            let update = timeout(Duration::from_secs(90), feed.next()).await.unwrap();
            if let Update::Batch(excerpt) = update.unwrap() {
                break excerpt;
            }
        };
        assert!(
            excerpt.positions().eq(batch.positions().filter(|(_, it)| keys.contains(&it.sender())))
        );
        let proved = excerpt.preconfirmations().map(|it| it.verify(&stage.committee).unwrap());
        assert!(proved.eq(excerpt.positions().map(|(position, _)| position)));
        assert!(
            batch.header().count < 100 || excerpt.to_bytes().len() < batch.to_bytes().len() / 5
        );
    }
}

#[tokio::test]
async fn a_follower_serves_just_the_chosen_senders_entries_each_with_a_proof() {
    let (mut stage, mut chain) = Stage::new().await;
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    grow(&mut chain);
    stage.serve(0..4, &chain);
    stage.start();
    stage.until_height(Height(5)).await;
    assert_gives_the_chosen(&stage, &chain, vec![stage.url()]).await;

    let one = key(0).public().to_string();
    for senders in [String::new(), one[1..].into(), format!("{one},"), vec![&*one; 101].join(",")] {
        assert_eq!(stage.http(&format!("GET /v1/excerpts?senders={senders}"), b"").await.0, 400);
    }
}

#[tokio::test]
async fn without_a_follower_the_entries_are_picked_from_whole_batches() {
    let (stage, mut chain) = Stage::new().await;
    grow(&mut chain);
    stage.serve(0..4, &chain);
    assert_gives_the_chosen(&stage, &chain, Vec::new()).await;
    stage.settle(&chain).await;
    assert_gives_the_chosen(&stage, &chain, vec!["http://127.0.0.1:0".into()]).await;
}
