//! Turns choices into calls. Rounds of ordinary consensus take the member deep into its rules, and
//! single calls with odd arguments come in between.

use std::{convert::Infallible, sync::Arc};

use larkspur_chain::{Ballot, BlockId, Cursor, Halt, LogStart, Rank, UncertifiedBatch, View};
use larkspur_proof::{Committee, EarlyHeader, Height, MemberId, MemberSet, Share, Signature};
use larkspur_safety::{
    Authenticator, Check, EarlyShare, Finished, Job, PendingSync, Safety, SafetySetup, Signer,
    SyncKind, Synced, Timeout, Vote, VotingMessage, initial_safety_state,
};
use parking_lot::Mutex;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use super::{
    Choices, ME,
    disk::{Disk, IndexFaults},
    early::Batches,
    oracle::Oracle,
    peers::{self, OTHERS, Peers, Proposal, SIGNED},
};
use crate::committee::keys::FakeSignatures;

type Call = fn(&mut Caller, &mut Choices) -> Option<()>;

/// Each call, and how often it is chosen.
const CALLS: &[(u8, Call)] = &[
    (12, Caller::run_round),
    (8, Caller::propose_and_vote),
    (2, Caller::handle_block),
    (2, Caller::show_vote),
    (4, Caller::show_qc),
    (3, Caller::show_tc),
    (2, Caller::show_timeouts),
    (3, Caller::time_out),
    (2, Caller::commit),
    (4, Caller::sign_early),
    (1, Caller::certify_early),
    (3, Caller::begin_jobs),
    (2, Caller::run_job),
    (2, Caller::finish_job),
    (3, Caller::sequence),
    (3, Caller::certify),
    (4, Caller::adopt),
    (2, Caller::show_own_signatures),
    (3, Caller::come_back),
    (5, Caller::begin_sync),
    (4, Caller::write),
    (4, Caller::finish_sync),
    (4, Caller::sync_all),
    (3, Caller::crash),
    (1, Caller::break_index),
    (1, Caller::read),
];

pub struct Caller {
    safety: Safety,
    log_start: LogStart,
    signatures: FakeSignatures,
    starts: u64,
    disk: Disk,
    index_faults: Arc<Mutex<IndexFaults>>,
    oracle: Oracle,
    /// A copy of the disk to roll back to, and what had been released by then.
    backup: Option<(Disk, Oracle)>,
    peers: Peers,
    batches: Batches,
    pending: Vec<PendingSync>,
    /// These outlive a crash, as they would if a replica were restarted within its process.
    synced: Vec<Synced>,
    /// So do these. Each job has the faults of its index, and whether that was complete when it began.
    jobs: Vec<(Job, Arc<Mutex<IndexFaults>>, bool)>,
    finished: Vec<Finished>,
    released: Vec<VotingMessage>,
}

/// Starting, syncing and crashing.
impl Caller {
    pub fn new(peers: Peers) -> Self {
        let (mut disk, signatures) = (Disk::default(), FakeSignatures::new(OTHERS));
        disk.safety_state = Some(initial_safety_state());
        let (safety, index_faults) =
            start(peers.committee, &mut disk, &signatures, 0).expect("the disk is new");
        let (starts, backup, batches, pending, synced, released) = Default::default();
        let oracle = Oracle::new();
        Self {
            safety,
            log_start: LogStart::Unknown,
            signatures,
            starts,
            disk,
            index_faults,
            oracle,
            backup,
            peers,
            batches,
            pending,
            synced,
            jobs: Vec::new(),
            finished: Vec::new(),
            released,
        }
    }

    /// Loses the disk while the peers make a long log, and begins to fetch it. Other runs are too
    /// short for a log to start midway while ids from before it are still live (R4).
    pub fn start_midway(&mut self, choices: &mut Choices) {
        let made_before = self.peers.proposals.len() as u64;
        let goal = self.peers.extend_log(20, choices);
        (self.disk, self.oracle) = (Disk::default(), Oracle::after_loss());
        self.restart();
        self.search(goal);
        for _ in 0..16 + made_before {
            if self.safety.log().last().height <= Height(made_before) {
                self.adopt(&mut Choices(&[]));
            }
            // One write holds only so many batches.
            if !self.safety.may_adopt() {
                self.sync_all(&mut Choices(&[]));
            }
        }
    }

