//! Compares what a connection really makes the server allocate with what it is charged.
//!
//! The server and the client share a thread, so each measurement falls between two of the server's turns.

use std::{alloc::System, convert::Infallible, future, time::Duration};

use axum::{
    Router,
    body::Body,
    http::HeaderMap,
    routing::{any, get},
};
use cap::Cap;
use futures::{StreamExt, stream};
use larkspur_api::server::{Limits, Options, Server, health_and_reflection};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{Mutex, MutexGuard},
    time::{sleep, timeout},
};

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);
/// The allocator counts the whole process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());

/// What a connection can take without charge. The threat model rounds it up.
const UNCHARGED_BYTES: usize = 96 << 10;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const UNKNOWN: u8 = 99;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const WHOLE: u8 = END_STREAM | END_HEADERS;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// One of HPACK's strings. In Huffman's code, five zero bytes are eight zero digits.
fn string(is_huffman: bool, bytes: &[u8]) -> Vec<u8> {
    let mut encoded = vec![u8::from(is_huffman) << 7 | bytes.len().min(127) as u8];
    if let Some(rest) = bytes.len().checked_sub(127) {
        prost::encoding::encode_varint(rest as u64, &mut encoded);
    }
    [&encoded, bytes].concat()
}

/// The block of a GET of `path`, with more `fields`.
fn block(path: &str, fields: &[u8]) -> Vec<u8> {
    [b"\x82\x86\x04", &string(false, path.as_bytes())[..], fields].concat()
}

fn call(number: u32, flags: u8, path: &str, fields: &[u8]) -> Vec<u8> {
    frame(HEADERS, flags, 2 * number + 1, &block(path, fields))
}

fn cancel(number: u32) -> Vec<u8> {
    frame(RST_STREAM, 0, 2 * number + 1, &8u32.to_be_bytes())
}

fn router() -> Router {
    let drain = async |body: Body| _ = body.into_data_stream().count().await;
    let drip = async || Body::from_stream(stream::repeat_with(|| Ok::<_, Infallible>(vec![0])));
    let slow = async || {
        std::thread::sleep(Duration::from_millis(20));
        vec![0; 200_000]
    };
    health_and_reflection("larkspur.v1.Member", || true)
        .route("/slow", get(slow))
        .route("/", get("hello"))
        .route("/long", get(async || vec![0; 70_000]))
        .route("/echo", get(async |headers: HeaderMap| headers))
        .route("/drip", get(drip))
        .route("/grpc.Dropped", any(future::pending::<()>))
        .route("/grpc.Read", any(drain))
        .route("/grpc.Unread", any(async |_unread: Body| future::pending::<()>().await))
}

/// A server with one connection.
struct Scale {
    server: Server,
    socket: TcpStream,
    allocated_before: usize,
    _alone: MutexGuard<'static, ()>,
}

impl Scale {
    async fn http1() -> Self {
        let _alone = ONE_AT_A_TIME.lock().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (server, address) = (Server::new(Options::default()), listener.local_addr().unwrap());
        tokio::spawn(server.clone().serve(listener, router(), future::pending()));
        // The first request makes what all connections share.
        let mut first = TcpStream::connect(address).await.unwrap();
        first.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        first.read_to_end(&mut Vec::new()).await.unwrap();
        let allocated_before = ALLOCATOR.allocated();
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        Self { server, socket, allocated_before, _alone }
    }

    async fn http2() -> Self {
        let mut scale = Self::http1().await;
        let preface = PREFACE.to_vec();
        scale
            .send([preface, frame(SETTINGS, 0, 0, &[]), frame(SETTINGS, 1, 0, &[])].concat())
            .await;
        scale
    }

