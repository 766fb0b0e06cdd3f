//! The ledger's two directories (G23). They hold the same things under the same names, so either
//! can restore the other, and it does no harm to swap them.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::MetadataExt,
    },
    path::{Component, Path, PathBuf},
};

use super::{At, DiskError, STORE};
use crate::replace_file::replace_file;

const PATHS: &str = "paths";

/// Where the ledger keeps everything twice.
#[derive(Clone, Debug)]
pub struct Directories {
    /// The first copies.
    pub data: PathBuf,
    /// The second copies. It is meant for another disk.
    pub mirror: PathBuf,
}

impl Directories {
    /// Without a `mirror`, that is the sibling `<data>-mirror`.
    pub fn new(data: PathBuf, mirror: Option<PathBuf>) -> Self {
        Self { mirror: mirror.unwrap_or_else(|| sibling(&data)), data }
    }

    /// `data` and `data-mirror`, both in `parent`.
    pub fn under(parent: &Path) -> Self {
        Self::new(parent.join("data"), None)
    }

    /// A third directory that either was last used with, if it still exists. The default mirror moves
    /// with `data`, and both may be older copies (G23).
    pub fn left_behind(&self) -> Option<PathBuf> {
        let noted = self.both().map(|dir| fs::read(dir.join(PATHS)).unwrap_or_default());
        let store = |dir: &Path| fs::metadata(dir.join(STORE)).ok().map(|it| (it.dev(), it.ino()));
        let ours = self.both().map(store);
        let paths = noted.iter().flat_map(|it| it.rsplit(|&byte| byte == 0));
        let mut paths = paths.filter(|it| !it.is_empty()).map(|it| OsStr::from_bytes(it).into());
        paths.find(|dir: &PathBuf| store(dir).is_some_and(|it| !ours.contains(&Some(it))))
    }

    /// Notes in each directory where both are, for [`Self::left_behind`].
    pub(super) fn note_paths(&self) -> Result<(), DiskError> {
        let [data, mirror] = self.both().map(|dir| dir.canonicalize().at(dir));
        let paths = [data?, mirror?].map(|it| it.into_os_string().into_vec()).join(&0);
        let files = self.both().map(|dir| dir.join(PATHS));
        let mut outdated = files.iter().filter(|file| !fs::read(file).is_ok_and(|it| it == paths));
        outdated.try_for_each(|file| replace_file(file, &paths).at(file))
    }

    pub(super) fn both(&self) -> [&Path; 2] {
        [&self.data, &self.mirror]
    }

    /// Creates whichever is missing. It fails if both are the same directory.
    pub(super) fn create(&self) -> Result<(), DiskError> {
        let [data, mirror] = self.both().map(|dir| {
            let found = fs::create_dir_all(dir).and_then(|()| fs::metadata(dir)).at(dir)?;
            Ok::<_, DiskError>((found.dev(), found.ino()))
        });
        let (data, mirror) = (data?, mirror?);
        if data == mirror {
            return Err(DiskError::SameDirectory(self.mirror.clone()));
        }
        if data.0 == mirror.0 {
            let [data, mirror] = self.both().map(Path::display);
            tracing::warn!(%data, %mirror, "both directories are on one device: move the mirror");
        }
        Ok(())
    }
}

fn sibling(data: &Path) -> PathBuf {
    // `.` and `..` have no name to extend.
    let named = match data.components().next_back() {
        Some(Component::Normal(_)) => data.components().collect(),
        _ => data.canonicalize().unwrap_or_else(|_| data.into()),
    };
    let mut name = PathBuf::into_os_string(named);
    name.push("-mirror");
    name.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The data is copied, the mirror then moves, and the ledger is started on the copy.
    #[test]
    #[should_panic(expected = "it names a retired directory")]
    fn known_issue_a_moved_ledger_can_be_advised_to_use_a_retired_mirror() {
        let root = tempfile::tempdir().unwrap();
        let [data, retired, mirror, copy] = ["a", "a-mirror", "m", "b"].map(|name| {
            fs::create_dir_all(root.path().join(name).join(STORE)).unwrap();
            root.path().join(name).canonicalize().unwrap()
        });
        Directories::new(data.clone(), Some(retired)).note_paths().unwrap();
        fs::copy(data.join(PATHS), copy.join(PATHS)).unwrap();
        Directories::new(data.clone(), Some(mirror.clone())).note_paths().unwrap();
        let named = Directories::new(copy, None).left_behind().unwrap();
        assert!([data, mirror].contains(&named), "it names a retired directory");
    }

    #[test]
    fn the_default_mirror_is_beside_the_data_and_never_inside_it() {
        let mirror = |data: &str| Directories::new(data.into(), None).mirror;
        for data in ["a/data", "a/data/", "a/data/."] {
            assert_eq!(mirror(data), Path::new("a/data-mirror"));
        }
        assert_eq!(mirror(".").parent(), std::env::current_dir().unwrap().parent());
    }
}
