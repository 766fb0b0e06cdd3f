//! Restoring (G29): setting aside the unsettled batches, as they are on the losing side of a fork.
//!
//! One store is cut at a time, and filled up again from the other. After an interruption the next
//! start fills the shorter store, and the fork is found again.

use std::sync::Arc;

use larkspur_proof::{Committee, Height};
use larkspur_store::Store;

use super::{
    CommitPoint, Directories, Disk, DiskError, Origin, STORE,
    label::{Kind, Label},
    mirror::Mirror,
    open::once_unlocked,
    restore::{FoundStore, append_from},
};

/// Makes both stores and the commit point end at `settled`. The next start cuts the headers there.
pub(crate) fn rewind(
    dirs: &Directories,
    committee: &Arc<Committee>,
    settled: Height,
) -> Result<(), DiskError> {
    let committed = once_unlocked(|| Disk::open(dirs, committee, Origin::Backup, 0))?.0.committed;
    let point = CommitPoint { posted: settled, ..committed };
    let headers =
        Arc::new(Mirror::open(dirs, Label { ledger: point.ledger, kind: Kind::Headers })?);
    tracing::warn!(after = %settled, "setting aside the batches of a fork's losing side");
    let [first, second] = dirs.both().map(|dir| dir.join(STORE));
    for (path, other) in [(&first, &second), (&second, &first)] {
        let (source, mut found) =
            (FoundStore::read(other, committee)?, FoundStore::read(path, committee)?);
        while found.newest() > settled {
            drop(found);
            Store::set_end_aside(path, settled)?;
            found = FoundStore::read(path, committee)?;
        }
        let (source, newest) = (source.opening.reader(), found.newest());
        let mut store = found.open((&headers, committee), newest, &point)?;
        // An empty store begins where the other does (G28).
        let oldest = source.heights().filter(|_| newest == Height(0)).map(|it| *it.start());
        let after = oldest.map_or(newest, |it| Height(it.0 - 1));
        append_from(&source, &mut store, (after, settled), &point, &mut { usize::MAX })?;
    }
    Ok(())
}
