//! Standby (N10): a member that has no seat keeps its log from certified batches alone.
//!
//! It has no keys. It only leaves a disk from which [`crate::Safety`] can enter a later epoch.

use larkspur_chain::{
    Halt, HeldBatch, IdIndex, Kept, Log, LogStart, Record, Recovered, Source, StartSearch,
    UncertifiedBatch, Write,
};
use larkspur_proof::{
    Batch, CertifiedHeader, Committees, Digest, Header, Height, Share, Signature,
};

use crate::{
    Authenticator, Sign, Signer, Verified, Verify, safety::check_epoch, signer::later_epoch,
};

/// The latest epoch that a disk has anything of. A member needs the closing proofs up to there.
pub fn epoch_of_disk(disk: &Recovered) -> u64 {
    let uncertified = disk.uncertified.last().map(|batch| &batch.header);
    let of_log = uncertified.or(disk.certified.as_ref().map(HeldBatch::header)).map(|it| it.epoch);
    of_log.max(disk.safety_state.clone().and_then(later_epoch)).unwrap_or(0)
}

/// What a member in standby needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// The newest batch that anyone has, from which it searches for the start of its log (R4).
    Newest,
    /// This batch, for that search.
    Probe(Height),
    /// The batches from this one on.
    From(Height),
    /// Nothing, until the damaged batches of its log have been repaired (R9).
    Repair,
}

/// The log of a member that has no seat in the newest epoch that it knows of.
pub struct Standby {
    committees: Committees,
    log: Log,
    /// It notes which ids a log lacks that starts midway (R18).
    signer: Signer,
    start: LogStart,
    kept: Kept,
    /// What the disk holds once `records` are written, apart from the uncertified batches.
    disk: Recovered,
    records: Vec<Record>,
}

struct NoKeys;

impl Sign for NoKeys {
    fn sign(&self, _: &Digest) -> Signature {
        unreachable!("a member in standby signs nothing")
    }

    fn share(&self, _: &Digest) -> Share {
        unreachable!("a member in standby signs nothing")
    }
}

impl Standby {
    /// Carries on from what is on disk. The closing proofs of `committees` must be there too (N6).
    pub fn new(
        committees: Committees,
        verify: Box<dyn Verify>,
        ids: Box<dyn IdIndex>,
        mut disk: Recovered,
    ) -> Result<Self, Halt> {
        check_epoch(&committees, &disk)?;
        let (committee, state) = (committees.newest().clone(), disk.safety_state.clone());
        let authenticator = &mut Authenticator::new(committees.clone(), verify);
        let signer = Signer::new(committee, Box::new(NoKeys), state, authenticator)?;
        let uncertified = std::mem::take(&mut disk.uncertified);
        let (log, _) = Log::new(committees.clone(), ids, disk.certified.clone(), uncertified)?;
        let (start, records) = (LogStart::Unknown, Vec::new());
        let kept = Kept::at_start(committees.newest());
        let mut standby = Self { committees, log, signer, start, kept, disk, records };
        standby.vouch()?;
        Ok(standby)
    }

    /// Entering (N6): nobody will certify a closed epoch's batches again, and a leaver may hold the
    /// only honest copy. So the closing certificate vouches for them (C4).
    fn vouch(&mut self) -> Result<(), Halt> {
        let last = self.log.last();
        let closing = self.committees.closings_from(last.epoch).first();
        let Some(closing) = closing.filter(|it| it.header() == last).cloned() else {
            return Ok(());
        };
        for later in (0..self.log.uncertified().len()).rev() {
            let certified = CertifiedHeader {
                header: self.log.uncertified()[0].header.clone(),
                certificate: closing.certified.certificate.clone(),
                voucher: (later > 0).then(|| self.log.voucher(later)),
            };
            let batch = self.log.certify(certified.into())?;
            self.note_certified(batch);
        }
        Ok(())
    }

