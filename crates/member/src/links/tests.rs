//! Two members' links, through a proxy that can stall or cut one connection.

use std::net::SocketAddr;

use larkspur_proof::{Signature, codec::Codec, fixtures::Fixture};
use larkspur_protocol::{Bundle, Cursor, Rank};
use prometheus_client::registry::Registry;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::Notify,
    time::timeout,
};

use super::{
    handshake::Hello,
    link::Broken,
    wire::{Class, Header, PIECE_BYTES, Signal},
    *,
};
use crate::pool::{
    Work,
    tests::{occupy, pool},
};

const DEADLINE: Duration = Duration::from_secs(30);
/// The proxy stalls a connection for good once the caller has sent this much on it.
const STALL_AFTER_BYTES: u64 = 64 << 10;
const CALLER: MemberId = MemberId(2);
const ANSWERER: MemberId = MemberId(3);

struct End {
    links: Links,
    _port: Port,
    inputs: mpsc::Receiver<Input>,
    pool: Pool,
    metrics: Arc<Metrics>,
}

impl End {
    fn start(me: MemberId, listener: TcpListener, proxy: SocketAddr) -> Self {
        let committee = &Fixture::new(4).committee;
        let keys = &Keys::from_seeds(Fixture::seed(me.0), Fixture::seed(me.0));
        let address = |id| if id == ANSWERER { proxy.to_string() } else { "127.0.0.1:0".into() };
        let dial = committee.ids().map(|id| (id.to_string(), address(id))).collect();
        let settings = &watch::channel(Config { dial, ..Config::new(proxy, proxy, proxy) }).1;
        let (sender, inputs) = mpsc::channel(WAITING_MESSAGES);
        let metrics = &Arc::new(Metrics::new(&mut Registry::default()));
        let (pool, budget) = (&pool(4), &Budget::default());
        let context = Context {
            committee,
            pinned: committee,
            me,
            keys,
            settings,
            inputs: &sender,
            pool,
            budget,
            metrics,
        };
        let port = Port::open(listener);
        let links = Links::start(&port, &Tasks::on(&Handle::current()), &context);
        Self { links, _port: port, inputs, pool: pool.clone(), metrics: metrics.clone() }
    }

    async fn next_of_any_kind(&mut self) -> Input {
        timeout(DEADLINE, self.inputs.recv()).await.unwrap().unwrap()
    }

    /// Passes over the monitor's reports, which come by the clock.
    async fn next(&mut self) -> Input {
        loop {
            let input = self.next_of_any_kind().await;
            if !matches!(input.event, Event::Stuck(_)) {
                return input;
            }
        }
    }

    async fn expect_vote(&mut self) {
        let event = self.next().await.event;
        assert!(matches!(event, Event::Message(CALLER, message) if message == vote()));
    }
}

#[derive(Default)]
struct Proxy {
    has_stalled: Notify,
    cut_stalled: Notify,
}

