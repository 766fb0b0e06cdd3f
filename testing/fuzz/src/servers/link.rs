//! A real member, and a peer with a member's key that says anything inside TLS.

use std::{
    fs, io,
    net::SocketAddr,
    sync::{
        LazyLock,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::Duration,
};

use larkspur_member::{Config, Engine, Keys, run_with, tls_endpoints};
use larkspur_proof::{MemberId, codec::Codec, fixtures::Fixture};
use larkspur_protocol::PROTOCOL_VERSION;
use larkspur_protocol::{Action, Event, Halt, Message, Now, Replica, Status};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    net::{TcpSocket, TcpStream},
    runtime::{self, Runtime},
    time::sleep,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::sync::CancellationToken;

use super::NOWHERE;
use crate::{Target, committee::messages};

/// A member pauses after each link to a peer, so many peers take turns.
const PEERS: u8 = 30;

const PIECE_BYTES: usize = 16 << 10;

const TIMEOUT: Duration = Duration::from_secs(15);

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(usize::from(PEERS) + 1));

fn greeting() -> Vec<u8> {
    [&[PROTOCOL_VERSION], &FIXTURE.committee.fingerprint().0[..]].concat()
}

/// The greeting, and frames. The replica must get just the messages before the first bad frame,
/// from the peer that sent them, and nothing after a bad greeting.
pub const LINK: Target = Target {
    name: "link",
    seeds: || {
        let frame = |bytes: &[u8]| {
            let piece = |(nth, piece): (usize, &[u8])| {
                [&((bytes.len() - nth * PIECE_BYTES) as u32).to_be_bytes(), piece].concat()
            };
            bytes.chunks(PIECE_BYTES).enumerate().flat_map(piece).collect::<Vec<_>>()
        };
        let (heartbeat, ping) = (vec![0; 4], frame(&Message::Ping.to_bytes()));
        let seed = |it: Vec<u8>| [greeting(), frame(&it), heartbeat.clone(), ping.clone()].concat();
        messages().into_iter().map(seed).collect()
    },
    run: |input| {
        static SETUP: LazyLock<Mutex<Setup>> = LazyLock::new(|| Mutex::new(Setup::new()));
        let mut setup = SETUP.lock();
        let peer = setup.say(input);
        let Some(frames) = input.strip_prefix(&greeting()[..]) else {
            assert!(setup.events.try_recv().is_err(), "a bad greeting was taken");
            return false;
        };
        let (sent, rest) = messages_in(frames, input.len() % 2 == 1);
        assert_eq!(setup.heard_from(peer), sent);
        rest.is_empty()
    },
};

/// The specification's reading of what a connection carries: the messages before the first bad item,
/// and the rest.
fn messages_in(mut items: &[u8], is_payload: bool) -> (Vec<Message>, &[u8]) {
    let limits = [Message::MAX_CONTROL_BYTES, if is_payload { Message::MAX_BYTES } else { 0 }];
    // By class: the frame so far, and how much it lacks.
    let (mut messages, mut open) = (Vec::new(), [(Vec::new(), 0), (Vec::new(), 0)]);
    while let Some((word, rest)) = items.split_first_chunk() {
        let word = u32::from_be_bytes(*word) as usize;
        let (class, left) = match (word >> 30, word % (1 << 30)) {
            (0, 0) | (2, _) | (3, 0 | 1) => {
                items = rest;
                continue;
            }
            (class @ (0 | 1), left @ 1..) if left <= limits[class] => (class, left),
            _ => break,
        };
        let (frame, lacking) = &mut open[class];
        let is_in_place = *lacking == 0 || *lacking == left;
        let piece = rest.split_at_checked(left.min(PIECE_BYTES)).filter(|_| is_in_place);
        let Some((piece, rest)) = piece else { break };
        frame.extend(piece);
        *lacking = left - piece.len();
        if *lacking == 0 {
            let Ok(message) = Message::from_bytes(std::mem::take(frame)) else { break };
            messages.push(message);
        }
        items = rest;
    }
    (messages, items)
}

/// Stands in for the replica, and passes on what links tell it.
struct Listener(Status, SyncSender<Event>);

impl Engine for Listener {
    fn handle(&mut self, event: Event, _: Now) {
        if matches!(event, Event::LinkUp(_) | Event::LinkDown(_) | Event::Message(..)) {
            self.1.try_send(event).expect("no input holds so many frames");
        }
    }

    fn step(&mut self, _: Now) -> Result<Vec<Action>, Halt> {
        Ok(Vec::new())
    }

    fn wake_ms(&self) -> u64 {
        u32::MAX.into()
    }

