//! Judges released messages by the rules of `docs/spec/protocol.md`. Each failure names its rule.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_chain::{Ballot, Block, Checkpoint, Rank, View};
use larkspur_proof::{CertificateKind, Committee, Digest, Height};
use larkspur_safety::{Signer, Tc, Timeout, VotingMessage};

use super::{disk::Disk, early::Batches, peers::Peers};
use crate::sample::committee;

/// What the member has released. It is rolled back or lost together with the safety state, as the
/// rules cannot bind a member to what it forgot if a quorum is Byzantine.
#[derive(Clone)]
pub struct Oracle {
    voted: Ballot,
    order_voted: Rank,
    timed_out: View,
    shares: BTreeMap<Height, Digest>,
    early_shares: BTreeSet<Digest>,
    /// The height of the first batch in the log.
    log_start: Option<Height>,
    /// `Some` from the loss of the safety state until one of these fresh nonces is in a batch.
    awaited_nonces: Option<Vec<u128>>,
    /// The lowest view in which such a nonce was committed.
    recovered_in: Option<View>,
    /// The height by which the start of the log was chosen.
    search_goal: Height,
    /// If there is a log: the latest expiry that an id from before it could have, and the last header
    /// whose signers answer for its first (A6).
    lacked: Option<(u64, Height)>,
    /// The first batch from there on that lets every member forget those ids (S5).
    lacks_no_ids_after: Option<Height>,
}

impl Oracle {
    pub fn new() -> Self {
        Self {
            voted: Ballot::GENESIS,
            order_voted: Rank::default(),
            timed_out: View(0),
            shares: BTreeMap::new(),
            early_shares: BTreeSet::new(),
            log_start: None,
            awaited_nonces: None,
            recovered_in: None,
            search_goal: Height(0),
            lacked: None,
            lacks_no_ids_after: None,
        }
    }

    pub fn after_loss() -> Self {
        Self { awaited_nonces: Some(Vec::new()), ..Self::new() }
    }

    pub fn on_start(&mut self, on_disk: &Signer, disk: &Disk) {
        // A crash can come between a vote's sync and its release.
        if on_disk.voted().rank() > self.voted.rank() {
            self.voted = *on_disk.voted();
        }
        if disk.batches.is_empty() {
            self.search_goal = Height(0);
            (self.lacked, self.lacks_no_ids_after) = (None, None);
        }
        // A recovering member with no log starts afresh (R4).
        if on_disk.is_recovering() && disk.batches.is_empty() {
            self.shares.clear();
            self.early_shares.clear();
        }
        self.log_start = disk.batches.first().map(|batch| batch.header.height);
    }

    /// So does one that finds out while it runs that its disk is old, and has committed nothing.
    pub fn on_recovery_without_a_log(&mut self) {
        self.early_shares.clear();
    }

    pub fn on_search(&mut self, goal: Height) {
        self.search_goal = goal;
    }

    /// Up to these heights the index may not match the log, so a duplicate could go unnoticed.
    pub fn judge_derived(&self, height: Height, disk: &Disk) {
        let has_ids =
            height > self.search_goal || self.lacks_no_ids_after.is_some_and(|it| height > it);
        assert!(has_ids, "R4: it derived a batch without the earlier ids or headers");
        assert!(height > disk.floor, "R9: it derived a batch that its index already reflects");
    }

    pub fn on_nonce(&mut self, nonce: u128) {
        self.awaited_nonces.iter_mut().for_each(|nonces| nonces.push(nonce));
    }

    pub fn on_appended(&mut self, committee: &Committee, checkpoint: &Checkpoint) {
        let height = checkpoint.state.ballot.block.height;
        self.log_start.get_or_insert(height);
        let lifetime_ms = committee.parameters().max_lifetime_ms.into();
        let latest_ms = checkpoint.state.log_time_ms.saturating_add(lifetime_ms);
        let answers_until = height.plus(if lifetime_ms < 256_000 { 0 } else { 256 });
        let (lacked_ms, answers_until) = *self.lacked.get_or_insert((latest_ms, answers_until));
        let have_expired = lacked_ms / 1_000 < checkpoint.state.closed_ms / 1_000;
        if height == Height(1) || (have_expired && height >= answers_until) {
            self.lacks_no_ids_after = Some(self.lacks_no_ids_after.unwrap_or(height).min(height));
        }
        let (fresh, view) = (self.awaited_nonces.as_deref(), checkpoint.state.ballot.view);
        if checkpoint.recovery_nonces.iter().any(|it| fresh.unwrap_or(&[]).contains(&it.nonce)) {
            self.recovered_in = Some(self.recovered_in.map_or(view, |known| known.min(view)));
        }
    }

