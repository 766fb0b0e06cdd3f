//! A watcher that pinned the first committee file, while the committee changes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use larkspur_application::Finality;
use larkspur_client::{Client, Code, Key, Options, Start, Update};
use larkspur_proof::{Evidence, Height};

use crate::{
    applications::{Bookmark, run},
    member::Script,
    stage::{Chain, Stage, eventually},
};

/// Heights 1 to 5. Members 0 to 3 close at 2, and 4 to 7 at 4. Members 8 to 11 certify the last.
async fn three_epochs() -> (Stage, Chain) {
    let (mut stage, mut chain) = Stage::new().await;
    stage.hand_over(chain.add(0..2), 4..8).await;
    stage.serve(0..4, &chain);
    stage.hand_over(chain.add(2..4), 8..12).await;
    stage.serve(4..8, &chain);
    stage.serve(8..12, chain.add(4..6));
    (stage, chain)
}

#[tokio::test]
async fn a_watcher_moves_to_each_committee_and_posts_their_log() {
    let (mut stage, mut chain) = three_epochs().await;
    stage.start();
    stage.until_height(Height(5)).await;
    stage.until_settled(&chain).await;
    let newest = chain.fixture.committee.file().members.iter().map(|it| it.url.as_str());
    stage.until_status("sources_answering", newest.collect()).await;
    for height in [1, 3, 5] {
        assert_eq!(stage.hand_in(&chain.confirmed(height)).await.0, 200);
    }

    stage.start();
    stage.serve(8..12, chain.add(6..7));
    stage.until_settled(&chain).await;
    assert_eq!(stage.alarms().await, []);
}

#[tokio::test]
async fn a_restarted_follower_serves_every_epoch_while_all_others_are_down() {
    let (mut stage, chain) = three_epochs().await;
    stage.start();
    stage.until_height(Height(5)).await;
    stage.stop();
    stage.silence_ledger();
    stage.serve(0..12, &Chain { batches: Vec::new(), ..chain });
    stage.start();

    let options = Options { follower_urls: vec![stage.url()], ..Options::default() };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    assert_eq!(client.source_status(0).await.unwrap().certified.unwrap().header.epoch, 3);
    let (mut feed, mut epochs) = (client.follow_headers(Start::Height(Height(1))), Vec::new());
    while epochs.len() < 5 {
        if let Update::Batch(it) = feed.next().await.unwrap() {
            epochs.push(it.header.epoch);
        }
    }
    assert_eq!(epochs, [1, 1, 2, 2, 3]);
}

#[tokio::test]
async fn what_retired_keys_sign_after_their_epoch_names_them() {
    let (mut stage, mut chain) = Stage::new().await;
    let mut forged = chain.add(0..2).fork();
    stage.hand_over(&mut chain, 4..8).await;
    stage.serve(0..8, chain.add(2..4));
    stage.start();
    stage.until_height(Height(3)).await;

    let (status, answer) = stage.hand_in(&forged.add(7..8).add(8..9).confirmed(3)).await;
    assert_eq!((status, &answer["conflict"]), (409, &"broken_chain".into()), "{answer}");
    assert_eq!(stage.until_evidence("broken_chain").await, [1, 2]);
}

#[tokio::test]
async fn retired_keys_stop_no_follower_once_their_epoch_is_settled_and_hide_no_later_fork() {
    let (mut stage, mut chain) = Stage::new().await;
    let mut forged = chain.add(0..2).fork();
    stage.hand_over(&mut chain, 4..8).await;
    stage.serve(0..8, chain.add(2..4));
    let (proofs, _) = stage.serve_settled().await;
    stage.start();
    stage.until_height(Height(3)).await;
    assert_eq!(stage.hand_in(&forged.add(7..8).confirmed(2)).await.0, 409);
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);

    let look_up = format!("GET /v1/positions/{}", chain.confirmed(3).position());
    for (salt, height) in [(4, 4), (5, 5)] {
        stage.serve(4..8, chain.add(salt..salt + 1));
        let key = Key::Id(chain.confirmed(height).id);
        eventually("it proves a later batch", async || proofs.ledger_inclusion(key).await.ok()?)
            .await;
        assert_eq!(stage.http(&look_up, b"").await.0, 200);
        stage.start();
    }

    // The same kind of conflict, by the members that now have the same numbers.
    let mut rival = chain.fork();
    stage.serve(4..8, chain.add(8..9));
    stage.until_height(Height(6)).await;
    assert_eq!(stage.hand_in(&rival.add(9..10).confirmed(6)).await.0, 409);
    assert_eq!(stage.alarms().await.len(), 2);
    assert_eq!(stage.http(&look_up, b"").await.0, 409);
    let unknown = proofs.ledger_inclusion(Key::Id(rival.confirmed(6).id)).await;
    assert_eq!(unknown.unwrap_err().code(), Some(Code::Fork));
}

