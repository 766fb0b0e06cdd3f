//! The unfinished end of the log, and the preamble that carries it from one file to the next.

use larkspur_proof::{Digest, Height, codec_of_fields};

use crate::record::{BatchRef, BodyRef, CertifiedRef, LaterRef, RecordRef, Trailing};

/// The records that still wait for a later one. The protocol bounds how many there are.
#[derive(Clone, Default)]
pub struct Tail {
    /// The height of the last batch that has a certificate, or 0.
    pub certified: Height,
    /// The batches after it, oldest first.
    pub uncertified: Vec<BatchRef>,
    /// The bodies above `certified`.
    pub bodies: Vec<BodyRef>,
}

codec_of_fields!(Tail { certified, uncertified, bodies });

impl Tail {
    /// The height of the last batch, certified or not. 0 if there is none.
    pub fn newest(&self) -> Height {
        self.uncertified.last().map_or(self.certified, |batch| batch.info.height)
    }

    /// Takes in the next record, which the writer has checked.
    pub fn apply(&mut self, record: RecordRef) {
        match record {
            RecordRef::Body(body) => self.bodies.push(body),
            RecordRef::Batch(batch) => self.uncertified.push(batch),
            RecordRef::Certified(certified) => {
                self.certified = certified.height();
                self.uncertified.retain(|batch| batch.info.height > self.certified);
                self.bodies.retain(|body| body.height > self.certified);
            }
            RecordRef::Later(_) => {}
        }
    }

    pub fn body(&self, height: Height, key: &Digest) -> Option<&BodyRef> {
        self.bodies.iter().find(|body| body.height == height && body.key == *key)
    }

    /// Whether this body still matters, and the log does not have it.
    pub fn wants_body(&self, height: Height, key: &Digest) -> bool {
        height > self.certified && self.body(height, key).is_none()
    }

    /// The oldest file that these records are in.
    pub fn oldest_file(&self) -> Option<u64> {
        let batches = self.uncertified.iter().map(|batch| batch.data.file);
        batches.chain(self.bodies.iter().map(|body| body.bytes.file)).min()
    }
}

/// The table of a file's first frame. With it, no earlier file needs to be replayed (W4). It is
/// derived from those files, so it can be rebuilt from them.
#[derive(Default)]
pub struct Preamble {
    /// The index of the file before: the batches whose certificates are in it.
    pub index: Vec<CertifiedRef>,
    pub tail: Tail,
    /// The payloads in that file which came after their batches, if it has any.
    pub later: Trailing<Vec<LaterRef>>,
}

codec_of_fields!(Preamble { index, tail, later });