impl Proxy {
    async fn forward(self: Arc<Self>, mut near: TcpStream, to: SocketAddr) {
        let mut far = TcpStream::connect(to).await.unwrap();
        let ((near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
        let out = async {
            let sent = copy(&mut near_in.take(STALL_AFTER_BYTES), &mut far_out).await;
            if matches!(sent, Ok(STALL_AFTER_BYTES)) {
                self.has_stalled.notify_one();
                self.cut_stalled.notified().await;
            }
        };
        tokio::select! {
            () = out => {}
            _ = copy(&mut far_in, &mut near_out) => {}
        }
    }
}

/// The caller and the answerer, once their link is up.
async fn linked() -> (End, End, Arc<Proxy>) {
    let bind = || async { TcpListener::bind("127.0.0.1:0").await.unwrap() };
    let (front, back, proxy) = (bind().await, bind().await, Arc::new(Proxy::default()));
    let (address, to, shared) =
        (front.local_addr().unwrap(), back.local_addr().unwrap(), proxy.clone());
    tokio::spawn(async move {
        while let Ok((near, _)) = front.accept().await {
            tokio::spawn(shared.clone().forward(near, to));
        }
    });
    let mut caller = End::start(CALLER, bind().await, address);
    let mut answerer = End::start(ANSWERER, back, address);
    assert!(matches!(caller.next().await.event, Event::LinkUp(ANSWERER)));
    assert!(matches!(answerer.next().await.event, Event::LinkUp(CALLER)));
    (caller, answerer, proxy)
}

fn vote() -> Message {
    Message::OrderVote(Rank::default())
}

/// Starts a transfer, and waits until it is stuck. It never arrives, so it need not be a batch.
async fn stall_a_transfer(caller: &End, proxy: &Proxy) {
    caller.links.queue(ANSWERER).push(Frame::of_batch(&vec![0; 2 << 20]));
    proxy.has_stalled.notified().await;
}

#[tokio::test]
async fn a_vote_passes_a_stuck_bulk_transfer() {
    let (caller, mut answerer, proxy) = linked().await;
    stall_a_transfer(&caller, &proxy).await;
    caller.links.send(Recipient::All, &vote());
    answerer.expect_vote().await;
}

#[tokio::test]
async fn the_replica_is_told_of_a_stuck_transfer_while_the_link_is_still_up() {
    let (mut caller, _answerer, proxy) = linked().await;
    stall_a_transfer(&caller, &proxy).await;
    let event = caller.next_of_any_kind().await.event;
    assert!(matches!(event, Event::Stuck(peers) if Vec::from_iter(peers.iter()) == [ANSWERER]));
}

#[tokio::test]
async fn a_vote_passes_bulk_messages_that_wait_for_the_replica() {
    let (caller, mut answerer, _proxy) = linked().await;
    let empty = Bundle::new(CALLER, Cursor::default(), &[], |_| Signature([0; 64]));
    let bulk = Message::Bundle(Arc::new(empty));
    for _ in 0..2 * reader::WAITING_MESSAGES {
        caller.links.send(Recipient::All, &bulk);
    }
    let mut unhandled = Vec::new();
    while unhandled.len() < reader::WAITING_MESSAGES {
        unhandled.push(answerer.next().await);
    }
    caller.links.send(Recipient::All, &vote());
    answerer.expect_vote().await;
}

#[tokio::test]
async fn when_one_connection_breaks_the_whole_link_goes_down_and_comes_back() {
    let (mut caller, mut answerer, proxy) = linked().await;
    stall_a_transfer(&caller, &proxy).await;
    proxy.cut_stalled.notify_one();
    for end in [&mut caller, &mut answerer] {
        assert!(matches!(end.next().await.event, Event::LinkDown(_)));
        let mut event = end.next().await.event;
        // The answerer may have read a part of the transfer.
        if matches!(event, Event::Discarded(CALLER, _)) {
            event = end.next().await.event;
        }
        assert!(matches!(event, Event::LinkUp(_)));
    }
    caller.links.send(Recipient::All, &vote());
    answerer.expect_vote().await;
}

#[tokio::test]
async fn a_connection_left_from_an_earlier_attempt_is_not_paired() {
    let handshaker = |id: MemberId| {
        let keys = Keys::from_seeds(Fixture::seed(id.0), Fixture::seed(id.0));
        Handshaker::new(Fixture::new(4).committee, &keys)
    };
    let (caller, answerer) = (handshaker(CALLER), handshaker(ANSWERER));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let answer = async || {
        answerer
            .accept(Hello::read(listener.accept().await.unwrap().0).await.unwrap())
            .await
            .unwrap()
    };
    let attempt = async || {
        let (_, one, other) = tokio::join!(caller.dial(ANSWERER, &address, 0), answer(), answer());
        if one.channel == Channel::Control { [one, other] } else { [other, one] }
    };
    let ([_, old_bulk], [control, bulk]) = (attempt().await, attempt().await);

    let (sender, calls) = mpsc::channel(2);
    let metrics = Arc::new(Metrics::new(&mut Registry::default()));
    let mut pairing = Pairing { calls, first: None, twins: Default::default(), metrics };
    assert!(sender.try_send(old_bulk).is_ok() && sender.try_send(control).is_ok());
    assert!(futures::FutureExt::now_or_never(pairing.next()).is_none());
    assert!(sender.try_send(bulk).is_ok());
    assert!(timeout(DEADLINE, pairing.next()).await.unwrap().is_some());
}

#[tokio::test]
async fn a_handshake_takes_no_time_from_the_thread_of_the_links() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let _answerer = End::start(ANSWERER, listener, address);
    let dial = move || {
        let keys = Keys::from_seeds(Fixture::seed(CALLER.0), Fixture::seed(CALLER.0));
        let caller = Handshaker::new(Fixture::new(4).committee, &keys);
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(caller.dial(ANSWERER, &address.to_string(), 0)).map(drop)
    };
    // This blocks the only thread of this test's runtime.
    std::thread::spawn(dial).join().unwrap().unwrap();
}

/// An empty address fails without a socket, so time can be simulated.
#[tokio::test(start_paused = true)]
async fn a_peer_is_dialled_often_while_it_may_be_restarting_and_seldom_later() {
    let keys = Keys::from_seeds(Fixture::seed(CALLER.0), Fixture::seed(CALLER.0));
    let handshaker = Arc::new(Handshaker::new(Fixture::new(4).committee, &keys));
    let (link, _inputs) = lone_link();
    let (began, attempts) = (Instant::now(), std::cell::RefCell::new(Vec::new()));
    let address = || {
        attempts.borrow_mut().push(began.elapsed().as_secs());
        String::new()
    };
    timeout(Duration::from_secs(100), dial(link, handshaker, address)).await.unwrap_err();
    let count_in = |second| attempts.borrow().iter().filter(|&&it| it == second).count();
    assert!((0..5).all(|second| (19..=40).contains(&count_in(second))), "{attempts:?}");
    assert!((40..100).all(|second| (2..=3).contains(&count_in(second))), "{attempts:?}");
}

/// The answerer, and a caller that writes whatever it likes on the connections of its links.
struct Hostile {
    answerer: End,
    address: SocketAddr,
}

impl Hostile {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        Self { answerer: End::start(ANSWERER, listener, address), address }
    }

