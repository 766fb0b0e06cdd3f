//! Sync, then send (D1). The signer wraps what it signs in [`Unsynced`], and the only way to turn
//! that into a [`Durable`] is the [`Synced`] that [`PendingSync::sync`] returns after a write.
//!
//! Two syncs can be under way at once (D2). One appends to the log, and can be large. The other
//! saves only the safety state, which is all that order votes, early shares and timeouts need.

use std::sync::Arc;

use bytes::Bytes;
use larkspur_chain::{BlockId, ChainLink, Rank, Record, Write};
use larkspur_proof::{CertificateKind, Digest, Height, MemberSet, Share, View};

use crate::{Progress, Timeout, Vote};

/// An order vote that is this many views old is of no use to anyone.
const HELD_VIEWS: u64 = 64;

/// The messages that bind their sender. Each goes to every member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VotingMessage {
    /// A vote for a block.
    Vote(Vote),
    /// The second round of voting: "I have recorded a QC of this rank, and not given up its view."
    OrderVote(Rank),
    /// A timeout, with the QC that it names.
    Timeout(Timeout, Progress),
    /// A final share over the header of this height and digest. A share of either kind is `None`
    /// until a remote signer has made it (H11).
    Share(Height, Digest, Option<Share>),
    /// An early share over the header of this rank and digest. Like an order vote, it needs only
    /// the safety state on disk (D2).
    EarlyShare(Rank, Digest, Option<Share>),
    /// "I have synced this block, with these of its lanes whole" (V10). It is not signed.
    Stored(BlockId, MemberSet),
}

/// A message that must not leave until the safety state behind it is on disk.
#[derive(Debug)]
pub struct Unsynced(pub(crate) VotingMessage);

impl Unsynced {
    /// The message, for the model checker. A replica never holds one, and could not send this.
    pub fn peek(&self) -> &VotingMessage {
        &self.0
    }
}

/// A message that the signer made, and whose safety state is on disk.
#[derive(Debug)]
pub struct Durable(VotingMessage);

impl Durable {
    /// What a remote signer must sign before this can be sent, if anything (H11).
    pub fn message_to_sign(&self) -> Option<Digest> {
        match &self.0 {
            VotingMessage::Share(_, header, None) => Some(CertificateKind::Final.message(header)),
            VotingMessage::EarlyShare(_, header, None) => {
                Some(CertificateKind::Early.message(header))
            }
            _ => None,
        }
    }

    /// The view of an early share.
    pub(crate) fn early_view(&self) -> Option<View> {
        if let VotingMessage::EarlyShare(rank, ..) = self.0 { Some(rank.view) } else { None }
    }

    /// The same, with that signer's share.
    #[must_use]
    pub fn with_share(mut self, share: Share) -> Self {
        if let VotingMessage::Share(.., slot) | VotingMessage::EarlyShare(.., slot) = &mut self.0 {
            *slot = Some(share);
        }
        self
    }

    pub(crate) fn peek(&self) -> &VotingMessage {
        &self.0
    }

    /// The message.
    pub fn into_message(self) -> VotingMessage {
        self.0
    }
}

/// The kind of a [`VotingMessage`] that waits. The message itself must not be seen yet (D1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// A vote, or a storage claim.
    Vote,
    /// An order vote.
    OrderVote,
    /// A timeout.
    Timeout,
    /// A final share.
    Share,
    /// An early share.
    EarlyShare,
}

/// What a sync writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncKind {
    /// All waiting records, and the safety state.
    Log,
    /// The safety state alone.
    SafetyState,
}

/// A write that messages may be waiting for.
#[derive(Debug)]
#[must_use = "the member stalls until this is synced"]
pub struct PendingSync {
    write: Write,
    links: Vec<ChainLink>,
    kind: SyncKind,
    number: u64,
    issuer: Issuer,
}

impl PendingSync {
    /// One sync of each kind may be under way.
    pub fn kind(&self) -> SyncKind {
        self.kind
    }

    /// Counts the open store's syncs from 1. The two kinds may finish in either order, so a safety
    /// state must not be written over that of a sync with a higher number.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The headers that have joined the member's chain since the last sync began. What evidence needs
    /// of them must be on disk before this sync, or any later one, finishes (A4).
    pub fn links(&self) -> &[ChainLink] {
        &self.links
    }

    /// Has `commit` make the write durable, and only then gives the proof that releases messages.
    pub fn sync<E>(self, commit: impl FnOnce(Write) -> Result<(), E>) -> Result<Synced, E> {
        commit(self.write)?;
        Ok(Synced { kind: self.kind, number: self.number, issuer: self.issuer })
    }
}

