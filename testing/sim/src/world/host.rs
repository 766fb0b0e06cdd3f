//! A machine that runs a member: its disk, and its process while there is one.

use std::collections::{BTreeMap, BTreeSet};

use larkspur_proof::{Committees, Height, MemberId, Round};
use larkspur_protocol::{
    Departure, Event, Halt, Kept, Message, Now, OldLane, PendingSync, ProcessNonce, Recovered,
    Replica, Setup, Standby, Status,
};

use super::entry::Entry;
use crate::{
    Coverage, Path, Scenario,
    attacks::Attacker,
    disk::{Disk, Ids},
    keys::Keyring,
    network::Address,
    oracle::SigningHistory,
    rng::{Rng, mix},
};

/// How long submissions wait for the next epoch's replica to join.
const HOLD_MS: u64 = 1_000;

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

/// A copy of a disk, and of what the member had signed in each epoch when it was taken.
#[derive(Clone)]
pub struct Snapshot {
    pub disk: Disk,
    signed: BTreeMap<usize, SigningHistory>,
}

/// What a process keeps in memory from one epoch to the next.
pub struct Carried {
    pub recovered: Recovered,
    /// Its lane, and what waits for admission to that, if it had a seat.
    pub lane: Option<(OldLane, Entry)>,
    pub is_informed: bool,
}

pub struct Host {
    pub address: Address,
    pub is_honest: bool,
    pub attacker: Option<Attacker>,
    /// The epoch that `attacker` and `signing_history` are for.
    seated_epoch: Option<usize>,
    /// What it has signed in the others.
    other_epochs: BTreeMap<usize, SigningHistory>,
    rng: Rng,
    pub disk: Disk,
    pub snapshot: Option<Snapshot>,
    pub before_the_plan: Option<Snapshot>,
    pub amnesia: Amnesia,
    pub signing_history: SigningHistory,
    /// It crashed for good, or halted.
    pub is_dead: bool,
    /// Counts its crashes, and its changes of epoch.
    pub life: u32,
    pub crashes: u32,
    /// How far behind its wall clock was set when it started.
    pub skew_ms: u64,
    /// The highest batch that any honest member had published when it started.
    pub owed: Height,
    /// While it runs, it has a nonce, and either a replica or, without a seat, a standby log.
    pub nonce: Option<ProcessNonce>,
    pub process: Option<Process>,
    pub standby: Option<Standby>,
    ids: Ids,
}

pub struct Process {
    pub replica: Replica,
    pub entry: Entry,
    /// When its one core will have finished the checks that it has been given.
    pub checked_us: u64,
    /// When its replica's thread will have finished with the messages of its last step.
    pub busy_until_us: u64,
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
    /// The number of the last sync that has begun.
    pub last_sync: u64,
    /// When the last plan that it was given expires.
    pub plan_expiry_ms: u64,
    /// Until when it holds submissions back for a new epoch's replica that has not joined.
    pub holds_until_ms: u64,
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
    incarnations: BTreeSet<u64>,
}

impl Process {
    pub fn now(&self, now_ms: u64, unix_ms: u64) -> Now {
        Now { steady_ms: now_ms.saturating_add_signed(self.steady_offset_ms), unix_ms }
    }
}