    async fn link(&mut self) -> Streams {
        let keys = Keys::from_seeds(Fixture::seed(CALLER.0), Fixture::seed(CALLER.0));
        let caller = Handshaker::new(Fixture::new(4).committee, &keys);
        let streams = caller.dial(ANSWERER, &self.address.to_string(), 0).await.unwrap();
        assert!(matches!(self.answerer.next().await.event, Event::LinkUp(CALLER)));
        streams
    }

    /// What the replica is told after the link has gone down.
    async fn verdict(&mut self) -> Event {
        assert!(matches!(self.answerer.next().await.event, Event::LinkDown(CALLER)));
        self.answerer.next().await.event
    }
}

#[tokio::test]
async fn a_peer_that_puts_one_byte_in_each_tls_record_is_blamed() {
    let mut hostile = Hostile::new().await;
    let [_control, mut bulk] = hostile.link().await;
    for &byte in &pieces(Class::Urgent, &vec![0; 1 << 20])[..20_000] {
        _ = bulk.write_u8(byte).await;
    }
    _ = bulk.flush().await;
    assert!(matches!(hostile.verdict().await, Event::Garbled(CALLER)));
}

#[tokio::test]
async fn the_smallest_messages_may_each_have_a_tls_record() {
    let mut hostile = Hostile::new().await;
    let [mut control, _bulk] = hostile.link().await;
    let (queue, mut frame) = (Queue::new(usize::MAX), Vec::new());
    queue.reset(true);
    queue.push(Frame::of(&vote()));
    queue.take(Channel::Control, &mut frame).await;
    for _ in 0..20_000 {
        control.write_all(&frame).await.unwrap();
        control.flush().await.unwrap();
        hostile.answerer.expect_vote().await;
    }
}

#[tokio::test]
async fn a_frame_that_never_ends_takes_tokens() {
    let mut hostile = Hostile::new().await;
    let [_control, mut bulk] = hostile.link().await;
    let frame = pieces(Class::Bulk, &vec![0; 2 << 20]);
    bulk.write_all(&frame[..frame.len() / 2]).await.unwrap();
    bulk.shutdown().await.unwrap();
    assert!(matches!(hostile.verdict().await, Event::Discarded(CALLER, bytes) if bytes == 1 << 20));
}

#[tokio::test]
async fn a_peer_that_ends_its_link_while_its_frame_is_decoded_is_still_blamed() {
    let mut hostile = Hostile::new().await;
    let [control, mut bulk] = hostile.link().await;
    let release = [Work::Decode, Work::DecodeBulk].map(|it| occupy(&hostile.answerer.pool, it));
    bulk.write_all(&pieces(Class::Bulk, &vec![0xff; 1 << 20])).await.unwrap();
    bulk.flush().await.unwrap();
    while hostile.answerer.metrics.peer_received_bytes.get() == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    drop(control);
    assert!(matches!(hostile.answerer.next().await.event, Event::LinkDown(CALLER)));
    drop(release);
    assert!(matches!(hostile.answerer.next().await.event, Event::Garbled(CALLER)));
}

/// The large frame's decoding never begins, so no wait would be long enough.
#[tokio::test]
#[should_panic(expected = "the bundle waited for the bulk frame")]
async fn known_issue_a_bundle_waits_while_a_bulk_frame_is_decoded() {
    let mut hostile = Hostile::new().await;
    let [_control, mut payload] = hostile.link().await;
    let _busy = occupy(&hostile.answerer.pool, Work::DecodeBulk);
    let empty = Bundle::new(CALLER, Cursor::default(), &[], |_| Signature([0; 64]));
    let bundle = Message::Bundle(Arc::new(empty)).to_bytes();
    let frames = [pieces(Class::Bulk, &[0; 2 * PIECE_BYTES]), pieces(Class::Urgent, &bundle)];
    payload.write_all(&frames.concat()).await.unwrap();
    payload.flush().await.unwrap();
    let next = timeout(Duration::from_millis(500), hostile.answerer.next()).await;
    assert!(next.is_ok(), "the bundle waited for the bulk frame");
}

