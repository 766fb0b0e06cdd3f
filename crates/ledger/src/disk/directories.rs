//! The ledger's two directories (G23). They hold the same things under the same names, so either
//! can restore the other, and it does no harm to swap them.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};

use super::{At, DiskError};

/// Where the ledger keeps everything twice.
#[derive(Clone, Debug)]
pub struct Directories {
    /// The first copies.
    pub data: PathBuf,
    /// The second copies. It is meant for another disk.
    pub mirror: PathBuf,
}

impl Directories {
    /// For set-up. Without a `mirror`, that is the sibling `<data>-mirror`. A start must name both (G23).
    pub fn new(data: PathBuf, mirror: Option<PathBuf>) -> Self {
        Self { mirror: mirror.unwrap_or_else(|| sibling(&data)), data }
    }

    /// `data` and `data-mirror`, both in `parent`.
    pub fn under(parent: &Path) -> Self {
        Self::new(parent.join("data"), None)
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

    #[test]
    fn the_default_mirror_is_beside_the_data_and_never_inside_it() {
        let mirror = |data: &str| Directories::new(data.into(), None).mirror;
        for data in ["a/data", "a/data/", "a/data/."] {
            assert_eq!(mirror(data), Path::new("a/data-mirror"));
        }
        assert_eq!(mirror(".").parent(), std::env::current_dir().unwrap().parent());
    }
}
