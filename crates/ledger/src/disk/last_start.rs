//! When the ledger may start without a named mirror (G23a).
//!
//! The default mirror moves with the data directory. Nothing in either directory can show that it
//! has been left, because a copy has the same files, only older. So the record is beside the key.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::ffi::OsStrExt,
    path::{self, Path, PathBuf},
};

use super::{
    At, Directories, DiskError,
    label::{Kind, LABEL_BYTES},
    mirror,
};
use crate::replace_file;

/// What set-up records. It stays if the ledger runs on a copy of the key, so it is not believed alone.
const NEVER_STARTED: &[u8] = b"never started\n";

/// The file beside the ledger's key that says on which directories it was last started.
#[derive(Debug)]
pub struct LastStart {
    path: PathBuf,
}

impl LastStart {
    /// The record of the key in the file `key`. It need not exist.
    pub fn beside(key: &Path) -> Self {
        Self { path: resolve(key).with_added_extension("last-start") }
    }

    /// Makes the record, for a key that was just made. Without one, the mirror must always be named.
    pub fn create(&self) -> Result<(), DiskError> {
        replace_file(&self.path, NEVER_STARTED).at(&self.path)
    }

    /// Removes any record that an earlier key of the same name has left.
    pub fn remove(&self) -> Result<(), DiskError> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.sync_folder()).at(&self.path),
        }
    }

    /// Whether this is the first start, or the last was on the same two directories.
    pub fn allows(&self, dirs: &Directories) -> bool {
        let Ok(last) = fs::read(&self.path) else { return false };
        if last == NEVER_STARTED { has_no_history(dirs) } else { last == encode(dirs) }
    }

    /// Records a start on `dirs`, if there is a record. Call it before anything is signed.
    pub fn update(&self, dirs: &Directories) -> Result<(), DiskError> {
        let places = encode(dirs);
        match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            // The start that wrote it may have been killed before its sync.
            Ok(last) if last == places => self.sync_folder().at(&self.path),
            _ => replace_file(&self.path, &places).at(&self.path),
        }
    }

    /// A folder that is closed to the ledger, or on a read-only file system, may not allow a sync.
    /// It needs none, as no start can have written there.
    fn sync_folder(&self) -> io::Result<()> {
        use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        match File::open(self.path.with_file_name(".")).and_then(|folder| folder.sync_all()) {
            Err(error)
                if [InvalidInput, PermissionDenied, ReadOnlyFilesystem].contains(&error.kind()) =>
            {
                Ok(())
            }
            synced => synced,
        }
    }
}

/// Whether neither directory has a header, a forced transaction or a round. A start writes other
/// files before it is recorded, so those do not count.
fn has_no_history(dirs: &Directories) -> bool {
    let mut files = Kind::ALL.into_iter().flat_map(|kind| mirror::paths(dirs, kind));
    files.all(|path| match fs::metadata(path) {
        Ok(file) => file.len() <= LABEL_BYTES as u64,
        Err(error) => error.kind() == ErrorKind::NotFound,
    })
}

/// Each path ends with a zero, which no path contains.
fn encode(dirs: &Directories) -> Vec<u8> {
    dirs.both().map(|dir| [resolve(dir).as_os_str().as_bytes(), &[0]].concat()).concat()
}

/// The absolute path without symbolic links. It stays the same if the directory is lost.
fn resolve(path: &Path) -> PathBuf {
    let path = path::absolute(path).unwrap_or_else(|_| path.into());
    path.canonicalize().unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolve(parent).join(name),
        None => path.clone(),
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// The data is copied, the mirror then moves, and the ledger is started on the copy.
    #[test]
    fn after_a_move_only_the_directories_of_the_last_start_are_allowed() {
        let root = tempfile::tempdir().unwrap();
        let default = |data| Directories::new(root.path().join(data), None);
        let last = LastStart::beside(&root.path().join("key"));
        last.create().unwrap();
        assert!(last.allows(&default("a")) && last.allows(&default("b")));
        last.update(&default("a")).unwrap();
        assert!(last.allows(&default("a")) && !last.allows(&default("b")));
        last.update(&Directories { mirror: root.path().join("m"), ..default("a") }).unwrap();
        assert!(!last.allows(&default("a")) && !last.allows(&default("b")));
    }

    #[test]
    #[should_panic(expected = "it starts on the retired directories")]
    fn known_issue_the_record_beside_an_unused_copy_of_the_key_allows_retired_directories() {
        let root = tempfile::tempdir().unwrap();
        let default = |data| Directories::new(root.path().join(data), None);
        let [original, copy] = ["key", "copy"].map(|key| LastStart::beside(&root.path().join(key)));
        original.create().unwrap();
        original.update(&default("a")).unwrap();
        copy.update(&default("b")).unwrap();
        assert!(!original.allows(&default("a")), "it starts on the retired directories");
    }

    #[test]
    fn one_byte_of_history_in_either_directory_rules_out_a_first_start() {
        let root = tempfile::tempdir().unwrap();
        let (last, dirs) =
            (LastStart::beside(&root.path().join("key")), Directories::under(root.path()));
        last.create().unwrap();
        dirs.create().unwrap();
        for path in Kind::ALL.into_iter().flat_map(|kind| mirror::paths(&dirs, kind)) {
            fs::write(&path, [0; LABEL_BYTES + 1]).unwrap();
            assert!(!last.allows(&dirs));
            fs::write(&path, [0; LABEL_BYTES]).unwrap();
            assert!(last.allows(&dirs));
        }
    }

    #[test]
    fn a_missing_or_damaged_record_allows_nothing() {
        let root = tempfile::tempdir().unwrap();
        let (last, dirs) =
            (LastStart::beside(&root.path().join("key")), Directories::under(root.path()));
        last.update(&dirs).unwrap();
        assert!(!last.allows(&dirs));
        for whole in [NEVER_STARTED, &encode(&dirs)] {
            for length in 0..whole.len() {
                fs::write(&last.path, &whole[..length]).unwrap();
                assert!(!last.allows(&dirs));
            }
        }
    }

    #[test]
    fn a_link_that_is_pointed_elsewhere_is_a_move() {
        let root = tempfile::tempdir().unwrap();
        let [here, there, link] = ["here", "there", "link"].map(|name| root.path().join(name));
        for dir in [&here, &there] {
            fs::create_dir(dir).unwrap();
        }
        symlink(&here, &link).unwrap();
        let last = LastStart::beside(&root.path().join("key"));
        last.create().unwrap();
        last.update(&Directories::under(&link)).unwrap();
        fs::remove_file(&link).unwrap();
        symlink(&there, &link).unwrap();
        assert!(last.allows(&Directories::under(&here)));
        assert!(!last.allows(&Directories::under(&link)));
    }
}
