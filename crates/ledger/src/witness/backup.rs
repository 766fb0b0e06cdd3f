//! A member's backup of what the ledger has signed, and that its own log does not hold (G22e).

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use larkspur_proof::{FinalRound, Position, Round, codec::Codec};
use larkspur_store::durable::AppendFile;

use super::Kept;
use crate::excerpt::{Excerpt, SignedSlots, Wanted};

const FILE_NAME: &str = "ledger-backup";
/// The file is moved here if it cannot be read, so that nothing overwrites it until it can.
const UNREAD_EXTENSION: &str = "unread";
const VERSION: u8 = 1;
/// With this much, it asks for no more slots until the log has absorbed some.
const MAX_SLOT_BYTES: usize = 32 << 20;
/// The file is written anew once it is this much longer than twice what is kept.
const SPARE_BYTES: usize = 1 << 20;
const EVERY_SLOT: Position = Position { round: Round(u64::MAX), offset: u32::MAX };

/// The newest rounds, and the slots of those that the log has not absorbed. By default it has no file.
///
/// The file is the version, and then records: a CRC-32 and a length, both of an [`Excerpt`] that follows.
#[derive(Debug, Default)]
pub(crate) struct Backup {
    rounds: BTreeMap<Round, FinalRound>,
    /// The ledger has sent the rounds up to this one. Later ones came from blocks or peers.
    sent: Round,
    /// By their first slot.
    slots: BTreeMap<Position, SignedSlots>,
    slot_bytes: usize,
    path: Option<PathBuf>,
    /// `None` if it must be written anew, as its end may be torn or obsolete.
    file: Option<AppendFile>,
    /// While a file awaits reading: the position before which it is to be believed.
    unread_before: Option<Position>,
}

impl Backup {
    /// Reads the file in `dir` up to its first damage. It keeps only what `kept` covers, since an old
    /// copy of the ledger may have gone on without the rest. That is `None` if it could not be read.
    pub(super) fn open(dir: &Path, kept: Option<&Kept>) -> Self {
        let (path, end) = (dir.join(FILE_NAME), kept.map_or(EVERY_SLOT, Kept::end));
        let mut backup =
            Self { path: Some(path.clone()), unread_before: Some(end), ..Self::default() };
        if let Err(error) = backup.read(&path, end) {
            tracing::error!(%error, file = %path.display(), "cannot read what the ledger signed");
            // A link replaces no file that awaits reading, and the next write gives `path` a new one.
            _ = fs::hard_link(&path, path.with_extension(UNREAD_EXTENSION));
        }
        backup.retry_unread();
        let newest = kept.map_or(Round(0), |it| it.seen.number());
        // Up to the first gap, which may be before them all if they came from blocks or peers.
        backup.sent = Round(newest.0.saturating_sub(Excerpt::KEPT_ROUNDS));
        while backup.rounds.contains_key(&backup.sent.next()) {
            backup.sent = backup.sent.next();
        }
        backup
    }