    /// Fetches more of that log, perhaps loses its end in a restart, and then has the member join too
    /// soon and derive the next block. Random calls seldom get that far below the floor (R4, R18).
    pub fn derive_early(&mut self, choices: &mut Choices) -> Option<()> {
        let plainly = &mut Choices(&[]);
        (0..choices.below(20)).for_each(|_| _ = self.adopt(plainly));
        if choices.one_in(2) {
            self.sync_all(plainly);
            self.disk.cut_log(self.disk.batches.len().saturating_sub(choices.below(8).into()));
            self.restart();
        }
        self.safety.join();
        let root = self.safety.tree().root().ballot.block;
        let next = self.peers.proposals.iter().rfind(|it| it.block.parent == root)?.clone();
        self.fill(&next);
        self.peers.note_votes(next.block.ballot(), OTHERS);
        _ = self.safety.on_qc(MemberId(1), peers::qc(next.block.ballot(), OTHERS), true);
        OTHERS.iter().for_each(|from| self.safety.on_claim(from, next.id(), MemberSet(15)));
        self.sign_early(plainly)
    }

    pub fn step(&mut self, choices: &mut Choices) {
        let mut calls = CALLS.iter().flat_map(|(times, call)| (0..*times).map(move |_| call));
        let chosen = choices.below(CALLS.iter().map(|(times, _)| times).sum());
        calls.nth(chosen.into()).expect("it is below their number")(self, choices);
        let signer = self.safety.signer();
        if signer.is_recovering() && signer.tip_height() == Height(0) {
            self.oracle.on_recovery_without_a_log();
        }
    }

    pub fn has_released_a_share(&self) -> bool {
        self.released.iter().any(|message| matches!(message, VotingMessage::Share(..)))
    }

    fn begin_sync(&mut self, _: &mut Choices) -> Option<()> {
        if self.safety.writes().is_safety_state_ready() {
            self.pending.push(self.safety.begin_sync(SyncKind::SafetyState));
        }
        if self.safety.writes().is_log_ready() {
            self.pending.push(self.safety.begin_sync(SyncKind::Log));
        }
        Some(())
    }

    fn write(&mut self, choices: &mut Choices) -> Option<()> {
        let pending = choices.take(&mut self.pending)?;
        let number = pending.number();
        let Ok(synced) = pending.sync(|write| {
            self.disk.commit(number, write);
            Ok::<_, Infallible>(())
        });
        self.synced.push(synced);
        Some(())
    }

    fn finish_sync(&mut self, choices: &mut Choices) -> Option<()> {
        let released = self.safety.finish_sync(choices.take(&mut self.synced)?);
        let on_disk = self.signer_on_disk();
        for message in released.into_iter().map(|durable| durable.into_message()) {
            self.oracle.judge(&message, (&on_disk, &self.disk), &self.peers, &self.batches);
            self.released.push(message);
        }
        Some(())
    }

    fn sync_all(&mut self, choices: &mut Choices) -> Option<()> {
        for _ in 0..2 {
            while self.write(choices).is_some() {}
            while self.finish_sync(choices).is_some() {}
            self.begin_sync(choices);
        }
        Some(())
    }

