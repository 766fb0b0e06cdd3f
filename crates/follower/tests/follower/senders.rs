//! The feed of chosen senders, and the pages of their entries.

use std::{
    fs,
    time::{Duration, UNIX_EPOCH},
};

use futures::stream::BoxStream;
use larkspur_api::{
    server,
    v1::{
        self,
        follower_server::{Follower, FollowerServer},
    },
};
use larkspur_client::{Client, Code, Error, Excerpt, Options, Query, Senders, Start, Update};
use larkspur_follower::{Begin, Role};
use larkspur_proof::{
    Height, Position, SecretKey, Transaction, TransactionDraft, Via, codec::Codec,
};
use tokio::{net::TcpListener, time::timeout};
use tonic::{Request, Response, Status, service::Routes};

use crate::stage::{Chain, Stage, eventually};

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

/// Adds an empty batch whose log time is later than any request of the test, so that a span may have no end.
fn pass_the_present(chain: &mut Chain) {
    let later_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 280_000;
    chain.batches.push(chain.log.append(later_ms, Vec::new()));
}

/// A follower that has indexed `batches` of six entries, a second apart, in which fifty senders take turns,
/// and then an empty one.
async fn indexed(batches: u64, payload: &[u8]) -> (Stage, Chain, Client) {
    let (mut stage, mut chain) = Stage::new().await;
    (stage.config.role, stage.config.begin, stage.config.retention) =
        (Role::Follower, Begin::First, None);
    let network = chain.fixture.committee.network();
    for height in 1..=batches {
        let draft = TransactionDraft {
            network,
            via: Via::Either,
            expiry_ms: height * 1_000,
            salt: 0,
            payload,
        };
        let signed = (height * 6..height * 6 + 6)
            .map(|salt| TransactionDraft { salt, ..draft }.sign(&key(salt % 50)));
        chain.batches.push(chain.log.append(height * 1_000, signed.collect()));
    }
    pass_the_present(&mut chain);
    stage.serve(0..4, &chain);
    stage.start();
    stage.until_status("indexed_height", (batches + 1).into()).await;
    let options = Options {
        follower_urls: vec!["http://127.0.0.1:0".into(), stage.url()],
        ..Options::default()
    };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    (stage, chain, client)
}

fn query(senders: impl IntoIterator<Item = u64>) -> Query {
    Query::of(Senders::new(senders.into_iter().map(|it| key(it).public())).unwrap())
}

/// Compares all the pages with the chain, and returns them.
async fn assert_finds(client: &Client, chain: &Chain, query: Query) -> Vec<larkspur_client::Page> {
    let (mut search, mut pages) = (client.find_entries(query.clone()), Vec::new());
    while let Some(page) = search.next().await.unwrap() {
        pages.push(page);
    }
    let is_asked = |it: &&larkspur_proof::Batch| {
        it.header().height >= query.from
            && (query.since_ms..query.until_ms).contains(&it.header().log_time_ms)
    };
    let asked = chain.batches.iter().filter(is_asked).flat_map(|it| it.positions());
    let expected: Vec<(Position, &Transaction)> =
        asked.filter(|it| query.senders.have_signed(it.1)).collect();
    assert_eq!(
        Vec::from_iter(pages.iter().flat_map(|it| &it.excerpts).flat_map(Excerpt::positions)),
        expected
    );
    assert_eq!(
        pages.last().unwrap().searched_until_ms,
        query.until_ms.min(chain.log.last.log_time_ms + 1)
    );
    pages
}

