//! The handle that everything else hangs on.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use larkspur_api::ChannelError;
use larkspur_proof::{Committee, SecretKey, Transaction, TransactionDraft, Via};
use tokio::runtime::Handle;

use crate::{
    Certificates,
    network::{Network, Options, now_ms},
    roster::Roster,
    submit::Driver,
};

/// A client of a network's committee and its ledger. It follows changes of committee from the one
/// that it pinned. Clones share its connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) network: Arc<Network>,
    /// Started by the first submission, so that a client that only reads opens no stream.
    driver: Arc<OnceLock<Driver>>,
    pub(crate) runtime: Handle,
}

impl Client {
    pub(crate) const LIFETIME: Duration = Duration::from_secs(60);

    /// A client that connects when it is first used.
    ///
    /// # Panics
    /// Outside a tokio runtime, or if `options.certificates` is of another committee.
    pub fn new(committee: Arc<Committee>, options: Options) -> Result<Self, ChannelError> {
        let roster = Arc::new(Roster::pinned(committee.clone(), &options)?).into();
        let shared = options.certificates.clone();
        let certificates = shared.unwrap_or_else(|| Certificates::new(committee.clone()));
        assert!(certificates.are_of(&committee), "the shared certificates are another committee's");
        let network = Arc::new(Network {
            pinned: committee,
            options,
            certificates,
            roster,
            ledger_watch: Default::default(),
            runtime: Handle::current(),
            newest_seen: Default::default(),
            searches: Default::default(),
            lookout: Default::default(),
            streamed: Default::default(),
        });
        Ok(Self { network, driver: Arc::default(), runtime: Handle::current() })
    }

    /// The committee that it pinned. [`Self::committees`] also has the later ones.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.network.pinned
    }

    /// Signs `payload` for this network, with a random salt, to expire in a minute.
    pub fn sign(&self, payload: &[u8], key: &SecretKey) -> Transaction {
        self.draft(payload, Self::LIFETIME).sign(key)
    }

    /// A transaction for this network with a random salt, to expire after `lifetime` by this
    /// machine's clock. Change what you need, and sign it.
    pub fn draft<'a>(&self, payload: &'a [u8], lifetime: Duration) -> TransactionDraft<'a> {
        let expiry_ms =
            now_ms().saturating_add(lifetime.as_millis().try_into().unwrap_or(u64::MAX));
        let network = self.committee().network();
        TransactionDraft { network, via: Via::Either, expiry_ms, salt: rand::random(), payload }
    }

    pub(crate) fn driver(&self) -> &Driver {
        self.network.watch_ledger();
        self.driver.get_or_init(|| Driver::start(self.network.clone(), &self.runtime))
    }
}
