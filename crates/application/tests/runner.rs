//! The runner against a real ledger. No member answers, so the ledger is its only source.

use std::{
    future::pending,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use futures::StreamExt;
use larkspur_application::{
    Application, Batch, BoxError, Cursor, Error, Finality, Heads, Runner,
    client::{Client, Options},
};
use larkspur_ledger::{Service, StandIn};
use larkspur_proof::{
    Committee, Digest, Height, NetworkId, Position, Round, Transaction, TxId,
    codec::Codec,
    fixtures::{Fixture, Log},
};
use tempfile::TempDir;
use tokio::{net::TcpListener, time::timeout};

const DEADLINE: Duration = Duration::from_secs(90);

/// Each entry's position, id, and whether it was forced.
type Executed = Vec<(Position, TxId, bool)>;

#[derive(Clone, Default)]
struct Disk(Arc<Mutex<(Executed, Option<Vec<u8>>)>>);

impl Disk {
    fn executed(&self) -> Executed {
        self.0.lock().unwrap().0.clone()
    }
}

/// Remembers every entry. It fails after executing the batch at `crash_at`.
struct Recorder {
    disk: Disk,
    uncommitted: Executed,
    crash_at: Option<Height>,
}

impl Application for Recorder {
    fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        Ok(self.disk.0.lock().unwrap().1.as_deref().map(Cursor::from_bytes).transpose()?)
    }

    /// It saves none, as an application did before runners asked for them.
    fn digest_at(&self, _: Height) -> Result<Option<Digest>, BoxError> {
        Ok(None)
    }

    fn execute(&mut self, batch: &Batch) -> Result<(), BoxError> {
        let entries = batch.entries().map(|it| (it.position, *it.transaction.id(), it.forced));
        self.uncommitted.extend(entries);
        if Some(batch.height()) == self.crash_at { Err("a crash".into()) } else { Ok(()) }
    }

    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError> {
        let (executed, saved) = &mut *self.disk.0.lock().unwrap();
        executed.append(&mut self.uncommitted);
        *saved = Some(cursor.to_bytes());
        Ok(())
    }
}

struct Network {
    fixture: Fixture,
    log: Log,
    start_ms: u64,
    client: Client,
    ledger: StandIn,
    _dir: TempDir,
}

impl Network {
    async fn start(name: &[u8; 8]) -> Self {
        let fixture = Fixture::with(4, NetworkId(*name), Default::default());
        let (dir, api) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await);
        let (api, mut file) = (api.unwrap(), fixture.committee.file().clone());
        file.ledger.url = format!("http://{}", api.local_addr().unwrap());
        file.members.iter_mut().for_each(|member| member.url = "http://127.0.0.1:1".into());
        let committee = Arc::new(Committee::new(file).unwrap());
        let dirs = larkspur_ledger::Directories::under(dir.path());
        larkspur_ledger::create_directories(&dirs, &fixture.ledger.public()).unwrap();
        let service = Service::open(larkspur_ledger::Config {
            committee: committee.clone(),
            key: fixture.ledger.clone().into(),
            dirs,
            round_length: Duration::from_millis(200),
            signing_delay: Duration::ZERO,
            disowned_through: Default::default(),
            min_free_disk_bytes: 0,
            tls: None,
        });
        tokio::spawn(service.unwrap().serve(api, None, pending()));
        Self {
            log: fixture.log(),
            start_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            ledger: StandIn::new(&committee.file().ledger.url, committee.clone()).unwrap(),
            client: Client::new(committee, Options::default()).unwrap(),
            fixture,
            _dir: dir,
        }
    }

    fn transaction(&self, salt: u64) -> Transaction {
        self.fixture.transaction(salt, self.start_ms + 200_000)
    }

    fn next_time_ms(&self) -> u64 {
        self.start_ms + self.log.last.height.0
    }

    async fn append(&mut self, salts: &[u64]) {
        let transactions = salts.iter().map(|&salt| self.transaction(salt)).collect();
        let batch = self.log.append(self.next_time_ms(), transactions);
        self.ledger.post(vec![batch.to_bytes().into()]).await.unwrap();
    }

    /// Runs a recorder until the heads are `far_enough`, or the runner stops.
    async fn run(
        &self,
        disk: &Disk,
        crash_at: Option<Height>,
        far_enough: impl FnMut(&Heads) -> bool,
    ) -> Result<Heads, Error> {
        let runner = Runner::new(self.client.clone(), Finality::Certified);
        let (mut heads, disk) = (runner.heads(), disk.clone());
        let run = async {
            tokio::select! {
                biased;
                Err(error) = runner.run(Recorder { disk, uncommitted: vec![], crash_at }) => Err(error),
                Ok(heads) = heads.wait_for(far_enough) => Ok(*heads),
            }
        };
        timeout(DEADLINE, run).await.expect("the runner gets there")
    }

    async fn run_to_the_end(&self, disk: &Disk) -> Result<Heads, Error> {
        self.run(disk, None, |heads| heads.settled.height == self.log.last.height).await
    }
}

