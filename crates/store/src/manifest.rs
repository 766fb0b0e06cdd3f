//! The one file that is replaced, not appended to: whose data this is, and which files belong to it.

use std::fs;

use bytes::Bytes;
use larkspur_proof::{Committee, Digest, MemberId, codec::Codec, codec_of_fields};

use crate::{
    Error, OpenError,
    directory::{Directory, MANIFEST, NEXT_MANIFEST},
    error::At,
    frame::{self, Mark},
    ids::Closed,
};

/// The format of the whole directory. Every version keeps the magic, this byte and the checksum
/// where they are, so that another version can be told from damage.
const VERSION: u8 = 2;
const MAGIC: &[u8] = b"LKST";

#[derive(Clone)]
pub struct Manifest {
    pub committee: Digest,
    pub owner: Option<MemberId>,
    pub mark: Mark,
    /// Secret, so that senders cannot choose where their ids land in memory.
    pub id_seed: u128,
    /// The log starts here. Earlier files are pruned, even if they have not been deleted yet.
    pub first_file: u64,
    pub closed: Closed,
}

codec_of_fields!(Manifest { committee, owner, mark, id_seed, first_file, closed });

impl Manifest {
    pub fn new(committee: &Committee) -> Self {
        Self {
            committee: committee.fingerprint(),
            owner: None,
            mark: rand::random(),
            id_seed: rand::random(),
            first_file: 1,
            closed: Closed::default(),
        }
    }

    pub fn load(directory: &Directory, committee: &Committee) -> Result<Self, OpenError> {
        let path = directory.named(MANIFEST);
        let sealed = fs::read(&path).at_needed(&path)?;
        let contents = frame::unseal(&sealed).and_then(|bytes| bytes.strip_prefix(MAGIC));
        let Some((&version, fields)) = contents.and_then(<[u8]>::split_first) else {
            return Err(Error::damaged(&path, "bad checksum").into());
        };
        if version != VERSION {
            return Err(OpenError::Version { found: version, expected: VERSION });
        }
        let manifest = Self::from_bytes(Bytes::copy_from_slice(fields));
        // Its checksum is good, so another build wrote it. To call that damage would discard it.
        let manifest = manifest.map_err(|_| OpenError::Unreadable(path))?;
        let (found, expected) = (manifest.committee, committee.fingerprint());
        if found == expected { Ok(manifest) } else { Err(OpenError::Committee { found, expected }) }
    }

    pub fn sealed(&self) -> Vec<u8> {
        frame::seal([MAGIC, &[VERSION], &self.to_bytes()].concat())
    }

    /// Replaces the manifest on disk, all at once.
    pub fn save(&self, directory: &Directory) -> Result<(), Error> {
        directory.write(NEXT_MANIFEST, &self.sealed())?;
        directory.rename(NEXT_MANIFEST, MANIFEST)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn an_intact_manifest_of_another_layout_is_not_taken_for_damage() {
        let (dir, committee) = (tempfile::tempdir().unwrap(), Fixture::new(4).committee);
        let directory = Directory::lock(dir.path()).unwrap();
        directory.write(MANIFEST, &frame::seal([MAGIC, &[VERSION], b"other"].concat())).unwrap();
        assert!(matches!(Manifest::load(&directory, &committee), Err(OpenError::Unreadable(_))));
    }
}
