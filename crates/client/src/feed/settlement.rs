//! Compares each of the ledger's rounds with the digests of the batches that a reader has been given,
//! and holds it back until they show that it settles them.

use std::{collections::VecDeque, sync::Arc};

use larkspur_proof::{CertifiedHeader, Digest, FinalRound, Header, Height};

use crate::{Contradiction, Error};

/// Rounds that are ahead of the feed. Beyond it, a newer round takes the place of the newest.
const MAX_WAITING: usize = 16;

/// What a reader was given before it stopped, so that a feed can go on checking it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// The header of the last batch.
    pub last: Header,
    /// The digests of the batches just before that one, oldest first. Give all that were not settled.
    pub earlier: Vec<Digest>,
}

impl History {
    /// The most digests that a feed keeps: hours of batches. If the ledger stalls for longer, a round
    /// that settles only older ones is never given.
    pub const MAX_DIGESTS: usize = 1 << 20;
}

#[derive(Default)]
pub struct Settlement {
    newest: Option<Header>,
    /// `newest` with its certificate. A resumed feed lacks that until it has read the batch again.
    certified: Option<Arc<CertifiedHeader>>,
    /// The digests of consecutive heights, up to `newest`, from the last that is known to be settled.
    digests: VecDeque<Digest>,
    waiting: VecDeque<FinalRound>,
}

impl Settlement {
    /// Its first header must be `history.last` again.
    pub fn resume(History { last, earlier }: History) -> Self {
        let mut digests = VecDeque::from(earlier);
        if digests.is_empty() {
            digests.push_back(last.parent);
        }
        digests.push_back(last.digest());
        digests.drain(..digests.len().saturating_sub(History::MAX_DIGESTS));
        Self { newest: Some(last), digests, ..Self::default() }
    }

    /// Takes a verified header that follows the one before, unless a known round rules it out.
    /// Returns false for the one that the reader already had when it resumed.
    pub fn add_header(&mut self, certified: &Arc<CertifiedHeader>) -> Result<bool, Error> {
        let header = &certified.header;
        if let (Some(last), None) = (&self.newest, &self.certified) {
            if last != header {
                return Err(Contradiction::Diverged { height: last.height, round: None }.into());
            }
            self.certified = Some(certified.clone());
            return Ok(false);
        }
        if let Some(round) = self.waiting.iter().find(|round| round.header.rules_out(header)) {
            return Err(settled_elsewhere(certified, round));
        }
        self.certified = Some(certified.clone());
        if self.newest.replace(header.clone()).is_none() {
            self.digests.push_back(header.parent);
        } else if self.digests.len() == History::MAX_DIGESTS {
            self.digests.pop_front();
        }
        self.digests.push_back(header.digest());
        Ok(true)
    }

    /// Takes a verified round that is newer than any before.
    pub fn add_round(&mut self, round: FinalRound) -> Result<(), Error> {
        self.check(&round)?;
        self.waiting.truncate(MAX_WAITING - 1);
        self.waiting.push_back(round);
        Ok(())
    }

    /// Drops waiting rounds that are not to be believed.
    pub fn forget_rounds(&mut self, is_doubted: impl Fn(&FinalRound) -> bool) {
        self.waiting.retain(|round| !is_doubted(round));
    }

    /// Compares a verified round of any age with the batches so far, and keeps nothing of it.
    pub fn check(&self, round: &FinalRound) -> Result<(), Error> {
        let Some(newest) = &self.newest else { return Ok(()) };
        let ours = self.index_of(round.header.settled_height).map(|at| self.digests[at]);
        let height = if ours.is_some_and(|digest| digest != round.header.settled_digest) {
            round.header.settled_height
        } else if round.header.rules_out(newest) {
            newest.height
        } else {
            return Ok(());
        };
        Err(match &self.certified {
            Some(certified) => settled_elsewhere(certified, round),
            None => Contradiction::Diverged { height, round: Some(round.clone().into()) }.into(),
        })
    }

    /// The next round that is proved to settle this log. One that ends before the oldest digest cannot
    /// be compared with it, and is dropped.
    pub fn next_proved(&mut self) -> Result<Option<FinalRound>, Error> {
        let Some(height) = self.newest.as_ref().map(|it| it.height) else { return Ok(None) };
        while let Some(round) = self.waiting.pop_front_if(|it| it.header.settled_height <= height) {
            self.check(&round)?;
            if let Some(at) = self.index_of(round.header.settled_height) {
                self.digests.drain(..at);
                return Ok(Some(round));
            }
        }
        Ok(None)
    }

    fn index_of(&self, height: Height) -> Option<usize> {
        let later = self.newest.as_ref()?.height.0.checked_sub(height.0)?;
        (self.digests.len() - 1).checked_sub(later.try_into().ok()?)
    }
}

pub fn settled_elsewhere(newest: &Arc<CertifiedHeader>, round: &FinalRound) -> Error {
    Contradiction::SettledElsewhere { newest: newest.clone(), round: Box::new(round.clone()) }
        .into()
}