    /// Takes what a file has before `end`, and says whether the file exists.
    fn read(&mut self, path: &Path, end: Position) -> io::Result<bool> {
        let input = &mut match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            read => Bytes::from(read?),
        };
        if u8::read(input) == Ok(VERSION) {
            while let Some(mut excerpt) = read_record(input) {
                excerpt.rounds.retain(|round| round.header.round < end.round);
                excerpt
                    .slots
                    .retain(|slots| slots.end() <= end && self.holding(slots.first).is_none());
                self.insert(excerpt);
            }
        }
        Ok(true)
    }

    /// Takes a file that could not be read before, and removes it once that is saved.
    fn retry_unread(&mut self) {
        let Some((path, end)) = self.unread_path().zip(self.unread_before) else { return };
        match self.read(&path, end) {
            Err(_) => return,
            Ok(false) => {}
            Ok(true) => {
                self.file = None;
                self.save(&[]);
                _ = self.file.is_some().then(|| fs::remove_file(path));
            }
        }
        self.unread_before = None;
    }

    fn unread_path(&self) -> Option<PathBuf> {
        self.path.as_ref().map(|it| it.with_extension(UNREAD_EXTENSION))
    }

    /// What to ask the ledger for, if the log has `absorbed` this round.
    pub(crate) fn wanted(&mut self, absorbed: Round) -> Wanted {
        self.retry_unread();
        let unabsorbed = Position { round: absorbed.next(), offset: 0 };
        while let Some(oldest) = self.slots.first_entry().filter(|it| *it.key() < unabsorbed) {
            self.slot_bytes -= oldest.remove().bytes();
        }
        let slot = self.slots.values().next_back().map_or(unabsorbed, SignedSlots::end);
        Wanted { round: self.sent.next(), slot: (self.slot_bytes < MAX_SLOT_BYTES).then_some(slot) }
    }

    /// Keeps a verified excerpt from the ledger. It blocks until that is synced.
    pub(super) fn add(&mut self, excerpt: Excerpt) {
        let follows = |round: &FinalRound| {
            let parent = self.rounds.get(&Round(round.header.round.0.saturating_sub(1)));
            parent.is_none_or(|parent| parent.header.digest() == round.header.parent)
        };
        if !excerpt.rounds.first().is_none_or(follows) {
            // What it holds is of an abandoned copy (G22c).
            self.clear();
        } else if !excerpt.is_empty() {
            self.sent = excerpt.rounds.last().map_or(self.sent, |last| last.header.round);
            self.keep(excerpt);
        }
    }

    /// Keeps a verified round that did not come from the ledger. It blocks until that is synced.
    pub(super) fn add_round(&mut self, round: FinalRound) {
        if !self.rounds.contains_key(&round.header.round) {
            self.keep(Excerpt { rounds: vec![round], ..Excerpt::default() });
        }
    }

    fn keep(&mut self, excerpt: Excerpt) {
        let record = record_of(&excerpt);
        self.insert(excerpt);
        self.save(&record);
    }

    /// Forgets everything, so that the ledger sends it again. It blocks until that is synced.
    pub(super) fn clear(&mut self) {
        self.sent = Round(0);
        if let Some(path) = self.unread_before.take().and(self.unread_path()) {
            _ = fs::remove_file(path);
        }
        if !self.rounds.is_empty() || !self.slots.is_empty() {
            *self = Self { path: self.path.take(), ..Self::default() };
            self.save(&[]);
        }
    }

    /// What it has of that which an old copy of the ledger wants next (G22f).
    pub(super) fn excerpt(&self, wanted: Wanted) -> Excerpt {
        let rounds = (wanted.round.0..=u64::MAX).map_while(|it| self.rounds.get(&Round(it)));
        let rounds = Excerpt::first_rounds(rounds.cloned());
        let (mut slots, mut bytes, mut next) = (Vec::new(), 0, wanted.slot);
        while let Some(holding) = next.and_then(|slot| self.holding(slot))
            && bytes < Excerpt::SLOT_BYTES
        {
            (bytes, next) = (bytes + holding.bytes(), Some(holding.end()));
            slots.push(holding.clone());
        }
        Excerpt { rounds, slots }
    }

    fn holding(&self, slot: Position) -> Option<&SignedSlots> {
        self.slots.range(..=slot).next_back().map(|(_, it)| it).filter(|it| slot < it.end())
    }

    fn insert(&mut self, excerpt: Excerpt) {
        self.rounds.extend(excerpt.rounds.into_iter().map(|round| (round.header.round, round)));
        while self.rounds.len() as u64 > Excerpt::KEPT_ROUNDS {
            self.rounds.pop_first();
        }
        for mut slots in excerpt.slots {
            // Copies, as a slice would keep a whole message or file in memory.
            slots.transactions.iter_mut().for_each(|it| *it = it.detached());
            self.slot_bytes += slots.bytes();
            self.slot_bytes -= self.slots.insert(slots.first, slots).map_or(0, |old| old.bytes());
        }
    }

    /// If it fails, this member is as good as one that has lost the file, which is no reason to stop it.
    fn save(&mut self, record: &[u8]) {
        let Some(path) = &self.path else { return };
        let extra_bytes =
            self.rounds.values().next_back().map_or(0, |it| it.signature.extra_bytes());
        let kept_bytes =
            self.slot_bytes + self.rounds.len() * (size_of::<FinalRound>() + extra_bytes);
        let may_grow = |file: &AppendFile| {
            file.bytes() < 2 * kept_bytes + SPARE_BYTES && file.is_in_place().unwrap_or(false)
        };
        let saved = match self.file.take().filter(may_grow) {
            Some(mut file) => file.append(record).map(|()| file),
            None => self.write_anew(path),
        };
        let report = |error: &io::Error| {
            tracing::error!(%error, file = %path.display(), "cannot save what the ledger signed");
        };
        self.file = saved.inspect_err(report).ok();
    }

    fn write_anew(&self, path: &Path) -> io::Result<AppendFile> {
        let rounds = self.rounds.values().cloned().collect();
        let all = Excerpt { rounds, slots: self.slots.values().cloned().collect() };
        AppendFile::rewrite(path, &[vec![VERSION], record_of(&all)].concat())
    }
}

