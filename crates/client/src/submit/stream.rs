//! The caller's side of a stream, whose transactions keep their order.

use std::time::Duration;

use larkspur_proof::{Committee, SecretKey, Transaction, TransactionDraft, TxId, Via};

use super::{
    submission::{Route, Submission},
    submitter::{Answers, Submitter},
};
use crate::{Client, SenderKey, SignError, sender_key::unsigned};

/// A stream that signs more often than this cannot wait for each confirmation in turn.
const BUSY_MS: u64 = 100;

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
    /// The last transaction that it signed, and when.
    signed: Option<(TxId, u64)>,
    sent: u64,
}

impl Stream {
    /// Signs the next transaction, as committee-only. Send all that you sign, in the same order.
    ///
    /// With a lifetime under 2 s, a busy stream's transactions may expire up to a second later, so
    /// that the next can name them.
    pub fn sign(&mut self, payload: &[u8], key: &SecretKey) -> Transaction {
        self.next(payload, |draft| draft.sign(key))
    }

    /// [`Self::sign`], with a key that may be remote. The transaction takes its place in the stream at
    /// once, so many can be signed together. If one fails, send none of the later ones.
    pub fn sign_async(
        &mut self,
        payload: &[u8],
        key: &SenderKey,
    ) -> impl Future<Output = Result<Transaction, SignError>> + Send + use<> {
        let (next, key) = (self.next(payload, |draft| unsigned(draft, key.public())), key.clone());
        async move { key.complete(next).await }
    }

    fn next(
        &mut self,
        payload: &[u8],
        sign: impl FnOnce(TransactionDraft) -> Transaction,
    ) -> Transaction {
        let draft = self.client.draft(payload, self.lifetime);
        let newest = self.client.network.certificates.newest();
        sign_next(&newest, &mut self.signed, draft, self.lifetime, sign)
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

/// Signs a draft that expires after `lifetime`, to follow the last that was `signed`.
fn sign_next(
    committee: &Committee,
    signed: &mut Option<(TxId, u64)>,
    mut draft: TransactionDraft,
    lifetime: Duration,
    sign: impl FnOnce(TransactionDraft) -> Transaction,
) -> Transaction {
    draft.via = Stream::via(committee, signed.map(|(id, _)| id), &draft, lifetime);
    let lifetime_ms = lifetime.as_millis().try_into().unwrap_or(u64::MAX);
    let now_ms = draft.expiry_ms - lifetime_ms;
    if lifetime_ms < 2_000 && signed.is_some_and(|(_, at_ms)| now_ms < at_ms + BUSY_MS) {
        // Rounded down to a whole second, the expiry is the deadline of the one that names it.
        let needed_ms = (now_ms + BUSY_MS + lifetime_ms / 2).next_multiple_of(1_000);
        let latest_ms = now_ms + u64::from(committee.parameters().max_lifetime_ms) / 2;
        draft.expiry_ms = draft.expiry_ms.max(needed_ms.min(latest_ms));
    }
    let transaction = sign(draft);
    *signed = Some((*transaction.id(), now_ms));
    transaction
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// Of the transactions that a stream signs in two seconds, one a millisecond, how many are held back.
    fn held_back(lifetime_ms: u64) -> usize {
        let (fixture, lifetime) = (Fixture::new(4), Duration::from_millis(lifetime_ms));
        let mut signed = Some((*fixture.transaction(0, 10_000).id(), 9_999 - lifetime_ms));
        let is_held_back = |&expiry_ms: &u64| {
            let (network, via) = (fixture.committee.network(), Via::Committee);
            let draft = TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"" };
            let sign = |draft: TransactionDraft| draft.sign(&fixture.sender);
            let next = sign_next(&fixture.committee, &mut signed, draft, lifetime, sign);
            let extension_ms = next.id().expiry_ms() - expiry_ms;
            assert!(extension_ms < if lifetime_ms < 2_000 { 1_000 } else { 1 });
            next.after().is_none()
        };
        (10_000..12_000).filter(is_held_back).count()
    }

    #[test]
    fn a_busy_stream_holds_nothing_back_with_a_lifetime_of_two_seconds() {
        assert_eq!(held_back(2_000), 0);
    }

    #[test]
    fn a_busy_stream_holds_nothing_back_with_a_shorter_lifetime() {
        assert_eq!([500, 1_000, 1_500, 1_999].map(held_back), [0; 4]);
    }
}
