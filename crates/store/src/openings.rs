//! The file `openings`: what a member needs to show the opening behind each of its shares (A4).
//!
//! It is a sequence of [`ChainLink`]s. It has no checksum, as evidence is verified by whoever uses it,
//! and no second copy, as every other honest signer keeps the same.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use larkspur_chain::{ChainLink, Openings};
use larkspur_proof::{Height, codec::Codec};

use crate::{
    directory::write_synced,
    error::{At, Error, NO_PANIC},
};

/// The file is written anew when it is this much longer than what is still needed.
const MAX_STALE_BYTES: usize = 1 << 20;

/// A member's [`Openings`], in memory and on disk.
pub struct OpeningsFile {
    path: PathBuf,
    kept: Arc<Mutex<Openings>>,
    unsaved: Mutex<Vec<u8>>,
    /// With its length. It is locked for a whole sync, so that a second caller waits for the first.
    file: Mutex<(File, usize)>,
}

impl OpeningsFile {
    /// Reads the file in a store's directory, which must be open, up to its first torn or damaged link.
    pub fn open(dir: &Path, certified: Height) -> Result<Self, Error> {
        let path = dir.join("openings");
        let file = append_to(&path)?;
        let mut rest = Bytes::from(fs::read(&path).unwrap_or_default());
        let (mut kept, all, mut length) = (Openings::default(), rest.len(), 0);
        while let Ok(link) = ChainLink::read(&mut rest) {
            kept.add(&link);
            length = all - rest.len();
        }
        kept.forget_up_to(certified);
        file.set_len(length as u64).at(&path)?;
        let (kept, file) = (Arc::new(Mutex::new(kept)), Mutex::new((file, length)));
        Ok(Self { path, kept, unsaved: Mutex::default(), file })
    }

    /// What is kept, saved or not.
    pub fn kept(&self) -> &Arc<Mutex<Openings>> {
        &self.kept
    }

    /// Keeps those of `links` that evidence may need. It does not block on the disk.
    pub fn add(&self, links: &[ChainLink]) {
        let mut kept = self.kept.lock().expect(NO_PANIC);
        for link in links.iter().filter(|link| kept.add(link)) {
            link.write(&mut self.unsaved.lock().expect(NO_PANIC));
        }
    }

    /// Makes all that has been added durable. Except around a change of view, there is nothing to write.
    pub fn save(&self) -> Result<(), Error> {
        let (file, length) = &mut *self.file.lock().expect(NO_PANIC);
        let unsaved = std::mem::take(&mut *self.unsaved.lock().expect(NO_PANIC));
        if !unsaved.is_empty() {
            *length += unsaved.len();
            file.write_all(&unsaved).and_then(|()| file.sync_data()).at(&self.path)?;
        }
        Ok(())
    }

    /// Call it once the certificate of that height is on disk.
    pub fn forget_up_to(&self, certified: Height) -> Result<(), Error> {
        let (file, length) = &mut *self.file.lock().expect(NO_PANIC);
        let needed = {
            let mut kept = self.kept.lock().expect(NO_PANIC);
            kept.forget_up_to(certified);
            kept.links().into_iter().flat_map(Codec::to_bytes).collect::<Vec<_>>()
        };
        if *length > needed.len() + MAX_STALE_BYTES {
            let next = self.path.with_added_extension("next");
            write_synced(&next, &needed)?;
            fs::rename(&next, &self.path).at(&self.path)?;
            (*file, *length) = (append_to(&self.path)?, needed.len());
        }
        Ok(())
    }
}

/// Opens or creates the file, and makes its name durable.
fn append_to(path: &Path) -> Result<File, Error> {
    let file = File::options().append(true).create(true).open(path).at(path)?;
    let dir = path.parent().expect("it was joined to a directory");
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)?;
    Ok(file)
}
