//! Open bugs of the gateway. `docs/known-issues.md` describes each.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use larkspur_api::{
    Code, Refusal,
    budget::Budget,
    token::{Claims, Issuer},
    uptime::Uptime,
    v1::{self, follow_request::From, lookup_request::By, member_client::MemberClient},
};
use larkspur_base::{Batches, Holders, WholeBatches, fetch::Run};
use larkspur_chain::{PartialBatch, Record};
use larkspur_proof::{Batch, Entries, Height, TransactionDraft, Via, fixtures::in_bundles};
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};

use crate::{
    read::Feed,
    rig::{Rig, Stream, soon, until},
};

/// A client at another address of the loopback interface.
async fn client_at(rig: &Rig, host: u8) -> MemberClient<Channel> {
    let endpoint = Endpoint::from_shared(format!("http://{}", rig.gateway.api_address())).unwrap();
    let endpoint = endpoint.local_address(Some([127, 0, 0, host].into()));
    MemberClient::new(endpoint.connect().await.unwrap())
}

/// Over HTTP, the same member says `pending` after 10 s.
#[tokio::test]
#[should_panic(expected = "the submission has no answer")]
async fn known_issue_a_member_that_is_cut_off_never_answers_what_it_has_taken() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(1), rig.stream().await);
    stream.send(&sent).await;
    rig.take(1).await;
    rig.refuse(Some(Code::Stalled));
    rig.fall_behind();
    let answered = timeout(Duration::from_secs(11), stream.read(1)).await;
    assert!(answered.is_ok(), "the submission has no answer");
}

/// No quorum answers this member, so the ordered one stays undecided for as long as the test runs.
#[tokio::test]
#[should_panic(expected = "the plain transaction is held back")]
async fn known_issue_a_plain_transaction_waits_for_an_ordered_one_that_follows_it() {
    let mut rig = Rig::with(4, |config| config.tuning.timeout_ms = 60_000);
    let in_an_hour = Uptime::now() + Duration::from_secs(3_600);
    rig.status.send_modify(|status| status.fresh_until = Some(in_an_hour));
    let [plain, unsent] = rig.transactions(2).try_into().unwrap();
    let (network, expiry_ms) = (rig.fixture.committee.network(), unsent.id().expiry_ms());
    let via = Via::After(*unsent.id());
    let ordered = TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"" };
    let mut stream = rig.stream().await;
    stream.send(&[plain.clone(), ordered.sign(&rig.fixture.sender)]).await;
    soon(rig.gateway.until_freshness_is_wanted()).await;
    let taken = timeout(Duration::from_secs(1), rig.take(1)).await;
    assert!(taken.expect("the plain transaction is held back") == [plain]);
}

/// Other members with fewer copies. They give the newest batch at once, and are slow with all the others.
struct SlowWithOldBatches {
    newest: Batch,
    slow_fetches: AtomicUsize,
}

impl Holders for SlowWithOldBatches {
    fn has_fewer_copies(&self, _: Height) -> bool {
        true
    }
}

impl Batches for SlowWithOldBatches {
    fn read(&self, from: Height, _: u32) -> Run {
        if from == self.newest.header().height {
            return stream::iter([Ok(self.newest.clone())]).boxed();
        }
        self.slow_fetches.fetch_add(1, SeqCst);
        stream::pending().boxed()
    }
}

#[tokio::test]
#[should_panic(expected = "the feed has ended with catching_up")]
async fn known_issue_a_strangers_look_ups_take_every_turn_from_a_live_feed() {
    let (mut rig, mut log) = (Rig::new(), Vec::new());
    for height in 1..=13 {
        let entries = in_bundles(Entries::new(rig.transactions(1), Vec::new()), &["1"]);
        let batch = rig.log.append_with(rig.log_time_ms + height, entries, |_| ());
        let bare = PartialBatch::bare(&rig.claim(batch.clone()));
        rig.unsynced = vec![Record::partial(&bare), Record::Certificate(batch.certified.clone())];
        rig.sync();
        log.push(batch);
    }
    let newest = log.pop().unwrap();
    let live = Some(From::Height(newest.header().height.0));
    let others = Arc::new(SlowWithOldBatches { newest, slow_fetches: AtomicUsize::new(0) });
    rig.restart(WholeBatches::new(rig.store.reader.clone(), others.clone()), Budget::adaptive());

    let stranger = client_at(&rig, 2).await;
    let look_up = async |batch: &Batch| {
        let by = Some(By::Position(batch.header().first.into()));
        _ = stranger.clone().lookup(v1::LookupRequest { by }).await;
    };
    // A busy machine may refuse some of them as overloaded.
    for _ in 0..5 {
        if others.slow_fetches.load(SeqCst) < 6 {
            join_all(log.iter().map(look_up)).await;
        }
    }
    let first = Feed::open(&rig, live, false).await.unwrap().next().await.map(drop);
    assert_ne!(first, Err(Code::CatchingUp), "the feed has ended with catching_up");
    assert_eq!(first, Ok(()));
}

