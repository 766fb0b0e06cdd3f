//! A key that is at a signer, as a member and the ledger use it.

use std::{
    convert::Infallible,
    future::ready,
    num::NonZero,
    path::{Path, PathBuf},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use bytes::Bytes;
use larkspur_proof::{
    CertifyingKey, Digest, Domain, LedgerKey, LedgerSecret, Possession, Share, Succession,
};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::{Builder, Runtime},
    time::Instant,
};

use crate::{Error, client::Client, wire};

/// Nothing verifies a signature of this kind, but a client that tries a key out.
const TRIAL_DOMAIN: Domain = Domain::new("larkspur/signer-trial/v1");
/// Names a message among those that were signed lately.
const RECENT_DOMAIN: Domain = Domain::new("larkspur/signer-recent/v1");
/// A member repeats its shares (C6), and the ledger tells every member the same news.
const REMEMBERED: NonZero<usize> = NonZero::new(256).expect("it is not 0");
/// How long the ledger waits for its signer, which is time enough for that to restart.
const LEDGER_PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Ends the process when the ledger's key cannot sign. The ledger's files allow for a crash at any point.
pub type Stop = Arc<dyn Fn(Error) -> Infallible + Send + Sync>;

static IS_LEDGER_WAITING: AtomicBool = AtomicBool::new(false);

/// Whether this process's last call for a signature of the ledger's failed, and is being repeated.
pub fn is_ledger_waiting() -> bool {
    IS_LEDGER_WAITING.load(Relaxed)
}

/// Where a key is, and its public half. A node's key file has this in place of the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteKey {
    url: String,
    /// The client's directory of certificates.
    tls: PathBuf,
    id: String,
    public_key: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    possession: Option<Possession>,
}

impl RemoteKey {
    /// Asks a signer for its key with this id, or else for its only key. It blocks.
    pub fn find(url: &str, tls: &Path, id: Option<&str>) -> Result<Self, Error> {
        let tls = std::path::absolute(tls).map_err(|error| Error::of_file(tls, &error))?;
        let client = Client::new(url, tls.clone());
        let keys = wait_for(async move { client.keys().await })?;
        let matching = Vec::from_iter(keys.iter().filter(|it| id.is_none_or(|id| it.id == id)));
        let [wire::Key { id, public_key, possession, .. }] = matching[..] else {
            let all = Vec::from_iter(keys.iter().map(|it| format!("{:?} ({})", it.id, it.scheme)));
            return Err(Error::Key(format!("name one of the signer's keys: {}", all.join(", "))));
        };
        let (id, public_key, possession) = (id.clone(), public_key.clone(), *possession);
        Ok(Self { url: url.into(), tls, id, public_key, possession })
    }

    /// The key, for a member to certify with.
    pub fn certifier(&self) -> Result<Certifier, Error> {
        let key = self.public_key.parse().map_err(|_| self.unfit("bls or ml-dsa-65"))?;
        Ok(Certifier { key, signer: Arc::new(Signer::new(self)) })
    }

    /// The key, for the ledger. `seed` is a secret of the ledger's host, with which nothing is signed.
    ///
    /// Each signature blocks until the signer has answered. If it refuses, or fails for 20 s, the
    /// signature calls `stop`, as the ledger can do nothing without its key.
    pub fn ledger_secret(
        &self,
        seed: [u8; 32],
        successions: Vec<Succession>,
        stop: Stop,
    ) -> Result<LedgerSecret, Error> {
        let (key, signer) = (self.ledger_key()?, Arc::new(Signer::new(self)));
        let public = key.clone();
        let sign = move |message: &[u8]| {
            let (signer, key, message) = (signer.clone(), key.clone(), message.to_vec());
            wait_for(async move {
                insist(&signer.last_signed, || signer.as_ledger(&key, &message)).await
            })
            .unwrap_or_else(|error| match stop(error) {})
        };
        Ok(LedgerSecret::elsewhere(public, seed, successions, Arc::new(sign)))
    }

    /// Has the signer make one signature with it as the ledger's key. It blocks.
    pub fn try_as_ledger(&self) -> Result<LedgerKey, Error> {
        let (key, signer) = (self.ledger_key()?, Signer::new(self));
        wait_for(async move { signer.as_ledger(&key, &TRIAL_DOMAIN.tag(&[])).await.map(|_| key) })
    }

    /// The public half, if it can be the ledger's.
    pub fn ledger_key(&self) -> Result<LedgerKey, Error> {
        self.public_key.parse().map_err(|_| self.unfit("ed25519 or ml-dsa-65"))
    }

    fn unfit(&self, schemes: &str) -> Error {
        Error::Key(format!("the signer's key {:?} must have the scheme {schemes}", self.id))
    }
}

/// A member's certifying key at a signer. Clones share their connections.
#[derive(Clone)]
pub struct Certifier {
    key: CertifyingKey,
    signer: Arc<Signer<Share>>,
}

impl Certifier {
    /// The public half.
    pub fn key(&self) -> &CertifyingKey {
        &self.key
    }

    /// What the signer gave as the proof of possession.
    pub fn possession(&self) -> Option<Possession> {
        self.signer.remote.possession
    }

    /// Where it is.
    pub fn remote(&self) -> &RemoteKey {
        &self.signer.remote
    }

