//! The caller's side of a stream, whose transactions keep their order.

use std::time::Duration;

use larkspur_proof::{Committee, SecretKey, Transaction, TransactionDraft, TxId, Via};

use super::{
    submission::{Route, Submission},
    submitter::{Answers, Submitter},
};
use crate::Client;

impl Client {
    /// The two ends of a new stream. What it signs expires after `lifetime`.
    pub fn stream(&self, lifetime: Duration) -> (Stream, Answers) {
        let ((submitter, answers), route) = (self.bulk(), Route::Stream(rand::random()));
        (
            Stream { client: self.clone(), submitter, route, lifetime, signed: None, sent: 0 },
            answers,
        )
    }
}

/// Submits transactions so that the log has them in the order sent, with none left out in between,
/// whichever members fail or lie.
///
/// Each is tried until it is confirmed, or until [its deadline](crate::Options::deadline). If one ends
/// unconfirmed, the stream is *broken*: all later ones end at once, and nothing more is sent.
pub struct Stream {
    client: Client,
    submitter: Submitter,
    route: Route,
    lifetime: Duration,
    signed: Option<TxId>,
    sent: u64,
}

impl Stream {
    /// Signs the next transaction, as committee-only. Send all that you sign, in the same order.
    pub fn sign(&mut self, payload: &[u8], key: &SecretKey) -> Transaction {
        let draft = self.client.draft(payload, self.lifetime);
        let via = Self::via(self.client.committee(), self.signed, &draft, self.lifetime);
        let transaction = TransactionDraft { via, ..draft }.sign(key);
        self.signed = Some(*transaction.id());
        transaction
    }

    /// How [`Self::sign`] signs a draft that expires after `lifetime`, for a caller that signs
    /// elsewhere. It names the `previous` transaction, unless that would cost it more than half of
    /// its lifetime, or the payload has no room for the id.
    pub fn via(
        committee: &Committee,
        previous: Option<TxId>,
        draft: &TransactionDraft,
        lifetime: Duration,
    ) -> Via {
        let limit = committee.parameters().max_payload_bytes as usize;
        let has_room = draft.payload.len() + size_of::<TxId>() <= limit;
        let lasts = |id: &TxId| {
            let lost_ms = draft.expiry_ms.saturating_sub(id.expiry_ms() / 1_000 * 1_000);
            Duration::from_millis(lost_ms) <= lifetime / 2
        };
        previous.filter(|id| has_room && lasts(id)).map_or(Via::Committee, Via::After)
    }

    /// Hands transactions over, and waits only as [`Submitter::submit`] does. Their answers' tokens
    /// count from 0, in the order sent.
    ///
    /// One that names the transaction before it goes out at once. Any other waits until all before
    /// it are confirmed.
    pub async fn send(&mut self, transactions: Vec<Transaction>) {
        let (route, tokens) = (self.route, self.sent..);
        self.sent += transactions.len() as u64;
        let submission = |(transaction, token)| Submission { transaction, token, route };
        self.submitter.submit(transactions.into_iter().zip(tokens).map(submission).collect()).await;
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// Of the transactions that a stream signs in a second, one a millisecond, how many are held back.
    fn held_back(lifetime_ms: u64) -> usize {
        let (fixture, lifetime) = (Fixture::new(4), Duration::from_millis(lifetime_ms));
        let is_held_back = |&expiry_ms: &u64| {
            let previous = *fixture.transaction(0, expiry_ms - 1).id();
            let (network, via) = (fixture.committee.network(), Via::Committee);
            let draft = TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"" };
            Stream::via(&fixture.committee, Some(previous), &draft, lifetime) == Via::Committee
        };
        (10_000..11_000).filter(is_held_back).count()
    }

    #[test]
    fn a_busy_stream_holds_nothing_back_with_a_lifetime_of_two_seconds() {
        assert_eq!(held_back(2_000), 0);
    }

    #[test]
    #[should_panic(expected = "each waits for the confirmation of the one before")]
    fn known_issue_a_busy_stream_with_a_lifetime_under_two_seconds_breaks() {
        assert_eq!(held_back(1_500), 0, "each waits for the confirmation of the one before");
    }
}
