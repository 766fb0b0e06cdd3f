//! Witnesses (G22a), how long the ledger waits for them (G22b), and abandoned copies (G22c).

use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use larkspur_api::{Code, member_token, v1};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_ledger::{
    DiskError, ServiceError, StandIn,
    witness::{Challenge, Memory, Witness},
};
use larkspur_proof::{codec::Codec, fixtures::Fixture, *};
use larkspur_store::Store;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};
use tonic::{Request, Response};

use crate::{
    catch_up::assert_stays_catching_up,
    snapshot::Snapshot,
    support::{Proven::*, *},
};

/// Longer than the shortest wait after a start, which is half of these tests' rounds.
const A_WHILE: Duration = Duration::from_millis(500);

pub fn seen(round: &FinalRound) -> v1::WitnessRequest {
    let final_round = round.to_bytes().into();
    let seen = v1::Signed { final_round, complete: true, ..Default::default() };
    v1::WitnessRequest { seen: Some(seen), ..Default::default() }
}

pub async fn call(
    ledger: &TestLedger,
    member: u8,
    request: v1::WitnessRequest,
) -> Result<v1::WitnessResponse, Code> {
    call_at(ledger, member, now_ms(), request).await
}

/// As a member whose clock says `time_ms`.
async fn call_at(
    ledger: &TestLedger,
    member: u8,
    time_ms: u64,
    request: v1::WitnessRequest,
) -> Result<v1::WitnessResponse, Code> {
    let request = signed(ledger, member, with_token(ledger, member, time_ms, request)).await;
    Ok(ledger.client().witness(request).await.map_err(code)?.into_inner())
}

async fn signed(
    ledger: &TestLedger,
    member: u8,
    mut request: Request<v1::WitnessRequest>,
) -> Request<v1::WitnessRequest> {
    let first = with_token(ledger, member, now_ms(), Default::default());
    let challenge = Challenge::of(&ledger.client().witness(first).await.unwrap_err()).unwrap();
    let key = SecretKey::from_seed(&Fixture::seed(member));
    challenge.sign(&mut request, &ledger.fixture.committee, &key);
    request
}

/// A ledger with one round, that has just started and would wait this long for witnesses.
async fn restarted(signing_delay: Duration) -> (TestLedger, FinalRound) {
    let mut ledger = TestLedger::new();
    let round = ledger.close().await.round;
    (ledger.round_length, ledger.signing_delay) = (A_WHILE / 2, signing_delay);
    ledger.restart();
    (ledger, round)
}

async fn signs_within(ledger: &TestLedger, time: Duration) -> bool {
    let [forced] = ledger.transactions();
    timeout(time, ledger.force(&forced)).await.map(Result::unwrap).is_ok()
}

pub async fn assert_stops(ledger: &mut TestLedger) {
    assert!(matches!(ledger.failure().await, ServiceError::Disk(DiskError::OutOfDate(..))));
}

#[tokio::test]
async fn a_start_waits_for_a_quorum_of_members_that_have_kept_a_round() {
    let (ledger, round) = restarted(BY_HAND).await;
    // Member 0 has lost its disk, and then repeats what it was told. Member 1 calls three times.
    call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap();
    for member in [0, 1, 1, 1, 2] {
        call(&ledger, member, seen(&round)).await.unwrap();
        ledger.client().witness(seen(&round)).await.unwrap();
    }
    assert!(!signs_within(&ledger, A_WHILE).await);
    call(&ledger, 3, seen(&round)).await.unwrap();
    assert!(signs_within(&ledger, Duration::from_secs(45)).await);
}

/// Runs a member's witness on the directory `dir`, until it has kept one answer of the ledger.
async fn witness_once(ledger: &TestLedger, member: u8, dir: &Path) {
    witness_once_through(ledger, ledger.base(), member, dir).await;
}

