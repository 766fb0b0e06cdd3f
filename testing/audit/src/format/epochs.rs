//! docs/spec/epochs.md: closing proofs, and the committee of each epoch.

use anyhow::{Context, Result, ensure};

use super::{Certified, Committee, Header, Input, hash};

impl Committee {
    /// The newest committee that a `.lkcp` file leads to. It remembers those before it.
    pub fn learn(mut self, closing_proofs: &[u8]) -> Result<Self> {
        let mut input = Input(closing_proofs);
        while !input.0.is_empty() {
            input.expect(b"LKCP\x01")?;
            let (certified, checkpoint) = (Certified::read(&mut input)?, input.bytes()?);
            let header = &certified.header;
            if header.network == self.network && header.epoch < self.first_epoch() {
                continue;
            }
            ensure!(header.closes() && certified.voucher.is_none(), "not a closing header's own");
            // This also refuses a rival of a known closing header, which cannot lead to that.
            certified.verify(&self)?;
            header.check_checkpoint_size(checkpoint)?;
            ensure!(hash("larkspur/checkpoint/v1", checkpoint) == header.checkpoint, "checkpoint");
            if header.epoch < self.epoch {
                continue;
            }
            let (front, length) = checkpoint.split_last_chunk().context("no length")?;
            let length = u32::from_be_bytes(*length) as usize;
            ensure!(length <= front.len(), "the file is cut short");
            let mut next = Self::from_json(str::from_utf8(&front[front.len() - length..])?)?;
            let most = if next.certifies_with_ml_dsa() { 294_000 } else { 96_000 };
            ensure!(length <= most, "the file is too long");
            self.check_successor(&next)?;
            ensure!(next.fingerprint() == Some(header.next), "another fingerprint, or no protocol");
            next.before = Some(Box::new((self, header.clone())));
            self = next;
        }
        Ok(self)
    }

    fn check_successor(&self, next: &Self) -> Result<()> {
        ensure!(next.network == self.network, "other network");
        // H4.
        let is_appointed = match &self.ledger_key {
            Some(key) => {
                Some(key.follow(self.network, &next.successions)?) == next.ledger_key.as_ref()
            }
            None => next.ledger.identity == self.ledger.identity,
        };
        ensure!(is_appointed, "another ledger");
        ensure!(next.version >= self.version, "the version falls");
        let mut schemes = self.schemes().all().into_iter().zip(next.schemes().all());
        ensure!(schemes.all(|(old, new)| old.may_become(new)), "a scheme moves back");
        ensure!(Some(next.epoch) == self.epoch.checked_add(1), "not the next epoch");
        let limits = self.parameters.all().into_iter().zip(next.parameters.all());
        ensure!(limits.into_iter().all(|(old, new)| old <= new), "a parameter falls");
        Ok(())
    }

    fn first_epoch(&self) -> u64 {
        self.before.as_ref().map_or(self.epoch, |before| before.0.first_epoch())
    }

    /// The committee of `epoch`, or if that is not known, the first or the newest.
    pub fn of_epoch(&self, epoch: u64) -> &Self {
        match &self.before {
            Some(before) if epoch < self.epoch => before.0.of_epoch(epoch),
            _ => self,
        }
    }

    /// Each earlier committee with its closing header, newest first.
    pub fn closings(&self) -> impl Iterator<Item = &(Self, Header)> {
        std::iter::successors(self.before.as_deref(), |(closed, _)| closed.before.as_deref())
    }

    /// The committee whose epoch was open then.
    pub fn at_log_time(&self, ms: u64) -> &Self {
        let later = self.closings().take_while(|(_, closing)| closing.log_time_ms > ms);
        later.last().map_or(self, |(closed, _)| closed)
    }

    /// That `header` can lie between the closing headers on either side of its epoch.
    pub(super) fn check_inside(&self, header: &Header) -> Result<()> {
        let Some((earlier, closing)) = self.before.as_deref() else { return Ok(()) };
        if header.epoch == self.epoch {
            ensure!(closing.may_lead_to(header), "before its epoch began");
            return Ok(());
        }
        let is_inside = closing.digest == header.digest || header.may_lead_to(closing);
        ensure!(header.epoch != earlier.epoch || is_inside, "after its epoch ended");
        earlier.check_inside(header)
    }
}
