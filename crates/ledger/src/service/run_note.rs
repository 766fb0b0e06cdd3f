//! The run note (G22j): what one process of the ledger tells the next on the same machine. It lies
//! outside both directories, so it is still current when they are old copies.
//!
//! No round and no receipt leaves before the note that covers it is synced. If the file cannot be used,
//! the ledger stops. A note that is old asks for less.

mod file;

use std::{
    fs::{self, TryLockError},
    future::pending,
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use larkspur_api::uptime::Uptime;
use larkspur_chain::slots::is_inbox_of;
use larkspur_proof::{Position, Round, Transaction, TxId, codec_of_fields};
use tokio::{task::spawn_blocking, time::timeout};

pub(super) use self::file::NoteFile;
use self::file::kept_of;
use super::{
    Ledger, Service, ServiceError,
    clock::Reading,
    writer::{Command, PassedDrafts, Tip},
};
use crate::disk::{DiskError, for_storage};

const PERIOD: Duration = Duration::from_millis(100);
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Waits add up across outages of this length, which is twice the longest pause of common supervisors.
const LONGEST_RESTART: Duration = Duration::from_secs(600);
/// Noted while the ledger has signed nothing, so that its note does not look like a lost one.
const FIRST_SLOT: Position = Position { round: Round(1), offset: 0 };

#[derive(Clone, Default)]
pub(super) struct Note {
    /// The rounds and the receipts before this position may have left (G22h).
    pub(super) released: Position,
    /// The transaction in the slot before it, unless a round ends there.
    pub(super) last_id: Option<TxId>,
    pub(super) passed: PassedDrafts,
    /// The uptime at which the open round began.
    opened_ms: u64,
    /// How long starts have waited for witnesses so far. `None` if the wait was over.
    listened_ms: Option<u64>,
    /// The ledger's time (G25), unless it did not know that.
    time_ms: Option<u64>,
    /// When those three were noted: in which boot of the machine, and how long after that began.
    boot: Bytes,
    uptime_ms: u64,
}

codec_of_fields!(Note {
    released,
    last_id,
    passed,
    opened_ms,
    listened_ms,
    time_ms,
    boot,
    uptime_ms
});

impl Note {
    /// `None` if the machine has restarted since, or does not tell.
    fn age(&self) -> Option<Duration> {
        let noted = Uptime::default() + Duration::from_millis(self.uptime_ms);
        (!self.boot.is_empty() && self.boot == boot()).then(|| Uptime::now().since(noted))
    }

    /// How much of the `longest` wait for witnesses has been done. A ledger that was down for longer
    /// than that may have run on another machine meanwhile.
    pub(super) fn waited(&self, longest: Duration) -> Duration {
        match (self.age(), self.listened_ms) {
            (Some(age), None) if age < longest => longest,
            (Some(age), Some(ms)) if age < LONGEST_RESTART => Duration::from_millis(ms),
            _ => Duration::ZERO,
        }
    }

    /// When the open round began, by the present wall clock.
    pub(super) fn round_opened_ms(&self) -> Option<u64> {
        let open_ms =
            self.uptime_ms.saturating_sub(self.opened_ms) + self.age()?.as_millis() as u64;
        Some(Reading::now().wall_ms.saturating_sub(open_ms))
    }

    /// The ledger's time, carried on to the present by the steady clock.
    pub(super) fn time_ms(&self) -> Option<u64> {
        Some(self.time_ms?.saturating_add(self.age()?.as_millis() as u64))
    }
}

fn boot() -> Bytes {
    fs::read(BOOT_ID).unwrap_or_default().into()
}

impl Service {
    /// Goes on from the run note at `path`, and keeps that for the next start (G22j). It must be outside
    /// whatever is restored with the directories. It blocks, and changes no note before the ledger serves.
    pub fn with_run_note(mut self, path: &Path) -> Result<Self, ServiceError> {
        let file = match NoteFile::open(path) {
            Ok(file) => file,
            Err(TryLockError::WouldBlock) => return Err(ServiceError::RunsTwice(path.into())),
            Err(TryLockError::Error(error)) => {
                return Err(DiskError::RunNote(path.into(), error).into());
            }
        };
        let (ledger, mut note) = (&self.ledger, file.note());
        let written = ledger.tip.borrow().written;
        // The note of a run that signed nothing says nothing of directories that have.
        let is_blank = note.released <= FIRST_SLOT && note.released < written;
        let is_lost = is_blank || !file.is_original();
        if is_lost && ledger.disowned_through == Round(0) {
            self.writer.catch_up_if_note_is_lost()?;
        }
        if ledger.is_rival_note(&file, &note, self.writer.open_slots()) {
            tracing::warn!(file = %path.display(), "the run note is of another history");
            note = Note::default();
        } else if ledger.disowned_through > Round(0) && note.released > written {
            let last = Round(note.released.round.0 - u64::from(note.released.offset == 0));
            if last > ledger.disowned_through {
                return Err(ServiceError::NotDisowned(last));
            }
            note = Note::default();
        }
        // A torn copy, or true directories whose rival closed the round sooner: only the operator knows.
        let open = file.round(written.round).filter(|_| written.round < note.released.round);
        if open.is_some_and(|it| it.header.forced < written.offset) {
            return Err(ServiceError::SurplusSlots(written.round));
        }
        self.on_schedule_ms = self.on_schedule_ms.into_iter().chain(note.round_opened_ms()).min();
        let lacking = kept_of(written.round..note.released.round).filter_map(|it| file.round(it));
        if !self.writer.resume(&note, lacking.collect())? {
            ledger.witnesses.resume(&note);
        }
        ledger.release.set_noted(note.released);
        self.run_note = Some((file, note));
        Ok(self)
    }
}

impl Ledger {
    /// Abandoned copies (G22c): whether the directories have something else in the place of what is noted.
    /// Each round names the one before, so the last that can be compared stands for the others.
    fn is_rival_note(&self, file: &NoteFile, note: &Note, open_slots: &[Transaction]) -> bool {
        let (written, end) = (self.tip.borrow().written, note.released);
        let closed = file.round(Round(written.round.min(end.round).0.saturating_sub(1)));
        let open = file.round(written.round).filter(|_| written.round < end.round);
        let own_id = Some(end).filter(|&it| it <= written).and_then(|it| self.id_before(it));
        closed
            .is_some_and(|it| self.rounds.header(it.header.round).is_ok_and(|own| own != it.header))
            || open.is_some_and(|it| {
                // In a torn copy, the slots of later rounds follow.
                let own = open_slots.get(..it.header.forced as usize);
                own.is_some_and(|own| !is_inbox_of(&it.header, own))
            })
            || own_id.zip(note.last_id).is_some_and(|(own, noted)| own != noted)
    }

    fn id_before(&self, end: Position) -> Option<TxId> {
        self.id_at(Position { offset: end.offset.checked_sub(1)?, ..end }).ok()
    }

    /// Notes each release, the wait and the time. It never ends, and stops the writer if it fails.
    pub(super) async fn keep_run_note(self: &Arc<Self>, mut kept: Option<(NoteFile, Note)>) {
        let (boot, at_start) = (boot(), self.tip.borrow().clone());
        while let Some((mut file, mut note)) = kept {
            let (noted, tip) = (note.released, self.tip.borrow().clone());
            self.note_times(&mut note, &tip, &at_start, &boot);
            // What a catch-up has been shown may be of an abandoned copy, and must not bind the true one.
            if tip.is_shown() {
                let allowed =
                    if tip.written == FIRST_SLOT { FIRST_SLOT } else { self.release.allowed() };
                note.released = allowed.min(tip.written).max(noted);
            }
            let (ledger, released) = (self.clone(), note.released);
            let save = move || match ledger.save_note(&mut file, &mut note, noted) {
                Ok(()) => Ok((file, note)),
                Err(error) => Err(DiskError::RunNote(file.path, error)),
            };
            match spawn_blocking(save).await.expect("saving does not panic") {
                Ok(saved) => kept = Some(saved),
                Err(error) => {
                    _ = self.commands.send(Command::Fail(error.into())).await;
                    break;
                }
            }
            self.release.set_noted(released);
            let is_due = async {
                self.release.until_allowed_beyond(released).await;
                self.tip_when(|tip| tip.written > released).await
            };
            if let Ok(Err(_)) = timeout(PERIOD, is_due).await {
                break;
            }
        }
        pending().await
    }

    fn note_times(&self, note: &mut Note, tip: &Tip, at_start: &Tip, boot: &Bytes) {
        let now = Reading::now();
        note.listened_ms = match self.witnesses.listened() {
            _ if tip.wanted.is_some() => Some(0),
            listened => listened.map(|it| it.as_millis() as u64),
        };
        if tip.has_gone_on {
            let rank = note.passed.rank.max(self.release.number_of_a_quorum());
            note.passed = PassedDrafts { rank, before_ns: now.wall_ms.saturating_mul(1_000_000) };
        } else if tip.wanted.is_some() {
            note.passed = PassedDrafts::default();
        }
        note.time_ms = tip.is_time_known.then(|| tip.time.carried_to(now));
        note.uptime_ms = now.steady.since(Uptime::default()).as_millis() as u64;
        if note.boot != boot || tip.open_since != at_start.open_since {
            note.opened_ms =
                note.uptime_ms.saturating_sub(tip.open_since.elapsed().as_millis() as u64);
        }
        note.boot = boot.clone();
    }

    /// Writes the note, and syncs it if it has come further than was `noted`. It blocks.
    fn save_note(&self, file: &mut NoteFile, note: &mut Note, noted: Position) -> io::Result<()> {
        file.keep_in_place()?;
        if note.released == noted {
            return file.write_note(note);
        }
        if note.released.round > noted.round {
            // Without a round, as on a full disk, an old copy still knows that it lacks it.
            for round in kept_of(noted.round..note.released.round) {
                _ = self.rounds.get(round).map(|it| file.write_round(&for_storage(it)));
            }
            file.sync()?;
        }
        note.last_id = self.id_before(note.released);
        file.write_note(note)?;
        file.sync()?;
        file.mark_original()
    }
}
