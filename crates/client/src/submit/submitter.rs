//! The caller's side: submitting one transaction, or many.

use std::sync::Arc;

use larkspur_proof::{Preconfirmation, Transaction};
use tokio::sync::{Semaphore, mpsc};

use super::{
    driver::Request,
    submission::{Answer, Outcome, Route, Submission},
};
use crate::Client;

impl Client {
    /// Submits one transaction, and waits for its outcome. The pre-confirmation includes the
    /// transaction, so it can be handed on as it is, unless this copy's signature is bad.
    pub async fn submit(&self, transaction: Transaction) -> Outcome {
        self.submit_by(transaction, Route::Nearest).await
    }

    /// [`Self::submit`], by a chosen route.
    pub async fn submit_by(&self, transaction: Transaction, route: Route) -> Outcome {
        let (submitter, mut answers) = self.bulk();
        let submission = Submission { transaction: transaction.clone(), token: 0, route };
        submitter.submit(vec![submission]).await;
        drop(submitter);
        match answers.next().await.and_then(|mut answers| answers.pop()) {
            Some(Answer { outcome: Outcome::Confirmed(confirmed), .. }) => {
                // The id leaves the signature out, so what was sequenced may be a better copy.
                let transaction =
                    Some(transaction).filter(|it| it.verify_signed(self.committee()).is_ok());
                Outcome::Confirmed(Preconfirmation { transaction, ..confirmed })
            }
            Some(answer) => answer.outcome,
            None => Outcome::Unknown { last_refusal: None },
        }
    }

    /// The two ends of a pipe for many transactions, with no task or timer for each.
    pub fn bulk(&self) -> (Submitter, Answers) {
        let limit = self.network.options.max_in_flight.max(1) as usize;
        // Every message holds an answer, and so a permit: this channel is never full.
        let (reply, receiver) = mpsc::channel(limit);
        let room = Arc::new(Semaphore::new(limit));
        let requests = self.driver().requests.clone();
        (Submitter { requests, reply, room: room.clone(), limit }, Answers { receiver, room })
    }

    /// Connects to every member and measures how near it is, for at most a second. Without this,
    /// the first transactions all go to whoever answers first.
    pub async fn ready(&self) {
        _ = self.driver().gauges.clone().wait_for(|gauges| gauges.ready).await;
    }

    /// How many submissions have not ended yet.
    pub fn in_flight(&self) -> usize {
        self.driver().gauges.borrow().in_flight
    }
}

/// Takes transactions in bulk. Clones feed the same [`Answers`].
#[derive(Clone)]
pub struct Submitter {
    requests: mpsc::Sender<Request>,
    reply: mpsc::Sender<Vec<Answer>>,
    room: Arc<Semaphore>,
    limit: usize,
}

impl Submitter {
    /// Hands transactions over. It waits only while
    /// [`max_in_flight`](crate::Options::max_in_flight) are unanswered or unread. Once the
    /// [`Answers`] are dropped, it sends nothing.
    pub async fn submit(&self, mut submissions: Vec<Submission>) {
        while !submissions.is_empty() {
            let rest = submissions.split_off(submissions.len().min(self.limit));
            let Ok(room) = self.room.acquire_many(submissions.len() as u32).await else { return };
            if self.requests.send(Request { submissions, reply: self.reply.clone() }).await.is_err()
            {
                return;
            }
            room.forget();
            submissions = rest;
        }
    }

    /// [`Self::submit`], for a thread outside the runtime.
    pub fn submit_blocking(&self, submissions: Vec<Submission>) {
        futures::executor::block_on(self.submit(submissions));
    }
}

/// Gives exactly one [`Answer`] for each submission, in the order in which they end.
pub struct Answers {
    receiver: mpsc::Receiver<Vec<Answer>>,
    room: Arc<Semaphore>,
}

impl Answers {
    /// The next few answers. `None` once every [`Submitter`] is dropped and all is answered.
    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Vec<Answer>> {
        self.receiver.recv().await.inspect(|answers| self.room.add_permits(answers.len()))
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        self.room.close();
    }
}
