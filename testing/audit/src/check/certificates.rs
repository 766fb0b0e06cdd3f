//! Verifies each distinct certificate once, on all cores.
//!
//! Each member makes its own certificate of a header, so those of one header are verified together.

use std::collections::{HashMap, HashSet};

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
        let mut by_digest = HashMap::<_, Vec<_>>::new();
        for bytes in &self.waiting {
            let read = decode(bytes, Certified::read_either);
            match read.and_then(|it| Ok(((it.header.epoch, it.sealed(committee)?), it.seal))) {
                Ok((digest, seal)) => by_digest.entry(digest).or_default().push(seal),
                Err(error) => report.judge(Check::Certificates, false, || error.to_string()),
            }
        }
        let verdicts = by_digest.par_iter().flat_map_iter(|((epoch, digest), seals)| {
            let committee = committee.of_epoch(*epoch);
            let all_hold = committee.all_signed(digest, seals).is_ok();
            let verify =
                move |&seal| if all_hold { Ok(()) } else { committee.all_signed(digest, &[seal]) };
            seals.iter().map(verify)
        });
        for verdict in verdicts.collect::<Vec<_>>() {
            report.accept(Check::Certificates, "a certificate", verdict);
        }
        self.waiting.clear();
    }
}
