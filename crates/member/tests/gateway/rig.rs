//! A gateway, the replica's side of its seams, and a plain gRPC client.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use larkspur_api::{
    Channel, Code, Refusal,
    budget::Budget,
    member_client,
    uptime::Uptime,
    v1::{self, member_client::MemberClient},
};
use larkspur_base::WholeBatches;
use larkspur_member::{
    Config, Status,
    gateway::{Context, Gateway},
};
use larkspur_proof::{
    Batch, CertificateKind, ConfirmedHeader, Digest, Inbox, MemberId, Position, Preconfirmation,
    Round, Transaction, TransactionDraft, Verifier, Via,
    codec::Codec,
    fixtures::{Fixture, Log},
};
use larkspur_protocol::{
    BareEntries, EarlyBatch, IdIndex, Record, Source, UncertifiedBatch, Write,
};
use larkspur_store::{Options, Store};
use tokio::sync::{mpsc, watch};
use tonic::Streaming;

const FILE_BYTES: usize = 256 << 10;

/// Fails a test that would otherwise hang.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(40), future).await.expect("it never happened")
}

pub async fn until(mut holds: impl AsyncFnMut() -> bool) {
    soon(async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

pub fn forged(transaction: &Transaction) -> Transaction {
    let mut bytes = transaction.to_bytes();
    let in_scalar = bytes.len() - 20;
    bytes[in_scalar] ^= 1;
    Transaction::from_bytes(bytes).unwrap()
}

pub fn at(round: u64, offset: u32) -> Position {
    Position { round: Round(round), offset }
}

fn start(
    config: &Config,
    committees: &watch::Sender<std::sync::Arc<larkspur_proof::Committees>>,
    status: &watch::Sender<Status>,
    store: &Store,
    batches: WholeBatches,
    budget: Budget,
) -> (Gateway, mpsc::Receiver<Vec<Transaction>>) {
    let (sender, submissions) = mpsc::channel(1 << 16);
    let context = Context {
        budget,
        pool: larkspur_member::Pool::start(config, &Default::default()).expect("there are threads"),
        openings: Default::default(),
        committees: committees.subscribe(),
        routes: Default::default(),
        config: config.clone(),
        batches,
        ids: store.ids.clone(),
        submissions: sender,
        status: status.subscribe(),
        registry: Default::default(),
    };
    (Gateway::start(context).unwrap(), submissions)
}

pub struct Rig {
    config: Config,
    pub gateway: Gateway,
    pub fixture: Fixture,
    pub committees: watch::Sender<std::sync::Arc<larkspur_proof::Committees>>,
    pub status: watch::Sender<Status>,
    pub submissions: mpsc::Receiver<Vec<Transaction>>,
    pub log_time_ms: u64,
    pub log: Log,
    pub store: Store,
    salt: u64,
    pub unsynced: Vec<Record>,
    pub dir: tempfile::TempDir,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(4, |_| ())
    }

    pub fn with(members: usize, edit: impl FnOnce(&mut Config)) -> Self {
        let (fixture, dir) = (Fixture::new(members), tempfile::tempdir().unwrap());
        let options = Options { file_bytes: FILE_BYTES as u64, ..Options::default() };
        let store = Store::open(dir.path(), fixture.committee.clone(), options).unwrap();
        let any_port = "127.0.0.1:0".parse().unwrap();
        let mut config = Config::new(any_port, any_port, any_port);
        edit(&mut config);
        let status = watch::Sender::new(Status {
            refusing: None,
            voting: true,
            ..Status::new(fixture.committee.clone(), Some(MemberId(2)))
        });
        let committees = watch::Sender::new(std::sync::Arc::new(fixture.committee.clone().into()));
        let (batches, budget) = (store.reader.clone().into(), Budget::default());
        let (gateway, submissions) = start(&config, &committees, &status, &store, batches, budget);
        Self {
            gateway,
            config,
            log_time_ms: SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64,
            log: fixture.log(),
            salt: 0,
            unsynced: Vec::new(),
            dir,
            fixture,
            committees,
            status,
            submissions,
            store,
        }
    }

    /// Starts another gateway, which has only what is stored.
    pub fn restart(&mut self, batches: WholeBatches, budget: Budget) {
        (self.gateway, self.submissions) =
            start(&self.config, &self.committees, &self.status, &self.store, batches, budget);
    }

    /// New transactions that expire a minute after log time.
    pub fn transactions(&mut self, count: u64) -> Vec<Transaction> {
        self.salt += count;
        let salts = self.salt - count..self.salt;
        salts.map(|salt| self.fixture.transaction(salt, self.log_time_ms + 60_000)).collect()
    }

    pub fn refuse(&self, code: Option<Code>) {
        self.status.send_modify(|status| status.refusing = code);
    }

    /// From now on, the replica cannot tell that its log is in sync.
    pub fn fall_behind(&self) {
        self.status.send_modify(|status| status.fresh_until = Some(Uptime::now()));
    }

    /// Waits until the replica has been handed at least `count` transactions.
    pub async fn take(&mut self, count: usize) -> Vec<Transaction> {
        let mut taken = Vec::new();
        while taken.len() < count {
            taken.extend(soon(self.submissions.recv()).await.unwrap());
        }
        taken
    }

    /// Makes the next batch and claims its ids, but neither publishes nor stores it.
    pub fn sequence(&mut self, transactions: &[Transaction]) -> Batch {
        self.log_time_ms += 1;
        let batch = self.log.append(self.log_time_ms, transactions.to_vec());
        self.claim(batch)
    }

    pub fn certify(&mut self, transactions: &[Transaction]) -> Batch {
        let batch = self.sequence(transactions);
        self.gateway.publish(batch.clone());
        batch
    }

    /// The same, but the member has only the ids.
    pub fn certify_bare(&mut self, transactions: &[Transaction]) {
        self.log_time_ms += 1;
        let entries = larkspur_proof::Entries::new(transactions.to_vec(), Vec::new());
        let entries =
            larkspur_proof::fixtures::in_bundles(entries, &[&"1".repeat(transactions.len())]);
        let batch = self.log.append_with(self.log_time_ms, entries, |_| ());
        let bare = larkspur_protocol::PartialBatch::bare(&self.claim(batch));
        let at = self.unsynced.len() - 2;
        self.unsynced[at] = Record::partial(&bare);
        self.gateway.publish(bare);
    }

    /// Publishes the next batch with an early certificate. Its ids are not claimed until it commits.
    pub fn certify_early(&mut self, transactions: &[Transaction]) -> Batch {
        self.log_time_ms += 1;
        let batch = self.log.append(self.log_time_ms, transactions.to_vec());
        let certified = self.fixture.early(batch.header(), 0..3);
        let entries = BareEntries::of(&batch.entries).into();
        self.gateway.publish_early(EarlyBatch { certified, entries });
        batch
    }

    /// Gives such a batch its final certificate.
    pub fn commit(&mut self, batch: Batch) {
        let batch = self.claim(batch);
        self.gateway.publish(batch);
    }

    /// Certifies the batch that opens round 1 with these forced transactions.
    pub fn absorb(&mut self, forced: &[Transaction], voids: Vec<u32>) -> Inbox {
        let (inbox, batch) = self.sequence_round(forced, voids);
        self.gateway.publish(batch);
        inbox
    }

    /// The same, but the batch is not published.
    pub fn sequence_round(&mut self, forced: &[Transaction], voids: Vec<u32>) -> (Inbox, Batch) {
        self.log_time_ms += 1;
        let inbox = self.log.round(Round(1), self.log_time_ms, Digest::ZERO, forced.to_vec());
        self.status.send_modify(|status| status.final_round = Some(inbox.round.clone()));
        let batch = self.log.absorb(self.log_time_ms, &inbox, voids);
        (inbox, self.claim(batch))
    }

    pub fn claim(&mut self, batch: Batch) -> Batch {
        let header = batch.header().clone();
        for (entry, transaction) in batch.entries.live() {
            let index = header.first_index + u64::from(entry);
            assert!(self.store.ids.claim(transaction.id(), index).unwrap());
        }
        let draft = UncertifiedBatch {
            header,
            checkpoint: batch.checkpoint.clone(),
            entries: batch.entries.clone(),
        };
        self.unsynced.push(Record::Batch(draft, Source::Inline));
        self.unsynced.push(Record::Certificate(batch.certified.clone()));
        batch
    }

    pub fn sync(&mut self) {
        let write =
            Write { records: std::mem::take(&mut self.unsynced), safety_state: Bytes::new() };
        self.store.writer.commit(&write).unwrap();
    }

    /// Stores a file's worth of batches, and lets their ids expire so that it can be pruned.
    pub fn fill_a_file(&mut self) {
        let (network, expiry_ms) = (self.fixture.committee.network(), self.log_time_ms + 1);
        let payload = &[0; FILE_BYTES / 8];
        let draft = |salt| TransactionDraft { network, via: Via::Either, expiry_ms, salt, payload };
        self.certify(&Vec::from_iter((0..8).map(|salt| draft(salt).sign(&self.fixture.sender))));
        for _ in 0..4 {
            self.log_time_ms += 10_000;
            self.certify(&[]);
            self.sync();
        }
    }

    /// Moves log time on, and returns once the gateway has matched and trimmed all before that.
    pub async fn pass_ms(&mut self, ms: u64) {
        self.log_time_ms += ms;
        let mut stream = self.stream().await;
        let sentinel = self.transactions(1);
        stream.send(&sentinel).await;
        let taken = self.take(1).await;
        self.certify(&taken);
        assert!(stream.outcomes().await[0].is_ok());
    }

    /// A client with a connection of its own.
    pub fn client(&self) -> MemberClient<Channel> {
        member_client(&format!("http://{}", self.gateway.api_address())).unwrap()
    }

    pub async fn stream(&self) -> Stream {
        Stream::open(self.client(), &self.fixture).await
    }

    pub async fn in_flight(&self) -> u64 {
        self.client().status(v1::StatusRequest {}).await.unwrap().into_inner().in_flight
    }
}

pub type Outcome = Result<Position, Code>;

/// A `Submit` call that verifies every answer, and lets none come twice.
pub struct Stream {
    pub requests: mpsc::Sender<v1::SubmitRequest>,
    pub responses: Streaming<v1::SubmitResponse>,
    pub answered: BTreeMap<u64, Outcome>,
    /// The kind of each confirmation's certificate.
    pub kinds: BTreeMap<u64, CertificateKind>,
    sent: Vec<Bytes>,
    verifier: Verifier,
}

impl Stream {
    pub async fn open(client: MemberClient<Channel>, fixture: &Fixture) -> Self {
        Self::open_as(client, fixture, None).await
    }

    pub async fn open_as(
        mut client: MemberClient<Channel>,
        fixture: &Fixture,
        token: Option<&str>,
    ) -> Self {
        let (requests, mut queued) = mpsc::channel(1024);
        let sending = futures::stream::poll_fn(move |context| queued.poll_recv(context));
        let mut call = tonic::Request::new(sending);
        if let Some(token) = token {
            call.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        }
        let responses = client.submit(call).await.unwrap().into_inner();
        let verifier = Verifier::new(fixture.committee.clone());
        let (answered, kinds, sent) = Default::default();
        Self { requests, responses, answered, kinds, sent, verifier }
    }

    pub async fn send(&mut self, transactions: &[Transaction]) {
        for request in transactions.chunks(2_000) {
            self.send_bytes(request.iter().map(|tx| tx.bytes().clone()).collect()).await;
        }
    }

    pub async fn send_for(&mut self, kind: CertificateKind, transactions: &[Transaction]) {
        let request =
            v1::SubmitRequest::of(transactions.iter().map(|tx| tx.bytes().clone()).collect());
        self.sent.extend(request.transactions.clone());
        self.requests.send(request.asking_for(kind)).await.unwrap();
    }

    pub async fn send_bytes(&mut self, transactions: Vec<Bytes>) {
        self.sent.extend(transactions.clone());
        self.requests.send(v1::SubmitRequest::of(transactions)).await.unwrap();
    }

    /// Reads until at least `count` have been answered.
    pub async fn read(&mut self, count: usize) {
        while self.answered.len() < count {
            let response = soon(self.responses.message()).await.unwrap().expect("it ended early");
            for group in response.confirmed {
                let certified = ConfirmedHeader::from_bytes(group.certified_header).unwrap();
                for v1::Confirmed { number, entry, path } in group.entries {
                    let sent = Transaction::from_bytes(self.sent[number as usize].clone()).unwrap();
                    let (id, path) = (*sent.id(), Codec::from_bytes(path).unwrap());
                    self.kinds.insert(number, certified.kind());
                    let certified = certified.clone();
                    let proof = Preconfirmation { certified, id, entry, path, transaction: None };
                    let position = self.verifier.verify(&proof).unwrap();
                    assert_eq!(self.answered.insert(number, Ok(position)), None);
                }
            }
            for v1::Refused { numbers, refusal } in response.refused {
                let code = Refusal::from(refusal.unwrap()).code;
                numbers.iter().for_each(|&n| assert_eq!(self.answered.insert(n, Err(code)), None));
            }
        }
    }

    /// The outcome of everything sent so far, in order.
    pub async fn outcomes(&mut self) -> Vec<Outcome> {
        self.read(self.sent.len()).await;
        self.answered.values().copied().collect()
    }
}