    fn crash(&mut self, choices: &mut Choices) -> Option<()> {
        // A torn write keeps its safety state, and loses its records.
        for pending in std::mem::take(&mut self.pending).into_iter().filter(|_| choices.one_in(2)) {
            let number = pending.number();
            _ = pending.sync(|mut write| {
                write.records.clear();
                self.disk.commit(number, write);
                Err(())
            });
        }
        if choices.one_in(2) {
            self.disk.raise_floor();
        }
        match choices.below(24) {
            12..16 => self.disk.cut_log(0),
            16 | 17 => self.backup = Some((self.disk.clone(), self.oracle.clone())),
            18 | 19 => self.roll_back(),
            20 => self.disk.cut_log(choices.below(4).into()),
            21 => self.disk.cut_log(self.disk.batches.len().saturating_sub(1)),
            22 => (self.disk.safety_state, self.oracle) = (None, Oracle::after_loss()),
            23 => (self.disk, self.oracle) = (Disk::default(), Oracle::after_loss()),
            _ => {}
        }
        self.restart();
        Some(())
    }

    fn restart(&mut self) {
        (self.starts, self.log_start) = (self.starts + 1, LogStart::Unknown);
        (self.safety, self.index_faults) =
            start(self.peers.committee, &mut self.disk, &self.signatures, self.starts)
                .expect("R9: a member cannot start from what it wrote");
        self.oracle.on_start(&self.signer_on_disk(), &self.disk);
    }

    fn roll_back(&mut self) {
        if let Some(backup) = self.backup.clone() {
            (self.disk, self.oracle) = backup;
        }
    }

    fn break_index(&mut self, choices: &mut Choices) -> Option<()> {
        let fails_after = choices.one_in(2).then(|| choices.below(4));
        let is_incomplete = choices.one_in(4);
        *self.index_faults.lock() = IndexFaults { fails_after, is_incomplete, is_job_older: false };
        Some(())
    }

    fn signer_on_disk(&self) -> Signer {
        let verify = Box::new(self.signatures.clone());
        let mut authenticator = Authenticator::new(self.peers.committee.clone(), verify);
        let (keys, state) = (self.signatures.keys(ME), self.disk.safety_state.clone());
        Signer::new(self.peers.committee.clone(), keys, state, &mut authenticator)
            .expect("it is intact")
    }
}

/// Blocks, votes and timeouts.
impl Caller {
    /// Takes a block from its proposal to its certificate, but may leave out any stage.
    fn run_round(&mut self, choices: &mut Choices) -> Option<()> {
        let stages: [Call; 9] = [
            Self::come_back,
            Self::propose_and_vote,
            Self::show_qc,
            Self::sign_early,
            Self::commit,
            Self::sequence,
            Self::sync_all,
            Self::certify,
            Self::begin_sync,
        ];
        for stage in stages {
            if !choices.one_in(8) {
                stage(self, choices);
            }
        }
        Some(())
    }

    fn propose_and_vote(&mut self, choices: &mut Choices) -> Option<()> {
        let signer = self.safety.signer();
        let parent = match choices.below(12) {
            0..6 => signer.high_qc().ballot.block,
            6..9 => signer.voted().block,
            9 => self.safety.tree().root().ballot.block,
            10 => self.proposal(choices)?.block.parent,
            _ => self.proposal(choices)?.id(),
        };
        let view = View(choices.near(self.safety.view().0));
        let proposal = self.peers.propose(parent, view, choices);
        self.fill(&proposal);
        _ = self.safety.tree_mut().link(proposal.id());
        self.safety.vote(proposal.id(), proposal.block.log_time_ms);
        Some(())
    }

    fn fill(&mut self, proposal: &Proposal) {
        let tree = self.safety.tree_mut();
        tree.insert(proposal.block.clone());
        // The caller vouches only for bundles that came over a member's link.
        let linked = proposal.bundles.iter().filter(|it| it.name().lane.0 < 4);
        let named = |name: &_| linked.clone().find(|bundle| bundle.name() == name);
        tree.fill(proposal.id(), named, proposal.inbox.as_ref());
    }

