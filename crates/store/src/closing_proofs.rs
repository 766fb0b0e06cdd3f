//! The file `closing-proofs`, which a member keeps in both of its directories (N6). It is a `.lkcp`
//! file, and needs no checksum, as its signatures are verified.

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use crate::{
    block_file::file_bytes,
    directory::Directory,
    error::{Error, NO_PANIC, UnlessDamaged},
    reader::Reader,
    reads::read_file,
};

const FILE_NAME: &str = "closing-proofs";

impl Reader {
    /// Each directory's copy of the file, unchecked. One that is missing is empty.
    pub fn closing_proofs(&self) -> Result<Vec<Vec<u8>>, Error> {
        let copies = self.0.directory.both().map(|it| read_file(&it.named(FILE_NAME)));
        copies.map(|copy| Ok(copy.unless_damaged()?.unwrap_or_default())).collect()
    }

    /// Replaces each copy that differs, atomically and durably. The store then keeps both so (W21).
    pub fn save_closing_proofs(&self, file: &[u8]) -> Result<(), Error> {
        let saved = &self.0.closing_proofs;
        let mut contents = saved.contents.lock().expect(NO_PANIC);
        *contents = file.into();
        saved.bytes.store(file.len() as u64, SeqCst);
        let directory = &self.0.directory;
        directory.with_reserve(|| {
            lacking(directory, file).try_for_each(|it| it.replace(&it.named(FILE_NAME), file))
        })
    }
}

/// What the store's owner saved last.
#[derive(Default)]
pub struct ClosingProofsFile {
    /// Held while a copy is written.
    contents: Mutex<Vec<u8>>,
    /// Its length, for those who must not wait for a sync.
    bytes: AtomicU64,
}

impl ClosingProofsFile {
    /// Whether one directory's copy is there, and long enough.
    pub fn is_in(&self, place: &Directory) -> bool {
        file_bytes(&place.named(FILE_NAME)).is_ok_and(|bytes| bytes >= self.bytes.load(SeqCst))
    }

    /// Presence (W21). Until the owner has saved anything, the copies are left for it to read.
    pub fn restore_missing(&self, directory: &Directory) -> Result<(), Error> {
        let contents = self.contents.lock().expect(NO_PANIC);
        if contents.is_empty() {
            return Ok(());
        }
        lacking(directory, &contents).try_for_each(|place| {
            let path = place.named(FILE_NAME);
            directory
                .report(&Error::damaged(&path, "it is not what was written"), "writing it again");
            place.replace(&path, &contents)
        })
    }
}

fn lacking<'a>(directory: &'a Directory, file: &[u8]) -> impl Iterator<Item = &'a Directory> {
    directory.both().filter(move |it| !read_file(&it.named(FILE_NAME)).is_ok_and(|it| it == file))
}
