//! The file `closing-proofs`, which a member keeps in both of its directories (N6). It is a `.lkcp`
//! file, and needs no checksum, as its signatures are verified.

use crate::{
    error::{Error, UnlessDamaged},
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

    /// Replaces each copy, atomically and durably.
    pub fn save_closing_proofs(&self, file: &[u8]) -> Result<(), Error> {
        self.0.directory.both().try_for_each(|it| it.replace(&it.named(FILE_NAME), file))
    }
}
