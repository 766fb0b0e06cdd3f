//! A few bytes that a node remembers about its archives across restarts.

use std::{fs, path::PathBuf};

use larkspur_store::durable;
use tokio::task::spawn_blocking;

/// The same file in each of a node's directories: a CRC-32, and the contents.
#[derive(Clone, Debug, Default)]
pub(crate) struct Note(pub Vec<PathBuf>);

impl Note {
    /// The contents of the first copy that is intact.
    pub async fn read(&self) -> Option<Vec<u8>> {
        let paths = self.0.clone();
        spawn_blocking(move || paths.iter().find_map(read_copy)).await.ok()?
    }

    /// Writes and syncs each copy that differs. Only one caller at a time may do so. A failure must
    /// not hold up pruning, as the disk may be full.
    pub async fn write(&self, contents: Vec<u8>) {
        let paths = self.0.clone();
        let write = move || {
            let bytes = [&crc32fast::hash(&contents).to_be_bytes(), &contents[..]].concat();
            for path in paths.iter().filter(|it| read_copy(it).as_ref() != Some(&contents)) {
                if let Err(error) = durable::replace(path, &bytes) {
                    tracing::warn!(file = %path.display(), %error, "cannot write a file");
                }
            }
        };
        _ = spawn_blocking(write).await;
    }
}

fn read_copy(path: &PathBuf) -> Option<Vec<u8>> {
    let bytes = fs::read(path).ok()?;
    let (checksum, contents) = bytes.split_first_chunk()?;
    (crc32fast::hash(contents).to_be_bytes() == *checksum).then(|| contents.to_vec())
}
