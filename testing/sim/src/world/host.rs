//! A machine that runs a member: its disk, and its process while there is one.

use std::collections::BTreeSet;

use larkspur_proof::{Height, Round};
use larkspur_protocol::{
    BlockId, Event, Halt, Message, Now, PendingSync, Replica, Setup, Status, Tuning,
};

use super::entry::Entry;
use crate::{
    Coverage, Path, Scenario, attacks::Attacker, disk::Disk, keys::Keyring, network::Address,
    oracle::SigningHistory, rng::Rng,
};

/// Whether a member may have signed something that its disk does not show. While it may, it counts
/// toward f.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amnesia {
    None,
    Wiped,
    /// It may never find out, and counts until it is ready (R12).
    RolledBack,
    NoticedRollback,
}

pub struct Host {
    pub address: Address,
    pub is_honest: bool,
    pub attacker: Option<Attacker>,
    tuning: Tuning,
    rng: Rng,
    pub disk: Disk,
    /// A copy of the disk, and of what the member had signed when it was taken.
    pub snapshot: Option<(Disk, SigningHistory)>,
    pub amnesia: Amnesia,
    pub signing_history: SigningHistory,
    /// It crashed for good, or halted.
    pub is_dead: bool,
    /// Counts its crashes.
    pub life: u32,
    /// How far behind its wall clock was set when it started.
    pub skew_ms: u64,
    /// The highest batch that any honest member had published when it started.
    pub owed: Height,
    pub process: Option<Process>,
}

pub struct Process {
    pub replica: Replica,
    pub entry: Entry,
    /// When its one core will have finished the checks that it has been given.
    pub checked_ms: u64,
    pub status: Status,
    /// What has come since the last step.
    pub mailbox: Vec<Event>,
    pub next_step_ms: u64,
    /// Added to the time of the run, this gives the steady clock.
    steady_offset_ms: i64,
    /// At most one sync of each kind.
    pub syncing: Vec<PendingSync>,
    /// The highest number of a sync whose safety state has reached the disk.
    pub saved_sync: u64,
    /// The last round that the ledger has given it.
    pub offered: Round,
    /// The last batch that it published, or had on disk when it started.
    pub published: Option<Height>,
    /// When it last voted or order-voted.
    pub voted_ms: u64,
    /// When it was last seen to accept transactions.
    pub accepted_ms: u64,
    /// How long its log was when its lane last held a transaction.
    pub lane_height: Height,
    claimed: BTreeSet<BlockId>,
    incarnations: BTreeSet<u64>,
}

impl Process {
    pub fn now(&self, now_ms: u64, unix_ms: u64) -> Now {
        Now { steady_ms: now_ms.saturating_add_signed(self.steady_offset_ms), unix_ms }
    }
}

impl Host {
    pub fn new(scenario: &Scenario, keyring: &Keyring, address: Address, mut rng: Rng) -> Self {
        let is_byzantine = scenario.byzantine.contains(address.member);
        let attacker = is_byzantine
            .then(|| Attacker::in_scenario(scenario, keyring, address.member, rng.any()));
        Self {
            address,
            is_honest: scenario.honest().contains(address.member),
            tuning: attacker
                .as_ref()
                .map_or(scenario.tuning, |attacker| attacker.tuning(scenario.tuning)),
            attacker,
            rng,
            disk: Disk::founding(),
            snapshot: None,
            amnesia: Amnesia::None,
            signing_history: SigningHistory::default(),
            is_dead: false,
            life: 0,
            skew_ms: 0,
            owed: Height(0),
            process: None,
        }
    }

    pub fn is_faulty(&self) -> bool {
        !self.is_honest || self.is_dead || self.amnesia != Amnesia::None
    }

    pub fn start(&mut self, keyring: &Keyring, now_ms: u64, unix_ms: u64) -> Result<(), Halt> {
        let (recovered, ids) = self.disk.open();
        let published = recovered.certified.as_ref().map(|batch| batch.header().height);
        let setup = Setup {
            is_first_start: self.life == 0,
            committees: keyring.fixture.committee.clone().into(),
            me: self.address.member,
            tuning: self.tuning,
            keys: keyring.sign(self.address.member),
            verify: keyring.verify(self.rng.secret()),
            ids: Box::new(ids),
            recovered,
            seed: self.rng.secret(),
        };
        let steady_ms = self.rng.one_of(&[0, 86_400_000]);
        let replica = Replica::new(setup, Now { steady_ms, unix_ms })?;
        self.process = Some(Process {
            status: replica.status(),
            replica,
            entry: Entry::new(&keyring.fixture.committee),
            checked_ms: 0,
            mailbox: Vec::new(),
            next_step_ms: u64::MAX,
            steady_offset_ms: steady_ms as i64 - now_ms as i64,
            syncing: Vec::new(),
            saved_sync: 0,
            offered: Round(0),
            published,
            voted_ms: 0,
            accepted_ms: 0,
            lane_height: Height(0),
            claimed: BTreeSet::new(),
            incarnations: BTreeSet::new(),
        });
        Ok(())
    }

    /// Learns what it can of an honest member from a message that it sends.
    pub fn observe(&mut self, message: &Message, now_ms: u64, coverage: &mut Coverage) {
        let process = self.process.as_mut().expect("it is sending");
        match message {
            Message::RecoveryNonce(_) if self.amnesia == Amnesia::RolledBack => {
                self.amnesia = Amnesia::NoticedRollback;
            }
            // Its trust in itself is on disk by now. The status rules out a vote that was signed
            // before it noticed, and sent after.
            Message::Vote(_) | Message::OrderVote(_) if process.status.voting => {
                process.voted_ms = now_ms;
                coverage.note_if(self.amnesia == Amnesia::Wiped, Path::RecoveredFromWipe);
                let noticed = self.amnesia == Amnesia::NoticedRollback;
                coverage.note_if(noticed, Path::RecoveredFromRollback);
                if self.amnesia != Amnesia::RolledBack {
                    self.amnesia = Amnesia::None;
                }
            }
            Message::Checked(block, _) => {
                coverage.note_if(!process.claimed.insert(*block), Path::FallbackCheck);
            }
            Message::Bundle(bundle) => {
                let is_new = process.incarnations.insert(bundle.name().cursor.incarnation);
                coverage.note_if(is_new && process.incarnations.len() > 1, Path::LaneReopened);
            }
            Message::Blocks(..) => coverage.note(Path::FetchedBlock),
            Message::Acknowledgements(it) => {
                coverage.note_if(!it.overdue.is_empty(), Path::OverdueBundle)
            }
            Message::FetchedBundle(..) => coverage.note(Path::FetchedBundle),
            Message::FetchedInbox(_) => coverage.note(Path::FetchedRound),
            Message::Batch(_) => coverage.note(Path::ServedBatch),
            _ => {}
        }
    }
}
