//! Finding and making an archive's directory, which may be on a mount whose server is down.

use std::{
    fs, io,
    path::{self, Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use url::Url;

use super::{Access, LocationError};

/// A node starts without a directory that has not answered for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// As in Linux.
const MAX_LINKS: usize = 40;

/// Checks or makes the directory, and returns its name from the file system's root, with no symbolic
/// link in it. If the file system hangs, that has the links that were followed until then.
pub fn prepare(path: &Path, access: Access) -> Result<object_store::path::Path, LocationError> {
    let found = resolve(path, access)?;
    // A URL's parser removes any `..`, which an object's name may not have.
    let url = Url::from_file_path(found).ok().and_then(|it| Url::parse(it.as_str()).ok());
    let name = url.and_then(|it| object_store::path::Path::from_url_path(it.path()).ok());
    name.ok_or(LocationError::Url)
}

/// The same, as a path.
pub fn resolve(path: &Path, access: Access) -> Result<PathBuf, LocationError> {
    let failed = |error| LocationError::Directory(path.to_owned(), error);
    let mut found = path::absolute(path).map_err(failed)?;
    let ((sender, steps), first) = (mpsc::sync_channel(1), found.clone());
    let work = move || {
        for step in std::iter::successors(Some(first.clone()), |it| follow_link(it)).take(MAX_LINKS)
        {
            _ = sender.send(Ok(step));
        }
        let ready = match access {
            Access::Read => fs::read_dir(first).map(drop),
            Access::Await => Ok(()),
            Access::Write => create_durably(&first),
        };
        _ = ready.map_err(|error| sender.send(Err(error)));
    };
    thread::Builder::new().name("archive".into()).spawn(work).map_err(failed)?;
    while let Ok(step) = steps.recv_timeout(PATIENCE) {
        found = step.map_err(failed)?;
    }
    Ok(found)
}

/// `path` with its first symbolic link replaced by the target, which need not exist.
fn follow_link(path: &Path) -> Option<PathBuf> {
    Vec::from_iter(path.ancestors()).into_iter().rev().find_map(|link| {
        // With a slash at its end, a name is that of the link's target.
        let target = fs::read_link(link.components().as_path()).ok()?;
        Some(link.parent()?.join(target).join(path.strip_prefix(link).ok()?))
    })
}

/// The library syncs what it makes below the archive's directory, but not that directory's name.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|it| fs::File::open(it)?.sync_all())
}