#[tokio::test]
async fn a_source_that_serves_a_rival_of_a_settled_closing_batch_stops_no_watcher() {
    let (mut stage, mut chain) = Stage::new().await;
    let mut rival = chain.add(0..2).fork();
    stage.hand_over(&mut chain, 4..8).await;
    stage.serve(0..8, chain.add(2..4));
    stage.hand_over(&mut rival, 8..12).await;
    stage.start();
    let file = stage.watcher_file("settled-closing");
    eventually("it sees the closing header settle", async || file.exists().then_some(())).await;

    // The rival is the first thing that it is given after a restart, whichever member it asks.
    stage.stop();
    let mut lying = chain.clone();
    lying.batches.push(rival.batches[1].clone());
    let feeds = Arc::<AtomicUsize>::default();
    stage.script(4..8, Script { chain: lying.batches, feeds: feeds.clone(), ..Script::default() });
    stage.start();
    eventually("it goes on asking", async || (feeds.load(Relaxed) > 4).then_some(())).await;
    stage.serve(4..8, chain.add(4..5));
    stage.until_settled(&chain).await;
}

#[tokio::test]
async fn a_rival_closing_batch_that_the_ledger_settled_raises_the_alarm() {
    let (mut stage, mut chain) = Stage::new().await;
    let mut rival = chain.add(0..2).fork();
    stage.hand_over(&mut chain, 4..8).await;
    stage.serve(0..8, chain.add(2..4));
    stage.hand_over(&mut rival, 8..12).await;
    stage.settle(rival.add(7..8)).await;
    stage.config.begin = larkspur_follower::Begin::First;
    stage.config.role = larkspur_follower::Role::Follower;
    // It has been fooled before, and starts with the other closing proof on its disk.
    let proof = larkspur_proof::ClosingProof::of(&chain.batches[1]).unwrap();
    stage.start();
    stage.stop();
    let bytes = larkspur_proof::codec::Codec::to_bytes(&proof);
    std::fs::write(stage.watcher_file("closing-proofs"), bytes).unwrap();
    stage.start();
    assert_eq!(stage.until_evidence("two_headers").await, [1, 2]);
}

#[tokio::test]
async fn a_second_position_in_a_later_epoch_raises_the_alarm_and_names_nobody() {
    let (mut stage, mut chain) = Stage::new().await;
    stage.hand_over(chain.add(0..2), 4..8).await;
    stage.serve(0..8, chain.add(1..2));
    stage.start();
    let alarm = stage.until_alarm("two_positions").await;
    let evidence: Evidence = stage.file(&alarm.files[0]).await;
    assert!(alarm.culprits.is_empty() && evidence.first.certified.header().epoch == 1);
    assert_eq!(alarm.fork_in_epoch, None, "both positions are in its own log");
}

#[tokio::test]
#[should_panic(expected = "the evidence names nobody")]
async fn known_issue_one_transaction_in_two_epochs_names_nobody() {
    let (mut stage, mut chain) = Stage::new().await;
    stage.hand_over(chain.add(0..2), 4..8).await;
    stage.serve(0..8, chain.add(1..2));
    stage.start();
    let alarm = stage.until_alarm("two_positions").await;
    assert!(!alarm.culprits.is_empty(), "the evidence names nobody");
}

#[tokio::test]
async fn a_runner_goes_through_every_epoch_and_resumes_in_any() {
    let (stage, chain) = three_epochs().await;
    stage.settle(&chain).await;
    for finality in [Finality::Certified, Finality::Settled] {
        let (state, mut longer) = (Bookmark::default(), chain.clone());
        run(&stage, finality, &state, 5).await.unwrap();
        stage.serve(8..12, longer.add(6..7));
        if finality == Finality::Settled {
            stage.settle(&longer).await;
        }
        run(&stage, finality, &state, 6).await.unwrap();
    }
}

#[tokio::test]
async fn closing_proofs_that_are_lost_while_it_runs_are_written_again() {
    let (mut stage, _) = three_epochs().await;
    stage.start();
    stage.until_height(Height(5)).await;
    let path = stage.watcher_file("closing-proofs");
    let whole = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    eventually("it is back", async || std::fs::read(&path).ok().filter(|it| *it == whole)).await;
}