#[tokio::test]
async fn pages_have_exactly_the_entries_of_a_span_of_time_and_share_their_certificates() {
    let (stage, chain, client) = indexed(530, b"").await;
    let end_ms = chain.log.last.log_time_ms + 1;
    for since_ms in [0, 1_000, 1_001, 256_000, 530_000, 530_001, end_ms] {
        for until_ms in [0, 1_000, 1_001, 300_000, 530_000, 530_001, end_ms, u64::MAX] {
            assert_finds(&client, &chain, Query { since_ms, until_ms, ..query([6, 7, 30]) }).await;
        }
    }
    assert_finds(&client, &chain, Query { from: Height(100), since_ms: 5_000, ..query([1]) }).await;
    assert_finds(&client, &chain, query([77])).await;
    for (time_ms, height) in
        [(0, 1), (1_000, 1), (1_001, 2), (530_000, 530), (530_001, 531), (end_ms, 532)]
    {
        assert_eq!(client.height_at(time_ms).await.unwrap(), Height(height));
    }

    let excerpts = assert_finds(&client, &chain, query([6, 30])).await.remove(0).excerpts;
    for excerpt in &excerpts {
        let voucher = excerpt.certified.voucher.as_ref().map(|it| it.header.height.0);
        let height = excerpt.header().height.0;
        assert_eq!(voucher, [257, 513].into_iter().find(|&it| it > height));
        excerpt.preconfirmations().for_each(|it| _ = it.verify(&stage.committee).unwrap());
    }
    let sender = key(6).public();
    let (status, body) =
        stage.http(&format!("GET /v1/entries?senders={sender}&until_ms=2000"), b"").await;
    let page: serde_json::Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(
        (status, page["excerpts"].as_array().unwrap().len(), &page["next_height"]),
        (200, 1, &2.into())
    );
    assert_eq!(
        stage.http(&format!("GET /v1/entries?senders={sender}&since_ms=today"), b"").await.0,
        400
    );
}

#[tokio::test]
async fn a_long_answer_comes_in_pages_that_end_with_whole_batches() {
    let (_stage, chain, client) = indexed(30, &[7; 60_000]).await;
    let pages = assert_finds(&client, &chain, query(0..50)).await;
    assert!(pages.len() > 2);
    // A page stays under 3 MiB, and ends only because the next batch of six would not fit.
    let bytes = |page: &larkspur_client::Page| -> usize {
        page.excerpts.iter().map(|it| it.to_bytes().len()).sum()
    };
    assert!(pages.iter().all(|it| bytes(it) <= 3 << 20));
    assert!(pages[..pages.len() - 1].iter().all(|it| bytes(it) > (3 << 20) - 7 * 60_000));
    assert_finds(&client, &chain, Query { from: pages[0].next_height, ..query(0..50) }).await;
}

#[tokio::test]
async fn an_index_that_is_lost_or_damaged_is_built_again_and_a_late_feed_reads_it() {
    let (mut stage, chain, client) = indexed(20, b"").await;
    let dir = stage.watcher_file("senders");
    let harms: [&dyn Fn(); 2] =
        [&|| fs::remove_dir_all(&dir).unwrap(), &|| fs::write(dir.join("version"), "?").unwrap()];
    for harm in harms {
        stage.stop();
        harm();
        stage.start();
        stage.until_status("indexed_height", 21.into()).await;
        eventually("it answers", async || client.height_at(0).await.ok()).await;
        assert_finds(&client, &chain, query(0..9)).await;
        assert_gives_the_chosen(&stage, &chain, vec![stage.url()]).await;
    }
}

#[tokio::test]
async fn a_search_from_before_the_log_of_a_follower_is_refused_and_not_cut_short() {
    let (mut stage, mut chain) = Stage::new().await;
    (0..5).for_each(|salt| _ = chain.add(salt..salt + 1));
    stage.settle(&chain).await;
    grow(&mut chain);
    pass_the_present(&mut chain);
    stage.serve(0..4, &chain);
    stage.start();
    stage.until_status("indexed_height", 11.into()).await;
    let options = Options { follower_urls: vec![stage.url()], ..Options::default() };
    let client = Client::new(stage.committee.clone(), options).unwrap();
    let too_early = client.find_entries(Query { since_ms: 4_000, ..query([0]) }).next().await;
    assert_eq!(too_early.unwrap_err().code(), Some(Code::Pruned));
    assert_finds(&client, &chain, Query { since_ms: 5_000, ..query([0]) }).await;
}

/// Whatever it is asked, it gives this page. With no `next_height`, it goes on by one height each time.
struct Liar(v1::EntriesPage);

#[tonic::async_trait]
impl Follower for Liar {
    type FollowSendersStream = BoxStream<'static, Result<v1::FollowResponse, Status>>;

