//! One live link: frames out, messages in, until either end is silent or misbehaves.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use larkspur_proof::MemberId;
use larkspur_protocol::Event;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    time::sleep,
};

use super::{
    channel::Channel,
    congestion::{PayloadCongestionControl, Switch},
    gate::Gate,
    handshake::Streams,
    meter::{Meter, Wasteful},
    queue::Queue,
    reader::{Reader, Silence, Unfinished},
    vitals::Vitals,
    wire::{Header, Signal},
};
use crate::{input::Input, metrics::Metrics, pool::Pool};

/// How often a quiet channel shows that it is alive, and after how many misses it counts as dead.
const HEARTBEAT: Duration = Duration::from_secs(2);
const MISSED_HEARTBEATS: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it closed the connection")]
    Closed,
    #[error("it sent what is not a message: {0}")]
    Malformed(#[from] larkspur_proof::Error),
    #[error("it does not read what it is sent")]
    Overflow,
    #[error("it has gone silent")]
    Silent,
    #[error("it violated the protocol, and is banned")]
    Banned,
}

pub type Ended = Result<std::convert::Infallible, Broken>;

/// This member's side of its links to one peer, one after another.
pub struct Link {
    pub peer: MemberId,
    pub queue: Arc<Queue>,
    pub gate: Arc<Gate>,
    pub vitals: Arc<Mutex<Vitals>>,
    pub payload_congestion_control: PayloadCongestionControl,
    pub inputs: mpsc::Sender<Input>,
    pub pool: Pool,
    pub metrics: Arc<Metrics>,
}

impl Link {
    /// Forgets the last link. While there is none, what is sent is dropped.
    pub fn reset(&self, is_up: bool) {
        self.queue.reset(false);
        *self.vitals.lock() = Vitals::default();
        self.queue.reset(is_up);
    }

    /// Runs until either channel breaks, and then closes both. However it ends, `unfinished` must
    /// then go to [`Self::account_for`].
    pub async fn run(&self, streams: Streams, unfinished: &mut [Unfinished; 2]) -> Broken {
        let [control, payload] = streams.map(|stream| (stream.get_ref().0.meter(), stream));
        let [of_control, of_payload] = unfinished;
        // Only now, as the port cannot tell the two connections apart before their greetings.
        self.vitals.lock().switch =
            Switch::start(self.payload_congestion_control, payload.1.get_ref().0.socket());
        let Err(broken) = tokio::select! {
            biased;
            ended = self.run_channel(Channel::Control, control, of_control) => ended,
            ended = self.run_channel(Channel::Payload, payload, of_payload) => ended,
            () = self.gate.banned() => Err(Broken::Banned),
        };
        match broken {
            // Every restart of a peer ends so, and the TLS library words it as a fault.
            Broken::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => Broken::Closed,
            broken => broken,
        }
    }

    /// Tells the replica of frames that never reached it. The next link waits for this, so a peer
    /// has at most one frame of each channel being decoded.
    pub async fn account_for(&self, Unfinished { bytes, decoding, mut is_garbled }: Unfinished) {
        if let Some(decoding) = decoding
            && let Err(error) = decoding.await
        {
            self.warn_of_malformed(&error);
            is_garbled = true;
        }
        if is_garbled {
            _ = self.inputs.send(Event::Garbled(self.peer).into()).await;
        } else if bytes > 0 {
            _ = self.inputs.send(Event::Discarded(self.peer, bytes).into()).await;
        }
    }

    pub fn warn_of_malformed(&self, error: &larkspur_proof::Error) {
        tracing::warn!(peer = %self.peer, %error, "a peer's message cannot be decoded");
    }

    pub async fn run_channel(
        &self,
        channel: Channel,
        (meter, stream): (Meter, impl AsyncRead + AsyncWrite),
        unfinished: &mut Unfinished,
    ) -> Ended {
        let (stream, writer) = tokio::io::split(stream);
        let (silence, spoke) = (&Silence::default(), AtomicBool::new(false));
        let reader = Reader { link: self, channel, stream, meter, silence, unfinished };
        let Err(broken) = tokio::select! {
            biased;
            ended = self.write(channel, writer, &spoke) => ended,
            ended = reader.run() => ended,
            ended = self.watch(channel, silence, &spoke) => ended,
        };
        unfinished.is_garbled = match &broken {
            Broken::Io(error) => error.get_ref().is_some_and(|cause| cause.is::<Wasteful>()),
            broken => matches!(broken, Broken::Malformed(_)),
        };
        Err(broken)
    }

    async fn write(
        &self,
        channel: Channel,
        mut writer: impl AsyncWrite + Unpin,
        spoke: &AtomicBool,
    ) -> Ended {
        let mut buffer = Vec::new();
        loop {
            let taken = self.queue.take(channel, &mut buffer).await.ok_or(Broken::Overflow)?;
            match channel {
                Channel::Payload => self.vitals.lock().on_sent(taken.pieces),
                Channel::Control => {
                    let read_count = self.vitals.lock().take_read_count();
                    buffer
                        .extend(read_count.into_iter().flat_map(|it| Header::Signal(it).encode()));
                }
            }
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            spoke.store(true, Relaxed);
            self.metrics.sent(taken.frames, buffer.len());
            buffer.clear();
        }
    }

    async fn watch(&self, channel: Channel, silence: &Silence, spoke: &AtomicBool) -> Ended {
        loop {
            sleep(HEARTBEAT).await;
            if silence.tick() >= MISSED_HEARTBEATS {
                return Err(Broken::Silent);
            }
            if !spoke.swap(false, Relaxed) {
                self.queue.signal(channel, Signal::Heartbeat);
            }
        }
    }
}
