//! Verifies each distinct certificate once, on all cores.

use std::collections::HashSet;

use rayon::prelude::*;

use super::{Check, Report};
use crate::format::{Certified, Committee, Digest, decode, sha256};

const MAX_WAITING: usize = 4096;

#[derive(Clone, Default)]
pub struct Certificates {
    seen: HashSet<Digest>,
    waiting: Vec<Vec<u8>>,
}

impl Certificates {
    pub(super) fn add(&mut self, bytes: &[u8], committee: &Committee, report: &mut Report) {
        if self.seen.insert(sha256(&[bytes])) {
            self.waiting.push(bytes.to_vec());
        }
        if self.waiting.len() == MAX_WAITING {
            self.verify_waiting(committee, report);
        }
    }

    pub(super) fn verify_waiting(&mut self, committee: &Committee, report: &mut Report) {
        let verify = |bytes: Vec<u8>| decode(&bytes, Certified::read)?.verify(committee);
        for verdict in self.waiting.par_drain(..).map(verify).collect::<Vec<_>>() {
            report.accept(Check::Certificates, "a certificate", verdict);
        }
    }
}