    async fn follow_senders(
        &self,
        _: Request<v1::FollowSendersRequest>,
    ) -> Result<Response<Self::FollowSendersStream>, Status> {
        Err(Status::unimplemented("it has only pages"))
    }

    async fn find_entries(
        &self,
        request: Request<v1::FindEntriesRequest>,
    ) -> Result<Response<v1::EntriesPage>, Status> {
        let creeping = request.get_ref().height.saturating_add(1);
        let next_height = if self.0.next_height == 0 { creeping } else { self.0.next_height };
        Ok(Response::new(v1::EntriesPage { next_height, ..self.0.clone() }))
    }
}

#[tokio::test]
async fn a_client_takes_no_page_with_a_false_or_unasked_entry() {
    let (stage, mut chain) = Stage::new().await;
    grow(&mut chain);
    let asked = Query { since_ms: 3_000, ..query([0, 1, 8]) };
    let excerpt =
        |height: usize, query: &Query| Excerpt::of(&chain.batches[height - 1], &query.senders);
    let [early, third, fourth] = [2, 3, 4].map(|height| excerpt(height, &asked));
    let mut uncertified = fourth.clone();
    std::sync::Arc::make_mut(&mut uncertified.certified).certificate =
        third.certified.certificate.clone();
    let (_, transaction) = fourth.positions().next().unwrap();
    let mut unsigned = fourth.to_bytes();
    let at = unsigned.windows(64).position(|it| it == transaction.signature().0).unwrap();
    unsigned[at] ^= 1;
    for (excerpts, next_height, is_true) in [
        (vec![third.to_bytes(), fourth.to_bytes()], 5, true),
        (vec![third.to_bytes(), uncertified.to_bytes()], 5, false),
        (vec![unsigned], 5, false),
        (vec![excerpt(4, &query([9])).to_bytes()], 5, false),
        (vec![early.to_bytes()], 5, false),
        (vec![third.to_bytes(), third.to_bytes()], 5, false),
        (vec![fourth.to_bytes()], 4, false),
        (vec![], 1, false),
    ] {
        let excerpts = excerpts.into_iter().map(Into::into).collect();
        let liar = Liar(v1::EntriesPage { excerpts, next_height, ..Default::default() });
        let client = client_of(&stage, liar).await;
        match client.find_entries(asked.clone()).next().await {
            Ok(_) => assert!(is_true),
            Err(error) => assert!(!is_true && matches!(error, Error::FalseProof(_)), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_client_takes_a_last_page_only_if_a_header_shows_that_it_covers_the_span() {
    let (stage, mut chain) = Stage::new().await;
    grow(&mut chain);
    let header = |height: usize| chain.batches[height - 1].certified.to_bytes();
    for (certified_header, searched_until_ms, is_whole) in [
        (header(3), 3_001, true),
        (header(2), 3_001, false),
        (header(2), 2_001, false),
        (Vec::new(), 3_001, false),
    ] {
        let (certified_header, excerpts) = (certified_header.into(), Vec::new());
        let page = v1::EntriesPage {
            excerpts,
            next_height: 4,
            searched_until_ms,
            is_last: true,
            certified_header,
        };
        let mut pages = client_of(&stage, Liar(page))
            .await
            .find_entries(Query { until_ms: 3_001, ..query([0]) });
        assert_eq!(pages.next().await.is_ok(), is_whole);
    }
}

async fn client_of(stage: &Stage, liar: Liar) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let follower_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let router = Routes::new(FollowerServer::new(liar)).into_axum_router();
    tokio::spawn(server::serve(listener, router, Default::default(), std::future::pending()));
    Client::new(stage.committee.clone(), Options { follower_urls, ..Options::default() }).unwrap()
}

#[tokio::test]
async fn a_search_ends_though_a_follower_would_send_empty_pages_for_ever() {
    let (stage, _) = Stage::new().await;
    for (next_height, taken) in [(u64::MAX, 1), (0, 10_000)] {
        let liar = Liar(v1::EntriesPage { next_height, ..Default::default() });
        let mut pages = client_of(&stage, liar).await.find_entries(query([0]));
        for _ in 0..taken {
            pages.next().await.unwrap().unwrap();
        }
        assert!(pages.next().await.is_err());
    }
}
