//! The data directory, and what happens when the database in it is damaged.
//!
//! The log can give the whole state again. So a damaged database is never repaired or trusted in
//! part: it is set aside, and an empty one takes its place.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::{
    database::{Database, is_damage},
    payments,
};

/// The name holds the version of the format. Version 1 was directly in the data directory.
const DATABASE: &str = "database-v2";
/// Where the last damaged database is kept, for whoever wants to know what went wrong.
const SET_ASIDE: &str = "damaged";
/// A file in the database's directory, which says what damage was found while running.
const DAMAGE_REPORT: &str = "damage-report";
/// A file in the database's directory, whose length counts the starts in a row that died while
/// opening it. Some damage makes fjall abort the process.
const UNFINISHED_STARTS: &str = "unfinished-starts";
/// More than one, so that a kill at a bad moment does not cost a sound database.
const MAX_UNFINISHED_STARTS: u64 = 3;

/// A data directory that no other process is using.
pub struct Directory {
    path: PathBuf,
    _lock: File,
}

impl Directory {
    pub fn lock(path: &Path) -> Result<Self> {
        let name = path.display();
        ensure!(
            !path.join("keyspaces").exists(),
            "{name} holds a database of version 1, which cannot be checked for lost commits: \
             pass a new --data, and the log will be executed again"
        );
        let lock = fs::create_dir_all(path).and_then(|()| File::create(path.join("lock")));
        let lock = lock.with_context(|| format!("cannot write in {name}"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => bail!("another copy is using {name}"),
            Err(error) => Err(error).with_context(|| format!("cannot lock {name}")),
        }
    }

    pub fn database_path(&self) -> PathBuf {
        self.path.join(DATABASE)
    }

    /// Returns the database if it passes every check, and otherwise an empty one.
    pub fn open(&self) -> Result<Database> {
        let damage = match self.open_checked()? {
            Ok(database) => return Ok(database),
            Err(damage) => damage,
        };
        let aside = self.path.join(SET_ASIDE);
        tracing::error!(damage, kept_in = ?aside, "the database is damaged; executing the log again");
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(self.database_path(), aside)?;
        self.open_checked()?.map_err(|damage| anyhow!("a new database is damaged too: {damage}"))
    }

    /// Makes the next start set the database aside.
    pub fn report_damage(&self, damage: &str) -> io::Result<()> {
        fs::write(self.database_path().join(DAMAGE_REPORT), damage)
    }

    /// The inner error is damage. The outer one is the machine's, such as a full disk.
    fn open_checked(&self) -> Result<Result<Database, String>> {
        let path = self.database_path();
        if let Ok(report) = fs::read(path.join(DAMAGE_REPORT)) {
            return Ok(Err(String::from_utf8_lossy(&report).into()));
        }
        fs::create_dir_all(&path)?;
        let starts =
            File::options().create(true).append(true).open(path.join(UNFINISHED_STARTS))?;
        let unfinished = starts.metadata()?.len();
        if unfinished >= MAX_UNFINISHED_STARTS {
            return Ok(Err(format!("{unfinished} starts in a row died while opening it")));
        }
        starts.set_len(unfinished + 1)?;
        let opened = Database::open(&path).and_then(|it| payments::audit(&it).map(|_| it));
        starts.set_len(0)?;
        match opened {
            Ok(database) => Ok(Ok(database)),
            Err(error) if is_damage(&*error) => Ok(Err(error.to_string())),
            Err(error) => Err(anyhow!(error).context(format!("cannot open {}", path.display()))),
        }
    }
}