/// Shows that a write is durable. Hand it back to the replica that asked for it.
#[derive(Debug)]
pub struct Synced {
    kind: SyncKind,
    number: u64,
    issuer: Issuer,
}

impl Synced {
    /// What was written.
    pub fn kind(&self) -> SyncKind {
        self.kind
    }
}

/// Tells buffers apart by the address of an allocation. Each start numbers its syncs from 1, so a
/// number alone would let a sync from before a restart release a message signed after it.
#[derive(Clone, Debug, Default)]
struct Issuer(Arc<()>);

struct Held {
    message: VotingMessage,
    /// The number of the first sync that began after it was signed.
    needs: u64,
}

impl Held {
    /// A vote and a storage claim need their block on disk (V7, V10), and a share its batch (C2).
    fn needs_the_log(&self) -> bool {
        matches!(
            self.message,
            VotingMessage::Vote(_) | VotingMessage::Stored(..) | VotingMessage::Share(..)
        )
    }
}

/// The records and messages that wait for a sync.
#[derive(Default)]
pub struct WriteBuffer {
    issuer: Issuer,
    records: Vec<Record>,
    links: Vec<ChainLink>,
    /// In the order in which they were signed.
    held: Vec<Held>,
    must_save_state: bool,
    /// The number of the last sync begun, of the last one of the log, and of the last one that
    /// had no bulk data, which order votes and timeouts may therefore wait for.
    begun: u64,
    begun_log: u64,
    begun_small: u64,
    is_syncing_log: bool,
    is_syncing_state: bool,
    /// The highest number of a finished sync, and of a finished one of the log.
    synced: u64,
    synced_log: u64,
}

impl WriteBuffer {
    /// For a store that has had this many syncs since it was opened, all of them finished.
    pub(crate) fn after_syncs(count: u64) -> Self {
        Self { begun: count, synced: count, synced_log: count, ..Self::default() }
    }

    /// How many syncs the store has had, unless one is under way or needed.
    pub(crate) fn syncs_if_idle(&self) -> Option<u64> {
        (!(self.is_syncing_log || self.is_syncing_state || self.is_log_ready()))
            .then_some(self.begun)
    }

    /// The number of records that wait for a sync to begin, or of messages if there are more.
    pub fn backlog(&self) -> usize {
        self.records.len().max(self.held.iter().filter(|held| self.lacks_a_sync(held)).count())
    }

    pub(crate) fn waiting_batches(&self) -> u64 {
        self.records
            .iter()
            .filter(|record| matches!(record, Record::Batch(..) | Record::PartialBatch(..)))
            .count() as u64
    }

    /// Whether there is something to write, and no sync of the log under way.
    pub fn is_log_ready(&self) -> bool {
        let is_dirty =
            self.must_save_state || self.unsynced().next().is_some() || !self.records.is_empty();
        !self.is_syncing_log && is_dirty
    }

    /// Whether the safety state must be saved although no message waits for it.
    pub fn must_save_state(&self) -> bool {
        self.must_save_state
    }

    /// The messages that wait for a sync to begin.
    pub fn unsynced(&self) -> impl Iterator<Item = Waiting> {
        self.held.iter().filter(|held| self.lacks_a_sync(held)).map(|held| match held.message {
            VotingMessage::Vote(_) | VotingMessage::Stored(..) => Waiting::Vote,
            VotingMessage::OrderVote(_) => Waiting::OrderVote,
            VotingMessage::Timeout(..) => Waiting::Timeout,
            VotingMessage::Share(..) => Waiting::Share,
            VotingMessage::EarlyShare(..) => Waiting::EarlyShare,
        })
    }

    /// Whether a sync of the safety state alone would let a message leave sooner. If the log is
    /// idle and has nothing to write, its sync is the same.
    pub fn is_safety_state_ready(&self) -> bool {
        !self.is_syncing_state
            && (self.is_syncing_log || !self.records.is_empty())
            && self.free_to_overtake().any(|held| self.lacks_a_sync(held))
    }

    /// Whether a vote waits for its sync.
    pub fn holds_a_vote(&self) -> bool {
        self.held.iter().any(|held| matches!(held.message, VotingMessage::Vote(_)))
    }

    fn lacks_a_sync(&self, held: &Held) -> bool {
        held.needs > if held.needs_the_log() { self.begun_log } else { self.begun_small }
    }

