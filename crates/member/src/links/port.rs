//! The port at which other members call. Order votes are unsigned and name no epoch, so each
//! connection belongs to one, which the caller names as its TLS server name (N11).

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use larkspur_api::{
    fair_share::Pool,
    server::{Callers, Listening},
};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
};
use tokio_util::sync::CancellationToken;

use super::handshake::{Call, HandshakeError, Handshaker, Hello};
use crate::tasks::Tasks;

/// Anyone can start a handshake. A distant peer needs several round trips for one, and a flood from
/// another address must not displace it in that time.
const MAX_HANDSHAKES: usize = 512;

/// By server name.
type Answerers = Arc<Mutex<BTreeMap<String, Weak<Answerer>>>>;

/// Takes the calls of one epoch.
struct Answerer {
    handshaker: Arc<Handshaker>,
    /// By member number.
    callers: Vec<mpsc::Sender<Call>>,
    links: Handle,
}

/// Dropping it closes the port.
pub struct Port {
    answerers: Answerers,
    /// Until it is cancelled, callers wait: the port is bound some time before the first links start.
    shutter: CancellationToken,
    _listening: Listening,
}

impl Port {
    /// Anyone can ask for handshakes, so they get a thread that the replica does not share.
    pub fn open(listener: TcpListener) -> Self {
        if !larkspur_api::socket::widen_window(&listener).is_ok_and(|is_wide| is_wide) {
            tracing::info!(
                "net.core.rmem_max is under 4 MiB, so links follow a sudden load slowly"
            );
        }
        let (answerers, shutter) = (Answerers::default(), CancellationToken::new());
        let (shared, opened) = (answerers.clone(), shutter.clone().cancelled_owned());
        let listening = Listening::start(listener, move |callers| async move {
            opened.await;
            accept(callers, shared).await
        });
        Self { answerers, shutter, _listening: listening }
    }

    /// Passes on the calls for the epoch of `handshaker`, until `tasks` are cancelled.
    pub(super) fn answer(
        &self,
        tasks: &Tasks,
        handshaker: Arc<Handshaker>,
        callers: Vec<mpsc::Sender<Call>>,
    ) {
        let (name, links) = (handshaker.server_name(), tasks.runtime().clone());
        let answerer = Arc::new(Answerer { handshaker, callers, links });
        let mut answerers = self.answerers.lock();
        answerers.retain(|_, answerer| answerer.strong_count() > 0);
        answerers.insert(name, Arc::downgrade(&answerer));
        self.shutter.cancel();
        tasks.spawn(async move {
            let _answerer = answerer;
            std::future::pending::<()>().await;
        });
    }
}

async fn accept(port: Callers, answerers: Answerers) {
    let handshakes = Pool::transient(MAX_HANDSHAKES);
    loop {
        let (socket, address) = port.next().await;
        let (answerers, displaced) = (answerers.clone(), CancellationToken::new());
        let revoke = displaced.clone();
        let lease = handshakes.lease(address.into(), 1, move || revoke.cancel());
        tokio::spawn(displaced.run_until_cancelled_owned(async move {
            let (Some(_lease), Ok(socket)) = (lease, TcpStream::from_std(socket)) else { return };
            if let Err(error) = pass_on(socket, &answerers).await {
                tracing::debug!(%address, %error, "refused a caller");
            }
        }));
    }
}

async fn pass_on(socket: TcpStream, answerers: &Answerers) -> Result<(), HandshakeError> {
    let hello = Hello::read(socket).await?;
    let answerer = answerers.lock().get(&hello.server_name()).and_then(Weak::upgrade);
    let answerer = answerer.ok_or(HandshakeError::Epoch)?;
    let call = answerer.handshaker.accept(hello).await?.moved_to(&answerer.links)?;
    if let Some(caller) = answerer.callers.get(call.peer.index()) {
        _ = caller.try_send(call);
    }
    Ok(())
}