    /// Whether the disk is that of a member of the newest epoch. Its log must then not grow here, as
    /// the chain of headers in its safety state would be left behind (C1).
    pub fn has_taken_part(&self) -> bool {
        let origin = self.committees.last_closing().map_or(Height(0), |it| it.header().height);
        self.signer.head().height > origin
    }

    /// Whether it has lost a safety state, so that with a seat it would have to recover first (R1, N6).
    pub fn is_recovering(&self) -> bool {
        self.signer.is_recovering()
    }

    /// The newest certified header of the log.
    pub fn newest(&self) -> Option<&Header> {
        self.log.certified().map(|certified| &certified.header)
    }

    /// What [`Self::take`] should be given next.
    pub fn wanted(&self) -> Wanted {
        match &self.start {
            _ if !self.log.knows_all_ids() => Wanted::Repair,
            _ if self.log.last().height > Height(0) => {
                Wanted::From(self.log.uncertified().front().map_or_else(
                    || self.log.certified_height().next(),
                    |oldest| oldest.header.height,
                ))
            }
            LogStart::Unknown => Wanted::Newest,
            start @ LogStart::Searching(_) => {
                Wanted::Probe(start.wanted_probe().expect("the search is not over"))
            }
            LogStart::At(height) => self.kept.start(*height).map_or(Wanted::Newest, Wanted::From),
        }
    }

    /// Takes which batches an empty log may skip (R4). Call it with each [`Wanted::Newest`].
    pub fn on_kept(&mut self, kept: Kept) {
        self.kept = kept;
    }

    /// Takes the batch that is wanted, and ignores any other.
    pub fn take(&mut self, batch: &Verified<Batch>) -> Result<(), Halt> {
        let height = batch.header().height;
        match self.wanted() {
            Wanted::Newest => {
                self.signer.set_floor(height.max(self.disk.floor));
                self.start = LogStart::Searching(StartSearch::new(height));
                self.start.probe(&self.committees, &Batch::clone(batch).into());
            }
            Wanted::Probe(wanted) if wanted == height => {
                self.start.probe(&self.committees, &Batch::clone(batch).into())
            }
            Wanted::From(wanted) if wanted == height => return self.adopt(batch),
            _ => {}
        }
        Ok(())
    }

    /// Goes on without the batch that is wanted, as far as that is possible.
    pub fn pass_over(&mut self) {
        self.start.pass_over();
    }

    /// Batches from elsewhere (C5).
    fn adopt(&mut self, batch: &Batch) -> Result<(), Halt> {
        assert!(!self.has_taken_part(), "the disk is of a member that has a seat");
        let held = if self.log.uncertified().is_empty() {
            let (is_first, header) = (self.log.last().height == Height(0), batch.header());
            let (checkpoint, _) = self.log.adopt(&batch.clone().into())?;
            if is_first {
                self.signer.note_first_batch(self.committees.nearest(header.epoch), header);
            }
            self.signer.lower_floor(&checkpoint, self.disk.floor);
            self.records.push(Record::Batch(UncertifiedBatch::of(batch), Source::Inline));
            batch.clone().into()
        } else {
            self.log.certify(batch.certified.clone())?
        };
        self.note_certified(held);
        Ok(())
    }

    fn note_certified(&mut self, batch: HeldBatch) {
        self.records.push(Record::Certificate(batch.certified().clone()));
        self.disk.certified = Some(batch);
    }

    /// What has joined the log since the last call, with the number of its sync (D2).
    pub fn take_write(&mut self) -> Option<(u64, Write)> {
        let records = Some(std::mem::take(&mut self.records)).filter(|it| !it.is_empty())?;
        let safety_state = self.disk.safety_state.insert(self.signer.safety_state()).clone();
        self.disk.syncs += 1;
        Some((self.disk.syncs, Write { records, safety_state }))
    }

    /// What the disk holds. It panics unless every write has been taken.
    pub fn leave(self) -> Recovered {
        assert!(self.records.is_empty(), "the index has the ids of batches that are not written");
        Recovered { uncertified: self.log.uncertified().iter().cloned().collect(), ..self.disk }
    }
}