/// An archive that has the first batch.
struct Archived(Batch);

impl Holders for Archived {}

impl Batches for Archived {
    fn read(&self, _: Height, _: u32) -> Run {
        stream::iter([Ok(self.0.clone())]).boxed()
    }
}

/// On Ethereum, the follower that the committee file names has no other source for such a batch.
#[tokio::test]
#[should_panic(expected = "the member gives out nothing from its archives")]
async fn known_issue_a_member_refuses_a_feed_of_pruned_batches_that_its_archive_has() {
    let mut rig = Rig::new();
    let first = rig.certify(&[]);
    (0..8).for_each(|_| rig.fill_a_file());
    let reader = rig.store.reader.clone();
    rig.restart(WholeBatches::new(reader.clone(), Arc::new(Archived(first))), Budget::default());
    reader.prune_unproved(*reader.heights().unwrap().end(), u64::MAX, u64::MAX);
    until(async || *reader.heights().unwrap().start() > Height(1)).await;
    let read = async { Feed::open(&rig, Some(From::Height(1)), false).await?.next().await };
    let read = read.await.map(drop);
    assert_ne!(read, Err(Code::Pruned), "the member gives out nothing from its archives");
    assert_eq!(read, Ok(()));
}

/// Whoever runs the first member has read the token, and uses it at the second.
#[tokio::test]
#[should_panic(expected = "the replayed token was accepted")]
async fn known_issue_a_token_that_one_member_has_seen_is_good_at_another() {
    let issuer = Issuer::from_seed(&[1; 32]);
    let [mut first, mut second] = [(); 2].map(|()| {
        Rig::with(4, |config| {
            config.clients.issuers = vec![issuer.public()];
            config.clients.anonymous_rate = Some(0);
        })
    });
    let claims = Claims::new("acme", Duration::from_secs(600));
    let token = issuer.issue(first.fixture.committee.network(), &claims);
    let is_accepted = async |rig: &mut Rig| {
        let mut stream = Stream::open_as(rig.client(), &rig.fixture, Some(&token)).await;
        stream.send(&rig.transactions(1)).await;
        tokio::select! {
            () = stream.read(1) => false,
            _ = rig.take(1) => true,
        }
    };
    assert!(is_accepted(&mut first).await);
    assert!(!is_accepted(&mut second).await, "the replayed token was accepted");
}

#[tokio::test]
#[should_panic(expected = "strangers have taken every feed")]
async fn known_issue_64_addresses_take_every_feed_from_a_client_with_a_token() {
    let issuer = Issuer::from_seed(&[1; 32]);
    let mut rig = Rig::with(4, |config| config.clients.issuers = vec![issuer.public()]);
    rig.certify(&[]);
    let (request, mut taken) = (|| v1::FollowRequest::of(None, false), Vec::new());
    for host in 2..66 {
        let mut stranger = client_at(&rig, host).await;
        taken.push((stranger.follow(request()).await, stranger));
    }
    let claims = Claims::new("acme", Duration::from_secs(600));
    let bearer = format!("Bearer {}", issuer.issue(rig.fixture.committee.network(), &claims));
    let mut call = tonic::Request::new(request());
    call.metadata_mut().insert("authorization", bearer.parse().unwrap());
    let opened = rig.client().follow(call).await.map(drop).map_err(|it| Refusal::from(it).code);
    assert_ne!(opened, Err(Code::Overloaded), "strangers have taken every feed");
    assert_eq!(opened, Ok(()));
}
