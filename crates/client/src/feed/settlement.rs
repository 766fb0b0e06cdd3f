//! Holds each round back until the feed's own batches show that it settles them.

use std::{collections::VecDeque, sync::Arc};

use larkspur_proof::{CertifiedHeader, Digest, FinalRound, Height};

use crate::{Contradiction, Error};

/// Hours of batches. If the ledger stalls for longer, a round that settles only older ones is
/// never given.
const MAX_DIGESTS: usize = 1 << 20;
/// Rounds that are ahead of the feed. Beyond it, a newer round takes the place of the newest.
const MAX_WAITING: usize = 16;

#[derive(Default)]
pub struct Settlement {
    newest: Option<Arc<CertifiedHeader>>,
    /// The digests of consecutive heights, up to `newest`, from the last that is known to be settled.
    digests: VecDeque<Digest>,
    waiting: VecDeque<FinalRound>,
}

impl Settlement {
    /// Takes a verified header that follows the one before, unless a known round rules it out.
    pub fn add_header(&mut self, certified: &Arc<CertifiedHeader>) -> Result<(), Error> {
        let header = &certified.header;
        if let Some(round) = self.waiting.iter().find(|round| round.header.rules_out(header)) {
            return Err(contradiction(certified, round));
        }
        if self.newest.replace(certified.clone()).is_none() {
            self.digests.push_back(header.parent);
        } else if self.digests.len() == MAX_DIGESTS {
            self.digests.pop_front();
        }
        self.digests.push_back(header.digest());
        Ok(())
    }

    /// Takes a verified round that is newer than any before.
    pub fn add_round(&mut self, round: FinalRound) -> Result<(), Error> {
        if let Some(newest) = self.newest.as_ref().filter(|it| round.header.rules_out(&it.header)) {
            return Err(contradiction(newest, &round));
        }
        self.waiting.truncate(MAX_WAITING - 1);
        self.waiting.push_back(round);
        Ok(())
    }

    /// Compares a verified round of any age with the batches so far, and keeps nothing of it.
    pub fn check(&self, round: &FinalRound) -> Result<(), Error> {
        let Some(newest) = &self.newest else { return Ok(()) };
        let ours = self.index_of(round.header.settled_height).map(|at| self.digests[at]);
        let differs = ours.is_some_and(|digest| digest != round.header.settled_digest);
        if differs || round.header.rules_out(&newest.header) {
            return Err(contradiction(newest, round));
        }
        Ok(())
    }

    /// The next round that is proved to settle this log. One that ends before the feed began cannot
    /// be compared with it, and is dropped.
    pub fn next_proved(&mut self) -> Result<Option<FinalRound>, Error> {
        let Some(newest) = &self.newest else { return Ok(None) };
        let height = newest.header.height;
        while let Some(round) = self.waiting.pop_front_if(|it| it.header.settled_height <= height) {
            let Some(at) = self.index_of(round.header.settled_height) else { continue };
            if self.digests[at] != round.header.settled_digest {
                return Err(contradiction(newest, &round));
            }
            self.digests.drain(..at);
            return Ok(Some(round));
        }
        Ok(None)
    }

    fn index_of(&self, height: Height) -> Option<usize> {
        let later = self.newest.as_ref()?.header.height.0.checked_sub(height.0)?;
        (self.digests.len() - 1).checked_sub(later.try_into().ok()?)
    }
}

fn contradiction(newest: &Arc<CertifiedHeader>, round: &FinalRound) -> Error {
    Contradiction::SettledElsewhere { newest: newest.clone(), round: Box::new(round.clone()) }
        .into()
}