    /// Whether any record waits but certificates, which can be made again.
    pub fn has_bulk(&self) -> bool {
        self.records.iter().any(|record| !matches!(record, Record::Certificate(_)))
    }

    /// No waiting for bulk writes (D2): the order votes and timeouts that need not wait for the
    /// log. A timeout does wait for an earlier vote, and nothing overtakes it, so peers see a
    /// member give up a view in order.
    fn free_to_overtake(&self) -> impl Iterator<Item = &Held> {
        let mut follows_a_vote = false;
        let is_free = move |held: &&Held| {
            follows_a_vote |= matches!(held.message, VotingMessage::Vote(_));
            !(follows_a_vote && matches!(held.message, VotingMessage::Timeout(..)))
        };
        self.held.iter().take_while(is_free).filter(|held| !held.needs_the_log())
    }

    pub(crate) fn write(&mut self, record: Record) {
        self.records.push(record);
    }

    pub(crate) fn keep(&mut self, link: ChainLink) {
        self.links.push(link);
    }

    /// An order vote covers the earlier ones of its view (V8), so it replaces any that no sync has
    /// taken up yet, and those of views long past. Otherwise fast leaders could pile them up behind a
    /// slow disk.
    pub(crate) fn hold_order_vote(&mut self, vote: Option<Unsynced>) {
        if let Some(Unsynced(VotingMessage::OrderVote(newest))) = &vote {
            self.held.retain(|held| match held.message {
                VotingMessage::OrderVote(rank) => {
                    let is_of_use =
                        rank.view != newest.view && rank.view.plus(HELD_VIEWS) > newest.view;
                    is_of_use || held.needs <= self.begun
                }
                _ => true,
            });
        }
        self.hold(vote);
    }

    pub(crate) fn hold(&mut self, messages: impl IntoIterator<Item = Unsynced>) {
        let needs = self.begun + 1;
        self.held.extend(messages.into_iter().map(|Unsynced(message)| Held { message, needs }));
    }

    /// Asks for a sync of the log although no message waits for it, and returns the least number that
    /// it can have.
    pub(crate) fn save_safety_state(&mut self) -> u64 {
        self.must_save_state = true;
        self.begun + 1
    }

    /// Whether all that was written before that sync began is on disk. A sync of the safety state alone
    /// does not show that, as it overtakes the records.
    pub(crate) fn has_synced(&self, number: u64) -> bool {
        self.synced_log >= number
    }

    pub(crate) fn begin_sync(&mut self, kind: SyncKind, safety_state: Bytes) -> PendingSync {
        let is_log = kind == SyncKind::Log;
        let is_ready = if is_log { self.is_log_ready() } else { self.is_safety_state_ready() };
        assert!(is_ready, "a sync begins only when the buffer is ready");
        self.begun += 1;
        self.must_save_state &= !is_log;
        if !(is_log && self.has_bulk()) {
            self.begun_small = self.begun;
        }
        let mut records = Vec::new();
        if is_log {
            (self.is_syncing_log, self.begun_log) = (true, self.begun);
            records = std::mem::take(&mut self.records);
        } else {
            self.is_syncing_state = true;
        }
        let (write, issuer) = (Write { records, safety_state }, self.issuer.clone());
        PendingSync {
            write,
            links: std::mem::take(&mut self.links),
            kind,
            number: self.begun,
            issuer,
        }
    }

