//! Where the ledger's run note is (G22j).

use std::{
    fs::{self, DirEntry, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::anyhow;
use larkspur_proof::{Committee, Domain, LedgerSecret, NetworkId};

use crate::common::{Advise, Result};

const RUN_NOTE: Domain = Domain::new("larkspur/run-note/v1");

/// This user's note in `dir`. It fails if the ledger has since run as another, whose note knows more.
pub(super) fn path(dir: &Path, key: &LedgerSecret, first: &Committee) -> Result<PathBuf> {
    let first_key = first.file().ledger.key().map_or_else(|| key.public().name(), |it| it.name());
    let (prefix, user) =
        (format!("larkspur-ledger-{first_key}-"), rustix::process::geteuid().as_raw());
    let name_for = |user| name(&prefix, key, first.network(), user);
    let earlier = (!key.successions().is_empty()).then(|| newest_with_prefix(dir, &prefix, user));
    let own = earlier.flatten().unwrap_or_else(|| dir.join(name_for(user)));
    let Some(other) = newer_than(&own, dir, name_for) else { return Ok(own) };
    let (other, own) = (other.display(), own.display());
    Err(anyhow!("the ledger last ran as another user: its run note is {other}, and not {own}"))
        .advise(
            "start it as that user, or else stop it, rename that note, and `chown` it to this user",
        )
}

/// All copies of a ledger that one user runs share a note. Nobody without the key can guess its name,
/// and take that first.
fn name(prefix: &str, key: &LedgerSecret, network: NetworkId, user: u32) -> String {
    format!("{prefix}{}", key.keyed_hash(RUN_NOTE, &[&network.0[..], &user.to_be_bytes()].concat()))
}

/// A later key goes on with the note that an earlier one began, whose name it cannot work out.
fn newest_with_prefix(dir: &Path, prefix: &str, user: u32) -> Option<PathBuf> {
    let written = |entry: DirEntry| {
        let file = entry.metadata().ok().filter(|it| it.is_file() && it.uid() == user)?;
        entry
            .file_name()
            .to_str()?
            .starts_with(prefix)
            .then_some((file.modified().ok()?, entry.path()))
    };
    fs::read_dir(dir).ok()?.flatten().filter_map(written).max().map(|(_, path)| path)
}

/// Only a file with the name for its owner is a note, so a user who lacks the key cannot make one.
fn newer_than(own: &Path, dir: &Path, name_for: impl Fn(u32) -> String) -> Option<PathBuf> {
    let written = |file: Metadata| file.modified().ok();
    let own_time = fs::symlink_metadata(own).ok().and_then(written);
    let is_newer_note = |entry: &DirEntry| {
        let is_note = |file: &Metadata| entry.file_name() == *name_for(file.uid());
        entry.path() != own && entry.metadata().ok().filter(is_note).and_then(written) > own_time
    };
    fs::read_dir(dir).ok()?.flatten().find(is_newer_note).map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use std::{fs::File, time::SystemTime};

    use super::*;

    #[test]
    fn another_users_note_is_found_if_it_is_newer_and_has_its_owners_name() {
        let (dir, owner) = (tempfile::tempdir().unwrap(), rustix::process::geteuid().as_raw());
        let name_for = |user: u32| format!("note-{user}");
        let [other, own, forged] = [0, 1, 2].map(|it| dir.path().join(name_for(owner + it)));
        let found = || newer_than(&own, dir.path(), name_for);
        File::create(forged).unwrap();
        assert_eq!(found(), None);
        let file = File::create(&other).unwrap();
        assert_eq!(found().as_ref(), Some(&other));
        File::create(&own).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(found().as_ref(), Some(&other));
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(found(), None);
    }
}
