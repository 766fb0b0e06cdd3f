//! A committee of scripted members that share one log.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use larkspur_api::{
    Code,
    v1::{
        self, follow_request::From, follow_response::Item, ledger_server::LedgerServer,
        lookup_request::By, member_server::MemberServer,
    },
};
use larkspur_client::{Client, Key, Options};
use larkspur_proof::{
    codec::Codec,
    fixtures::{Fixture, Log},
    *,
};
use tokio::{net::TcpListener, sync::watch};
use tonic::service::Routes;

use crate::{
    ledger::Ledger,
    member::{Behaviour, Member},
};

/// Each transaction's batch and entry.
type Places = HashMap<TxId, (usize, u32)>;

/// A certified log that takes any transaction, once.
pub struct Chain {
    log: Mutex<(Log, Places)>,
    pub batches: watch::Sender<Vec<Batch>>,
    /// A round that members put in their feeds, after the batch of this height.
    pub round: watch::Sender<Option<(u64, FinalRound)>>,
}

impl Chain {
    /// The log time of the first batch.
    pub const START_MS: u64 = 1_700_000_000_000;

    pub fn new(fixture: &Fixture) -> Arc<Self> {
        let log = Mutex::new((fixture.log(), HashMap::new()));
        Arc::new(Self { log, batches: watch::Sender::default(), round: watch::Sender::default() })
    }

    /// Makes the next batch come just after this log time.
    pub fn set_log_time(&self, log_time_ms: u64) {
        self.log.lock().unwrap().0.last.log_time_ms = log_time_ms;
    }

    /// Certifies those that are new, as one batch, and gives each one's pre-confirmation.
    pub fn certify(&self, transactions: &[Transaction]) -> Vec<Preconfirmation> {
        self.certify_after(1, transactions)
    }

    /// The same, `gap_ms` of log time after the last batch.
    pub fn certify_after(&self, gap_ms: u64, transactions: &[Transaction]) -> Vec<Preconfirmation> {
        let (log, places) = &mut *self.log.lock().unwrap();
        let mut new = Vec::new();
        for transaction in transactions {
            places.entry(*transaction.id()).or_insert_with(|| {
                new.push(transaction.clone());
                (log.last.height.0 as usize, new.len() as u32 - 1)
            });
        }
        let batch = log.append(Self::START_MS.max(log.last.log_time_ms + gap_ms), new);
        self.batches.send_modify(|batches| batches.push(batch));
        let batches = self.batches.borrow();
        let find = |transaction: &Transaction| {
            let (batch, entry) = places[transaction.id()];
            batches[batch].preconfirmation(entry).unwrap()
        };
        transactions.iter().map(find).collect()
    }

    /// Begins the segment of a round that has forced nothing.
    pub fn absorb(&self, inbox: &Inbox) {
        let (log, _) = &mut *self.log.lock().unwrap();
        let batch = log.absorb(Self::START_MS.max(log.last.log_time_ms + 1), inbox, Vec::new());
        self.batches.send_modify(|batches| batches.push(batch));
    }

    /// Closes the epoch. `next` certifies all later batches.
    pub fn close(&self, next: &Fixture) -> Batch {
        let (log, _) = &mut *self.log.lock().unwrap();
        let batch = log.close(Self::START_MS.max(log.last.log_time_ms + 1), next);
        self.batches.send_modify(|batches| batches.push(batch.clone()));
        batch
    }

    /// The pre-confirmation that a look-up asks for, with its transaction.
    pub fn find(&self, request: v1::LookupRequest) -> Result<Preconfirmation, Code> {
        let key = match request.by.unwrap() {
            By::Id(id) => Key::Id(TxId::from_bytes(id).unwrap()),
            By::Position(position) => Key::Position(position.into()),
        };
        for batch in self.batches.borrow().iter() {
            for ((position, transaction), entry) in batch.positions().zip(0..) {
                if key == Key::Id(*transaction.id()) || key == Key::Position(position) {
                    let transaction = Some(transaction.clone());
                    return Ok(Preconfirmation {
                        transaction,
                        ..batch.preconfirmation(entry).unwrap()
                    });
                }
            }
        }
        Err(Code::NotFound)
    }

    /// The height at which an honest feed starts.
    pub fn start(&self, request: &v1::FollowRequest) -> u64 {
        let batches = self.batches.borrow();
        match request.from {
            Some(From::Height(height)) => height,
            Some(From::Position(at)) => {
                batches.partition_point(|batch| batch.header().end() <= at.into()) as u64 + 1
            }
            None => batches.len().max(1) as u64,
        }
    }

    /// A feed's message for this height, once there is such a batch.
    pub async fn item(&self, height: u64, headers_only: bool) -> v1::FollowResponse {
        let mut batches = self.batches.subscribe();
        let batches = batches.wait_for(|batches| batches.len() as u64 >= height).await.unwrap();
        let batch = &batches[height as usize - 1];
        let item = match headers_only {
            true => Item::CertifiedHeader(batch.certified.to_bytes().into()),
            false => Item::Batch(batch.to_bytes().into()),
        };
        v1::FollowResponse { item: Some(item) }
    }
}

pub struct Stage {
    pub fixture: Fixture,
    pub chain: Arc<Chain>,
    pub members: Vec<Member>,
    pub ledger: Ledger,
    /// They lead to this stage's servers.
    pub options: Options,
}

impl Stage {
    /// One member for each behaviour, and a ledger with nothing on it.
    pub async fn new(behaviours: &[Behaviour]) -> Self {
        let fixture = Fixture::new(behaviours.len());
        let (chain, ledger) = (Chain::new(&fixture), Ledger::new(&fixture));
        let members: Vec<_> =
            behaviours.iter().map(|&it| Member::new(&fixture, &chain, it)).collect();
        let ledger_url = Some(serve(Routes::new(LedgerServer::new(ledger.clone()))).await);
        let mut options = Options { ledger_url, ..Options::default() };
        for (id, member) in fixture.committee.ids().zip(&members) {
            let service = MemberServer::new(member.clone());
            let service = service.max_decoding_message_size(larkspur_api::MAX_SUBMIT_BYTES);
            options.member_urls.insert(id, serve(Routes::new(service)).await);
        }
        Self { fixture, chain, members, ledger, options }
    }

    /// A client that has heard from every member.
    pub async fn client(&self) -> Client {
        let client = Client::new(self.fixture.committee.clone(), self.options.clone()).unwrap();
        client.ready().await;
        client
    }

    pub fn transaction(&self, salt: u64) -> Transaction {
        self.fixture.transaction(salt, Chain::START_MS + 200_000)
    }

    /// How many transactions each member has been sent.
    pub fn received(&self) -> Vec<usize> {
        self.members.iter().map(|member| member.received.load(Ordering::SeqCst)).collect()
    }
}

/// Fails a test that would otherwise hang.
pub async fn eventually<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(50), future).await.expect("it never happened")
}

pub async fn serve(routes: Routes) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (router, forever) = (routes.into_axum_router(), std::future::pending());
    tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), forever));
    url
}