    /// Releases every message that is now safe to send, in the order in which they were signed.
    pub(crate) fn finish_sync(&mut self, Synced { kind, number, issuer }: Synced) -> Vec<Durable> {
        if !Arc::ptr_eq(&issuer.0, &self.issuer.0) {
            return Vec::new();
        }
        self.synced = self.synced.max(number);
        let mut released = Vec::new();
        if kind == SyncKind::Log {
            assert!(
                self.is_syncing_log && number == self.begun_log,
                "the log has one sync at a time"
            );
            (self.is_syncing_log, self.synced_log) = (false, number);
            released.extend(self.held.extract_if(.., |held| held.needs <= number));
        } else {
            assert!(self.is_syncing_state && number <= self.begun, "a sync finishes only once");
            self.is_syncing_state = false;
        }
        // These are the first of the messages that do not need the log, since `needs` only rises.
        let count = self.free_to_overtake().filter(|held| held.needs <= self.synced).count();
        released.extend(self.held.extract_if(.., |held| !held.needs_the_log()).take(count));
        assert!(released.iter().all(|held| held.needs <= self.synced), "sync, then send (D1)");
        released.into_iter().map(|held| Durable(held.message)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use larkspur_chain::{Ballot, Body, View};
    use larkspur_proof::Signature;

    use super::*;
    use crate::Qc;

    fn vote() -> VotingMessage {
        VotingMessage::Vote(Vote { ballot: Ballot::GENESIS, signature: Signature([0; 64]) })
    }

    fn order_vote(view: u64) -> VotingMessage {
        VotingMessage::OrderVote(Rank { view: View(view), height: Height(1) })
    }

    fn timeout() -> VotingMessage {
        let timeout =
            Timeout { view: View(1), high: Rank::default(), signature: Signature([0; 64]) };
        VotingMessage::Timeout(timeout, Progress { qc: Arc::new(Qc::GENESIS), tc: None })
    }

    impl WriteBuffer {
        /// A buffer whose log is being synced, for a vote.
        fn writing_a_block() -> (Self, PendingSync) {
            let mut buffer = Self::default();
            buffer.write(Record::Body(Body {
                height: Height(1),
                key: Digest::ZERO,
                parts: vec![],
            }));
            buffer.hold([Unsynced(vote())]);
            let pending = buffer.begin_sync(SyncKind::Log, Bytes::new());
            (buffer, pending)
        }

        fn finish(&mut self, pending: PendingSync) -> Vec<VotingMessage> {
            let Ok(synced) = pending.sync(|_| Ok::<_, Infallible>(()));
            self.finish_sync(synced).into_iter().map(Durable::into_message).collect()
        }
    }

    #[test]
    fn an_order_vote_does_not_wait_for_the_log_but_a_vote_does() {
        let (mut buffer, log) = WriteBuffer::writing_a_block();
        buffer.hold([vote(), order_vote(1)].map(Unsynced));
        let state = buffer.begin_sync(SyncKind::SafetyState, Bytes::new());
        buffer.hold([Unsynced(order_vote(2))]);
        assert_eq!(buffer.finish(state), [order_vote(1)]);
        assert_eq!(buffer.finish(log), [vote()]);
        let log = buffer.begin_sync(SyncKind::Log, Bytes::new());
        assert_eq!(buffer.finish(log), [vote(), order_vote(2)]);
    }

    #[test]
    fn a_timeout_waits_for_an_earlier_vote_and_is_not_overtaken() {
        let (mut buffer, log) = WriteBuffer::writing_a_block();
        buffer.hold([order_vote(1), timeout(), order_vote(2)].map(Unsynced));
        let state = buffer.begin_sync(SyncKind::SafetyState, Bytes::new());
        assert_eq!(buffer.finish(state), [order_vote(1)]);
        assert_eq!(buffer.finish(log), [vote(), timeout(), order_vote(2)]);
        assert!(!buffer.is_log_ready() && !buffer.is_safety_state_ready());
    }

    #[test]
    fn a_sync_from_before_a_restart_releases_nothing() {
        let (_, before) = WriteBuffer::writing_a_block();
        let (mut restarted, own) = WriteBuffer::writing_a_block();
        assert_eq!(restarted.finish(before), []);
        assert_eq!(restarted.finish(own), [vote()]);
    }

    #[test]
    fn order_votes_do_not_pile_up_behind_a_disk_that_hangs_while_views_change() {
        let mut buffer = WriteBuffer::default();
        (1..1_000).for_each(|view| buffer.hold_order_vote(Some(Unsynced(order_vote(view)))));
        assert_eq!(buffer.backlog(), HELD_VIEWS as usize);
    }

    #[test]
    fn an_idle_log_takes_an_order_vote_in_one_sync() {
        let mut buffer = WriteBuffer::default();
        buffer.hold([Unsynced(order_vote(1))]);
        assert!(buffer.is_log_ready() && !buffer.is_safety_state_ready());
    }

    #[test]
    fn a_sync_that_overtakes_the_records_does_not_complete_a_start() {
        let mut buffer = WriteBuffer::default();
        buffer.write(Record::Body(Body {
            height: Height(1),
            key: Digest::ZERO,
            parts: Vec::new(),
        }));
        let number = buffer.save_safety_state();
        buffer.hold([Unsynced(VotingMessage::OrderVote(Default::default()))]);
        let are_synced = [SyncKind::SafetyState, SyncKind::Log].map(|kind| {
            let synced = buffer.begin_sync(kind, Bytes::new()).sync(|_| Ok::<_, ()>(())).unwrap();
            buffer.finish_sync(synced);
            buffer.has_synced(number)
        });
        assert_eq!(are_synced, [false, true]);
    }
}