    fn handle_block(&mut self, choices: &mut Choices) -> Option<()> {
        let (proposal, lanes) = (self.proposal(choices)?, MemberSet(choices.below(16).into()));
        let (safety, id) = (&mut self.safety, proposal.id());
        safety.tree_mut().insert(proposal.block.clone());
        for _ in 0..4 {
            match choices.below(7) {
                0 => _ = safety.vote(id, choices.near(proposal.block.log_time_ms)),
                1 => _ = safety.tree_mut().link(id),
                2 => _ = safety.tree_mut().fill_relayed(id, &choices.recent(&proposal.bundles)?),
                3 => safety.authenticate(id),
                4 => safety.accept_own_lane(id),
                5 => safety.on_claim(choices.member(), id, lanes),
                _ => {
                    let bundles = safety.tree().get(&id)?.contents().bundles();
                    let bundles = bundles.filter(|it| lanes.contains(it.name().lane)).cloned();
                    let checked = Check::new(bundles.collect()).run(|_| !choices.one_in(2));
                    let findings = checked.findings();
                    safety.record_findings(id, |name| {
                        findings.iter().find(|it| it.name() == name).or(findings.first()).copied()
                    });
                }
            }
        }
        Some(())
    }

    fn show_vote(&mut self, choices: &mut Choices) -> Option<()> {
        let ballot = self.ballot(choices)?;
        for from in signers(choices).iter() {
            let signature = if choices.one_in(16) { Signature([1; _]) } else { SIGNED };
            if signature == SIGNED {
                self.peers.note_votes(ballot, [from].into_iter().collect());
            }
            _ = self.safety.on_vote(from, Vote { ballot, signature });
        }
        Some(())
    }

    fn show_qc(&mut self, choices: &mut Choices) -> Option<()> {
        let (ballot, signers) = (self.ballot(choices)?, signers(choices));
        self.peers.note_votes(ballot, signers);
        _ = self.safety.on_qc(choices.member(), peers::qc(ballot, signers), !choices.one_in(2));
        let is_recorded = self.safety.signer().high_qc().ballot.rank() >= ballot.rank();
        assert!(is_recorded || signers != OTHERS, "V4: a higher QC was not recorded");
        Some(())
    }

    fn show_tc(&mut self, choices: &mut Choices) -> Option<()> {
        let view = View(choices.near(self.safety.view().0));
        let tc = peers::tc(view, self.named_rank(choices), signers(choices));
        _ = self.safety.on_tc(choices.member(), tc);
        Some(())
    }

    fn show_timeouts(&mut self, choices: &mut Choices) -> Option<()> {
        for from in signers(choices).iter() {
            let (view, high) = (View(choices.near(self.safety.view().0)), self.named_rank(choices));
            let timeout = Timeout { view, high, signature: SIGNED };
            self.safety.is_new_timeout(from, &timeout);
            _ = self.safety.on_timeout(from, timeout);
        }
        Some(())
    }

    fn time_out(&mut self, _: &mut Choices) -> Option<()> {
        self.safety.time_out();
        Some(())
    }

    fn proposal(&self, choices: &mut Choices) -> Option<Arc<Proposal>> {
        if choices.one_in(2) { choices.recent(&self.peers.proposals) } else { None }
            .or_else(|| self.peers.proposals.last().cloned())
    }

    /// A proposal's ballot, which may lie about the block.
    fn ballot(&self, choices: &mut Choices) -> Option<Ballot> {
        let mut ballot = self.proposal(choices)?.block.ballot();
        match choices.below(64) {
            61 => ballot.view = View(choices.near(ballot.view.0)),
            62 => ballot.block.height = Height(choices.near(ballot.block.height.0)),
            63 => ballot.views_ended ^= 1,
            _ => {}
        }
        Some(ballot)
    }

    /// The rank that a timeout names.
    fn named_rank(&self, choices: &mut Choices) -> Rank {
        let other = choices.one_in(3).then(|| self.ballot(choices)).flatten();
        other.unwrap_or(self.safety.signer().high_qc().ballot).rank()
    }
}

/// The log, and coming back.
impl Caller {
    fn commit(&mut self, choices: &mut Choices) -> Option<()> {
        let rank = self.named_rank(choices);
        let count = if choices.one_in(4) { Safety::on_commit_claim } else { Safety::on_order_vote };
        signers(choices).iter().for_each(|from| count(&mut self.safety, from, rank));
        for _ in 0..8 {
            let mut missing = None;
            _ = self.safety.commit(|block| missing = Some(block));
            self.fill(&self.peers.block(missing?)?.clone());
        }
        Some(())
    }

