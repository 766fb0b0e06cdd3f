//! The versions of a bundle, and how each is named (M1, S7).
//!
//! Members make only the newest. The others are still read because a disk may hold blocks that name
//! them, and that have early certificates. So a bundle is always sequenced by its own version's rules.

use bytes::Bytes;
use larkspur_proof::{
    Digest, Domain, Error, Hasher, MemberId, Signature, Transaction,
    codec::{self, Codec},
};

use crate::Cursor;

/// It follows the cursor in a bundle's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Version {
    /// It takes no byte, and is told by the zero that begins the count.
    V1 = 1,
    /// Named by its manifest. Its batch has parts.
    V2 = 2,
    /// Its ordered transactions name their predecessors by their whole ids (S6).
    V3 = 3,
}

impl Version {
    pub const CURRENT: Self = Self::V3;

    /// What the lane's member signs. Version 1 takes it from the `transactions`, and the others from
    /// what the manifest lists of those.
    pub fn contents_digest(
        self,
        (lane, cursor): (MemberId, Cursor),
        listing: &impl Codec,
        transactions: &[Transaction],
    ) -> Digest {
        let mut hasher = Hasher::new(match self {
            Self::V1 => const { Domain::new("larkspur/bundle-contents/v1") },
            Self::V2 => const { Domain::new("larkspur/manifest/v1") },
            Self::V3 => const { Domain::new("larkspur/manifest/v2") },
        });
        hasher.update(&lane.to_bytes());
        hasher.update(&cursor.to_bytes());
        if self == Self::V1 {
            for transaction in transactions {
                hasher.update(&transaction.id().hash().0);
                hasher.update(&transaction.signature().0);
            }
        } else {
            hasher.update(&listing.to_bytes());
        }
        hasher.finish()
    }

    /// The digest in the bundle's name.
    pub fn bundle_digest(self, contents: Digest, signature: Signature) -> Digest {
        let domain = match self {
            Self::V1 => const { Domain::new("larkspur/bundle/v1") },
            Self::V2 | Self::V3 => const { Domain::new("larkspur/bundle/v2") },
        };
        domain.hash(&[&contents.0[..], &signature.0].concat())
    }
}

impl Codec for Version {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend((*self != Self::V1).then_some(*self as u8));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let version = match input.first() {
            Some(0) => return Ok(Self::V1),
            Some(2) => Self::V2,
            _ => Self::CURRENT,
        };
        codec::expect_version(input, "the bundle", version as u8).map(|()| version)
    }
}