async fn witness_once_through(ledger: &TestLedger, base: StandIn, member: u8, dir: &Path) {
    let (log_dir, committee) = (tempfile::tempdir().unwrap(), ledger.fixture.committee.clone());
    let store = Store::open(log_dir.path(), committee, Default::default()).unwrap();
    let key = SecretKey::from_seed(&Fixture::seed(member));
    let witness = Witness {
        ledger: base.remembering(dir).authenticated(MemberId(member), key),
        log: store.reader.clone(),
        peers: Vec::new(),
        pause: A_WHILE,
        finding: Default::default(),
        posted: Default::default(),
    };
    let mut finding = witness.finding.subscribe();
    tokio::select! {
        never = witness.run() => match never {},
        _ = finding.wait_for(|it| it.is_reached) => {}
    }
}

/// Restarts the ledger, and says whether three members, each with a copy of `dir`, end its wait.
async fn is_vouched_for(ledger: &mut TestLedger, dir: &Path, within: Duration) -> bool {
    (ledger.round_length, ledger.signing_delay) = (A_WHILE / 2, BY_HAND);
    ledger.restart();
    for member in 0..3 {
        let own = tempfile::tempdir().unwrap();
        _ = fs::copy(dir.join("ledger-seen"), own.path().join("ledger-seen"));
        witness_once(ledger, member, own.path()).await;
    }
    signs_within(ledger, within).await
}

#[tokio::test]
async fn a_member_with_a_new_disk_vouches_only_once_a_ledger_whose_wait_is_over_has_told_it() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    // A round from a peer, or from a block.
    ledger.base().remembering(dir.path()).memory().keep_round(ledger.close().await.round).unwrap();
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await, "with a borrowed round");
    witness_once(&ledger, 3, dir.path()).await;
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await, "told by what may be a copy");

    (ledger.round_length, ledger.signing_delay) = (BY_HAND, Duration::ZERO);
    ledger.restart();
    witness_once(&ledger, 3, dir.path()).await;
    assert!(is_vouched_for(&mut ledger, dir.path(), Duration::from_secs(45)).await);
}

#[tokio::test]
async fn a_directory_without_a_round_is_vouched_for_by_new_members_and_not_by_wiped_ones() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await);
    Memory::create(dir.path(), &ledger.fixture.committee);
    assert!(is_vouched_for(&mut ledger, dir.path(), Duration::from_secs(45)).await);
}

#[tokio::test]
async fn a_member_whose_newer_slot_is_damaged_does_not_vouch_with_the_older() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    Memory::create(dir.path(), &ledger.fixture.committee);
    ledger.close().await;
    witness_once(&ledger, 3, dir.path()).await;
    let mut bytes = fs::read(dir.path().join("ledger-seen")).unwrap();
    bytes[4096 + 20] ^= 1;
    fs::write(dir.path().join("ledger-seen"), bytes).unwrap();
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await);
}

#[tokio::test]
async fn a_member_whose_newer_slot_is_cut_off_does_not_vouch_with_the_older() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    Memory::create(dir.path(), &ledger.fixture.committee);
    ledger.close().await;
    witness_once(&ledger, 3, dir.path()).await;
    let file = dir.path().join("ledger-seen");
    fs::write(&file, &fs::read(&file).unwrap()[..4096]).unwrap();
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await);
}

#[tokio::test]
async fn a_member_that_once_could_not_read_its_file_does_not_vouch_with_a_stale_slot() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    Memory::create(dir.path(), &ledger.fixture.committee);
    for _ in 0..2 {
        ledger.close().await;
        witness_once(&ledger, 3, dir.path()).await;
    }
    let (file, away) = (dir.path().join("ledger-seen"), dir.path().join("away"));
    // A directory cannot be read as a file.
    fs::rename(&file, &away).and_then(|()| fs::create_dir(&file)).unwrap();
    let memory = ledger.base().remembering(dir.path()).memory().clone();
    fs::remove_dir(&file).and_then(|()| fs::rename(&away, &file)).unwrap();
    memory.keep_round(ledger.close().await.round).unwrap();
    assert!(!is_vouched_for(&mut ledger, dir.path(), A_WHILE).await);
}

