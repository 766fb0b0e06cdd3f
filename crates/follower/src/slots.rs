//! Unique positions (G5), checked for each batch before any reader sees it.

use larkspur_chain::{IdIndex, IdKey, slots};
use larkspur_logserver::Host;
use larkspur_proof::{Batch, Claim, Evidence, Transaction, TxId, codec::Codec};
use larkspur_store::Ids;

use crate::{error::Error, shared::Shared};

impl Shared {
    /// Adds the ids of the next batch to the index, and raises the alarm if a slot breaks the rule.
    /// After a failure it may be called again with the same batch.
    pub(crate) fn check_slots(&self, batch: &Batch, ids: &mut Ids) -> Result<(), Error> {
        let (header, entries) = (batch.header(), &batch.entries);
        let are_known =
            ids.are_known(&Vec::from_iter(entries.transactions().iter().map(Transaction::id)))?;
        let unseen_before_s = self.unseen_ids_before_ms().div_ceil(IdKey::EXPIRY_STEP_MS);
        let is_in_earlier_batch =
            |entry: u32, id: &TxId| match are_known[entry as usize] {
                // The index may have this very batch, from before a failure or the loss of the log's end.
                true => Ok::<_, Error>(ids.get(id)?.is_none_or(|index| index < header.first_index)),
                // A void may be for a position from before this log began.
                false => Ok(entries.is_void(entry)
                    && id.expiry_ms() / IdKey::EXPIRY_STEP_MS < unseen_before_s),
            };
        let bad = slots::find_bad(batch, is_in_earlier_batch)?;
        if bad.is_none() && !are_known.contains(&true) {
            ids.add(header, entries);
        } else if !self.claim_and_prove_duplicate(batch, ids)?
            && let Some(bad) = bad
        {
            let summary = format!("batch {} is invalid: {bad}", header.height);
            self.alarms.raise("bad_slot", summary, &[("batch", batch.to_bytes())]);
        }
        Ok(())
    }

    /// Claims the ids that are new, and says whether it has reported evidence of one that is not.
    fn claim_and_prove_duplicate(&self, batch: &Batch, ids: &mut Ids) -> Result<bool, Error> {
        // One duplicate is proof enough, and each costs a read and two certificates' checks.
        let mut proven = false;
        for (entry, transaction) in batch.entries.live() {
            let (id, index) =
                (transaction.id(), batch.header().first_index.saturating_add(entry.into()));
            if !ids.claim(id, index)?
                && !proven
                && ids.get(id)? != Some(index)
                && let Some(earlier) = self.earlier(id, ids, batch)?
                && let Some(later) = batch.preconfirmation(entry)
            {
                let evidence = Evidence::new(earlier, later.into());
                let verdict = self.judge(&evidence);
                proven = verdict.inspect(|it| self.alarms.accuse(&evidence, it, None)).is_some();
            }
        }
        Ok(proven)
    }

    /// The entry that first had `id`, unless it has been pruned.
    fn earlier(&self, id: &TxId, ids: &Ids, newest: &Batch) -> Result<Option<Claim>, Error> {
        let Some(index) = ids.get(id)? else { return Ok(None) };
        let entry_of = |batch: &Batch| {
            let entry = index.checked_sub(batch.header().first_index)?.try_into().ok()?;
            batch.preconfirmation(entry).map(Claim::from)
        };
        let recent = || entry_of(self.log.recent_with_index(index)?.whole()?);
        if let Some(claim) = entry_of(newest).or_else(recent) {
            return Ok(Some(claim));
        }
        let Some(height) = self.reader.height_of_index(index)? else { return Ok(None) };
        Ok(self.reader.batch(height)?.as_ref().and_then(entry_of))
    }
}
