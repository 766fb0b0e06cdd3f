//! An S3 bucket whose rules have moved an object to cold storage.

use std::{sync::Arc, time::Duration};

use larkspur_archive::{Access, Archive, Chunk, Custody, Location, Object, fixtures::FaultyStore};
use larkspur_proof::Height;
use object_store::ObjectStoreExt;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::timeout,
};

use crate::stage::{Chain, Stage};

const COLD: Object = Object::Batches(Chunk(0));

/// Answers one GET or HEAD, as Amazon's S3 does.
async fn answer(socket: TcpStream, store: Arc<FaultyStore>) -> std::io::Result<()> {
    let (mut socket, mut request) = (BufReader::new(socket), String::new());
    while socket.read_line(&mut request).await? > 2 {}
    let Some(path) = request.split(' ').nth(1) else { return Ok(()) };
    let name = path.trim_start_matches('/').trim_start_matches("bucket/");
    let error = |code| format!("<Error><Code>{code}</Code></Error>").into();
    let is_get = request.starts_with("GET");
    let (status, body) = match store.get(&name.into()).await {
        Ok(_) if is_get && name == COLD.to_string() => (403, error("InvalidObjectState")),
        Ok(found) => (200, found.bytes().await.unwrap()),
        Err(_) => (404, error("NoSuchKey")),
    };
    let length = body.len();
    let head =
        format!("HTTP/1.1 {status} \r\nContent-Length: {length}\r\nConnection: close\r\n\r\n");
    socket.write_all(&[head.as_bytes(), if is_get { &body } else { b"" }].concat()).await
}

async fn in_a_bucket(stage: &Stage, chain: &Chain) -> Archive {
    let (listener, store) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), stage.store.clone());
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(socket, store.clone()));
        }
    });
    let variable = |name: &str| match name {
        "AWS_ENDPOINT_URL" => Some(url.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("test".into()),
        _ => None,
    };
    let bucket = "s3://bucket".parse::<Location>().unwrap().open(Access::Read, variable).unwrap();
    Archive::new(bucket, chain.fixture.committee.clone())
}

#[tokio::test]
async fn verify_reports_a_cold_object_and_goes_on() {
    let chain = Chain::of(96);
    let (mut stage, lost) = (Stage::with(&chain).await, Object::Batches(Chunk(2)));
    stage.store.poke(lost, None).await;
    stage.archive = in_a_bucket(&stage, &chain).await;
    assert_eq!(stage.faults().await, [(COLD, "cold"), (lost, "missing")]);
}

#[tokio::test]
#[should_panic(expected = "the leaver waits for a cold chunk")]
async fn known_issue_a_cold_chunk_keeps_a_leaver_waiting() {
    let chain = Chain::of(96);
    let archive = in_a_bucket(&Stage::with(&chain).await, &chain).await;
    let committee = chain.fixture.on_chain().committee;
    let mut custody = Custody::new(&committee, [archive].into_iter().collect(), 1);
    let warm = custody.until_kept(&committee, Height(33)..=Height(64), drop);
    timeout(Duration::from_secs(90), warm).await.expect("a readable chunk is kept");
    let cold = custody.until_kept(&committee, Height(1)..=Height(32), drop);
    timeout(Duration::from_secs(5), cold).await.expect("the leaver waits for a cold chunk");
}