    fn status(&self) -> Status {
        self.0
    }

    fn inherit(&mut self, _: larkspur_protocol::OldLane) {}

    fn leave(self) -> larkspur_protocol::Departure {
        unreachable!("it closes no epoch")
    }
}

struct Setup {
    runtime: Runtime,
    address: SocketAddr,
    connectors: Vec<TlsConnector>,
    events: Receiver<Event>,
    turn: u8,
    link_id: u64,
}

impl Setup {
    /// Starts the last member, whom all others dial.
    fn new() -> Self {
        let keys = |member| Keys::from_seeds(Fixture::seed(member), Fixture::seed(member));
        let any_port = ([127, 0, 0, 1], 0).into();
        // Bound but not listening, it keeps the port from everyone who does not ask for it by name.
        let reserved = TcpSocket::new_v4().expect("there are sockets");
        reserved.set_reuseaddr(true).and_then(|()| reserved.bind(any_port)).expect("it is free");
        let address = reserved.local_addr().expect("it is bound");
        let dir = tempfile::tempdir().expect("there is a temporary directory");
        let config = Config {
            committee: dir.path().join("committee.json"),
            key: dir.path().join("member.key"),
            data: dir.path().join("data"),
            ledger_url: Some(NOWHERE.into()),
            warm_memory_mib: 0,
            dial: (0..PEERS).map(|peer| (peer.to_string(), "127.0.0.1:0".into())).collect(),
            ..Config::new(address, any_port, any_port)
        };
        let json = serde_json::to_vec(FIXTURE.committee.file()).expect("it is valid JSON");
        fs::write(&config.committee, json).expect("it has room");
        keys(PEERS).save(&config.key).expect("it is new");
        let (tell, events) = mpsc::sync_channel(1 << 12);
        thread::spawn(move || {
            let _kept = (dir, reserved);
            let start = |setup, now| Ok(Listener(Replica::new(setup, now)?.status(), tell.clone()));
            run_with(
                &tokio::sync::watch::channel(config).1,
                &larkspur_ledger::StandInBackend,
                &Default::default(),
                &CancellationToken::new(),
                start,
            )
            .expect("no peer can stop it");
        });
        let connector = |peer| tls_endpoints(&FIXTURE.committee, &keys(peer)).0;
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        let (runtime, connectors) = (runtime.expect("it can start"), (0..PEERS).map(connector));
        Self { runtime, address, connectors: connectors.collect(), events, turn: 0, link_id: 0 }
    }

    /// The next peer calls, says `bytes` on one of its two channels, and waits for the member to
    /// hang up. The channel's label goes in after the greeting.
    fn say(&mut self, bytes: &[u8]) -> MemberId {
        self.turn = (self.turn + 1) % PEERS;
        self.link_id += 1;
        let label = |channel: u8| [&[channel], &self.link_id.to_be_bytes()[..]].concat();
        let channel = (bytes.len() % 2) as u8;
        let call = async {
            let (_quiet, bytes) = match bytes.strip_prefix(&greeting()[..]) {
                Some(frames) => {
                    let quiet = self.open(&[greeting(), label(1 - channel)].concat()).await?;
                    (Some(quiet), [&greeting(), &label(channel), frames].concat())
                }
                None => (None, bytes.to_vec()),
            };
            let mut stream = self.open(&bytes).await?;
            stream.get_mut().1.send_close_notify();
            stream.flush().await?;
            copy(&mut stream, &mut sink()).await
        };
        // The member may hang up at any point.
        _ = self.runtime.block_on(call);
        MemberId(self.turn)
    }

    async fn open(&self, bytes: &[u8]) -> io::Result<TlsStream<TcpStream>> {
        let socket = loop {
            match TcpStream::connect(self.address).await {
                Ok(socket) => break socket,
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        };
        // As in `ask`.
        socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        socket.set_nodelay(true)?;
        let name = "member".try_into().expect("it is a valid name");
        let mut stream = self.connectors[usize::from(self.turn)].connect(name, socket).await?;
        stream.write_all(bytes).await?;
        stream.flush().await?;
        Ok(stream)
    }

    /// The messages of one link, from its coming up to its going down.
    fn heard_from(&self, peer: MemberId) -> Vec<Message> {
        let next = || self.events.recv_timeout(TIMEOUT).expect("the link comes and goes");
        assert!(matches!(next(), Event::LinkUp(from) if from == peer));
        let message = || match next() {
            Event::Message(from, message) if from == peer => Some(message),
            Event::LinkDown(from) if from == peer => None,
            _ => panic!("a link spoke for another peer"),
        };
        std::iter::from_fn(message).collect()
    }
}
