//! Clients that send too much, forge, read nothing, or only sit there, beside one that is honest.
//!
//! Each test prints what it measured. `--nocapture` shows it.

use std::{
    collections::VecDeque,
    convert::Infallible,
    fs,
    net::SocketAddr,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all};
use larkspur_api::{Code, Refusal, Retry, v1};
use larkspur_client::{Outcome, Route};
use larkspur_harness::{cluster::Options, faults::Action};
use larkspur_proof::{MemberId, NetworkId, SecretKey, Transaction, TransactionDraft, codec::Codec};
use rustix::{
    process::{Pid, Signal, kill_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use tokio::{
    net::{TcpSocket, TcpStream},
    task::spawn_blocking,
    time::sleep,
};

use crate::{
    flood::Flood,
    settlement::fill_files,
    stage::{BINARY, Stage, committee_of, until},
};

const TARGET: MemberId = MemberId(0);
/// Far above what a member's bounded queues come to here, and far below what is thrown at it.
const MAX_RSS_MIB: u64 = 1_024;
/// A heavy client must have this many transactions confirmed.
const SERVED: u64 = 100_000;
/// How many it has to offer.
const POOL: usize = 300_000;
/// How long a member that is being slowed down runs between its pauses.
const RUNNING: Duration = Duration::from_millis(25);
/// Well within the time after which a client takes its connection for dead.
const LONGEST_PAUSE: Duration = Duration::from_millis(1_500);

/// This many new transactions, signed side by side.
async fn pool(stage: &Stage, count: usize) -> Vec<Transaction> {
    const PART: usize = 10_000;
    let sign = |_| {
        let till = stage.till.clone();
        spawn_blocking(move || till.sign(PART, 8))
    };
    join_all((0..count / PART).map(sign)).await.into_iter().flat_map(Result::unwrap).collect()
}

/// A light client pays through `member` alone, one at a time, at least ten times and until `done`.
/// It is never told `overloaded`: only a member that is starved into a stall may put it off.
async fn serve_a_light_client(
    stage: &Stage,
    member: MemberId,
    when: &str,
    done: impl Fn() -> bool,
) {
    let mut waits_ms = Vec::new();
    until("a light client is served", async || {
        let (transaction, began) = (stage.till.sign(1, 100), Instant::now());
        match stage.till.submit(&transaction, Route::Pinned(member)).await.remove(0) {
            Outcome::Confirmed(_) => waits_ms.push(began.elapsed().as_millis()),
            Outcome::Refused(it) if matches!(it.code, Code::Stalled | Code::CatchingUp) => {}
            other => panic!("{other:?}"),
        }
        waits_ms.len() >= 10 && done()
    })
    .await;
    eprintln!("{when}, a light client waits these milliseconds: {waits_ms:?}");
}

/// Nothing is left in flight, memory stayed bounded, and every promise is kept.
async fn see_it_recover(mut stage: Stage) {
    for member in stage.everyone().iter() {
        stage.status_once(member, "holds nothing", |status| status.in_flight == 0).await;
    }
    serve_a_light_client(&stage, TARGET, "afterwards", || true).await;
    let rss_mib = stage.cluster.usage().iter().map(|it| it.max_rss_kib >> 10).max().unwrap();
    eprintln!("the largest member used {rss_mib} MiB");
    assert!(rss_mib < MAX_RSS_MIB);
    stage.finish().await;
}

/// Puts all the members on one core, so that one client can offer many times what they can do.
fn confine(stage: &Stage) {
    let (allowed, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap());
    for member in stage.everyone().iter() {
        let threads = fs::read_dir(format!("/proc/{}/task", stage.pid(member).as_raw_nonzero()));
        for thread in threads.unwrap().flatten() {
            let thread = Pid::from_raw(thread.file_name().to_str().unwrap().parse().unwrap());
            // A thread of a pool may have ended since it was listed.
            _ = sched_setaffinity(thread, &one);
        }
    }
}

fn signal(stage: &Stage, members: &[u8], signal: Signal) {
    members.iter().for_each(|&it| kill_process(stage.pid(MemberId(it)), signal).unwrap());
}

/// One core may still be too much: the scheduler decides how fast a flood is refused, and its pool
/// could all be confirmed before ten times that was offered. So while one that has been served is
/// short of that, these groups of members are paused in turn. Each pause lasts until the floods at the
/// other members have caught up, or for [`LONGEST_PAUSE`]. Flood number i is at member i.
async fn slow_down(stage: &Stage, groups: &[&[u8]], floods: &[Flood]) -> Infallible {
    let is_short = |flood: &Flood| {
        let tally = flood.tally();
        // Eleven, so that ten still holds after the next batch.
        tally.confirmed >= SERVED && tally.answered() < 11 * tally.confirmed
    };
    let mut groups = groups.iter().cycle();
    loop {
        if floods.iter().any(is_short) {
            let paused = groups.next().unwrap();
            signal(stage, paused, Signal::STOP);
            sleep(4 * RUNNING).await;
            let ends_by = Instant::now() + LONGEST_PAUSE;
            while Instant::now() < ends_by
                && (0..).zip(floods).any(|(at, flood)| !paused.contains(&at) && is_short(flood))
            {
                sleep(RUNNING).await;
            }
            signal(stage, paused, Signal::CONT);
            let tallies = floods.iter().map(Flood::tally).map(|it| (it.confirmed, it.answered()));
            eprintln!("confirmed and answered after a pause: {:?}", Vec::from_iter(tallies));
        }
        sleep(RUNNING).await;
    }
}

/// Heavy clients each offer these members more than one can hold, again and again. Returns the most
/// that one of them had had confirmed when a light client was done.
async fn overload(members: &[u8]) -> u64 {
    let stage = Stage::start_alone(committee_of(4)).await;
    let pools = join_all(members.iter().map(|_| pool(&stage, POOL))).await;
    confine(&stage);
    let flood = |(&member, pool)| Flood::start(&stage.till, MemberId(member), pool);
    let (began, floods) = (Instant::now(), Vec::from_iter(members.iter().zip(pools).map(flood)));
    // It goes on until each has been served, and has offered ten times what was confirmed.
    let is_served = |flood: &Flood| {
        let tally = flood.tally();
        tally.confirmed >= SERVED && tally.answered() >= 10 * tally.confirmed
    };
    let is_done = || floods.iter().all(is_served);
    // A member that is flooded must go on refusing during some of the pauses.
    let groups: &[&[u8]] = match members {
        [_] => &[&[1, 2, 3]],
        _ => &[&[1, 2], &[2, 3], &[3, 1]],
    };
    tokio::select! {
        () = serve_a_light_client(&stage, TARGET, "under overload", is_done) => {}
        never = slow_down(&stage, groups, &floods) => match never {},
    }
    let most_confirmed = floods.iter().map(|flood| flood.tally().confirmed).max().unwrap();
    signal(&stage, &[1, 2, 3], Signal::CONT);
    for tally in join_all(floods.into_iter().map(Flood::end)).await {
        eprintln!("in {:.1?}: {tally:?}", began.elapsed());
        assert!(tally.refused.contains_key(&Code::Overloaded));
        assert!(tally.refused.keys().all(|code| code.retry() == Retry::Elsewhere));
    }
    see_it_recover(stage).await;
    most_confirmed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn far_beyond_its_capacity_a_committee_goes_on_confirming_and_refuses_the_rest() {
    overload(&[0, 1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heavy_client_does_not_starve_a_light_one() {
    let confirmed = overload(&[TARGET.0]).await;
    assert!(confirmed < POOL as u64, "the light client was served only once the flood had run out");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flood_of_bad_signatures_at_every_member_gets_no_position_and_stops_nobody() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    let genuine = pool(&stage, 20_000).await;
    // Another transaction's signature, which takes the whole check to find wrong.
    let forge = |pair: &[Transaction]| {
        let body = &pair[0].bytes()[..pair[0].bytes().len() - 64];
        Transaction::from_bytes([body, &pair[1].signature().0].concat()).unwrap()
    };
    let forged: Vec<_> = genuine.windows(2).map(forge).collect();
    let (began, members) = (Instant::now(), stage.everyone().iter());
    let floods: Vec<_> = members.map(|it| Flood::start(&stage.till, it, forged.clone())).collect();
    until("forgeries are being found", async || {
        floods.iter().all(|flood| flood.tally().refused.get(&Code::BadSignature) > Some(&5_000))
    })
    .await;
    serve_a_light_client(&stage, TARGET, "during a flood of forgeries", || true).await;
    for tally in join_all(floods.into_iter().map(Flood::end)).await {
        eprintln!("in {:.1?}: {tally:?}", began.elapsed());
        assert_eq!(tally.confirmed, 0);
    }
    // The forgeries had these very ids.
    let outcome = stage.till.insist(&genuine[0], Route::Pinned(TARGET)).await;
    assert!(matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
    see_it_recover(stage).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_read_nothing_hold_up_nobody() {
    let stage = Stage::start_with_cores(committee_of(4)).await;
    let connect = || larkspur_api::member_client(&stage.cluster.committee().file().members[0].url);
    let (mut feeds, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..32 {
        let from = Some(v1::follow_request::From::Height(1));
        let request = v1::FollowRequest::of(from, false);
        feeds.push(connect().unwrap().follow(request).await.unwrap());
    }
    // Each of these earns a refusal of its own, and none is garbage, which would end the connection.
    let draft =
        TransactionDraft { network: NetworkId([9; 8]), ..stage.client.draft(&[], Duration::ZERO) };
    let refused = draft.sign(&SecretKey::from_seed(&[1; 32]));
    for _ in 0..8 {
        let request = v1::SubmitRequest::of(vec![refused.bytes().clone(); 8_000]);
        let endless = futures::stream::repeat(request).boxed();
        streams.push(connect().unwrap().submit(endless).await.unwrap());
    }
    fill_files(&stage).await;
    serve_a_light_client(&stage, TARGET, "beside clients that read nothing", || true).await;
    // Had its requests been garbage, the client would have been gone, and nothing tested.
    for stream in &mut streams {
        let mut refused = stream.get_mut().message().await.unwrap().unwrap().refused;
        assert_eq!(Refusal::from(refused.remove(0).refusal.unwrap()).code, Code::WrongNetwork);
    }
    drop((feeds, streams));
    see_it_recover(stage).await;
}

async fn connect_from_elsewhere(to: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    socket.connect(to).await.unwrap()
}

/// Connections to the port for peers are in it, as anyone can open those too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_keep_out_neither_clients_nor_peers() {
    let settings = vec!["limits.max_connections=512".parse().unwrap()];
    let mut stage = Stage::start_with_cores(Options { settings, ..committee_of(4) }).await;
    // All the others dial this one.
    let (member, mut idle) = (MemberId(3), Vec::new());
    let config = stage.config(member);
    for _ in 0..2 * config.limits.max_connections.get() {
        idle.push(connect_from_elsewhere(config.api_listen).await);
        idle.push(connect_from_elsewhere(config.peer_listen).await);
    }
    serve_a_light_client(&stage, member, "beside idle connections", || true).await;

    let renewing = tokio::spawn(async move {
        for oldest in (0..idle.len()).cycle() {
            idle[oldest] = connect_from_elsewhere(config.peer_listen).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    let began = Instant::now();
    stage.hit(Action::Kill, MemberId(1)).await;
    stage.hit(Action::Restart, MemberId(1)).await;
    stage.prove_that_it_signs(member).await;
    eprintln!("peers linked again, and it signed, in {:.1?}", began.elapsed());
    renewing.abort();
    see_it_recover(stage).await;
}

/// Most systems start a process with room for 1,024 descriptors, which strangers alone could fill.
#[tokio::test]
async fn connections_cannot_take_the_descriptors_that_the_disk_needs() {
    let (member, dir) = (MemberId(3), tempfile::tempdir().unwrap());
    let script = dir.path().join("member");
    // Written by another process: a file that this one has had open to write may be "busy".
    let text = format!("#!/bin/sh\nulimit -Sn 1024 && exec '{BINARY}' \"$@\"\n");
    let write = ["-c", r#"printf %s "$0" > "$1" && chmod +x "$1""#, &text];
    assert!(std::process::Command::new("sh").args(write).arg(&script).status().unwrap().success());
    let options = Options { other_binaries: [(member, script)].into(), ..committee_of(4) };
    let mut stage = Stage::start_with_cores(options).await;
    let (config, mut idle) = (stage.config(member), VecDeque::new());
    let crowding = tokio::spawn(async move {
        for address in [config.api_listen, config.peer_listen].into_iter().cycle() {
            idle.push_back(connect_from_elsewhere(address).await);
            if idle.len() > 2_048 {
                idle.pop_front();
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    });
    for _ in 0..2 {
        fill_files(&stage).await;
    }
    crowding.abort();
    assert_eq!(stage.cluster.take_exits(), [""; 0]);
    stage.finish().await;
}
