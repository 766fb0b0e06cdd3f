//! Both of a ledger's directories, held in memory, so that a test can change them and put them back.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{ErrorKind, Read, Write},
    path::Path,
};

use crate::support::{DIRS, TestLedger};

/// A file. The store reserves much room, so the zeros at its end are only counted.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub bytes: Vec<u8>,
    pub len: usize,
}

impl Contents {
    /// No test writes a MiB to one file, so the rest is not read. `None` if the file is gone, as when a
    /// running ledger has just renamed it.
    fn read(path: &Path) -> Option<Self> {
        let (file, mut bytes) = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            opened => (opened.unwrap(), Vec::new()),
        };
        let len = file.metadata().unwrap().len() as usize;
        file.take(1 << 20).read_to_end(&mut bytes).unwrap();
        Some(Self { len, ..bytes.into() })
    }
}

impl From<Vec<u8>> for Contents {
    fn from(mut bytes: Vec<u8>) -> Self {
        let len = bytes.len();
        let used = bytes.chunks(4096).rposition(|block| block != &[0; 4096][..block.len()]);
        bytes.truncate(used.map_or(0, |block| (block + 1) * 4096));
        Self { bytes, len }
    }
}

/// Files by their path, as in `data/rounds`. What has been set aside is left out.
#[derive(Clone, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<String, Contents>);

impl Snapshot {
    pub fn of(ledger: &TestLedger) -> Self {
        let mut files = BTreeMap::new();
        for dir in DIRS.iter().flat_map(|dir| [format!("{dir}/"), format!("{dir}/batches")]) {
            for entry in fs::read_dir(ledger.file(&dir)).unwrap().map(Result::unwrap) {
                if entry.path().is_file() {
                    let name = Path::new(&dir).join(entry.file_name()).display().to_string();
                    files.extend(Contents::read(&entry.path()).map(|it| (name, it)));
                }
            }
        }
        Self(files)
    }

    /// Stops the ledger, and replaces both of its directories.
    pub fn put_back(&self, ledger: &mut TestLedger) {
        DIRS.iter().for_each(|dir| self.put_back_only(ledger, dir));
    }

    /// Stops the ledger, and replaces one of [`DIRS`].
    pub fn put_back_only(&self, ledger: &mut TestLedger, dir: &str) {
        ledger.stop();
        _ = fs::remove_dir_all(ledger.file(dir));
        fs::create_dir_all(ledger.file(dir).join("batches")).unwrap();
        self.write_into(ledger, dir);
    }

    /// Writes the files of one of [`DIRS`] into the folders that are there.
    pub fn write_into(&self, ledger: &TestLedger, dir: &str) {
        for (name, contents) in self.0.iter().filter(|(name, _)| Path::new(name).starts_with(dir)) {
            let mut file = File::create(ledger.file(name)).unwrap();
            file.write_all(&contents.bytes).unwrap();
            file.set_len(contents.len as u64).unwrap();
        }
    }
}