fn record_of(excerpt: &Excerpt) -> Vec<u8> {
    let payload = Bytes::from(excerpt.to_bytes());
    [crc32fast::hash(&payload).to_bytes(), payload.to_bytes()].concat()
}

fn read_record(input: &mut Bytes) -> Option<Excerpt> {
    let (checksum, payload) = (u32::read(input).ok()?, Bytes::read(input).ok()?);
    (checksum == crc32fast::hash(&payload)).then(|| Excerpt::from_bytes(payload).ok())?
}

#[cfg(test)]
mod tests {
    use larkspur_proof::{Digest, ForcedReceipt, TxId, fixtures::Fixture};

    use super::*;
    use crate::witness::Seen;

    fn at(round: u64, offset: u32) -> Position {
        Position { round: Round(round), offset }
    }

    /// About 110 KB in the first slots of a round.
    fn slots(fixture: &Fixture, round: u64) -> Excerpt {
        let (network, all) = (fixture.committee.network(), vec![fixture.transaction(0, 0); 800]);
        let slots = SignedSlots::sign(network, at(round, 0), Digest::ZERO, all, &fixture.ledger);
        Excerpt { slots: vec![slots], ..Excerpt::default() }
    }

    fn seen_before(fixture: &Fixture, round: u64) -> Kept {
        let (network, slot) = (fixture.committee.network(), at(round - 1, 799));
        let receipt = ForcedReceipt::sign(network, TxId([0; 40]), slot, &fixture.ledger);
        Kept { seen: Seen { receipt: Some(receipt), ..Seen::default() }, ..Kept::default() }
    }

