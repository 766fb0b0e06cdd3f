//! A client with no manners: it sends again at once whatever is refused.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use larkspur_api::{Code, Refusal, v1};
use larkspur_proof::{ConfirmedHeader, MemberId, Transaction, codec::Codec};
use tokio::sync::{mpsc, watch};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{stage::within, till::Till};

const A_REQUEST: usize = 1_000;

/// How a flood has been answered so far.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub confirmed: u64,
    pub refused: BTreeMap<Code, u64>,
    /// Printed for people, never asserted.
    pub slowest_refusal: Duration,
}

impl Tally {
    pub fn answered(&self) -> u64 {
        self.confirmed + self.refused.values().sum::<u64>()
    }
}

/// By its number in the stream, each unanswered transaction and when it was sent.
type Unanswered = Arc<Mutex<HashMap<u64, (Transaction, Instant)>>>;

/// One stream to one member, on a connection of its own.
pub struct Flood {
    tally: watch::Receiver<Tally>,
    stop: CancellationToken,
    task: AbortOnDropHandle<()>,
}

impl Flood {
    /// Sends all of `pool`, and goes on until it is all confirmed, or until [`Self::end`].
    pub fn start(till: &Till, member: MemberId, pool: Vec<Transaction>) -> Self {
        let ((counter, tally), stop) = (watch::channel(Tally::default()), CancellationToken::new());
        let task = tokio::spawn(run(till.clone(), member, pool, counter, stop.clone()));
        Self { tally, stop, task: AbortOnDropHandle::new(task) }
    }

    pub fn tally(&self) -> Tally {
        self.tally.borrow().clone()
    }

    /// Sends nothing more, and waits until all that was sent has had exactly one answer.
    pub async fn end(self) -> Tally {
        self.stop.cancel();
        within("a flood has all its answers", self.task).await.unwrap();
        self.tally.borrow().clone()
    }
}

async fn run(
    till: Till,
    member: MemberId,
    pool: Vec<Transaction>,
    tally: watch::Sender<Tally>,
    stop: CancellationToken,
) {
    let (again, to_send) = mpsc::channel(pool.len());
    pool.into_iter().for_each(|transaction| again.try_send(transaction).unwrap());
    let unanswered = Unanswered::default();
    let url = &till.client.committee().file().members[member.index()].url;
    let mut api = larkspur_api::member_client(url).unwrap();
    let requests = requests(to_send, unanswered.clone(), stop);
    let mut answers = api.submit(requests).await.unwrap().into_inner();

    while let Some(answer) = answers.message().await.unwrap() {
        let mut unanswered = unanswered.lock().unwrap();
        let mut take = |number| unanswered.remove(&number).expect("one answer each");
        for batch in answer.confirmed {
            let certified = ConfirmedHeader::from_bytes(batch.certified_header).unwrap();
            for entry in &batch.entries {
                till.note(certified.header().first.plus(entry.entry), *take(entry.number).0.id());
            }
            tally.send_modify(|tally| tally.confirmed += batch.entries.len() as u64);
        }
        for v1::Refused { numbers, refusal } in answer.refused {
            let (code, now) = (Refusal::from(refusal.unwrap()).code, Instant::now());
            tally.send_modify(|tally| {
                *tally.refused.entry(code).or_default() += numbers.len() as u64;
                for (transaction, sent) in numbers.into_iter().map(&mut take) {
                    tally.slowest_refusal = tally.slowest_refusal.max(now - sent);
                    _ = again.try_send(transaction);
                }
            });
        }
    }
    assert_eq!(unanswered.lock().unwrap().len(), 0, "the stream ended without these answers");
}

fn requests(
    to_send: mpsc::Receiver<Transaction>,
    unanswered: Unanswered,
    stop: CancellationToken,
) -> impl futures::Stream<Item = v1::SubmitRequest> {
    futures::stream::unfold((to_send, 0), move |(mut to_send, next)| {
        let (unanswered, stop) = (unanswered.clone(), stop.clone());
        async move {
            let mut taken = Vec::new();
            stop.run_until_cancelled(to_send.recv_many(&mut taken, A_REQUEST)).await?;
            let transactions: Vec<_> = taken.iter().map(|it| it.bytes().clone()).collect();
            let (now, after) = (Instant::now(), next + taken.len() as u64);
            unanswered.lock().unwrap().extend((next..).zip(taken.into_iter().map(|it| (it, now))));
            Some((v1::SubmitRequest::of(transactions), (to_send, after)))
        }
    })
}
