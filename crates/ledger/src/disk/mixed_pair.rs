//! Two directories of one ledger that have different ids (G19), as a restore into empty directories draws
//! a new one. Either may be the current one, so only what they hold can say which to move away.

use std::{fs, sync::Arc};

use larkspur_proof::Round;

use super::{
    Directories, DiskError, Rounds,
    label::{Kind, LABEL_BYTES, Label, LedgerId},
    mirror::Mirror,
    rounds::ROUND_BYTES,
    target,
};

/// What one of the directories holds.
struct Side {
    /// A record's checksum covers the id, so this reads nothing of the other directory.
    rounds: Rounds,
    last: Round,
    /// Where the open round's transactions are in `forced`.
    open: (u64, u64),
    is_catching_up: bool,
    header_bytes: u64,
}

/// Blames a directory only if the other has all its rounds and slots.
pub(super) fn refusal(dirs: &Directories, ids: [LedgerId; 2]) -> DiskError {
    let behind = || {
        let sides = [Side::read(dirs, 0, ids[0])?, Side::read(dirs, 1, ids[1])?];
        let behind = usize::from(sides[1].rank() < sides[0].rank());
        Ok::<_, DiskError>(sides[1 - behind].has_all_of(&sides[behind])?.then_some(behind))
    };
    match (behind(), dirs.both()) {
        (Ok(Some(old)), both) => DiskError::Superseded(both[old].into(), both[1 - old].into()),
        (Err(error @ DiskError::Io(..)), _) => error,
        (_, [data, mirror]) => DiskError::Diverged(data.into(), mirror.into()),
    }
}

impl Side {
    fn read(dirs: &Directories, dir: usize, ledger: LedgerId) -> Result<Self, DiskError> {
        let path = dirs.both()[dir];
        let length = |kind: Kind| {
            let bytes = fs::metadata(path.join(kind.name())).map_or(0, |it| it.len());
            bytes.saturating_sub(LABEL_BYTES as u64)
        };
        let open = |kind| Mirror::open(dirs, Label { ledger, kind }).map(Arc::new);
        let rounds = Rounds::new(open(Kind::Rounds)?, open(Kind::Forced)?);
        let last = Round(length(Kind::Rounds) / ROUND_BYTES);
        let start = if last == Round(0) { 0 } else { rounds.record(last)?.forced_end };
        Ok(Self {
            // Damage must not make a directory look older than it is.
            open: (start, rounds.forced.find_end(start, length(Kind::Forced))?),
            rounds,
            last,
            is_catching_up: path.join(target::FILE_NAME).exists(),
            header_bytes: length(Kind::Headers),
        })
    }

    /// Of two that have signed the same, one that knows itself to be an old copy must stay (G22f).
    fn rank(&self) -> impl Ord + use<> {
        (self.last, self.open.1, self.is_catching_up, self.header_bytes)
    }

    /// Each round names the one before, so the last stands for all.
    fn has_all_of(&self, other: &Self) -> Result<bool, DiskError> {
        let (last, (start, end)) = (other.last, other.open);
        let own_end = if self.last > last {
            self.rounds.record(last.next())?.forced_end
        } else {
            self.open.1
        };
        Ok((last == Round(0) || self.rounds.header(last)? == other.rounds.header(last)?)
            && end <= own_end
            && self.rounds.transactions(start, end)? == other.rounds.transactions(start, end)?)
    }
}
