//! The certificate of the last posted batch, kept apart from the batches. The ledger goes on without
//! those (G17), and must still be able to show a member that joins how far the log has got (R5).

use std::{fs, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{CertifiedHeader, Committees, codec::Codec};

use super::{At, Disk, DiskError, open_file, sync_with_parent};

/// It needs no checksum, as its signature is verified. Anything after the certificate is ignored.
const FILE_NAME: &str = "last-certificate";

impl Disk {
    /// Overwrites one copy and then the other, so that a torn write spares one.
    pub(crate) fn save_certificate(&self, certified: &CertifiedHeader) -> Result<(), DiskError> {
        let mut contents = self.small_files.lock();
        contents.insert(FILE_NAME, certified.to_bytes());
        for dir in self.dirs.both() {
            let path = dir.join(FILE_NAME);
            let file = open_file(&path)?;
            let is_new = file.metadata().at(&path)?.len() == 0;
            file.write_all_at(&certified.to_bytes(), 0)
                .and_then(|()| file.sync_data())
                .at(&path)?;
            if is_new {
                sync_with_parent(dir)?;
            }
        }
        Ok(())
    }

    /// The certificate of the last posted batch, or else the newest saved one of a posted header.
    pub(crate) fn last_certificate(&self, known: &Committees) -> Option<Arc<CertifiedHeader>> {
        let batches = self.batches.reader();
        let saved = |dir: &Path| {
            let mut bytes = Bytes::from(fs::read(dir.join(FILE_NAME)).ok()?);
            let certified = Arc::<CertifiedHeader>::read(&mut bytes).ok()?;
            certified.verify(known.nearest(certified.header.epoch)).ok()?;
            let height = Some(certified.header.height).filter(|&it| it <= batches.posted())?;
            (batches.header(height).ok()? == certified.header).then_some(certified)
        };
        let last = batches.certified_header(batches.posted()).ok().or_else(|| {
            self.dirs.both().into_iter().filter_map(saved).max_by_key(|it| it.header.height)
        })?;
        self.small_files.lock().insert(FILE_NAME, last.to_bytes());
        Some(last)
    }
}
