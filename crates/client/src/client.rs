//! The handle that everything else hangs on.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use larkspur_api::ChannelError;
use larkspur_proof::{Committee, MemberEntry, SecretKey, Transaction, TransactionDraft, Via};
use tokio::runtime::Handle;

use crate::{
    Certificates,
    network::{Network, Options, now_ms},
    submit::Driver,
};

/// A client of one committee and its ledger. Clones share its connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) network: Arc<Network>,
    /// Started by the first submission, so that a client that only reads opens no stream.
    driver: Arc<OnceLock<Driver>>,
    pub(crate) runtime: Handle,
}

impl Client {
    const LIFETIME: Duration = Duration::from_secs(60);

    /// A client that connects when it is first used.
    ///
    /// # Panics
    /// Outside a tokio runtime, or if `options.certificates` is of another committee.
    pub fn new(committee: Arc<Committee>, options: Options) -> Result<Self, ChannelError> {
        let file = committee.file();
        let url = |(member, entry): (_, &MemberEntry)| {
            options.member_urls.get(&member).unwrap_or(&entry.url).clone()
        };
        let member_urls: Vec<_> = committee.ids().zip(&file.members).map(url).collect();
        let connect = |urls: &[String]| -> Result<Vec<_>, _> {
            urls.iter().map(|url| larkspur_api::member_client(url)).collect()
        };
        let members = connect(&member_urls)?;
        let (feed_sources, feed_urls) = match &options.follower_urls[..] {
            [] => (members.clone(), member_urls.clone()),
            urls => (connect(urls)?, urls.to_vec()),
        };
        let ledger_url = options.ledger_url.as_ref().unwrap_or(&file.ledger.url).clone();
        let ledger = larkspur_api::ledger_client(&ledger_url)?;
        let shared = options.certificates.clone();
        let certificates = shared.unwrap_or_else(|| Certificates::new(committee.clone()));
        assert!(certificates.are_of(&committee), "the shared certificates are another committee's");
        let network = Arc::new(Network {
            committee,
            options,
            certificates,
            members,
            member_urls,
            feed_sources,
            feed_urls,
            ledger,
            ledger_url,
            newest_seen: Default::default(),
        });
        Ok(Self { network, driver: Arc::default(), runtime: Handle::current() })
    }

    /// What it checks everything against.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.network.committee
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
        self.driver.get_or_init(|| Driver::start(self.network.clone(), &self.runtime))
    }
}