    fn sign_early(&mut self, choices: &mut Choices) -> Option<()> {
        let recent = self.peers.proposals.iter().rev().take(4 - usize::from(choices.below(4)));
        for proposal in Vec::from_iter(recent.cloned()) {
            self.fill(&proposal);
            OTHERS.iter().for_each(|from| self.safety.on_claim(from, proposal.id(), MemberSet(15)));
        }
        self.work(choices);
        self.watching_batches(Safety::sign_early).ok()
    }

    /// Makes a call that may decide batches, and judges those.
    fn watching_batches<T>(&mut self, call: impl FnOnce(&mut Safety) -> T) -> T {
        let known = self.safety.derived_ahead().to_vec();
        let result = call(&mut self.safety);
        let (log, ahead) = (self.safety.log(), self.safety.derived_ahead());
        for (nth, derived) in ahead.iter().enumerate() {
            if known.get(nth).is_none_or(|known| !Arc::ptr_eq(known, derived)) {
                self.oracle.judge_derived(derived.batch().header.height, &self.disk);
                // Deriving it again, with no other thread and with the verdict, must give the same.
                let state = derived.checkpoint().state.clone();
                let id = state.ballot.block;
                assert!(self.safety.undecided_lanes(id).is_empty(), "K2: a batch has no verdict");
                let node = self.safety.tree().get(&id).expect("it has just been decided");
                self.batches.note_derived(
                    &derived.with_payloads(node.contents()).0.whole().expect("it is whole"),
                );
                let good = MemberSet(!node.bad_lanes().0);
                let faults = std::mem::take(&mut *self.index_faults.lock());
                let again = log.deriver(ahead[..nth].to_vec()).derive(node.contents(), state, good);
                *self.index_faults.lock() = faults;
                let is_same = again.is_ok_and(|it| it.batch() == derived.batch());
                assert!(is_same, "S2: a batch is not what its block becomes");
            }
        }
        result
    }

    fn begin_jobs(&mut self, _: &mut Choices) -> Option<()> {
        let jobs = self.watching_batches(Safety::begin_jobs).ok()?;
        let is_complete = !self.index_faults.lock().is_incomplete;
        self.jobs.extend(jobs.into_iter().map(|job| (job, self.index_faults.clone(), is_complete)));
        Some(())
    }

    fn run_job(&mut self, choices: &mut Choices) -> Option<()> {
        let (job, faults, was_complete) = choices.take(&mut self.jobs)?;
        faults.lock().is_job_older = was_complete;
        self.finished.push(job.run());
        faults.lock().is_job_older = false;
        Some(())
    }

    fn finish_job(&mut self, choices: &mut Choices) -> Option<()> {
        self.safety.on_finished(choices.take(&mut self.finished)?);
        Some(())
    }

    /// Usually does every job at once, until there are no more. Otherwise it leaves some under way.
    fn work(&mut self, choices: &mut Choices) {
        let (is_prompt, in_order) = (!choices.one_in(16), &mut Choices(&[]));
        self.begin_jobs(in_order);
        while is_prompt && !(self.jobs.is_empty() && self.finished.is_empty()) {
            while self.run_job(in_order).is_some() {}
            while self.finish_job(in_order).is_some() {}
            self.begin_jobs(in_order);
        }
    }

