//! Archives in S3, with a scripted server in the store's place.

use std::{
    collections::HashMap,
    future::pending,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use larkspur_api::Code;
use larkspur_archive::{Access, Archive, Archives, Chunk, EncodedChunk, Location, Object};
use larkspur_follower::{Begin, Follower, Role};
use larkspur_proof::{Height, codec::Codec};
use tokio::{
    net::TcpListener,
    time::{self, sleep},
};

use super::PATIENCE;
use crate::stage::Stage;

async fn archive_at(server: Router, stage: &Stage) -> Archive {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, server).into_future());
    let variable = |name: &str| match name {
        "AWS_ENDPOINT_URL" => Some(endpoint.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("test".into()),
        _ => None,
    };
    let store = "s3://log".parse::<Location>().unwrap().open(Access::Write, variable);
    Archive::new(store.unwrap(), stage.committee.clone())
}

/// Objects by their paths. It knows no ranges or conditions.
#[derive(Clone, Default)]
struct Bucket(Arc<Mutex<HashMap<String, Bytes>>>);

impl Bucket {
    fn answer(&self, method: &Method, uri: &Uri, body: Bytes) -> Response {
        let headers = [("etag", "\"1\""), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")];
        let mut objects = self.0.lock().unwrap();
        if method == Method::PUT {
            objects.insert(uri.path().into(), body);
            return (headers, ()).into_response();
        }
        match objects.get(uri.path()) {
            Some(object) => (headers, object.clone()).into_response(),
            None => {
                (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>").into_response()
            }
        }
    }
}

#[tokio::test]
async fn a_404_that_is_not_about_the_object_does_not_count_as_a_missing_object() {
    let (stage, mut chain) = Stage::new().await;
    let gateway = Router::new().fallback(async || (StatusCode::NOT_FOUND, "no route"));
    let archive = archive_at(gateway, &stage).await;
    let archives = Archives::from_iter([archive.clone()]);
    let refusal = archives.batch(Height(1), chain.add(0..1).log.last.digest()).await.unwrap_err();
    let is_false = refusal.code == Code::Pruned;
    assert!(!is_false, "a store that cannot be reached is said to lack the batch");
    assert_eq!(archive.has(Object::Head).await.unwrap_err().fault.kind(), "unavailable");
}

#[tokio::test]
async fn a_bucket_with_object_lock_takes_writes() {
    let (stage, mut chain) = Stage::new().await;
    let locked = async |State(bucket): State<Bucket>, method, uri, headers: HeaderMap, body| {
        let is_checksum = |name: &str| name == "content-md5" || name.starts_with("x-amz-checksum-");
        if method == Method::PUT && !headers.keys().any(|name| is_checksum(name.as_str())) {
            return (StatusCode::BAD_REQUEST, "Object Lock needs a checksum").into_response();
        }
        bucket.answer(&method, &uri, body)
    };
    let server = Router::new().fallback(locked).with_state(Bucket::default());
    (0..Chunk::LEN).for_each(|_| _ = chain.add(0..0));
    let batches = chain.batches.iter().map(|it| it.to_bytes().into()).collect();
    let chunk = EncodedChunk::new(Chunk(0), batches).unwrap();
    archive_at(server, &stage).await.write_chunk(&chunk).await.unwrap();
}

#[tokio::test]
async fn an_archive_that_hangs_holds_up_no_follower() {
    let (mut stage, mut chain) = Stage::new().await;
    let hung = archive_at(Router::new().fallback(pending::<()>), &stage).await;
    (stage.config.read_archive, stage.config.begin) = (Some(hung), Begin::First);
    stage.serve(0..4, chain.add(0..1));
    stage.start();
    stage.status().await;
    stage.until_height(Height(1)).await;
}

/// A link on which each chunk takes 100 s by itself. It moves the runtime's clock as it carries them.
#[derive(Default)]
struct SlowLink {
    bucket: Bucket,
    /// How many uploads of chunks have begun.
    uploads: AtomicUsize,
    /// Uploads take turns, a second each.
    turn: tokio::sync::Mutex<()>,
}

/// The follower writes the first chunk alone.
const BURST: [Chunk; 4] = [Chunk(1), Chunk(2), Chunk(3), Chunk(4)];

fn path_of(chunk: Chunk) -> String {
    format!("/log/{}", Object::Batches(chunk))
}

impl SlowLink {
    async fn answer(link: State<Arc<Self>>, method: Method, uri: Uri, body: Bytes) -> Response {
        if method == Method::PUT && BURST.iter().any(|&it| path_of(it) == uri.path()) {
            link.uploads.fetch_add(1, Relaxed);
            // Simulated seconds are so short that the first of four would otherwise be done before the last began.
            let began = Instant::now();
            let is_gathering = || !link.uploads.load(Relaxed).is_multiple_of(BURST.len());
            while is_gathering() && began.elapsed() < PATIENCE {
                sleep(Duration::from_millis(1)).await;
            }
            for _ in 0..100 {
                let _turn = link.turn.lock().await;
                time::pause();
                // The clock moves at the first poll, and no other task may find it paused.
                time::advance(Duration::from_secs(1)).now_or_never();
                time::resume();
                sleep(Duration::from_millis(1)).await;
            }
        }
        link.bucket.answer(&method, &uri, body)
    }
}

#[tokio::test]
async fn four_uploads_on_a_slow_link_get_through() {
    let (mut stage, mut chain) = Stage::new().await;
    (0..BURST[3].last().0).for_each(|_| _ = chain.add(0..0));
    (stage.config.role, stage.config.begin) = (Role::Follower, Begin::First);
    stage.serve(0..4, &chain);
    stage.start();
    stage.until_height(BURST[3].last()).await;
    stage.stop();
    stage.silence_ledger();

    // This time it runs here, by the link's clock.
    let (link, mut config) = (Arc::<SlowLink>::default(), stage.config.clone());
    let server = Router::new().fallback(SlowLink::answer).with_state(link.clone());
    config.archive = Some(archive_at(server, &stage).await);
    let follower = Follower::open(config, &larkspur_ledger::StandInBackend).unwrap();
    let archived = async {
        for path in BURST.map(path_of) {
            while !link.bucket.0.lock().unwrap().contains_key(&path) {
                let uploads = link.uploads.load(Relaxed);
                assert!(
                    uploads < 3 * BURST.len(),
                    "the uploads time out together, again and again"
                );
                sleep(Duration::from_millis(20)).await;
            }
        }
    };
    tokio::select! {
        Err(error) = follower.run(TcpListener::bind("127.0.0.1:0").await.unwrap()) => panic!("{error}"),
        () = archived => {}
    }
}