/// While the member runs, a directory is in the way of its file. It can remove the file's name only
/// if that is a link.
#[tokio::test]
async fn a_member_that_could_not_save_what_it_has_shown_does_not_vouch_after_a_restart() {
    for is_removable in [true, false] {
        let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
        Memory::create(dir.path(), &ledger.fixture.committee);
        let [mut file, linked, away] = ["ledger-seen", "b", "c"].map(|it| dir.path().join(it));
        if is_removable {
            fs::rename(&file, &linked).unwrap();
            std::os::unix::fs::symlink(&linked, &file).unwrap();
            file = linked;
        }
        let memory = ledger.base().remembering(dir.path()).memory().clone();
        fs::rename(&file, &away).and_then(|()| fs::create_dir(&file)).unwrap();
        let is_kept = memory.keep_round(ledger.close().await.round).is_ok();
        fs::remove_dir(&file).and_then(|()| fs::rename(&away, &file)).unwrap();

        assert_eq!((is_kept, memory.round().is_some()), (is_removable, is_removable));
        assert!(!is_kept || !is_vouched_for(&mut ledger, dir.path(), A_WHILE).await);
    }
}

#[tokio::test]
async fn a_ledger_that_has_restarted_tells_of_a_receipt_from_before() {
    let mut ledger = TestLedger::new();
    let [forced] = ledger.transactions();
    ledger.force(&forced).await.unwrap();
    ledger.restart();
    let told = call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap().newest.unwrap();
    assert_eq!(ForcedReceipt::from_bytes(told.receipt).map(|it| it.id).ok(), Some(*forced.id()));
}

#[tokio::test]
async fn a_certified_header_of_an_unknown_round_prolongs_the_wait_and_stops_nothing() {
    let (began, longest) = (Instant::now(), 4 * A_WHILE);
    let (ledger, round) = restarted(longest).await;
    let mut log = ledger.fixture.log();
    log.absorb(1, &ledger.inbox(Round(1)).await, Vec::new());
    let unknown = log.round(Round(2), 2, round.header.digest(), Vec::new());
    let header = log.absorb(2, &unknown, Vec::new());
    for member in 0..4 {
        let certified_header = header.certified.to_bytes().into();
        call(&ledger, member, v1::WitnessRequest { certified_header, ..seen(&round) })
            .await
            .unwrap();
    }
    assert!(signs_within(&ledger, Duration::from_secs(45)).await);
    assert!(began.elapsed() >= longest);
}

#[tokio::test]
async fn what_the_directory_has_is_looked_up_without_waiting_for_witnesses() {
    let mut ledger = TestLedger::new();
    let [forced] = ledger.transactions();
    ledger.force(&forced).await.unwrap();
    ledger.close().await;
    ledger.signing_delay = BY_HAND;
    ledger.restart();
    let found = timeout(Duration::from_secs(45), ledger.inclusion(&forced)).await;
    assert_eq!(found, Ok(Ok(SettledAhead(at(1, 0)))));
}