    /// Otherwise the next measurement would start with this connection's memory.
    async fn close(self) {
        self.socket.set_zero_linger().unwrap();
        drop(self.socket);
        while self.server.usage().connections > 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[track_caller]
    fn check(&self) {
        let allocated = ALLOCATOR.allocated().saturating_sub(self.allocated_before);
        let charged = self.server.usage().buffered_bytes;
        assert!(allocated <= charged + UNCHARGED_BYTES, "{allocated} allocated, {charged} charged");
    }

    /// Waits until the server has taken in `frames`, and checks. False if it ended the connection.
    async fn try_send(&mut self, frames: Vec<u8>) -> bool {
        let exchange = async {
            self.socket.write_all(&[frames, frame(PING, 0, 0, &[0; 8])].concat()).await?;
            loop {
                let (length_and_kind, _flags, _stream) = (
                    self.socket.read_u32().await?,
                    self.socket.read_u8().await?,
                    self.socket.read_u32().await?,
                );
                self.socket.read_exact(&mut vec![0; length_and_kind as usize >> 8]).await?;
                if length_and_kind as u8 == PING {
                    return std::io::Result::Ok(());
                }
            }
        };
        let is_open = timeout(Duration::from_secs(40), exchange).await.unwrap().is_ok();
        self.check();
        is_open
    }

    async fn send(&mut self, frames: Vec<u8>) {
        assert!(self.try_send(frames).await, "the connection ended");
    }

    /// For input that nothing may follow.
    async fn send_unfinished(&mut self, input: Vec<u8>) {
        self.socket.write_all(&input).await.unwrap();
        drop(input);
        for _ in 0..20 {
            sleep(Duration::from_millis(5)).await;
            self.check();
        }
    }
}

#[tokio::test]
async fn a_response_that_is_made_at_the_end_of_a_turn_is_charged_at_once() {
    let mut scale = Scale::http2().await;
    scale.send(call(0, WHOLE, "/slow", &[])).await;
}

#[tokio::test]
async fn pseudo_headers_in_the_table_keep_no_buffer_alive() {
    let mut scale = Scale::http2().await;
    for number in 0..90 {
        let indexed_authority = call(number, WHOLE, "/", b"\x41\x01x");
        scale.send([indexed_authority, frame(UNKNOWN, 0, 0, &[0; 32_000])].concat()).await;
    }
    assert!(scale.server.usage().buffered_bytes <= 16 << 10);
}

#[tokio::test]
async fn pseudo_headers_in_huffmans_code_keep_no_buffer_alive() {
    let mut scale = Scale::http2().await;
    let long = [&b"\0\x01a"[..], &string(true, &[&[0; 20_480][..], &[0xf8; 5]].concat())].concat();
    let indexed = b"\x82\x46\x81\x07\x41\x85\0\0\0\0\0\x44\x01/";
    for number in (0..48).step_by(2) {
        let short = frame(HEADERS, WHOLE, 2 * number + 1, indexed);
        scale.send([short, call(number + 1, WHOLE, "/", &long)].concat()).await;
    }
}

/// A read buffer doubles when a frame that begins near its start does not fit in the rest.
#[tokio::test]
async fn unknown_frames_do_not_make_a_buffer_grow() {
    let mut scale = Scale::http1().await;
    let mut input = [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat();
    let mut lengths = vec![8_192 - 9];
    for size in [8_192, 16_384, 32_768] {
        lengths.extend([100, size - 50, size - 70]);
    }
    lengths.extend([32_761, 32_777, 30_000, 30_000]);
    input.extend(lengths.into_iter().flat_map(|it| frame(UNKNOWN, 0, 0, &vec![0; it - 9])));
    scale.send(input).await;
}

#[tokio::test]
async fn long_frames_of_any_type_leave_no_uncharged_buffer() {
    for (kind, stream) in [(UNKNOWN, 0), (DATA, 1), (SETTINGS, 0)] {
        let mut scale = Scale::http2().await;
        scale.send(call(0, END_HEADERS, "/grpc.Read", &[])).await;
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut next = || {
            // As SETTINGS its length is a multiple of 6, and as DATA it is one message.
            let length = 6 * random.random_range(1..5_460u32);
            let mut payload = vec![0; length as usize];
            if kind == DATA {
                payload[1..5].copy_from_slice(&(length - 5).to_be_bytes());
            }
            frame(kind, 0, stream, &payload)
        };
        for _ in 0..50 {
            let frames = (0..6).flat_map(|_| next()).collect();
            scale.send(frames).await;
        }
        scale.close().await;
    }
}

#[tokio::test]
async fn unread_frames_of_one_byte_are_charged_for_all_that_they_keep_alive() {
    let mut scale = Scale::http2().await;
    scale.send(call(0, END_HEADERS, "/grpc.Unread", &[])).await;
    scale.send(call(1, END_HEADERS, "/grpc.Read", &[])).await;
    scale.send(frame(DATA, 0, 1, &[0]).repeat(2_000)).await;
    let message = [&[0][..], &8_000u32.to_be_bytes(), &[7; 8_000]].concat();
    for _ in 0..100 {
        scale.send([frame(DATA, 0, 1, &[0]), frame(DATA, 0, 3, &message)].concat()).await;
    }
}

#[tokio::test]
async fn a_header_block_that_never_ends_is_charged_and_then_ends_its_connection() {
    let mut scale = Scale::http2().await;
    let endless_value = call(0, 0, "/", b"\0\x01a\x7f\xff\xff\x7f");
    let more = || frame(CONTINUATION, 0, 1, &[0; 32_000]);
    let input = [endless_value, more(), more()[..32_000].to_vec()].concat();
    scale.send_unfinished(input).await;
    // The first 32 KiB are free, and charges are rounded down.
    assert!(scale.server.usage().buffered_bytes >= 64_000 - (36 << 10));
    scale.socket.write_all(&[0; 9]).await.unwrap();
    _ = timeout(Duration::from_secs(40), scale.socket.read_to_end(&mut Vec::new())).await.unwrap();
}

#[tokio::test]
async fn output_for_which_the_client_has_no_window_is_charged() {
    for path in ["/", "/long", "/drip", "/echo"] {
        let mut scale = Scale::http2().await;
        scale.send(frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 1])).await;
        for number in 0..200 {
            let value = vec![0xfe; if path == "/echo" { 15_000 } else { 0 }];
            let field = [b"\0\x01a".to_vec(), string(false, &value)].concat();
            scale.send(call(number, WHOLE, path, &field)).await;
        }
        scale.close().await;
    }
}

