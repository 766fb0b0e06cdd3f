//! SHA-256, and the tags that keep every hashed or signed message apart from every other.

use sha2::{Digest as _, Sha256};

use crate::codec::byte_string;

byte_string!(
    /// A SHA-256 hash.
    Digest,
    32
);

impl Digest {
    /// Stands for "nothing yet": the root of an empty tree, the parent of the first header.
    pub const ZERO: Self = Self([0; 32]);
}

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

/// What kind of message is hashed or signed. It is written first, as a length byte and the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Domain(&'static str);

impl Domain {
    /// The length byte must differ from the tags of Merkle trees, and read as a one-byte varint.
    pub const fn new(name: &'static str) -> Self {
        assert!(name.len() >= 8 && name.len() < 128);
        Self(name)
    }

    /// The name, without its length.
    pub const fn name(self) -> &'static [u8] {
        self.0.as_bytes()
    }

    /// `message` behind this tag.
    pub fn tag(self, message: &[u8]) -> Vec<u8> {
        [&[self.0.len() as u8], self.name(), message].concat()
    }

    /// The hash of `message` behind this tag.
    pub fn hash(self, message: &[u8]) -> Digest {
        let mut hasher = Hasher::new(self);
        hasher.update(message);
        hasher.finish()
    }
}

/// Hashes a tagged message in pieces.
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a message of the given kind.
    pub fn new(domain: Domain) -> Self {
        Self(Sha256::new().chain_update([domain.0.len() as u8]).chain_update(domain.name()))
    }

    /// Appends to the message.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The message's hash.
    pub fn finish(self) -> Digest {
        Digest(self.0.finalize().into())
    }
}