    /// A verified share over a header's message. Peers would ban a member that sent a bad one.
    pub async fn share(&self, message: &Digest) -> Result<Share, Error> {
        let (signed, key, message) = (self.key.bytes_to_sign(message), self.key.clone(), *message);
        // A pairing takes a millisecond, and an early share should not wait for a final one's.
        let verify = move |signature: Vec<u8>| async move {
            CALLS.spawn_blocking(move || key.share_from(&message, &signature)).await.ok()?
        };
        self.signer.sign(&signed, verify).await
    }

    /// Has the signer make one share, over a message that is no header's.
    pub async fn try_out(&self) -> Result<(), Error> {
        self.share(&TRIAL_DOMAIN.hash(&rand::random::<[u8; 16]>())).await.map(drop)
    }

    /// The same, but it blocks.
    pub fn try_out_now(&self) -> Result<(), Error> {
        let certifier = self.clone();
        wait_for(async move { certifier.try_out().await })
    }
}

/// One key's calls, and its latest signatures.
struct Signer<T> {
    remote: RemoteKey,
    client: Client,
    recent: Mutex<LruCache<Digest, T>>,
    last_signed: Mutex<Instant>,
}

impl<T: Clone> Signer<T> {
    fn new(remote: &RemoteKey) -> Self {
        let client = Client::new(&remote.url, remote.tls.clone());
        let (recent, last_signed) = (LruCache::new(REMEMBERED).into(), Instant::now().into());
        Self { remote: remote.clone(), client, recent, last_signed }
    }

    async fn sign<F: Future<Output = Option<T>>>(
        &self,
        message: &[u8],
        verify: impl FnOnce(Vec<u8>) -> F,
    ) -> Result<T, Error> {
        let name = RECENT_DOMAIN.hash(message);
        if let Some(known) = self.recent.lock().get(&name) {
            return Ok(known.clone());
        }
        let signed =
            verify(self.client.sign(&self.remote.id, message).await?).await.ok_or_else(|| {
                let why = format!("its signature is not by the key that {:?} was", self.remote.id);
                Error::Unavailable(self.client.url.clone(), why)
            })?;
        self.recent.lock().put(name, signed.clone());
        *self.last_signed.lock() = Instant::now();
        Ok(signed)
    }
}

impl Signer<Bytes> {
    async fn as_ledger(&self, key: &LedgerKey, message: &[u8]) -> Result<Bytes, Error> {
        let verify = |it: Vec<u8>| ready(key.verify_bytes(message, &it).then(|| it.into()));
        self.sign(message, verify).await
    }
}

/// Repeats a call for the ledger's key. It gives up only if no other call succeeds either. Otherwise
/// strangers could stop the ledger, by asking for more proofs than a KMS's quota allows.
async fn insist<F: Future<Output = Result<Bytes, Error>>>(
    last_signed: &Mutex<Instant>,
    call: impl Fn() -> F,
) -> Result<Bytes, Error> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(error @ (Error::Unavailable(..) | Error::File(..)))
                if began.max(*last_signed.lock()).elapsed() < LEDGER_PATIENCE =>
            {
                if !IS_LEDGER_WAITING.swap(true, Relaxed) {
                    tracing::warn!(%error, "the ledger waits for its signer");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            signed => return signed.inspect(|_| IS_LEDGER_WAITING.store(false, Relaxed)),
        }
    }
}

/// Apart from a node's own threads, which may all be waiting for a disk or for these calls.
static CALLS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(2).thread_name("signer").enable_all();
    builder.build().expect("a process can start one more thread")
});

/// Runs a call on a thread of its own, so that the caller may be in any runtime or in none.
fn wait_for<T: Send + 'static>(call: impl Future<Output = T> + Send + 'static) -> T {
    let (answer, answered) = mpsc::sync_channel(1);
    CALLS.spawn(async move { answer.send(call.await).ok() });
    answered.recv().expect("the runtime never stops")
}

#[cfg(test)]
mod known_issues;

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a call that is always over the quota is repeated, while others succeed for `busy`.
    async fn repeated_for(busy: Duration) -> Duration {
        let (began, last_signed) = (Instant::now(), Mutex::new(Instant::now()));
        let over_quota = || {
            if began.elapsed() <= busy {
                *last_signed.lock() = Instant::now();
            }
            ready(Err(Error::Unavailable("kms".into(), "429 Too Many Requests".into())))
        };
        assert!(insist(&last_signed, over_quota).await.is_err());
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn the_ledger_stops_only_once_its_signer_has_signed_nothing_at_all_for_20_s() {
        let hour = Duration::from_secs(3_600);
        assert_eq!(repeated_for(Duration::ZERO).await, LEDGER_PATIENCE);
        assert_eq!(repeated_for(hour).await, hour + LEDGER_PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_ledger_that_has_long_been_idle_still_waits_for_its_signer() {
        let last_signed = Mutex::new(Instant::now());
        tokio::time::sleep(10 * LEDGER_PATIENCE).await;
        let back_at = Instant::now() + LEDGER_PATIENCE / 2;
        let down = || Error::Unavailable("kms".into(), "it is restarting".into());
        let call = || ready((Instant::now() >= back_at).then(Bytes::new).ok_or_else(down));
        assert!(insist(&last_signed, call).await.is_ok());
    }
}