impl Host {
    pub fn new(scenario: &Scenario, address: Address, rng: Rng) -> Self {
        Self {
            address,
            is_honest: scenario.honest().contains(address.member),
            attacker: None,
            seated_epoch: None,
            other_epochs: BTreeMap::new(),
            before_the_plan: None,
            nonce: None,
            standby: None,
            ids: Ids::default(),
            crashes: 0,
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

    /// The newest epoch that its disk knows of, from 0.
    pub fn epoch(&self) -> usize {
        self.disk.closing_proofs.len()
    }

    pub fn take_snapshot(&self) -> Snapshot {
        let mut signed = self.other_epochs.clone();
        signed.extend(self.seated_epoch.map(|epoch| (epoch, self.signing_history.clone())));
        Snapshot { disk: self.disk.clone(), signed }
    }

    /// Has the oracle forget what the member has signed since a snapshot, by `go_back`.
    pub fn forget_since(
        &mut self,
        snapshot: &Snapshot,
        go_back: fn(&mut SigningHistory, SigningHistory),
    ) {
        let current = self.seated_epoch.as_ref().map(|epoch| (epoch, &mut self.signing_history));
        for (epoch, history) in self.other_epochs.iter_mut().chain(current) {
            go_back(history, snapshot.signed.get(epoch).cloned().unwrap_or_default());
        }
    }

    /// Ends its replica or its standby, with the store still open.
    pub fn leave(&mut self) -> Carried {
        self.life += 1;
        let Some(Process { replica, entry, mailbox, .. }) = self.process.take() else {
            let recovered = self.standby.take().expect("it runs").leave();
            return Carried { is_informed: recovered.certified.is_some(), recovered, lane: None };
        };
        assert!(mailbox.is_empty(), "it leaves straight after a step");
        let is_informed = replica.status().is_informed;
        let Departure { recovered, lane } = replica.leave();
        Carried { recovered, lane: Some((lane, entry)), is_informed }
    }

    fn take_seat(&mut self, scenario: &Scenario, keyrings: &[Keyring], me: MemberId) {
        let epoch = self.epoch();
        let before = self.seated_epoch.replace(epoch);
        if before == Some(epoch) {
            return;
        }
        let history = self.other_epochs.remove(&epoch).unwrap_or_default();
        let history = std::mem::replace(&mut self.signing_history, history);
        self.other_epochs.extend(before.map(|before| (before, history)));
        self.attacker = scenario.byzantine.contains(self.address.member).then(|| {
            let attacker = Attacker::in_scenario(scenario, &keyrings[epoch], me, self.rng.any());
            match scenario.changes.get(epoch) {
                Some(change) => attacker.against(change, &keyrings[epoch], &keyrings[epoch + 1]),
                None => attacker,
            }
        });
    }

    /// The committees that its disk knows of.
    pub fn committees(&self, keyrings: &[Keyring]) -> Committees {
        let mut committees = Committees::from(keyrings[0].fixture.committee.clone());
        for (proof, next) in self.disk.closing_proofs.iter().zip(&keyrings[1..]) {
            committees.assume(proof.clone(), next.fixture.committee.clone());
        }
        committees
    }

    /// Starts a replica or a standby: in a new process, unless something is `carried` over.
    pub fn start(
        &mut self,
        (scenario, keyrings): (&Scenario, &[Keyring]),
        carried: Option<Carried>,
        (now_ms, unix_ms): (u64, u64),
    ) -> Result<(), Halt> {
        let Carried { recovered, lane, is_informed } = carried.unwrap_or_else(|| {
            let recovered;
            (recovered, self.ids) = self.disk.open();
            let random = mix(&[scenario.seed, self.address.host as u64, self.life.into()]);
            self.nonce = Some(ProcessNonce::new(random.into()));
            Carried { recovered, lane: None, is_informed: false }
        });
        let (keyring, committees) = (&keyrings[self.epoch()], self.committees(keyrings));
        let ids = self.ids.clone();
        // The simulated ledger stores its batches, even where it plays a contract.
        let kept = Kept::Settled;
        let Some(me) = keyring.seat(self.address.member) else {
            let verify = keyring.verify(self.rng.secret());
            let standby = Standby::new(committees, verify, Box::new(ids), recovered)?;
            self.standby.insert(standby).on_kept(kept);
            return Ok(());
        };
        self.take_seat(scenario, keyrings, me);
        let published = recovered.certified.as_ref().map(|batch| batch.header().height);
        let (nonce, syncs) = (self.nonce.as_mut().expect("it runs"), recovered.syncs);
        let setup = Setup {
            is_first_start: nonce.is_first_start(&committees)
                || (self.life == 0 && committees.last_closing().is_none()),
            committees,
            me,
            tuning: self.attacker.as_ref().map_or(scenario.tuning, |it| it.tuning(scenario.tuning)),
            keys: match scenario.signer_ms > 0 && self.attacker.is_none() {
                true => keyring.sign_without_shares(me),
                false => keyring.sign(me),
            },
            verify: keyring.verify(self.rng.secret()),
            ids: Box::new(ids),
            recovered,
            seed: self.rng.secret(),
        };
        let steady_ms = self.rng.one_of(&[0, 86_400_000]);
        let mut replica = Replica::new(setup, Now { steady_ms, unix_ms })?;
        replica.handle(Event::Kept(kept), Now { steady_ms, unix_ms });
        if is_informed {
            replica.handle(Event::Informed, Now { steady_ms, unix_ms });
        }
        let (lane, entry) = lane.unzip();
        lane.into_iter().for_each(|lane| replica.inherit(lane));
        self.process = Some(Process {
            status: replica.status(),
            replica,
            holds_until_ms: if entry.is_some() { now_ms + HOLD_MS } else { 0 },
            entry: entry.unwrap_or_else(|| Entry::new(&keyring.fixture.committee)),
            checked_us: 0,
            busy_until_us: 0,
            mailbox: Vec::new(),
            next_step_ms: u64::MAX,
            steady_offset_ms: steady_ms as i64 - now_ms as i64,
            syncing: Vec::new(),
            saved_sync: syncs,
            last_sync: syncs,
            plan_expiry_ms: 0,
            offered: Round(0),
            published,
            voted_ms: 0,
            accepted_ms: 0,
            lane_height: Height(0),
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
            Message::Bundle(bundle) => {
                let is_new = process.incarnations.insert(bundle.name().cursor.incarnation);
                // A probe (T10) opens an incarnation too, but is empty.
                let resends = is_new && bundle.load().transactions > 0;
                coverage.note_if(resends && process.incarnations.len() > 1, Path::LaneReopened);
            }
            Message::Blocks(..) => coverage.note(Path::FetchedBlock),
            Message::Acknowledgements(it) => {
                coverage.note_if(!it.overdue.is_empty(), Path::OverdueBundle)
            }
            Message::FetchedBundle(..) => coverage.note(Path::FetchedBundle),
            Message::FetchedInbox(_) => coverage.note(Path::FetchedRound),
            Message::Batch(_) | Message::PartialBatch(_) => coverage.note(Path::ServedBatch),
            _ => {}
        }
    }
}
