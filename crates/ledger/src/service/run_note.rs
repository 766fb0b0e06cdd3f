//! The run note (G22j): what one process of the ledger tells the next on the same machine. It lies
//! outside both directories, so it is still current when they are old copies.
//!
//! It is never synced, and the ledger goes on without it. A note that is old asks for less.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Mutex,
    time::Duration,
};

use bytes::Bytes;
use larkspur_api::uptime::Uptime;
use larkspur_proof::{Position, RoundHeader, TxId, codec::Codec, codec_of_fields};
use rustix::{fs::OFlags, process::geteuid};
use tokio::time::sleep;

use super::{Ledger, clock::Reading};

const VERSION: u8 = 1;
const PERIOD: Duration = Duration::from_millis(100);
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Waits add up across outages of this length, which is twice the longest pause of common supervisors.
const LONGEST_RESTART: Duration = Duration::from_secs(600);

#[derive(Clone, Default)]
pub(super) struct Note {
    /// How far rounds and slots were released (G22h).
    pub(super) released: Position,
    /// The slot after the last whose receipt or proof has left.
    pub(super) promised: Position,
    /// The transaction in that last slot.
    pub(super) promised_id: Option<TxId>,
    /// The first round that was closed under this note. It says which history the note is of.
    first_round: Option<RoundHeader>,
    /// The uptime at which the open round began.
    opened_ms: u64,
    /// How long starts have waited for witnesses so far. `None` if the wait was over.
    listened_ms: Option<u64>,
    /// The ledger's time (G25), unless it did not know that.
    time_ms: Option<u64>,
    /// Whether it had gone on without any draft that lies beyond it (G22f).
    has_gone_on: bool,
    /// When those four were noted: in which boot of the machine, and how long after that began.
    boot: Bytes,
    uptime_ms: u64,
}

codec_of_fields!(Note {
    released,
    promised,
    promised_id,
    first_round,
    opened_ms,
    listened_ms,
    time_ms,
    has_gone_on,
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

    /// Whether no draft beyond the last run's directories can have been released.
    pub(super) fn has_gone_on(&self) -> bool {
        self.has_gone_on && self.age().is_some_and(|age| age < LONGEST_RESTART)
    }

    /// The ledger's time, carried on to the present by the steady clock.
    pub(super) fn time_ms(&self) -> Option<u64> {
        Some(self.time_ms?.saturating_add(self.age()?.as_millis() as u64))
    }
}

fn boot() -> Bytes {
    fs::read(BOOT_ID).unwrap_or_default().into()
}

/// The file is the version, a CRC-32, a length and a [`Note`]. By default there is none.
#[derive(Default)]
pub(super) struct NoteFile(Mutex<Option<(File, PathBuf, Note)>>);

impl NoteFile {
    /// Takes the file at `path`, and returns the note of the last run, which is empty if there is none.
    pub(super) fn open(&self, path: &Path) -> io::Result<Note> {
        // The folder may be one that every user can write to.
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
        let found = file.metadata()?;
        if !found.is_file() || found.uid() != geteuid().as_raw() || found.nlink() != 1 {
            return Err(io::Error::other("it is not a plain file of this user"));
        }
        file.try_lock()?;
        let mut bytes = Vec::new();
        (&file).take(4096).read_to_end(&mut bytes)?;
        let note = decode(&mut bytes.into()).unwrap_or_default();
        *self.0.lock().expect("nothing panics while it is held") =
            Some((file, path.into(), note.clone()));
        Ok(note)
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut Note)) {
        let mut open = self.0.lock().expect("nothing panics while it is held");
        let Some((file, path, note)) = &mut *open else { return };
        change(note);
        let note = Bytes::from(note.to_bytes());
        let bytes = [vec![VERSION], crc32fast::hash(&note).to_bytes(), note.to_bytes()].concat();
        if let Err(error) = file.write_all_at(&bytes, 0) {
            tracing::error!(%error, file = %path.display(), "going on without a run note");
            // What it holds would vouch for a directory that is about to be old.
            _ = fs::remove_file(path);
            *open = None;
        }
    }
}

fn decode(input: &mut Bytes) -> Option<Note> {
    let (version, checksum) = (u8::read(input).ok()?, u32::read(input).ok()?);
    let note =
        Bytes::read(input).ok().filter(|it| (version, checksum) == (VERSION, crc32fast::hash(it)));
    Note::from_bytes(note?).ok()
}

impl Ledger {
    /// Abandoned copies (G22c): whether the note is of a run that these directories are no earlier state of.
    pub(super) fn disowns_note(&self, note: &Note) -> bool {
        let first = note.first_round.as_ref().filter(|it| self.tip.borrow().is_final(it.round));
        self.disowned_through.0 > 0
            || first.is_some_and(|it| self.rounds.get(it.round).is_ok_and(|own| own.header != *it))
    }

    /// Notes the wait and the time. It never ends.
    pub(super) async fn keep_run_note(&self) {
        let (boot, at_start) = (boot(), self.tip.borrow().clone());
        loop {
            self.release.note.update(|note| {
                let (listened, now) = (self.witnesses.listened(), Reading::now());
                let tip = self.tip.borrow().clone();
                note.listened_ms = match listened {
                    _ if tip.wanted.is_some() => Some(0),
                    listened => listened.map(|it| it.as_millis() as u64),
                };
                // It has gone on without whatever the last run had beyond this.
                if note.listened_ms.is_none() {
                    note.released = note.released.min(tip.written);
                    if note.promised > tip.written {
                        (note.promised, note.promised_id) = Default::default();
                    }
                }
                note.has_gone_on = tip.has_gone_on;
                note.time_ms = tip.is_time_known.then(|| tip.time.carried_to(now));
                let first = at_start.round().next();
                if note.first_round.is_none() && tip.is_final(first) && note.released.round > first
                {
                    note.first_round = self.rounds.get(first).ok().map(|it| it.header);
                }
                note.uptime_ms = now.steady.since(Uptime::default()).as_millis() as u64;
                if note.boot != boot || tip.open_since != at_start.open_since {
                    note.opened_ms =
                        note.uptime_ms.saturating_sub(tip.open_since.elapsed().as_millis() as u64);
                }
                note.boot = boot.clone();
            });
            sleep(PERIOD).await;
        }
    }
}