/// The library remembers such a call until the connection's window opens.
#[tokio::test]
async fn calls_that_are_cancelled_while_they_wait_for_the_window_are_charged() {
    let mut scale = Scale::http2().await;
    scale.send(call(0, WHOLE, "/long", &[])).await;
    for first in (1..2_000).step_by(10) {
        scale.send((first..first + 10).flat_map(|it| call(it, WHOLE, "/", &[])).collect()).await;
        scale.send((first..first + 10).flat_map(cancel).collect()).await;
    }
}

#[tokio::test]
async fn calls_that_are_cancelled_are_not_charged_afterwards() {
    let mut scale = Scale::http2().await;
    for first in (0..2_000).step_by(4) {
        let calls = (first..first + 4).flat_map(|it| call(it, END_HEADERS, "/grpc.Unread", &[]));
        scale.send(calls.collect()).await;
        scale.send((first..first + 4).flat_map(cancel).collect()).await;
    }
    scale.send(Vec::new()).await;
    assert!(scale.server.usage().buffered_bytes <= 16 << 10, "{:?}", scale.server.usage());
}

#[tokio::test]
async fn input_that_was_never_read_does_not_use_up_the_window() {
    let mut scale = Scale::http2().await;
    for number in 0..100 {
        let data = frame(DATA, 0, 2 * number + 1, &[0; 30_000]);
        scale.send([call(number, END_HEADERS, "/grpc.Dropped", &[]), data].concat()).await;
    }
}