#[tokio::test]
async fn a_start_denies_nothing_before_witnesses_have_spoken() {
    let (ledger, round) = restarted(BY_HAND).await;
    let [unknown] = ledger.transactions();
    let absence = v1::AbsenceRequest { transaction: unknown.bytes().clone() };
    let read = v1::ReadRequest { from_height: 1, count: 1 };
    let mut answers = FuturesUnordered::from_iter([
        async { drop(ledger.client().status(v1::LedgerStatusRequest {}).await) }.boxed_local(),
        async { drop(ledger.client().prove_absence(absence).await) }.boxed_local(),
        async { _ = ledger.post(&[]).await }.boxed_local(),
        async { drop(ledger.client().read(read).await) }.boxed_local(),
        async { drop(http(ledger.address(), "GET /v1/status", "").await) }.boxed_local(),
        async { drop(http(ledger.address(), "GET /v1/rounds/2", "").await) }.boxed_local(),
    ]);
    assert!(timeout(A_WHILE, answers.next()).await.is_err(), "an answer came too soon");
    for member in 0..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    assert_eq!(timeout(Duration::from_secs(45), answers.count()).await, Ok(6));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_receipt_waits_for_a_member_that_is_present_and_then_stops_an_old_copy() {
    let mut ledger = TestLedger::new();
    let (old, [first, second]) = (Snapshot::of(&ledger), ledger.transactions());
    // This member never says that it has the receipt, and holds it back for half a second only.
    let began = Instant::now();
    call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap();
    assert_eq!(ledger.force(&first).await, Ok(Receipt(at(1, 0))));
    assert!(began.elapsed() >= A_WHILE);

    ledger.force(&second).await.unwrap();
    let seen = call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap().newest;
    let receipt = ForcedReceipt::from_bytes(seen.clone().unwrap().receipt).unwrap();
    assert_eq!((receipt.id, receipt.position), (*second.id(), at(1, 1)));
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    let answer = call(&ledger, 0, v1::WitnessRequest { seen, ..Default::default() }).await;
    assert_eq!(answer.unwrap().newest, None);
    assert_stays_catching_up(&mut ledger).await;
}

/// Runs a copy of the directory as it is now, and gives the first receipt and three rounds of it.
async fn signed_by_a_copy(ledger: &mut TestLedger) -> Vec<v1::WitnessRequest> {
    let (now, [forced]) = (Snapshot::of(ledger), ledger.transactions());
    ledger.force(&forced).await.unwrap();
    let receipt = call(ledger, 0, v1::WitnessRequest::default()).await.unwrap().newest;
    let mut signed = vec![v1::WitnessRequest { seen: receipt, ..Default::default() }];
    for _ in 0..3 {
        signed.push(seen(&ledger.close().await.round));
    }
    now.put_back(ledger);
    ledger.start().unwrap();
    signed
}

#[tokio::test]
async fn what_a_copy_signed_stops_no_directory_whose_rounds_the_committee_has_absorbed() {
    let mut ledger = TestLedger::new();
    let (signed, mut log) = (signed_by_a_copy(&mut ledger).await, ledger.fixture.log());
    ledger.post(&[&log.append(1, Vec::new())]).await.unwrap();
    let inbox = ledger.close().await;
    ledger.post(&[&log.absorb(2, &inbox, Vec::new())]).await.unwrap();
    for request in signed {
        let answer = call(&ledger, 0, request).await.unwrap();
        assert!(answer.disowned);
        let newest = answer.newest.map(|it| v1::Signed { start_number: Default::default(), ..it });
        assert_eq!(newest, seen(&inbox.round).seen);
    }

    // What may follow the absorbed round still stops it.
    let later = signed_by_a_copy(&mut ledger).await.pop().unwrap();
    assert_eq!(call(&ledger, 0, later).await.unwrap().newest, None);
    assert_stays_catching_up(&mut ledger).await;
}

#[tokio::test]
async fn an_operator_can_disown_the_rounds_of_a_copy_and_no_later_ones() {
    let mut ledger = TestLedger::new();
    let mut signed = signed_by_a_copy(&mut ledger).await;
    ledger.disowned_through = Round(2);
    ledger.restart();
    let third_round = signed.pop().unwrap();
    for request in signed {
        assert!(call(&ledger, 0, request).await.unwrap().disowned);
    }
    assert_eq!(call(&ledger, 0, third_round).await.unwrap().newest, None);
    assert_stays_catching_up(&mut ledger).await;
}

#[tokio::test]
async fn a_torn_write_costs_a_witness_only_the_round_that_it_was_saving() {
    let (ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let memory_in = |dir: &Path| ledger.base().remembering(dir).memory().clone();
    let (file, mut before) = (dir.path().join("ledger-seen"), None);
    for _ in 0..3 {
        let (round, old) = (ledger.close().await.round, fs::read(&file).unwrap_or_default());
        memory_in(dir.path()).keep_round(round.clone()).unwrap();
        let new = fs::read(&file).unwrap();
        let mut torn = new.clone();
        torn[(0..).find(|&at| old.get(at) != new.get(at)).unwrap() + 20] ^= 1;
        fs::write(&file, torn).unwrap();
        assert_eq!(memory_in(dir.path()).round(), before);
        fs::write(&file, new).unwrap();
        before = Some(round);
        assert_eq!(memory_in(dir.path()).round(), before);
    }
}

/// No design can pass this while forcing needs no member: see "What no design can know" in the
/// specification.
#[tokio::test]
#[should_panic(expected = "one slot has two receipts")]
async fn known_issue_old_copies_of_both_directories_sign_again_if_no_witness_speaks() {
    let mut ledger = TestLedger::new();
    let (old, [first, second]) = (Snapshot::of(&ledger), ledger.transactions());
    let given = ledger.force(&first).await.unwrap();
    old.put_back(&mut ledger);
    ledger.signing_delay = A_WHILE;
    ledger.start().unwrap();
    assert_ne!(ledger.force(&second).await, Ok(given), "one slot has two receipts");
}

#[tokio::test]
async fn a_witness_learns_the_last_posted_header_and_mismatches_if_its_log_has_a_rival() {
    let mut ledger = TestLedger::new();
    let [posted, rival] = [1, 2].map(|time_ms| ledger.fixture.log().append(time_ms, Vec::new()));
    ledger.post(&[&posted]).await.unwrap();
    for own in [&posted, &rival] {
        let dir = tempfile::tempdir().unwrap();
        let committee = ledger.fixture.committee.clone();
        let mut store = Store::open(dir.path(), committee, Default::default()).unwrap();
        let batch = Record::Batch(UncertifiedBatch::of(own), Source::Inline);
        let records = vec![batch, Record::Certificate(own.certified.clone())];
        store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
        let witness = Witness {
            ledger: ledger.base(),
            log: store.reader.clone(),
            peers: Vec::new(),
            pause: A_WHILE,
            finding: Default::default(),
            posted: Default::default(),
        };
        let (mut finding, shown) = (witness.finding.subscribe(), witness.posted.subscribe());
        let finding = tokio::select! {
            never = witness.run() => match never {},
            finding = finding.wait_for(|it| it.is_reached) => *finding.unwrap(),
        };
        assert_eq!(shown.borrow().header.as_ref(), Some(&*posted.certified));
        assert_eq!(finding.is_mismatched, own.header() != posted.header());
        ledger.restart();
    }
}

/// Joining (R5) relies on it, and the headers alone would convince no member.
#[tokio::test]
async fn a_ledger_that_has_lost_its_batches_still_shows_the_last_posted_certificate() {
    let mut ledger = TestLedger::new();
    let mut log = ledger.fixture.log();
    let batches = [1, 2].map(|time_ms| log.append(time_ms, Vec::new()));
    for batch in &batches {
        ledger.post(&[batch]).await.unwrap();
    }
    ledger.stop();
    for dir in DIRS {
        fs::remove_dir_all(ledger.file(&format!("{dir}/batches"))).unwrap();
        fs::create_dir(ledger.file(&format!("{dir}/batches"))).unwrap();
    }
    let first_copy = ledger.file(&format!("{}/last-certificate", DIRS[0]));
    let mut bytes = fs::read(&first_copy).unwrap_or_default();
    bytes.iter_mut().rev().take(1).for_each(|it| *it ^= 1);
    fs::write(first_copy, bytes).unwrap();
    ledger.start().unwrap();
    let answer = call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap();
    assert_eq!(answer.posted_header, batches[1].certified.to_bytes(), "it shows no certificate");
}

#[tokio::test]
async fn a_long_posted_certificate_is_left_out_only_for_a_witness_that_has_it() {
    let ledger = TestLedger::with(Fixture::new(4).with_ml_dsa(), Duration::from_secs(3_600));
    let batch = ledger.fixture.log().append(1, Vec::new());
    ledger.post(&[&batch]).await.unwrap();
    let short = batch.certified.without_long_certificate().to_bytes();
    for (known, expected) in
        [(batch.header().digest(), short), (batch.header().parent, batch.certified.to_bytes())]
    {
        let request =
            v1::WitnessRequest { known_posted: known.to_bytes().into(), ..Default::default() };
        assert_eq!(call(&ledger, 0, request).await.unwrap().posted_header, expected);
    }
}

/// A peer that answers nothing but its newest round.
struct Peer(FinalRound);

#[tonic::async_trait]
impl v1::member_server::Member for Peer {
    type SubmitStream = futures::stream::Empty<tonic::Result<v1::SubmitResponse>>;
    type FollowStream = futures::stream::Empty<tonic::Result<v1::FollowResponse>>;

    async fn submit(
        &self,
        _: Request<tonic::Streaming<v1::SubmitRequest>>,
    ) -> tonic::Result<Response<Self::SubmitStream>> {
        Err(Code::Stalled.into())
    }

    async fn lookup(
        &self,
        _: Request<v1::LookupRequest>,
    ) -> tonic::Result<Response<v1::LookupResponse>> {
        Err(Code::Stalled.into())
    }

    async fn follow(
        &self,
        _: Request<v1::FollowRequest>,
    ) -> tonic::Result<Response<Self::FollowStream>> {
        Err(Code::Stalled.into())
    }

    async fn status(
        &self,
        _: Request<v1::StatusRequest>,
    ) -> tonic::Result<Response<v1::MemberStatus>> {
        let final_round = self.0.to_bytes().into();
        Ok(Response::new(v1::MemberStatus { final_round, ..Default::default() }))
    }
}

/// The log has absorbed round 1, and the ledger is down. The first peer lies, with a round of an abandoned copy.
#[tokio::test]
async fn a_witness_takes_a_round_far_ahead_of_its_log_from_f_plus_one_peers() {
    let (mut ledger, dir) = (TestLedger::new(), tempfile::tempdir().unwrap());
    let absorbed = ledger.close().await.round.header;
    ledger.close().await;
    let newest = ledger.close().await.round;
    let abandoned = RoundHeader { round: Round(9), ..newest.header.clone() };
    let (abandoned, base) = (abandoned.sign(&ledger.fixture.ledger), ledger.base());
    ledger.stop();

    let own = ledger.fixture.log().append_with(
        absorbed.closed_ms,
        Entries::new(Vec::new(), Vec::new()),
        |header| {
            (header.first, header.inbox) = (at(1, 0), absorbed.digest());
        },
    );
    let committee = ledger.fixture.committee.clone();
    let mut store = Store::open(dir.path(), committee, Default::default()).unwrap();
    let batch = Record::Batch(UncertifiedBatch::of(&own), Source::Inline);
    let records = vec![batch, Record::Certificate(own.certified.clone())];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    let mut peers = Vec::new();
    for round in [&abandoned, &newest, &newest] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        peers.push(format!("http://{}", listener.local_addr().unwrap()));
        let service = v1::member_server::MemberServer::new(Peer(round.clone()));
        let router = tonic::service::Routes::new(service).into_axum_router();
        let never = std::future::pending();
        tokio::spawn(larkspur_api::server::serve(listener, router, Default::default(), never));
    }
    let (memory, log) = (base.memory().clone(), store.reader.clone());
    let (finding, posted) = Default::default();
    let witness = Witness { ledger: base, log, peers, pause: A_WHILE, finding, posted };
    let kept = tokio::select! {
        never = witness.run() => match never {},
        kept = timeout(Duration::from_secs(30), memory.round_other_than(None)) => kept,
    };
    assert_eq!(kept.expect("it has no round"), Some(newest));
}

/// Damage stands in for the cost of a second read, which would now fail.
#[tokio::test]
async fn a_witness_that_is_rounds_behind_does_not_read_again_a_round_that_it_was_sent() {
    let ledger = TestLedger::new();
    let large = ledger.draft(&[0; 64 << 10]).sign(&ledger.fixture.sender);
    ledger.force(&large).await.unwrap();
    for _ in 0..3 {
        ledger.close().await;
    }
    let base = ledger.base();
    let inbox = futures::StreamExt::next(&mut base.rounds(Round(1))).await.unwrap();
    crate::restart::edit_both(&ledger, "forced", |bytes| bytes[32 << 10] ^= 1);

    let (dir, own) =
        (tempfile::tempdir().unwrap(), ledger.fixture.log().absorb(now_ms(), &inbox, vec![]));
    let committee = ledger.fixture.committee.clone();
    let mut store = Store::open(dir.path(), committee, Default::default()).unwrap();
    let batch = Record::Batch(UncertifiedBatch::of(&own), Source::Inline);
    let records = vec![batch, Record::Certificate(own.certified.clone())];
    store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
    let witness = Witness {
        ledger: base,
        log: store.reader.clone(),
        peers: Vec::new(),
        pause: A_WHILE,
        finding: Default::default(),
        posted: Default::default(),
    };
    let mut finding = witness.finding.subscribe();
    let matches = finding.wait_for(|it| it.is_reached && !it.is_mismatched);
    tokio::select! {
        never = witness.run() => match never {},
        found = timeout(Duration::from_secs(30), matches) => assert!(found.is_ok()),
    }
}

#[tokio::test]
async fn old_copies_of_both_directories_catch_up() {
    let mut ledger = TestLedger::new();
    let (old, round) = (Snapshot::of(&ledger), ledger.close().await.round);
    old.put_back(&mut ledger);
    ledger.start().unwrap();
    if call(&ledger, 0, seen(&round)).await.is_err() {
        assert_stops(&mut ledger).await;
        panic!("it has stopped, and not caught up");
    }
    for member in 1..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    assert_eq!(ledger.inbox(Round(1)).await.round, round);
    assert_eq!(ledger.close().await.round.header.parent, round.header.digest());
}

/// Its call may have been held for the whole wait, as after a start with a record beyond the commit point.
#[tokio::test]
async fn the_first_receipt_waits_for_a_member_that_called_early_in_a_long_wait() {
    let (mut ledger, longest) = (TestLedger::new(), 6 * A_WHILE);
    let [forced] = ledger.transactions();
    ledger.stop();
    let began = Instant::now();
    ledger.signing_delay = longest;
    ledger.start().unwrap();
    call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap();
    ledger.force(&forced).await.unwrap();
    assert!(began.elapsed() >= longest + A_WHILE);
}

/// It could not call while the ledger was paused, or waited for its disk.
#[tokio::test]
async fn a_receipt_waits_for_a_member_that_has_not_called_for_seconds_and_has_missed_none() {
    let ledger = TestLedger::new();
    let [forced] = ledger.transactions();
    call(&ledger, 0, v1::WitnessRequest::default()).await.unwrap();
    tokio::time::sleep(5 * A_WHILE).await;
    let began = Instant::now();
    ledger.force(&forced).await.unwrap();
    assert!(began.elapsed() >= A_WHILE);
}

/// Each case has the members that call, each with how many minutes its token is behind. The last
/// call ends the wait.
#[tokio::test]
async fn at_a_start_only_a_quorum_of_members_tells_the_ledger_that_its_clock_is_ahead() {
    let cases: [(&[(u8, u64)], _); 4] = [
        (&[(3, 0), (0, 20), (1, 20), (2, 20), (0, 4), (1, 4)], Ok(Receipt(at(1, 0)))),
        (&[(0, 4), (1, 4), (1, 4), (2, 0)], Err(Code::Expired)),
        // Tokens that were delayed, and tokens that a stranger replays.
        (&[(0, 20), (1, 20), (2, 20), (0, 4), (1, 4), (2, 0)], Err(Code::Expired)),
        (&[(0, 0), (0, 20), (1, 4), (2, 4)], Err(Code::Expired)),
    ];
    for (tokens, forced) in cases {
        let mut ledger = TestLedger::new();
        ledger.signing_delay = BY_HAND;
        ledger.restart();
        for &(member, minutes) in tokens {
            let seen = Some(v1::Signed { complete: true, ..Default::default() });
            let request = v1::WitnessRequest { seen, ..Default::default() };
            call_at(&ledger, member, now_ms() - minutes * 60_000, request).await.unwrap();
        }
        assert_eq!(ledger.force(&ledger.fixture.transaction(0, now_ms() - 60_000)).await, forced);
    }
}

#[tokio::test]
async fn a_ledger_whose_clock_is_ahead_of_a_quorums_does_not_say_expired_early() {
    let ledger = TestLedger::new();
    for member in 0..3 {
        call_at(&ledger, member, now_ms() - 240_000, Default::default()).await.unwrap();
    }
    for (age_ms, code) in [(1, Code::ClockAhead), (241_000, Code::Expired)] {
        assert_eq!(
            ledger.force(&ledger.fixture.transaction(0, now_ms() - 50_000 - age_ms)).await,
            Err(code)
        );
    }
}

/// Its last round closed an hour before its start, by its clock.
#[tokio::test]
async fn a_ledger_whose_clock_nobody_has_confirmed_does_not_say_expired() {
    let mut ledger = TestLedger::new();
    let mut state = larkspur_ledger::LedgerState::new(ledger.fixture.committee.clone());
    let round = state.close(now_ms() - 3_600_000, &ledger.fixture.ledger).round;
    for member in 0..3 {
        call(&ledger, member, seen(&round)).await.unwrap();
    }
    eventually("it catches up", async || ledger.metric("catching_up").await == 0).await;
    ledger.round_length = Duration::from_secs(60);
    ledger.restart();
    for (age_ms, code) in [(60_000, Code::Stalled), (7_200_000, Code::Expired)] {
        assert_eq!(
            ledger.force(&ledger.fixture.transaction(0, now_ms() - age_ms)).await,
            Err(code)
        );
    }
}

/// Passes connections on to the ledger, and records what callers send on each.
async fn eavesdrop(ledger: &TestLedger) -> (StandIn, Arc<Mutex<Vec<Vec<u8>>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (to, all) = (ledger.address(), Arc::<Mutex<Vec<Vec<u8>>>>::default());
    let recordings = all.clone();
    tokio::spawn(async move {
        for number in 0.. {
            let (mut caller, mut answers) = listener.accept().await.unwrap().0.into_split();
            let (mut answering, mut called) = TcpStream::connect(to).await.unwrap().into_split();
            let (all, mut bytes) = (all.clone(), [0; 4096]);
            all.lock().unwrap().push(Vec::new());
            tokio::spawn(async move { tokio::io::copy(&mut answering, &mut answers).await });
            tokio::spawn(async move {
                while let Ok(len @ 1..) = caller.read(&mut bytes).await {
                    all.lock().unwrap()[number].extend(&bytes[..len]);
                    _ = called.write_all(&bytes[..len]).await;
                }
            });
        }
    });
    (StandIn::new(&url, ledger.fixture.committee.clone()).unwrap(), recordings)
}

/// The members are down. If the replay counted, an old copy would sign before they could be back.
#[tokio::test]
async fn a_stranger_who_replays_members_calls_does_not_end_the_wait_after_a_start() {
    let mut ledger = TestLedger::new();
    let (base, recordings) = eavesdrop(&ledger).await;
    for member in 0..3 {
        let dir = tempfile::tempdir().unwrap();
        Memory::create(dir.path(), &ledger.fixture.committee);
        witness_once_through(&ledger, base.clone(), member, dir.path()).await;
    }
    (ledger.round_length, ledger.signing_delay) = (A_WHILE / 2, BY_HAND);
    ledger.restart();
    let mut replay = TcpStream::connect(ledger.address()).await.unwrap();
    let recorded = recordings.lock().unwrap()[0].clone();
    replay.write_all(&recorded).await.unwrap();
    assert!(!signs_within(&ledger, 2 * A_WHILE).await);
}

/// Wiped members call, and a stranger changes what they say on the way.
#[tokio::test]
async fn a_members_signature_vouches_for_no_other_request() {
    let (ledger, round) = restarted(BY_HAND).await;
    for member in 0..3 {
        let own = with_token(&ledger, member, now_ms(), Default::default());
        let changed = signed(&ledger, member, own).await.map(|_| seen(&round));
        assert_eq!(
            ledger.client().witness(changed).await.err().map(code),
            Some(Code::TokenExpired)
        );
    }
    assert!(!signs_within(&ledger, A_WHILE).await);
}

/// A token needs no answer from the ledger, so it may have been made at any time.
#[tokio::test]
async fn members_old_tokens_alone_do_not_put_the_clock_in_doubt() {
    let mut ledger = TestLedger::new();
    ledger.signing_delay = 4 * A_WHILE;
    ledger.restart();
    for member in 0..3 {
        let request = with_token(&ledger, member, now_ms() - 20 * 60_000, Default::default());
        _ = ledger.client().witness(request).await;
    }
    let expired = ledger.fixture.transaction(0, now_ms() - 19 * 60_000);
    assert_eq!(ledger.force(&expired).await, Err(Code::Expired));
}

fn with_token(
    ledger: &TestLedger,
    member: u8,
    time_ms: u64,
    request: v1::WitnessRequest,
) -> Request<v1::WitnessRequest> {
    let key = SecretKey::from_seed(&Fixture::seed(member));
    let token = member_token::sign_at(&ledger.fixture.committee, MemberId(member), &key, time_ms);
    let mut request = Request::new(request);
    request.metadata_mut().insert("authorization", token.parse().unwrap());
    request
}
