//! `larkspur signer`: holds keys from files, and signs for whoever has a client's certificate.

use std::{io, path::Path, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    routing::{get, post},
};
use bytes::Bytes;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use larkspur_api::tasks::Tasks;
use larkspur_proof::{
    CertifyingSecret, Digest, LedgerSecret, MultiSignature, Scheme, Succession, codec::Codec,
};
use larkspur_store::key_file::{self, KeysError};
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{Error, tls, wire};

/// Further connections are closed at once. A node opens one for each call that it has under way.
const MAX_CONNECTIONS: usize = 512;
const HANDSHAKE_TIME: Duration = Duration::from_secs(2);
/// Longer than a client keeps a connection that it does not use.
const IDLE_TIME: Duration = Duration::from_secs(120);
/// After an accept that fails, as when no descriptor is free.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    scheme: Scheme,
    #[serde(with = "hex")]
    seed: [u8; 32],
}

/// A key that a signer holds. Its id is its file's name, without the extension.
pub struct HeldKey {
    public: wire::Key,
    secret: Secret,
}

enum Secret {
    /// Signs a digest.
    Bls(CertifyingSecret),
    /// Ed25519 or ML-DSA, which sign a tagged message.
    Tagged(LedgerSecret),
}

impl HeldKey {
    /// Writes a fresh key to a new file that only its owner can read. It never replaces one.
    pub fn generate(path: &Path, scheme: Scheme) -> Result<Self, KeysError> {
        let file = KeyFile { scheme, seed: rand::random() };
        let key = Self::new(path, &file)?;
        key_file::create(path, &(serde_json::to_string(&file).expect("it is JSON") + "\n"))?;
        Ok(key)
    }

    /// Reads such a file, unless every user can.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        let file = serde_json::from_slice(&key_file::read(path)?);
        Self::new(path, &file.map_err(|_| malformed(path))?)
    }

    fn new(path: &Path, &KeyFile { scheme, ref seed }: &KeyFile) -> Result<Self, KeysError> {
        let (public_key, possession, secret) = if scheme == Scheme::Bls {
            let secret = CertifyingSecret::from_seed(seed);
            (secret.public().to_string(), secret.prove_possession(), Secret::Bls(secret))
        } else {
            let secret =
                LedgerSecret::new(scheme, seed, Vec::new()).map_err(|_| malformed(path))?;
            (secret.public().to_string(), None, Secret::Tagged(secret))
        };
        let id = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { public: wire::Key { id, scheme, public_key, possession }, secret })
    }

    /// What clients call it.
    pub fn id(&self) -> &str {
        &self.public.id
    }

    /// `None` for what no node of Larkspur would ask for.
    fn sign(&self, message: &[u8]) -> Option<Vec<u8>> {
        match &self.secret {
            Secret::Bls(secret) => {
                let share = secret.share(&Digest::from_bytes(message.to_vec()).ok()?);
                Some(MultiSignature::sum([&share])?.bytes().to_vec())
            }
            Secret::Tagged(secret) => message
                .get(1..)?
                .starts_with(b"larkspur/")
                .then(|| secret.sign_bytes(message).into()),
        }
    }
}

fn malformed(path: &Path) -> KeysError {
    KeysError::Malformed(path.into(), "a key file of `larkspur signer new-key`")
}

/// A signer that is ready to serve.
pub struct Server {
    acceptor: TlsAcceptor,
    router: Router,
}

struct Held {
    keys: Vec<HeldKey>,
    may_appoint: bool,
}

type Refusal = (StatusCode, Json<wire::Failed>);

impl Server {
    /// `tls` is its directory of certificates. Only if it `may_appoint` does it sign the statement by
    /// which a key of the ledger hands over to another.
    pub fn new(keys: Vec<HeldKey>, tls: &Path, may_appoint: bool) -> Result<Self, Error> {
        let is_repeat =
            |(at, key): &(usize, &HeldKey)| keys[..*at].iter().any(|it| it.id() == key.id());
        if let Some((_, key)) = keys.iter().enumerate().find(is_repeat) {
            return Err(Error::Key(format!("two key files are named {}", key.id())));
        }
        let router = Router::new()
            .route(wire::KEYS_PATH, get(list))
            .route(wire::SIGN_PATH, post(sign))
            .layer(DefaultBodyLimit::max(wire::MAX_BODY_BYTES))
            .with_state(Arc::new(Held { keys, may_appoint }));
        Ok(Self { acceptor: tls::acceptor(tls)?, router })
    }

    /// Serves until it is dropped, which closes every connection.
    pub async fn serve(self, listener: TcpListener) {
        let mut connections = Tasks::new(MAX_CONNECTIONS);
        loop {
            let Ok((socket, from)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let serving = serve_one(socket, self.acceptor.clone(), self.router.clone());
            connections.forget_ended();
            connections.try_spawn(async move {
                if let Err(error) = serving.await {
                    tracing::debug!(%from, %error, "a connection failed");
                }
            });
        }
    }
}

async fn serve_one(socket: TcpStream, acceptor: TlsAcceptor, router: Router) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let stream = timeout(HANDSHAKE_TIME, acceptor.accept(socket)).await??;
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME);
    let serving = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    serving.await.map_err(io::Error::other)
}

async fn list(State(held): State<Arc<Held>>) -> Json<wire::Keys> {
    Json(wire::Keys { keys: held.keys.iter().map(|key| key.public.clone()).collect() })
}

async fn sign(State(held): State<Arc<Held>>, body: Bytes) -> Result<Json<wire::Signed>, Refusal> {
    let refusal = |status, why: &str| (status, Json(wire::Failed { error: why.into() }));
    let wire::Request { id, message } = serde_json::from_slice(&body)
        .map_err(|error| refusal(StatusCode::BAD_REQUEST, &error.to_string()))?;
    let key = held.keys.iter().find(|key| key.id() == id);
    let key = key.ok_or_else(|| refusal(StatusCode::NOT_FOUND, "it has no key with that id"))?;
    if Succession::is_appointment(&message) {
        tracing::warn!(id, is_allowed = held.may_appoint, "a key is asked to appoint a successor");
        if !held.may_appoint {
            let why = "it appoints a successor only while it runs with --may-appoint";
            return Err(refusal(StatusCode::FORBIDDEN, why));
        }
    }
    let signed = key.sign(&message).map(|signature| Json(wire::Signed { signature }));
    signed.ok_or_else(|| refusal(StatusCode::FORBIDDEN, "that is not a message of Larkspur's"))
}
