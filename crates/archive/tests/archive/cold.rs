//! An S3 bucket whose rules have moved an object to cold storage.

use std::sync::Arc;

use larkspur_archive::{Access, Archive, Chunk, Location, Object, fixtures::FaultyStore};
use object_store::ObjectStoreExt;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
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

#[tokio::test]
async fn verify_reports_a_cold_object_and_goes_on() {
    let chain = Chain::of(96);
    let (mut stage, lost) = (Stage::with(&chain).await, Object::Batches(Chunk(2)));
    stage.store.poke(lost, None).await;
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
    stage.archive = Archive::new(bucket, chain.fixture.committee.clone());
    assert_eq!(stage.faults().await, [(COLD, "cold"), (lost, "missing")]);
}