#[tokio::test]
async fn every_entry_takes_effect_once_wherever_the_application_crashes() {
    let (mut network, disk) = (Network::start(b"network1").await, Disk::default());
    for height in 1..=4 {
        network.append(&[2 * height - 2, 2 * height - 1]).await;
        let crashed = network.run(&disk, Some(Height(height)), |_| false).await;
        assert!(matches!(crashed, Err(Error::Application(_))));
        assert_eq!(crashed.unwrap_err().to_string(), "the application failed: a crash");
        let heads = network.run_to_the_end(&disk).await.unwrap();
        assert_eq!((heads.executed, heads.certified), (heads.settled, heads.settled));
    }
    let entry = |n| (Position::default().plus(n), *network.transaction(n.into()).id(), false);
    assert_eq!(disk.executed(), Vec::from_iter((0..8).map(entry)));
}

#[tokio::test]
async fn a_forced_entry_waits_for_the_gap_before_it_and_a_void_slot_is_skipped() {
    let (mut network, disk) = (Network::start(b"network1").await, Disk::default());
    let (twice, withdrawal) = (network.transaction(1), network.transaction(2));
    network.client.force(&twice).await.unwrap();
    let slot = network.client.force(&withdrawal).await.unwrap().position();
    let mut rounds = network.ledger.rounds(Round(1));
    let inboxes: Vec<_> = rounds.by_ref().take(slot.round.0 as usize).collect().await;

    // Both are final on the ledger, and yet the committee can still add to the segment before.
    network.append(&[0, 1]).await;
    network.run_to_the_end(&disk).await.unwrap();
    assert_eq!(disk.executed().len(), 2);

    for inbox in inboxes {
        let opens_with_twice = inbox.entries.transactions().first() == Some(&twice);
        let voids = Vec::from_iter(opens_with_twice.then_some(0));
        let log_time_ms = inbox.round.header.closed_ms.max(network.log.last.log_time_ms + 1);
        let batch = network.log.absorb(log_time_ms, &inbox, voids);
        network.ledger.post(vec![batch.to_bytes().into()]).await.unwrap();
    }
    network.run_to_the_end(&disk).await.unwrap();
    let earlier = (Position::default().plus(1), *twice.id(), false);
    assert_eq!(disk.executed()[1..], [earlier, (slot, *withdrawal.id(), true)]);
}

#[tokio::test]
async fn it_does_not_resume_on_another_chain_or_another_network() {
    let (mut ours, disk) = (Network::start(b"network1").await, Disk::default());
    ours.append(&[0]).await;
    ours.run_to_the_end(&disk).await.unwrap();

    let mut fork = Network::start(b"network1").await;
    fork.append(&[1]).await;
    fork.append(&[2]).await;
    assert!(matches!(fork.run_to_the_end(&disk).await, Err(Error::Diverged(Height(1)))));
    let other = Network::start(b"network2").await;
    assert!(matches!(other.run(&disk, None, |_| false).await, Err(Error::OtherNetwork(_))));
    assert_eq!(disk.executed().len(), 1);
}

#[tokio::test]
async fn a_settled_runner_shows_no_head_until_the_state_that_it_resumes_has_settled() {
    let (mut network, disk) = (Network::start(b"network1").await, Disk::default());
    let batch = network.log.append(network.next_time_ms(), vec![network.transaction(0)]);
    disk.0.lock().unwrap().1 = Some([batch.header().to_bytes(), vec![0; 20]].concat());
    let runner = Runner::new(network.client.clone(), Finality::Settled);
    let mut heads = runner.heads();
    let mut run = Box::pin(runner.run(Recorder { disk, uncommitted: vec![], crash_at: None }));
    assert!(futures::poll!(&mut run).is_pending());
    assert_eq!(heads.borrow().executed.height, Height(0));

    tokio::spawn(run);
    network.ledger.post(vec![batch.to_bytes().into()]).await.unwrap();
    let shown = heads.wait_for(|heads| heads.executed.height == Height(1));
    assert_eq!(timeout(DEADLINE, shown).await.unwrap().unwrap().settled.height, Height(1));
}

impl Network {
    /// Closes the first epoch, and gives the client the next one's committee file.
    async fn pin_the_next_epoch(&mut self) {
        let old = self.client.committee().file().clone();
        let next = self.fixture.successor(4..8, |file| {
            file.ledger = old.ledger.clone();
            file.members.iter_mut().for_each(|it| it.url.clone_from(&old.members[0].url));
        });
        let closing = self.log.close(self.next_time_ms(), &next);
        self.ledger.post(vec![closing.to_bytes().into()]).await.unwrap();
        self.client = Client::new(next.committee, Options::default()).unwrap();
    }
}

#[tokio::test]
async fn a_committee_file_that_is_later_than_the_state_is_named_as_the_fault() {
    let (mut network, disk) = (Network::start(b"network1").await, Disk::default());
    network.append(&[0]).await;
    network.run_to_the_end(&disk).await.unwrap();
    network.pin_the_next_epoch().await;
    for disk in [disk, Disk::default()] {
        let error = network.run_to_the_end(&disk).await.unwrap_err().to_string();
        assert!(error.contains("committee file of epoch 1"), "{error}");
    }
}

#[tokio::test]
#[should_panic(expected = "a new copy needs the first file")]
async fn known_issue_a_new_copy_of_an_application_needs_the_first_committee_file() {
    let mut network = Network::start(b"network1").await;
    network.append(&[0]).await;
    network.pin_the_next_epoch().await;
    network.run_to_the_end(&Disk::default()).await.expect("a new copy needs the first file");
}

#[test]
fn the_guide_shows_the_example_as_it_is() {
    let guide = include_str!("../../../docs/integrate/application.md");
    assert!(guide.contains(include_str!("../examples/counter.rs")));
}