#[tokio::test]
async fn long_heads_and_bodies_in_http1_are_charged() {
    let mut scale = Scale::http1().await;
    let value = "x".repeat(30_000);
    let echo = format!("GET /echo HTTP/1.1\r\na: {value}\r\n\r\n");
    let post = format!("POST / HTTP/1.1\r\ncontent-length: 30000\r\n\r\n{value}");
    let unread =
        format!("GET /grpc.Unread HTTP/1.1\r\na: {value}\r\ncontent-length: 99999\r\n\r\n");
    let input = [echo, post, unread, value].concat();
    scale.send_unfinished(input.into_bytes()).await;
}

/// What the process has allocated, once that has stopped changing.
async fn settled_bytes() -> usize {
    let (mut allocated, mut quiet_turns) = (0, 0);
    while quiet_turns < 20 {
        sleep(Duration::from_millis(2)).await;
        let before = std::mem::replace(&mut allocated, ALLOCATOR.allocated());
        quiet_turns = if before == allocated { quiet_turns + 1 } else { 0 };
    }
    allocated
}

/// Otherwise it could leave the allocator's pages of each size almost empty.
#[tokio::test]
async fn a_client_cannot_choose_the_size_of_what_stays_allocated() {
    let filler = |length| vec![b'x'; length];
    let field = |start: &[u8], length| [start, &string(false, &filler(length))].concat();
    let waiting = |path: &str, fields: &[u8]| call(0, END_HEADERS, path, fields);
    let inputs = |length| {
        let unread = waiting("/grpc.Unread", &[]);
        [
            ("frame", frame(UNKNOWN, 0, 0, &filler(8 * length))[..length].to_vec()),
            ("block", frame(HEADERS, 0, 1, &filler(length))),
            ("entry", call(0, WHOLE, "/", &field(b"\x41", length))),
            ("value", waiting("/", &field(b"\0\x01a", length))),
            ("name", waiting("/", &[field(b"\0", length), vec![0]].concat())),
            ("path", waiting(&format!("/?{}", "x".repeat(length)), &[])),
            ("data", [unread, frame(DATA, 0, 1, &filler(length))].concat()),
        ]
    };
    let mut chosen = Vec::new();
    for ((what, short), (_, long)) in inputs(2_100).into_iter().zip(inputs(3_000)) {
        let mut allocated = Vec::new();
        // The first connection also allocates what a process needs only once.
        for input in [&short, &short, &long] {
            let mut scale = Scale::http2().await;
            scale.send(Vec::new()).await;
            let before = settled_bytes().await;
            scale.socket.write_all(input).await.unwrap();
            allocated.push(settled_bytes().await - before);
            scale.close().await;
        }
        chosen.extend((allocated[1].abs_diff(allocated[2]) > 500).then_some((what, allocated)));
    }
    assert_eq!(chosen, []);
}

/// The library's table for responses keeps each short value that a response quotes.
#[tokio::test]
async fn a_quoted_header_keeps_no_uncharged_request_alive() {
    let mut scale = Scale::http2().await;
    let path = format!("/echo?{}", "x".repeat(9_000));
    for number in 0..100 {
        let field = [b"\0\x01a".to_vec(), string(false, number.to_string().as_bytes())].concat();
        scale.send(call(number, WHOLE, &path, &field)).await;
    }
}

fn random_length(random: &mut ChaCha8Rng, most: usize) -> usize {
    random.random_range(0..=most) >> random.random_range(0..10)
}

fn random_fields(random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut fields = Vec::new();
    if random.random() {
        fields.extend([&[0x41][..], &string(true, &[0; 5])].concat());
    }
    for _ in 0..random_length(random, 400) {
        fields.extend(format!("\x40\x03{}\0", random.random_range(100..500)).bytes());
        fields.extend(random.random::<bool>().then_some(0xbe));
    }
    let value = vec![if random.random() { 0 } else { 0xf8 }; random_length(random, 3_000) * 5];
    [fields, b"\0\x01a".to_vec(), string(true, &value)].concat()
}