    /// Shares of one kind must not make a certificate of the other (C10).
    fn certify_early(&mut self, choices: &mut Choices) -> Option<()> {
        let ahead = Vec::from_iter(self.safety.derived_ahead());
        let (header, signers) = (choices.recent(&ahead)?.batch().header.clone(), signers(choices));
        let is_early = !choices.one_in(4);
        let count = if is_early { Safety::on_early_share } else { Safety::on_share };
        for from in signers.iter() {
            let share = Share::Bls([choices.one_in(16).into(); _]);
            count(&mut self.safety, from, header.height, header.digest(), share);
        }
        self.peers.signed_early.extend(is_early.then(|| header.digest()));
        while let Some(batch) = self.safety.certify_early() {
            let EarlyHeader { header, certificate } = &*batch.certified;
            let is_signed = self.peers.signed_early.contains(&header.digest())
                && certificate.signers.len() >= self.peers.committee.quorum();
            assert!(is_signed, "C10: an early certificate without a quorum's early shares");
        }
        Some(())
    }

    fn sequence(&mut self, choices: &mut Choices) -> Option<()> {
        while !choices.one_in(16) {
            let id: BlockId = *self.safety.committed().front()?;
            if !choices.one_in(8) {
                self.fill(&self.peers.block(id)?.clone());
            }
            let lanes = self.safety.undecided_lanes(id);
            OTHERS.iter().for_each(|from| self.safety.on_claim(from, id, lanes));
            self.work(choices);
            let appended = self.safety.sequence().ok()??;
            self.batches.note_committed(&self.safety.log().uncertified().back()?.whole()?);
            self.oracle.judge_derived(id.height, &self.disk);
            self.oracle.on_appended(self.peers.committee, &appended.checkpoint);
        }
        Some(())
    }

    fn certify(&mut self, choices: &mut Choices) -> Option<()> {
        if choices.one_in(3) {
            self.safety.repeat_shares();
        }
        let own = Vec::from_iter(
            self.safety.log().uncertified().iter().filter_map(UncertifiedBatch::whole),
        );
        let header = choices.recent(&own)?.header.clone();
        for from in signers(choices).iter() {
            let share = Share::Bls([choices.one_in(16).into(); _]);
            self.safety.on_share(from, header.height, header.digest(), share);
        }
        while let Ok(Some(_)) = self.safety.certify(|_| !choices.one_in(4)) {}
        self.safety.take_bad_signers();
        Some(())
    }

    fn adopt(&mut self, choices: &mut Choices) -> Option<()> {
        for _ in 0..=choices.below(4) {
            let probe = self.log_start.wanted_probe();
            let mut batch = self
                .peers
                .batch(probe.unwrap_or(self.safety.next_height(&self.log_start)), choices)?;
            // The fields of a batch are public, so the types allow any entries with any header.
            if choices.one_in(16) {
                batch.entries = self.proposal(choices)?.log.last()?.entries.clone();
            }
            let batch = self.safety.authenticator().held_batch(batch.into())?;
            if probe.is_some() {
                self.log_start.probe(self.safety.authenticator().committees(), &batch);
            } else if self.safety.may_adopt()
                && let Ok((batch, Some(appended))) = self.safety.adopt(batch)
            {
                self.batches.note_committed(&UncertifiedBatch::of(batch.whole()?));
                self.oracle.on_appended(self.peers.committee, &appended.checkpoint);
            }
        }
        Some(())
    }

    /// Shows a certificate, or something that the member released in any of its lives (R2).
    fn show_own_signatures(&mut self, choices: &mut Choices) -> Option<()> {
        let from = choices.member();
        _ = match choices.recent(&self.released)? {
            VotingMessage::Vote(vote) => self.safety.on_own_signatures(from, Some(vote), None),
            VotingMessage::Timeout(it, _) => self.safety.on_own_signatures(from, None, Some(it)),
            VotingMessage::EarlyShare(_, digest, share) => {
                let header = self.batches.get(digest).header.clone();
                let signer = self.safety.signer();
                let is_newer = header.rank() > signer.head() && header.view > signer.timed_out();
                let shown = self.safety.on_own_early_share(
                    from,
                    &EarlyShare { header, share: share.expect("it has its key") },
                );
                let is_noticed = !is_newer || self.safety.signer().is_recovering();
                assert!(is_noticed, "R2: it overlooked an early share that is newer than its disk");
                shown
            }
            VotingMessage::Share(..) | VotingMessage::OrderVote(_) | VotingMessage::Stored(..) => {
                let batch = peers::certify(self.proposal(choices)?.log.last()?, signers(choices));
                self.safety.on_certificate(from, &batch.certified)
            }
        };
        Some(())
    }

