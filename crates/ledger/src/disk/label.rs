//! The first bytes of each of the ledger's own files, which say where the file belongs (G19).

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use larkspur_proof::{LedgerKey, codec_of_fields};

use super::{At, Directories, DiskError, mirror, mixed_pair};

const MAGIC: &[u8; 4] = b"LKLG";
/// Every version keeps the label's layout, so that another version can be told from damage.
pub(super) const VERSION: u8 = 5;
/// The magic, the version, the kind, the ledger's id, and a checksum of those.
pub(super) const LABEL_BYTES: usize = 4 + 1 + 1 + 16 + 4;

/// Names one pair of directories: the first half of it is the start of the ledger's key, and the rest is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LedgerId {
    pub(super) bytes: [u8; 16],
}

codec_of_fields!(LedgerId { bytes });

impl LedgerId {
    const KEY_BYTES: usize = 8;

    pub(super) fn new(key: &LedgerKey) -> Self {
        let mut bytes: [u8; 16] = rand::random();
        bytes[..Self::KEY_BYTES].copy_from_slice(&key.name().0[..Self::KEY_BYTES]);
        Self { bytes }
    }

    fn is_of(self, key: &LedgerKey) -> bool {
        self.bytes.starts_with(&key.name().0[..Self::KEY_BYTES])
    }
}

/// What a file's records are.
#[derive(Clone, Copy, Debug)]
pub(super) enum Kind {
    Headers = 1,
    Forced = 2,
    Rounds = 3,
}

impl Kind {
    pub(super) const ALL: [Self; 3] = [Self::Headers, Self::Forced, Self::Rounds];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Headers => "headers",
            Self::Forced => "forced",
            Self::Rounds => "rounds",
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Label {
    pub(super) ledger: LedgerId,
    pub(super) kind: Kind,
}

impl Label {
    pub(super) fn encode(self) -> [u8; LABEL_BYTES] {
        let fields = [&MAGIC[..], &[VERSION, self.kind as u8], &self.ledger.bytes].concat();
        let sum = crc32fast::hash(&fields).to_be_bytes();
        [fields, sum.into()].concat().try_into().expect("the fields have fixed sizes")
    }
}

/// The ledger that the files belong to, or `None` if none has an intact label with `key`. It fails
/// if they disagree. Unless each directory has an id of its own, it then names a file of the minority.
pub(super) fn identify(dirs: &Directories, key: &LedgerKey) -> Result<Option<LedgerId>, DiskError> {
    let (mut claims, mut ids) = (Vec::new(), [Vec::new(), Vec::new()]);
    for kind in Kind::ALL {
        for (path, ids) in mirror::paths(dirs, kind).into_iter().zip(&mut ids) {
            let claim = claimed_ledger(&path, kind)?;
            ids.extend(claim.filter(|it| !ids.contains(it)));
            claims.extend(claim.map(|ledger| (ledger, path)));
        }
    }
    if let (&[first], &[second]) = (&ids[0][..], &ids[1][..])
        && first != second
        && first.is_of(key)
        && second.is_of(key)
    {
        return Err(mixed_pair::refusal(dirs, [first, second]));
    }
    let votes = |ledger: &LedgerId| claims.iter().filter(|(it, _)| it == ledger).count();
    let own = claims.iter().rev().map(|&(ledger, _)| ledger).filter(|ledger| ledger.is_of(key));
    let Some(ledger) = own.max_by_key(votes) else { return Ok(None) };
    match claims.into_iter().find(|&(it, _)| it != ledger) {
        Some((_, path)) => Err(DiskError::Misplaced(path)),
        None => Ok(Some(ledger)),
    }
}

fn claimed_ledger(path: &Path, kind: Kind) -> Result<Option<LedgerId>, DiskError> {
    let mut label = [0; LABEL_BYTES];
    match File::open(path).and_then(|mut file| file.read_exact(&mut label)) {
        Err(error) if is_absence(&error) => return Ok(None),
        result => result.at(path)?,
    }
    let (fields, sum) = label.split_at(LABEL_BYTES - size_of::<u32>());
    if !fields.starts_with(MAGIC) || sum != crc32fast::hash(fields).to_be_bytes() {
        return Ok(None);
    }
    if fields[MAGIC.len()] != VERSION {
        return Err(DiskError::Version(path.into(), fields[MAGIC.len()]));
    }
    let ledger = LedgerId { bytes: *fields.last_chunk().expect("the id is the last field") };
    let fits = Label { ledger, kind }.encode() == label;
    if fits { Ok(Some(ledger)) } else { Err(DiskError::Misplaced(path.into())) }
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
}