    /// `on_disk` is what the member would remember if it crashed now.
    pub fn judge(
        &mut self,
        message: &VotingMessage,
        (on_disk, disk): (&Signer, &Disk),
        peers: &Peers,
        batches: &Batches,
    ) {
        if self.awaited_nonces.is_some() {
            let view = self.recovered_in.expect("R1: it signed before its nonce was committed");
            self.timed_out = self.timed_out.max(view);
        }
        let is_synced = match message {
            VotingMessage::Vote(vote) => {
                self.judge_vote(vote.ballot, peers);
                on_disk.voted().rank() >= vote.ballot.rank()
                    && disk.bodies.iter().any(|body| body.key == vote.ballot.block.digest)
            }
            VotingMessage::Stored(id, _) => disk.bodies.iter().any(|body| body.key == id.digest),
            &VotingMessage::OrderVote(rank) => {
                assert!(peers.qcs().any(|qc| qc.rank() == rank), "V5: an order vote has no QC");
                assert!(rank.view > self.timed_out, "V5: an order vote in a view given up");
                self.order_voted = self.order_voted.max(rank);
                on_disk.high_qc().ballot.rank() >= rank
            }
            VotingMessage::Timeout(timeout, progress) => {
                assert_eq!(timeout.high, progress.qc.ballot.rank(), "V6: a timeout lacks its QC");
                self.judge_timeout(timeout);
                on_disk.timed_out() >= timeout.view
            }
            &VotingMessage::EarlyShare(rank, digest, _) => {
                assert_eq!(rank, batches.get(digest).header.rank());
                self.judge_early_share(rank, digest, peers, batches);
                on_disk.high_qc().ballot.rank() >= rank && on_disk.head() >= rank
            }
            &VotingMessage::Share(height, digest, _) => {
                self.judge_share(height, digest, disk);
                for &early in &self.early_shares {
                    batches.judge_pair(
                        (CertificateKind::Early, early),
                        (CertificateKind::Final, digest),
                    );
                }
                on_disk.tip_height() >= height
            }
        };
        assert!(is_synced, "D1: {message:?} left before its sync");
    }

    fn judge_vote(&mut self, ballot: Ballot, peers: &Peers) {
        let (last, view) = (std::mem::replace(&mut self.voted, ballot), ballot.view);
        assert!(ballot.rank() > last.rank(), "V1: a vote does not rise in rank");
        assert!(view > self.timed_out, "V1: a vote in a view given up");
        let is_ended = view.0 - last.view.0 < last.views_ended.into();
        assert!(!is_ended, "V1: a vote in a view that the last vote ended");

        let Block { parent, tc, .. } = &*peers.block(ballot.block).expect("it was proposed").block;
        let (parent, is_signed) = (*parent, |tc: &Tc| tc.signers.len() >= committee().quorum());
        assert!(tc.as_deref().is_none_or(is_signed), "V3: a vote for a block with a false TC");
        let mut qcs = peers.qcs().filter(|qc| qc.block == parent);
        if last.view == view {
            let is_chained = last.block == parent || qcs.any(|qc| qc.view == view);
            return assert!(is_chained, "V2: a vote leaves the view's chain");
        }
        let by_tc =
            |qc: &Ballot| tc.iter().any(|tc| tc.view().next() == view && qc.rank() >= tc.high());
        let opens = |qc: &Ballot| qc.view_after() == view || by_tc(qc);
        let may_open = qcs.any(|qc| qc.view == view || (qc.view < view && opens(&qc)));
        assert!(may_open, "V3: a first vote breaks the lock");
    }

    fn judge_timeout(&mut self, timeout: &Timeout) {
        assert!(timeout.high >= self.order_voted, "V6: a timeout hides an order-voted QC");
        assert!(timeout.view >= self.voted.view, "V6: a timeout is behind a vote");
        self.timed_out = self.timed_out.max(timeout.view);
    }

    fn judge_early_share(&mut self, rank: Rank, digest: Digest, peers: &Peers, batches: &Batches) {
        assert!(peers.qcs().any(|qc| qc.rank() >= rank), "C8: an early share is above every QC");
        assert!(rank.view > self.timed_out, "C8: an early share in a view given up");
        self.order_voted = self.order_voted.max(rank);
        batches.judge_early(digest, self.log_start.unwrap_or_default(), peers);
        let early = self.early_shares.iter().map(|&it| (CertificateKind::Early, it));
        for earlier in early.chain(self.shares.values().map(|&it| (CertificateKind::Final, it))) {
            batches.judge_pair(earlier, (CertificateKind::Early, digest));
        }
        self.early_shares.insert(digest);
    }

    /// The disk has checked that its batches form one valid chain.
    fn judge_share(&mut self, height: Height, digest: Digest, disk: &Disk) {
        let first = *self.shares.entry(height).or_insert(digest);
        assert_eq!(first, digest, "C1: two shares at height {height}");
        let at = disk.batches.iter().position(|batch| batch.header.digest() == digest);
        let vouched_for = &disk.batches[..=at.expect("C2: a share left without its batch")];
        let mut ids = BTreeSet::new();
        for batch in vouched_for {
            let header = &batch.header;
            let parent = self.shares.get(&Height(header.height.0 - 1));
            assert!(parent.is_none_or(|it| *it == header.parent), "C1: shares on two chains");
            let root = batch.entries.tree().root();
            assert_eq!(root, header.entries_root, "C5: the log holds another batch's entries");
            let is_unique = batch.entries.live().all(|(_, tx)| ids.insert(*tx.id()));
            assert!(is_unique, "S4: a transaction has two positions");
        }
    }
}