/// The connection's next step. `calls` is how many it has begun.
fn random_frames(random: &mut ChaCha8Rng, calls: &mut u32) -> Vec<u8> {
    let recent = calls.saturating_sub(random.random_range(1..8));
    let stream = 2 * recent + 1;
    match random.random_range(if *calls == 0 { 0..1 } else { 0..12 }) {
        0..4 => {
            let paths =
                ["/", "/long", "/echo", "/drip", "/grpc.Read", "/grpc.Unread", "/grpc.None"];
            let block = block(paths.choose(random).unwrap(), &random_fields(random));
            let (first, rest) = block.split_at(random.random_range(0..block.len()));
            let (stream, flags) = (2 * *calls + 1, u8::from(random.random_ratio(1, 4)));
            *calls += 1;
            [frame(HEADERS, flags, stream, first), frame(CONTINUATION, END_HEADERS, stream, rest)]
                .concat()
        }
        4..7 => {
            let (is_padded, length) = (random.random_ratio(1, 8), random_length(random, 32_000));
            frame(DATA, u8::from(is_padded) << 3, stream, &vec![0; 1 + length])
        }
        7 => frame(HEADERS, WHOLE, stream, &random_fields(random)),
        8 => frame(UNKNOWN, 0, 0, &vec![0; random_length(random, 32_000)]),
        9 => frame(WINDOW_UPDATE, 0, 0, &random.random_range(1..100u32).to_be_bytes()),
        _ => cancel(recent),
    }
}

#[tokio::test]
async fn random_frames_leave_no_more_than_a_constant_uncharged() {
    let mut steps = 0;
    for seed in 0..60 {
        let (mut scale, mut calls) = (Scale::http2().await, 0);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        println!("seed {seed}");
        while calls < 100 && scale.try_send(random_frames(&mut random, &mut calls)).await {
            steps += 1;
            // An open call is charged generously, which could hide what the connection keeps.
            if steps % 20 == 0 {
                scale.try_send((calls.saturating_sub(20)..calls).flat_map(cancel).collect()).await;
                scale.try_send(Vec::new()).await;
            }
        }
        scale.close().await;
    }
    assert!(steps > 2_000, "the connections ended after only {steps} steps");
}

/// Each of 400 connections sends `frames`, to a server with little memory.
async fn many_connections_stay_near_the_limit(frames: &[u8]) {
    let _alone = ONE_AT_A_TIME.lock().await;
    let limits = Limits { buffered_bytes: 2 << 20, ..Limits::default() };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let server = Server::new(Options { limits, ..Options::default() });
    tokio::spawn(server.clone().serve(listener, router(), future::pending()));
    let input = [PREFACE, &frame(SETTINGS, 0, 0, &[]), frames].concat();
    let (allocated_before, mut sockets) = (ALLOCATOR.allocated(), Vec::new());
    for _ in 0..400 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        _ = socket.write_all(&input).await;
        _ = socket.read_u8().await;
        sockets.push(socket);
    }
    let allocated = ALLOCATOR.allocated().saturating_sub(allocated_before);
    // Otherwise the next measurement would start with these connections' memory.
    drop(sockets);
    while server.usage().connections > 0 {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(
        allocated < 4 * limits.buffered_bytes,
        "one address holds many times the server's limit: {allocated}"
    );
}

/// If an unfinished frame were free, 12,000 of them and the allocator's partly empty pages would take
/// a member past 2 GiB.
#[tokio::test]
async fn the_limit_on_memory_bounds_the_unfinished_frames_of_many_connections() {
    many_connections_stay_near_the_limit(&frame(UNKNOWN, 0, 0, &[0; 30_000])[..29_000]).await;
}

#[tokio::test]
async fn the_limit_on_memory_leaves_out_connections_with_one_idle_call() {
    many_connections_stay_near_the_limit(&call(0, END_HEADERS, "/grpc.Unread", b"")).await;
}
