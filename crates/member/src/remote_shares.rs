//! Shares from a remote signer (H11, H12). The replica hands each over once its sync is done, and goes on.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use larkspur_proof::{Digest, MEMBER_DOMAIN, SecretKey, Share, Signature};
use larkspur_protocol::{Durable, Event, Sign};
use larkspur_signer::{Certifier, Error};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::{Keys, Status, input::Input, tasks::Tasks};

/// Both kinds of share for a second of batches. A further one is dropped, as a link might drop it.
const MAX_UNDER_WAY: usize = 64;

/// What the replica signs with.
pub fn for_replica(keys: &Keys) -> Box<dyn Sign> {
    match (keys.identity(), keys.certifying()) {
        (identity, Some(certifying)) => Box::new(larkspur_protocol::Keys { identity, certifying }),
        (identity, None) => Box::new(IdentityOnly(identity)),
    }
}

struct IdentityOnly(SecretKey);

impl Sign for IdentityOnly {
    fn sign(&self, statement: &Digest) -> Signature {
        self.0.sign(MEMBER_DOMAIN, &statement.0)
    }

    fn makes_shares(&self) -> bool {
        false
    }

    fn share(&self, _: &Digest) -> Share {
        unreachable!("it makes no shares")
    }
}

#[derive(Clone)]
pub struct RemoteShares(Arc<Calls>);

struct Calls {
    signer: Certifier,
    tasks: Tasks,
    room: Arc<Semaphore>,
    inputs: mpsc::Sender<Input>,
    status: watch::Sender<Status>,
    /// Calls are numbered, so that the timeout of an old one does not hide a later success.
    begun: AtomicU64,
    newest_ended: AtomicU64,
}

impl RemoteShares {
    /// `None` if the certifying key is in this process. Otherwise it tries the signer at once.
    pub fn start(
        keys: &Keys,
        tasks: &Tasks,
        inputs: mpsc::Sender<Input>,
        status: watch::Sender<Status>,
    ) -> Option<Self> {
        status.send_if_modified(|it| std::mem::take(&mut it.is_signer_down));
        let (signer, tasks) = (keys.signer()?.clone(), tasks.clone());
        let (room, (begun, newest_ended)) =
            (Semaphore::new(MAX_UNDER_WAY).into(), Default::default());
        let calls = Arc::new(Calls { signer, tasks, room, inputs, status, begun, newest_ended });
        let first = calls.clone();
        calls.tasks.spawn(async move { first.note(0, first.signer.try_out().await.err()) });
        Some(Self(calls))
    }

    pub fn sign(&self, unsigned: Durable) {
        let (calls, room) = (self.0.clone(), self.0.room.clone().try_acquire_owned());
        let (Some(message), Ok(room)) = (unsigned.message_to_sign(), room) else { return };
        let number = calls.begun.fetch_add(1, Relaxed) + 1;
        self.0.tasks.spawn(async move {
            let failure = match calls.signer.share(&message).await {
                Ok(share) => {
                    _ = calls.inputs.send(Event::Signed(unsigned.with_share(share)).into()).await;
                    None
                }
                Err(error) => Some(error),
            };
            calls.note(number, failure);
            drop(room);
        });
    }
}

impl Calls {
    fn note(&self, number: u64, failure: Option<Error>) {
        self.status.send_if_modified(|status| {
            let is_newest = self.newest_ended.fetch_max(number, Relaxed) <= number;
            if !is_newest || status.is_signer_down == failure.is_some() {
                return false;
            }
            status.is_signer_down = failure.is_some();
            match failure {
                Some(error) => tracing::error!(
                    %error,
                    "the signer is down, so this member adds nothing to certificates, and counts as faulty"
                ),
                None => tracing::info!("the signer is up again"),
            }
            true
        });
    }
}