fn pieces(class: Class, frame: &[u8]) -> Vec<u8> {
    let piece = |(nth, piece): (usize, &[u8])| {
        [&Header::Piece { class, left: frame.len() - nth * PIECE_BYTES }.encode(), piece].concat()
    };
    frame.chunks(PIECE_BYTES).enumerate().flat_map(piece).collect()
}

fn lone_link() -> (Link, mpsc::Receiver<Input>) {
    let (inputs, received) = mpsc::channel(WAITING_MESSAGES);
    let link = Link {
        peer: ANSWERER,
        queue: Arc::new(Queue::new(usize::MAX)),
        gate: Arc::default(),
        vitals: Arc::default(),
        payload_congestion_control: PayloadCongestionControl::Auto,
        inputs,
        pool: pool(1),
        metrics: Arc::new(Metrics::new(&mut Registry::default())),
    };
    link.reset(true);
    (link, received)
}

/// Sends each item on a payload connection, with a pause after each, and then closes it. Returns what the
/// replica got, and why and when the link ended.
async fn play(items: &[&[u8]], pause: Duration) -> (Vec<Message>, Broken, Duration) {
    let ((link, mut inputs), (mut far, near)) = (lone_link(), tokio::io::duplex(1 << 20));
    let (began, mut unfinished) = (Instant::now(), Default::default());
    let send = async {
        for item in items {
            far.write_all(item).await.unwrap();
            sleep(pause).await;
        }
        far.shutdown().await.unwrap();
        std::future::pending().await
    };
    let Err(broken) = tokio::select! {
        ended = link.run_channel(Channel::Payload, (Default::default(), near), &mut unfinished) => ended,
        never = send => never,
    };
    let messages = std::iter::from_fn(|| match inputs.try_recv().ok()?.event {
        Event::Message(_, message) => Some(message),
        _ => None,
    });
    (messages.collect(), broken, began.elapsed())
}

const WHOLE_PIECE: usize = 4 + PIECE_BYTES;

#[tokio::test]
async fn an_urgent_frame_is_delivered_from_between_the_pieces_of_a_bulk_one() {
    let fixture = Fixture::new(4);
    let transactions = Vec::from_iter((0..400).map(|it| fixture.transaction(0, it)));
    let long =
        Message::Bundle(Arc::new(Bundle::new(CALLER, Cursor::default(), &transactions, |_| {
            Signature([0; 64])
        })));
    let (bulk, urgent) =
        (pieces(Class::Bulk, &long.to_bytes()), pieces(Class::Urgent, &vote().to_bytes()));
    let (first, rest) = bulk.split_at(WHOLE_PIECE);
    assert_eq!(play(&[first, &urgent, rest], Duration::ZERO).await.0, [vote(), long]);
}

#[tokio::test(start_paused = true)]
async fn each_piece_is_a_sign_of_life_and_nothing_else_keeps_a_frame_open() {
    let (frame, pause) = (pieces(Class::Bulk, &vec![0; 1 << 20]), Duration::from_secs(5));
    let slowly = Vec::from_iter(frame.chunks(WHOLE_PIECE).take(60));
    let (_, broken, took) = play(&slowly, pause).await;
    assert!(matches!(broken, Broken::Io(_)) && took >= 60 * pause, "{broken} after {took:?}");

    let heartbeat = Header::Signal(Signal::Heartbeat).encode();
    let (next_piece, urgent) = (&frame[WHOLE_PIECE..], pieces(Class::Urgent, &vote().to_bytes()));
    let bytewise = Vec::from_iter(next_piece.chunks(1).take(60));
    for others in [vec![&heartbeat[..]; 60], vec![&urgent[..]; 60], bytewise] {
        let items = [&[&frame[..WHOLE_PIECE]], &others[..]].concat();
        let (_, broken, took) = play(&items, Duration::from_secs(1)).await;
        assert!(
            matches!(broken, Broken::Silent) && took.as_secs() <= 12,
            "{broken} after {took:?}"
        );
    }
}

#[tokio::test]
async fn a_piece_that_fits_no_frame_ends_the_link() {
    let frame = pieces(Class::Bulk, &vec![0; 1 << 20]);
    let too_long = Header::Piece { class: Class::Urgent, left: Message::MAX_CONTROL_BYTES + 1 };
    for items in [vec![&frame[..WHOLE_PIECE]; 2], vec![&too_long.encode()]] {
        assert!(matches!(play(&items, Duration::ZERO).await.1, Broken::Malformed(_)));
    }
}