    #[test]
    fn a_torn_end_and_what_the_memory_does_not_cover_are_asked_for_again() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let open = |round| Backup::open(dir.path(), Some(&seen_before(&fixture, round)));
        let (mut backup, path) = (open(9), dir.path().join(FILE_NAME));
        (1..=3).for_each(|round| backup.add(slots(&fixture, round)));
        assert_eq!(open(9).wanted(Round(0)).slot, Some(at(3, 800)));
        assert_eq!(open(2).wanted(Round(0)).slot, Some(at(1, 800)));

        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let mut backup = open(9);
        assert_eq!(backup.wanted(Round(0)).slot, Some(at(2, 800)));
        backup.add(slots(&fixture, 3));
        let wanted = Wanted { round: Round(1), slot: Some(at(3, 5)) };
        assert_eq!(open(9).excerpt(wanted), slots(&fixture, 3));
    }

    /// The file is reached through a link, and a directory in its place fails each read.
    #[test]
    fn a_file_that_cannot_be_read_at_a_start_is_kept_until_it_can() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let open = || Backup::open(dir.path(), Some(&seen_before(&fixture, 9)));
        open().add(slots(&fixture, 1));
        let [path, disk, away] = [FILE_NAME, "disk", "away"].map(|it| dir.path().join(it));
        fs::rename(&path, &away).and_then(|()| fs::create_dir(&disk)).unwrap();
        std::os::unix::fs::symlink(&disk, &path).unwrap();
        let mut backup = open();
        backup.add(slots(&fixture, 2));
        fs::remove_dir(&disk).and_then(|()| fs::rename(&away, &disk)).unwrap();

        backup.wanted(Round(0));
        // The second has failed to read its witness's other file.
        for backup in [open(), Backup::open(dir.path(), None)] {
            for round in [1, 2] {
                let wanted = Wanted { round: Round(1), slot: Some(at(round, 0)) };
                assert!(
                    backup.excerpt(wanted) == slots(&fixture, round),
                    "it has lost round {round}"
                );
            }
        }
    }

    #[test]
    fn it_is_bounded_whether_the_log_absorbs_rounds_or_not() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let mut backup = Backup::open(dir.path(), Some(&Kept::default()));
        for round in 1..=40 {
            backup.wanted(Round(round - 1));
            backup.add(slots(&fixture, round));
        }
        assert!(fs::metadata(dir.path().join(FILE_NAME)).unwrap().len() < 2 * SPARE_BYTES as u64);

        let mut backup = Backup::default();
        let is_full = |round| {
            backup.add(slots(&fixture, round));
            backup.wanted(Round(0)).slot.is_none()
        };
        assert!((1..1_000).any(is_full));
        assert!(backup.wanted(Round(100)).slot.is_some());
    }

    /// The ledger must go on forcing while the log absorbs nothing (P8), and no backup is unbounded.
    #[test]
    #[should_panic(expected = "its backup is full")]
    fn known_issue_a_member_whose_backup_is_full_keeps_no_more_forced_transactions() {
        let (fixture, mut backup) = (Fixture::new(4), Backup::default());
        (1..=400).for_each(|round| backup.add(slots(&fixture, round)));
        assert!(backup.wanted(Round(0)).slot.is_some(), "its backup is full");
    }

    /// As a wiped member that restarts before the ledger has answered it.
    #[test]
    fn a_start_asks_for_the_rounds_before_one_that_came_from_a_block() {
        let fixture = Fixture::new(4);
        let round = |it| fixture.log().round(Round(it), 0, Digest::ZERO, Vec::new()).round;
        let cases: [(&[u64], u64); 4] =
            [(&[5], 1), (&[1, 2, 5], 3), (&[1, 9_000], 2), (&[809, 810, 9_000], 811)];
        for (rounds, first_lacking) in cases {
            let dir = tempfile::tempdir().unwrap();
            let seen = Seen { round: rounds.last().copied().map(round), ..Seen::default() };
            let kept = Kept { seen, ..Kept::default() };
            let mut backup = Backup::open(dir.path(), Some(&kept));
            rounds.iter().for_each(|&it| backup.add_round(round(it)));
            // The ledger sends none that is older than a backup keeps.
            let oldest = Round(kept.seen.number().0.saturating_sub(Excerpt::KEPT_ROUNDS) + 1);
            let wanted = Backup::open(dir.path(), Some(&kept)).wanted(Round(0)).round;
            assert_eq!(wanted.max(oldest), Round(first_lacking).max(oldest), "{rounds:?}");
        }
    }

    #[test]
    fn it_does_not_keep_the_message_that_brought_a_transaction() {
        let (message, mut backup) =
            (Bytes::from(slots(&Fixture::new(4), 1).to_bytes()), Backup::default());
        backup.add(Excerpt::from_bytes(message.clone()).unwrap());
        assert!(message.is_unique());
    }

    #[test]
    fn rounds_of_an_abandoned_copy_go_once_the_next_does_not_follow_them() {
        let (fixture, mut backup) = (Fixture::new(4), Backup::default());
        for round in [1, 2].map(Round) {
            let rounds = vec![fixture.log().round(round, 0, Digest::ZERO, Vec::new()).round];
            backup.add(Excerpt { rounds, ..Excerpt::default() });
        }
        assert_eq!(backup.wanted(Round(0)).round, Round(1));
    }
}
