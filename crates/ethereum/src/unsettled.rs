//! The part of a watcher's log that the contract has not settled, and the post that settles it.

use std::{collections::BTreeMap, sync::Arc};

use alloy::sol_types::SolCall;
use larkspur_chain::Checkpoint;
use larkspur_proof::{
    CertifiedHeader, ClosingProof, Committee, Digest, Height, Voucher,
    codec::Codec,
    merkle::{History, Path},
};
use larkspur_store::Reader;

use crate::{
    Error,
    contract::{self, Settlement, Tip},
};

/// It reads each header once, as the log grows. That takes 32 bytes for each unsettled batch.
pub struct Unsettled {
    log: Reader,
    /// The contract's settled height, when it was last read.
    settled: Height,
    /// All headers below that.
    before: History,
    /// The digests of the headers after those, up to the end of the log or of the contract's epoch.
    digests: Vec<Digest>,
    /// The last of them for which it has a certificate with no voucher.
    newest: Option<Arc<CertifiedHeader>>,
    /// Such certificates for the next 256 headers at most, taken from vouchers. A faulty source can
    /// serve every header with a voucher, so there may be no other kind.
    ahead: BTreeMap<Height, Arc<CertifiedHeader>>,
}

impl Unsettled {
    pub fn new(log: Reader) -> Self {
        Self {
            log,
            settled: Height(0),
            before: History::default(),
            digests: Vec::new(),
            newest: None,
            ahead: BTreeMap::new(),
        }
    }

    /// The highest header that the contract could take after `settled`, if the log has come so far.
    pub fn newest_after(&mut self, settled: &Tip) -> Result<Option<Arc<CertifiedHeader>>, Error> {
        let height = Height(settled.height);
        let Some(end) = self.log.heights().map(|kept| *kept.end()).filter(|&end| end >= height)
        else {
            return Ok(None);
        };
        self.start_at(height)?;
        if height > Height(0) && self.digests.first() != Some(&Digest(settled.digest.0)) {
            let why = format!("the contract has settled another header {height} than this log has");
            return Err(Error::Mismatch(why));
        }
        self.newest.take_if(|newest| newest.header.height <= height);
        while self.last() < end && !self.newest.as_ref().is_some_and(|it| it.header.closes_epoch())
        {
            let next = self.last().next();
            let certified = self.log.certified_header(next)?.ok_or_else(|| missing(next))?;
            self.digests.push(certified.header.digest());
            self.note_certificate(certified);
        }
        Ok(self.newest.clone())
    }

    fn note_certificate(&mut self, certified: Arc<CertifiedHeader>) {
        let reached = self.ahead.remove(&certified.header.height);
        let Some(Voucher { header: later, .. }) = &certified.voucher else {
            self.newest = Some(certified);
            return;
        };
        self.newest = reached.filter(|it| it.header == certified.header).or(self.newest.take());
        let (header, certificate) = (later.clone(), certified.certificate.clone());
        self.ahead
            .insert(later.height, CertifiedHeader { header, voucher: None, certificate }.into());
    }

    fn last(&self) -> Height {
        Height(self.before.count() + self.digests.len() as u64)
    }

    /// A reorganisation can also lower the settled height.
    fn start_at(&mut self, settled: Height) -> Result<(), Error> {
        if (self.settled..=self.last()).contains(&settled) {
            let passed = settled.0.saturating_sub(1) - self.before.count();
            self.digests.drain(..passed as usize).for_each(|digest| self.before.push(&digest));
        } else if settled == Height(0) {
            *self = Self::new(self.log.clone());
        } else {
            let batch = self.log.partial_batch(settled)?.ok_or_else(|| missing(settled))?;
            let checkpoint = Checkpoint::read(&mut batch.checkpoint().clone()).map_err(unusable)?;
            if checkpoint.history().count() != settled.0 - 1 {
                return Err(unusable("a checkpoint has the history of another height"));
            }
            self.resume(checkpoint.history().clone(), batch.header().digest());
        }
        self.settled = settled;
        Ok(())
    }

    /// Whether it needs the history before `settled`, and the log begins just after the batch that has it.
    pub fn has_just_pruned(&self, settled: &Tip) -> bool {
        settled.height > 0
            && !(self.settled..=self.last()).contains(&Height(settled.height))
            && self.log.heights().is_some_and(|kept| kept.start().0 - 1 == settled.height)
    }

    /// Begins again at the settled header that has this digest, and follows those of `before`.
    pub fn resume(&mut self, before: History, digest: Digest) {
        let (settled, digests) = (Height(before.count() + 1), vec![digest]);
        *self = Self { settled, before, digests, ..Self::new(self.log.clone()) };
    }

    /// The call that posts what [`Self::newest_after`] has just returned.
    pub fn post_of(&self, certified: &CertifiedHeader) -> Result<Vec<u8>, Error> {
        let height = certified.header.height;
        let earlier = &self.digests[..(height.0 - 1 - self.before.count()) as usize];
        let mut history = self.before.clone();
        earlier.iter().for_each(|digest| history.push(digest));
        let path = match self.settled {
            Height(0) => Path::default(),
            _ => self.before.path_of_next(&earlier[1..]),
        };
        let posting = contract::posting(certified, &history, &path)?;
        if !certified.header.closes_epoch() {
            return Ok(Settlement::postCall { posting }.abi_encode());
        }
        let closing = self.log.batch(height)?.as_ref().and_then(ClosingProof::of);
        let closing = closing.ok_or_else(|| missing(height))?;
        let file = str::from_utf8(closing.next_file().map_err(unusable)?).map_err(unusable)?;
        let next = Committee::from_json(file).map_err(unusable)?;
        let details = next.file().details().ok_or_else(|| unusable("a successor of version 1"))?;
        let (limits, keys) = (contract::limits(&next), contract::keys(&next));
        Ok(Settlement::postClosingCall { posting, limits, details: details.0.into(), keys }
            .abi_encode())
    }
}

pub fn missing(height: Height) -> Error {
    Error::Log(format!("it lacks batch {height}"))
}

fn unusable(why: impl ToString) -> Error {
    Error::Log(why.to_string())
}
