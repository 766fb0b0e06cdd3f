//! How a wallet tells its own directory from a copy (rules 8 and 9 of `docs/spec/wallet.md`).

use std::{
    env,
    fs::{self, File},
    io::{self, ErrorKind, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use larkspur_proof::NetworkId;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::directory::{MARK, create, has_checksum, unless, with_checksum};
use crate::salts::Salts;

/// With an origin, it names the record that this origin began with a missing tally.
pub const REMOVED: &str = "removed.";
const IDENTITY: &str = "identity";
const TALLY: &str = "tally";

pub struct Identity {
    /// Random, and the same in every copy.
    id: String,
    pub made_ms: u64,
    /// The [origin](Self::origin) of the directory that was first given this identity.
    first_origin: String,
}

impl Identity {
    pub fn read(dir: &Path) -> io::Result<Option<Self>> {
        // Read first, as it grows only once there is an identity.
        let tally = unless(&[ErrorKind::NotFound], fs::metadata(dir.join(TALLY)))?;
        let path = dir.join(IDENTITY);
        let saved = unless(&[ErrorKind::NotFound], fs::read(&path))?;
        if saved.is_none() && tally.is_some_and(|it| it.len() > 0) {
            let why = format!("{} is missing", path.display());
            return Err(io::Error::new(ErrorKind::InvalidData, why));
        }
        saved.map(|it| Self::parse(dir, &it)).transpose()
    }

    fn parse(dir: &Path, saved: &[u8]) -> io::Result<Self> {
        if let [id, made_ms, origin, _checksum] =
            Vec::from_iter(String::from_utf8_lossy(saved).split_whitespace())[..]
            && has_checksum(saved)
            && let Ok(made_ms) = made_ms.parse()
        {
            return Ok(Self { id: id.into(), made_ms, first_origin: origin.into() });
        }
        Err(damaged(&dir.join(IDENTITY)))
    }

    /// Gives a directory an identity, unless another caller just has. Only `create` gives no `network`.
    /// Any other directory may be a backup from before its first use, and gets the identity that this
    /// machine has given in that place on that network.
    pub fn give(dir: &Path, network: Option<NetworkId>) -> io::Result<Self> {
        let made = unix(fs::metadata(dir.join(MARK))?.modified()).min(unix(Ok(SystemTime::now())));
        let new = format!("{} {}", hex::encode(rand::random::<[u8; 16]>()), made.as_millis());
        let noted = network.and_then(|network| {
            let name = hex::encode(Sha256::digest(format!("{network} {}", dir.display())));
            let noted =
                String::from_utf8(create(&notes().ok()?, &name, new.as_bytes()).ok()?).ok()?;
            let (id, made_ms) = noted.split_once(' ')?;
            (hex::decode(id).ok()?.len() == 16 && made_ms.parse::<u64>().is_ok()).then_some(noted)
        });
        create(dir, TALLY, b"")?;
        let ours = format!("{} {}\n", noted.unwrap_or(new), origin_of(dir, &dir.join(TALLY))?);
        Self::parse(dir, &create(dir, IDENTITY, &with_checksum(ours.as_bytes()))?)
    }

    pub fn salts(&self) -> Salts {
        Salts { wallet_id: self.id.clone() }
    }

    /// The name of this copy's `copy` file, unless the directory lacks no payment.
    pub fn gap_name(&self, dir: &Path) -> io::Result<Option<String>> {
        let origin = self.origin(dir)?;
        let name = format!("copy.{origin}");
        let is_whole =
            origin == self.first_origin || dir.join(format!("{name}.whole")).try_exists()?;
        Ok((!is_whole).then_some(name))
    }

    /// A name that changes whenever the directory is copied, or is seen to have gone back.
    fn origin(&self, dir: &Path) -> io::Result<String> {
        // Read first, as it is written last.
        let noted = self.note().and_then(fs::metadata).map_or(0, |it| it.len());
        let path = dir.join(TALLY);
        let counted = unless(&[ErrorKind::NotFound], fs::metadata(&path))?.map(|it| it.len());
        if counted.is_none_or(|it| it < noted) {
            let new = NamedTempFile::with_suffix_in(".tmp", dir)?;
            new.as_file().set_len(noted)?;
            if counted.is_some() {
                new.persist(&path)?;
            } else {
                replace_missing_tally(dir, new)?;
            }
        }
        origin_of(dir, &path)
    }

    /// Counts a sending, so that every earlier state of the directory is behind this machine's note.
    pub fn count(&self, dir: &Path) -> io::Result<()> {
        // Otherwise counting could hide that it has gone back.
        self.origin(dir)?;
        let mut tally = File::options().append(true).open(dir.join(TALLY))?;
        tally.write_all(&[0])?;
        let last = tally.stream_position()?.saturating_sub(1);
        tally.sync_data()?;
        // A machine that cannot keep the note can still pay.
        _ = self.note().and_then(|path| {
            let mut note = File::options().write(true).create(true).truncate(false).open(path)?;
            note.seek(SeekFrom::Start(last))?;
            note.write_all(&[0])
        });
        Ok(())
    }

    fn note(&self) -> io::Result<PathBuf> {
        Ok(notes()?.join(&self.id))
    }
}

/// The first caller decides, as a record of an origin that never searches would last.
fn replace_missing_tally(dir: &Path, new: NamedTempFile) -> io::Result<()> {
    let record = format!("{REMOVED}{}", origin_of(dir, new.path())?);
    create(dir, &record, b"")?;
    // A loser keeps its file until the record is gone, so that no other caller gets the same inode.
    match new.persist_noclobber(dir.join(TALLY)) {
        Ok(_) => Ok(()),
        Err(lost) if lost.error.kind() == ErrorKind::AlreadyExists => {
            fs::remove_file(dir.join(record))
        }
        Err(failed) => Err(failed.error),
    }
}

pub fn damaged(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", path.display()))
}

/// Where this machine keeps what must not go back with a wallet's directory.
fn notes() -> io::Result<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = given.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let path = state.ok_or(ErrorKind::NotFound)?.join("larkspur/wallets");
    fs::create_dir_all(&path).map(|()| path)
}

/// A copied file has another inode or time of birth. A hard link has neither, but is in another directory.
fn origin_of(dir: &Path, tally: &Path) -> io::Result<String> {
    #[cfg(unix)]
    let inode = std::os::unix::fs::MetadataExt::ino;
    #[cfg(not(unix))]
    let inode = |_: &fs::Metadata| 0;
    let (tally, dir) = (fs::metadata(tally)?, fs::metadata(dir)?);
    Ok(format!("{}-{}-{}", inode(&dir), inode(&tally), unix(tally.created()).as_millis()))
}

fn unix(time: io::Result<SystemTime>) -> Duration {
    time.ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok()).unwrap_or_default()
}
