//! The file `catching-up`: the directories are an old copy, and must reach what it holds (G22f).

use std::{fs, io};

use larkspur_proof::{Committee, codec::Codec};
use larkspur_store::durable;

use super::{At, CommitPoint, Directories, Disk, DiskError, sync_with_parent, unplaced};
use crate::witness::Seen;

/// It needs no checksum, as its signatures are verified.
pub(super) const FILE_NAME: &str = "catching-up";

/// A directory that is about to be restored from an old copy is one too. Without the file it would
/// pass for the true directory, so it gets that first. So does its partner of the last run, if that
/// has lost the file.
pub(super) fn pass_on(
    dirs: &Directories,
    points: [Option<CommitPoint>; 2],
    is_new_pair: bool,
) -> Result<(), DiskError> {
    let reach = points.map(|point| point.map(|it| (it.round, it.forced_end)));
    let paths = dirs.both().map(|dir| dir.join(FILE_NAME));
    for (from, to) in [(0, 1), (1, 0)] {
        let (source, copy) = (&paths[from], &paths[to]);
        if source.try_exists().at(source)?
            && (reach[to] < reach[from]
                || (reach[to] == reach[from] && !is_new_pair && !copy.exists()))
        {
            durable::replace(copy, &fs::read(source).at(source)?).at(copy)?;
        }
    }
    Ok(())
}

pub(super) fn write(dirs: &Directories, target: &Seen) -> Result<(), DiskError> {
    let paths = dirs.both().map(|dir| dir.join(FILE_NAME));
    paths.iter().try_for_each(|path| durable::replace(path, &target.to_bytes()).at(path))
}

impl Disk {
    /// `None` if neither directory has the file. It is empty if no copy is intact.
    pub(crate) fn target(&self, committee: &Committee) -> Result<Option<Seen>, DiskError> {
        let mut target = None;
        for path in self.dirs.both().map(|dir| dir.join(FILE_NAME)) {
            let bytes = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                read => read.at(&path)?,
            };
            let intact = Seen::from_bytes(bytes).ok().filter(|it| it.verify(committee).is_ok());
            target = Some(intact.unwrap_or_default().merge(target.unwrap_or_default()));
        }
        if let Some(target) = target.as_ref().filter(|_| self.has_target_twice()) {
            self.small_files.lock().insert(FILE_NAME, target.to_bytes());
        }
        Ok(target)
    }

    pub(crate) fn has_target_twice(&self) -> bool {
        self.dirs.both().iter().all(|dir| dir.join(FILE_NAME).exists())
    }

    /// Every later start must know it, because the caller that showed it may not call again.
    pub(crate) fn save_target(&self, target: &Seen) -> Result<(), DiskError> {
        let mut contents = self.small_files.lock();
        contents.insert(FILE_NAME, target.to_bytes());
        write(&self.dirs, target)
    }

    pub(crate) fn remove_target(&self) -> Result<(), DiskError> {
        let mut contents = self.small_files.lock();
        let names = [unplaced::FILE_NAME, FILE_NAME];
        contents.retain(|name, _| !names.contains(name));
        for dir in self.dirs.both() {
            for path in names.map(|name| dir.join(name)) {
                if path.try_exists().at(&path)? {
                    fs::remove_file(&path).at(&path)?;
                }
            }
            sync_with_parent(dir)?;
        }
        Ok(())
    }
}
