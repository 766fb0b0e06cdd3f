//! Reads the directory that a wallet of an earlier release kept, as `docs/spec/wallet.md` describes it.

use std::{
    collections::BTreeMap,
    env, fs,
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use larkspur_proof::{Transaction, codec::Codec};
use sha2::{Digest, Sha256};

pub const CANCELLED: &[u8] = b"cancelled\n";
const CHECKSUM_BYTES: usize = 64;

#[derive(Default)]
pub struct Directory {
    /// Each key's attempts, by number.
    pub keys: BTreeMap<String, BTreeMap<u64, Attempt>>,
    /// In order of epoch.
    pub closing_proofs: Vec<(u64, PathBuf)>,
    /// What a copy's searches of the log have found, by the digest of its key.
    pub found: BTreeMap<u64, Vec<Transaction>>,
    /// Other wallets may have the same identity, so their payments may be among those found.
    pub may_share_identity: bool,
    /// Why nothing shows that it is the wallet's newest state. `None` does not rule out a snapshot of the
    /// whole machine.
    pub doubt: Option<String>,
    /// It has gone back since its last sending, or has not finished its latest search of the log.
    pub has_gap: bool,
    identity: String,
}

#[derive(Default)]
pub struct Attempt {
    pub transaction: Option<PathBuf>,
    pub proofs: Vec<PathBuf>,
}

impl Directory {
    pub fn read(path: &Path) -> Result<Self> {
        let doubt = Some("its release kept no record of where it was made".into());
        let (mut this, mut is_marked) = (Self { doubt, ..Self::default() }, false);
        let (mut latest_search, mut identity) = (None, None);
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let (name, file) = (entry.file_name(), entry.path());
            match Vec::from_iter(name.to_string_lossy().split('.'))[..] {
                ["larkspur-wallet"] => is_marked = true,
                ["unused"] => this.may_share_identity = true,
                ["identity"] => identity = Some(file),
                ["found", _, number] if number.parse::<u64>().is_ok() => this.read_found(&file)?,
                ["copy", origin] => {
                    let is_unfinished = !path.join(format!("copy.{origin}.whole")).try_exists()?;
                    latest_search =
                        latest_search.max(Some((searched_until(&file)?, is_unfinished)));
                }
                ["epoch", epoch, .., "lkcp"] => {
                    this.closing_proofs.extend(epoch.parse().map(|epoch| (epoch, file)));
                }
                [key, number, "lktx"] => {
                    this.attempt(key, number)
                        .into_iter()
                        .for_each(|it| it.transaction = Some(file.clone()));
                }
                [key, number, .., "proof"] => {
                    this.attempt(key, number)
                        .into_iter()
                        .for_each(|it| it.proofs.push(file.clone()));
                }
                _ => {}
            }
        }
        if let Some(file) = identity {
            this.read_identity(path, &file)?;
        }
        ensure!(is_marked || !this.keys.is_empty(), "it holds no wallet");
        ensure!(this.found.is_empty() || !this.identity.is_empty(), "its `identity` is missing");
        this.has_gap |= matches!(latest_search, Some((_, true)));
        if this.keys.is_empty() {
            // Its note is then only of its making, and whoever pays with it may keep another.
            this.doubt.get_or_insert("it has no key".into());
        }
        this.closing_proofs.sort();
        Ok(this)
    }

    /// What the salts of this key's transactions hold, under a mask.
    pub fn digest(&self, key: &str) -> u64 {
        let hash = Sha256::digest(format!("{}{key}", self.identity));
        u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) & !0xfff
    }

    /// `None` if the file is not named after a key.
    fn attempt(&mut self, key: &str, number: &str) -> Option<&mut Attempt> {
        let (key, number) = (String::from_utf8(hex::decode(key).ok()?).ok()?, number.parse().ok()?);
        Some(self.keys.entry(key).or_default().entry(number).or_default())
    }

    fn read_identity(&mut self, directory: &Path, file: &Path) -> Result<()> {
        let line = read_checked(file)?;
        let mut words = line.split_whitespace();
        self.identity = words.next().with_context(|| damaged(file))?.into();
        let is_in_place = origin(directory).is_some_and(|it| words.nth(1) == Some(&it));
        let note = notes().context("set XDG_STATE_HOME or HOME as the wallet had it")?;
        let note = note.join(&self.identity);
        let (counted, noted) = (length(&directory.join("tally"))?, length(&note)?);
        self.has_gap = counted < noted;
        // A snapshot of a volume keeps inodes, so only a note of every sending is evidence.
        self.doubt = if !is_in_place {
            Some("it is not where it was made".into())
        } else if noted == 0 || noted < counted {
            let note = note.display();
            Some(format!(
                "the note {note} is missing or behind: set XDG_STATE_HOME as the wallet had it"
            ))
        } else if !self.is_older_than_every_attempt(&note) {
            // A wallet writes a lost note anew, as long as the tally then is.
            let note = note.display();
            Some(format!("the note {note} is not older than the wallet's first payment"))
        } else {
            None
        };
        Ok(())
    }

    /// It is false if the file system keeps no times of birth.
    fn is_older_than_every_attempt(&self, file: &Path) -> bool {
        let attempts = self.keys.values().flat_map(BTreeMap::values);
        let mut saved = attempts.filter_map(|it| it.transaction.as_deref());
        birth(file).is_some_and(|born| saved.all(|it| birth(it) > Some(born)))
    }

    fn read_found(&mut self, file: &Path) -> Result<()> {
        for line in read_checked(file)?.lines() {
            let parsed = line.split_once(' ').and_then(|(digest, bytes)| {
                let transaction = Transaction::from_bytes(hex::decode(bytes).ok()?).ok()?;
                Some((u64::from_str_radix(digest, 16).ok()?, transaction))
            });
            let (digest, transaction) = parsed.with_context(|| damaged(file))?;
            let same_key = self.found.entry(digest).or_default();
            if same_key.iter().all(|it| it.id() != transaction.id()) {
                same_key.push(transaction);
            }
        }
        Ok(())
    }
}

/// It is 0 for a file that does not exist.
fn length(file: &Path) -> Result<u64> {
    match fs::metadata(file) {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(0),
        found => Ok(found.with_context(|| format!("cannot read {}", file.display()))?.len()),
    }
}

fn birth(file: &Path) -> Option<SystemTime> {
    fs::metadata(file).and_then(|it| it.created()).ok()
}

/// A file's text without its checksum.
fn read_checked(file: &Path) -> Result<String> {
    let saved = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let (text, checksum) = saved.split_at(saved.len().saturating_sub(CHECKSUM_BYTES));
    ensure!(checksum == hex::encode(Sha256::digest(text)).as_bytes(), damaged(file));
    Ok(String::from_utf8_lossy(text).into())
}

fn searched_until(file: &Path) -> Result<u64> {
    let until_ms = read_checked(file)?.split_whitespace().nth(1).and_then(|it| it.parse().ok());
    until_ms.with_context(|| damaged(file))
}

/// Where old wallets counted their sendings, outside their directories.
fn notes() -> Option<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(given.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("larkspur/wallets"))
}

fn origin(directory: &Path) -> Option<String> {
    let (own, tally) = (fs::metadata(directory).ok()?, fs::metadata(directory.join("tally")).ok()?);
    let born = tally.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Some(format!("{}-{}-{}", own.ino(), tally.ino(), born.unwrap_or_default().as_millis()))
}

pub fn damaged(file: &Path) -> String {
    format!("{} is damaged", file.display())
}