    /// Only a member whose QC protects a certificate may stop waiting for its batches (R17).
    fn stop_waiting(&mut self) {
        let (awaited, high) = (self.safety.awaited_height(), self.safety.signer().high_qc().ballot);
        if let Some(start) = self.safety.stop_waiting_for_unposted_batches() {
            self.log_start = start;
        }
        let is_covered =
            self.safety.highest_shown().is_none_or(|it| it.header.rank() <= high.rank());
        let still_waits = self.safety.awaited_height() == awaited;
        assert!(is_covered || still_waits, "R17: it gave up a certificate that is above its QC");
    }

    fn search(&mut self, goal: Height) {
        if let Some(start) = self.safety.aim_at(goal) {
            self.log_start = start;
        }
        if self.log_start.wanted_probe() == Some(goal) {
            self.oracle.on_search(goal);
        }
    }

    fn come_back(&mut self, choices: &mut Choices) -> Option<()> {
        let is_lost = self.safety.has_lost_its_log() && !self.safety.has_joined();
        if is_lost != choices.one_in(3) {
            let recent = self.proposal(choices).map_or(0, |it| it.block.parent.height.0);
            self.search(Height(if choices.one_in(3) { 1 } else { choices.near(recent) }));
        }
        if !self.safety.has_joined() || choices.one_in(4) {
            // The peers claim that no view has begun, so that R12 withholds nothing.
            OTHERS.iter().for_each(|peer| self.safety.on_reach(peer, View(0)));
            self.safety.join();
            self.stop_waiting();
        }
        let nonce = self.safety.recover()?;
        self.peers.nonces.push(nonce);
        self.oracle.on_nonce(nonce);
        Some(())
    }

    /// The methods that change nothing must not panic either.
    fn read(&mut self, choices: &mut Choices) -> Option<()> {
        let (safety, id) = (&self.safety, self.ballot(choices)?.block);
        _ = (safety.view_began_by_tc(), safety.progress(), safety.view_to_give_up());
        _ = (safety.has_qc(id), safety.voters_for(id), safety.holders_of_a_higher_qc());
        _ = (safety.timed_out(), safety.highest_shown_height(), safety.has_lost_its_log());
        _ = (safety.newest_signed_by(choices.member()), safety.tree().ancestry(id).count());
        _ = (safety.newest_early_share_of(choices.member()), safety.writes().holds_a_vote());
        _ = (safety.writes().backlog(), safety.writes().unsynced().count());
        _ = (safety.reach(), safety.lacks_reach_of(MemberId(1)), safety.awaits_fresh_block());
        let unused = Cursor { incarnation: u64::MAX, sequence: 0 };
        self.safety.sign_bundle(unused, &[peers::transaction(self.peers.committee, 0, choices)]);
        Some(())
    }
}

/// Usually the three others. Otherwise any set, which may claim the member's own signature.
fn signers(choices: &mut Choices) -> MemberSet {
    match choices.one_in(8) {
        true => (0..4).map(MemberId).filter(|_| !choices.one_in(3)).collect(),
        false => OTHERS,
    }
}

fn start(
    committee: &Arc<Committee>,
    disk: &mut Disk,
    signatures: &FakeSignatures,
    starts: u64,
) -> Result<(Safety, Arc<Mutex<IndexFaults>>), Halt> {
    let (recovered, ids) = disk.open();
    let faults = ids.faults.clone();
    let setup = SafetySetup {
        is_first_start: true,
        committees: committee.clone().into(),
        me: ME,
        keys: signatures.keys(ME),
        verify: Box::new(signatures.clone()),
        ids: Box::new(ids),
        recovered,
        rng: ChaCha20Rng::seed_from_u64(starts),
    };
    Ok((Safety::new(setup)?, faults))
}
