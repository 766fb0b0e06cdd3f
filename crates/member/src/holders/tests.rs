use larkspur_chain::WholePart;
use larkspur_proof::{MemberId, Part, fixtures::Fixture};
use larkspur_protocol::{Event, Message};
use tokio::time::sleep;

use super::*;
use crate::links::Queue;

/// What a peer does with every request.
#[derive(Clone, Copy)]
enum Conduct {
    Serves,
    Lacks,
    Forges,
    IsSilent,
}

struct Ledger(Vec<Batch>);

impl Batches for Ledger {
    fn read(&self, from: Height, count: u32) -> Run {
        stream::iter(self.0.clone()).skip(from.0 as usize - 1).take(count as usize).map(Ok).boxed()
    }
}

fn log(fixture: &Fixture) -> Vec<Batch> {
    let mut log = fixture.log();
    Vec::from_iter((1..=3).map(|it| log.append(it, vec![fixture.transaction(it, 9)])))
}

fn links(peers: usize) -> Arc<LinkRequests> {
    let queues = Vec::from_iter((0..peers).map(|_| Arc::new(Queue::new(1 << 20))));
    queues.iter().for_each(|queue| queue.reset(true));
    LinkRequests::new(queues).into()
}

/// Asks a peer for the first batches of the log.
fn whole_batches(
    links: &Arc<LinkRequests>,
    peer: u8,
    count: u8,
) -> stream::BoxStream<'static, Batch> {
    let batches = Peer(links.clone(), MemberId(peer)).batches(Height(1), count, false);
    batches.map(|batch| batch.whole().unwrap().clone()).boxed()
}

fn from(peer: u8, message: Message) -> Event {
    Event::Message(MemberId(peer), message)
}

/// Reads batch 2, and says whether that brought the true one.
async fn finds(peers: &[Conduct], is_settled: bool) -> bool {
    let (fixture, links, holders) = (Fixture::new(4), links(peers.len()), Holders::default());
    let log = log(&fixture);
    let others: Arc<dyn Batches> =
        Arc::new(Ledger(if is_settled { log.clone() } else { Vec::new() }));
    holders.enter(Epoch {
        known: Arc::new(fixture.committee.into()),
        links: links.clone(),
        settled: others.clone(),
        others,
    });
    let mut forged = log[1].clone();
    Arc::make_mut(&mut forged.certified).certificate = log[0].certified.certificate.clone();
    let answer = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            let asked = Vec::from_iter(links.linked().filter(|&peer| links.awaits(peer)));
            for peer in asked {
                let message = match peers[peer.index()] {
                    Conduct::Serves => Message::Batch(log[1].clone()),
                    Conduct::Lacks => Message::Lacking(Height(2)),
                    Conduct::Forges => Message::Batch(forged.clone()),
                    Conduct::IsSilent => continue,
                };
                assert!(links.intercept(from(peer.0, message)).is_none());
            }
        }
    };
    let mut run = holders.read(Height(2), 1);
    tokio::select! {
        first = run.next() => first.and_then(Result::ok).as_ref() == Some(&log[1]),
        never = answer => never,
    }
}

#[tokio::test(start_paused = true)]
async fn one_peer_of_thirty_or_the_ledger_is_enough() {
    let useless = [[Conduct::Lacks; 10], [Conduct::Forges; 10], [Conduct::IsSilent; 10]].concat();
    assert!(finds(&[&useless[1..], &[Conduct::Serves]].concat(), false).await);
    assert!(finds(&useless, true).await);
    assert!(finds(&[], true).await);
    assert!(!finds(&useless[..20], false).await);
}

#[tokio::test(start_paused = true)]
async fn a_run_ends_where_its_peer_says_even_if_that_overtakes_the_batches() {
    let (links, log) = (links(2), log(&Fixture::new(4)));
    let run = whole_batches(&links, 1, 3);
    let batch = |nth: usize| Message::Batch(log[nth].clone());
    assert!(links.intercept(from(0, batch(0))).is_some(), "another peer's is for the replica");
    assert!(links.intercept(from(1, batch(1))).is_some(), "so is one that is out of order");
    for message in [Message::Lacking(Height(3)), batch(0), batch(1)] {
        assert!(links.intercept(from(1, message)).is_none());
    }
    assert_eq!(run.collect::<Vec<_>>().await, log[..2]);
    assert!(links.intercept(from(1, batch(2))).is_some(), "a request pays for each height once");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_dropped_does_not_take_the_answer_to_the_next() {
    let (links, log) = (links(1), log(&Fixture::new(4)));
    let ask = || whole_batches(&links, 0, 1);
    drop(ask());
    let run = ask();
    assert!(links.intercept(from(0, Message::Batch(log[0].clone()))).is_none());
    assert_eq!(run.collect::<Vec<_>>().await, log[..1]);
}

/// Each would take kilobytes, and time whenever another is made.
#[tokio::test(start_paused = true)]
async fn the_requests_that_a_silent_peer_leaves_open_are_bounded() {
    let links = links(1);
    (1..=1_000).for_each(|height| drop(Peer(links.clone(), MemberId(0)).held(Height(height))));
    let is_awaited = |&height: &u64| {
        links.intercept(from(0, Message::PartsHeld(Height(height), Vec::new()))).is_none()
    };
    assert!((1..=1_000).filter(is_awaited).eq(489..=1_000));
}

/// Its answers that nobody asked for go to the replica, which charges for them (F1).
#[tokio::test(start_paused = true)]
async fn a_peer_is_heard_only_once_for_each_part_that_it_was_asked_for() {
    let links = links(2);
    let part = |number| WholePart {
        number,
        front: Part::new([None].into_iter()),
        transactions: Default::default(),
    };
    let is_taken = |peer, height, number| {
        links.intercept(from(peer, Message::Part(Height(height), part(number)))).is_none()
    };
    let parts = Peer(links.clone(), MemberId(1)).parts(Height(5), vec![2, 3]);
    assert!(!is_taken(0, 5, 2) && !is_taken(1, 6, 2) && !is_taken(1, 5, u32::MAX));
    assert!(is_taken(1, 5, 3) && !is_taken(1, 5, 3) && is_taken(1, 5, 2));
    assert_eq!(parts.collect::<Vec<_>>().await, [part(3), part(2)]);
}
