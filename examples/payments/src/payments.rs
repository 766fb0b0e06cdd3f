//! The state machine.
//!
//! A batch is executed in three steps: read every balance that it names, apply its entries in order,
//! and hash the balances that changed. Only the second step must run on one thread.

use std::collections::HashMap;

use larkspur_application::{
    Application, Batch, BoxError, Cursor,
    client::proof::{Digest, Height, PublicKey},
};
use rayon::prelude::*;

use crate::{
    command::{Command, Outcome, Request},
    database::{Changes, Database, Receipt},
    summary::{BalancesHash, Reference, Summary, reference},
};

/// The least work that is worth handing to another thread.
const ACCOUNTS_PER_TASK: usize = 128;

/// The cache is emptied when it has more balances than this, which take about 170 MB.
const CACHED_BALANCES: usize = 3_000_000;

type Balances = HashMap<PublicKey, u64>;

pub struct Payments {
    database: Database,
    summary: Summary,
    changes: Changes,
    /// Balances as of the last batch that was executed. It has all those that are not committed.
    cache: Balances,
}

impl Payments {
    /// Resumes from the database. The issuer is part of the state, so it cannot change.
    pub fn open(database: Database, issuer: PublicKey) -> Result<Self, BoxError> {
        if issuer.has_small_order() {
            return Err(format!("anybody can sign as {issuer}: pass another --issuer").into());
        }
        let summary = database.snapshot().summary()?.unwrap_or_else(|| Summary::genesis(issuer));
        if summary.issuer != issuer {
            let known = summary.issuer;
            return Err(
                format!("this state's issuer is {known}: pass that, or use new --data").into()
            );
        }
        let cache = Balances::with_capacity(CACHED_BALANCES);
        Ok(Self { database, summary, changes: Changes::default(), cache })
    }

    fn read(&self, mut accounts: Vec<PublicKey>) -> Result<Vec<(PublicKey, u64)>, BoxError> {
        accounts.sort_unstable();
        accounts.dedup();
        let committed = self.database.snapshot();
        let read = |account| match self.cache.get(&account) {
            Some(&cents) => Ok((account, cents)),
            None => Ok((account, committed.balance(&account)?)),
        };
        accounts.into_par_iter().with_min_len(ACCOUNTS_PER_TASK).map(read).collect()
    }

    /// The second line of defence against a payer who signs one payment twice. Only a success uses a
    /// reference up, so one that lacked funds can be paid again.
    fn handle(
        &mut self,
        balances: &mut Balances,
        sender: PublicKey,
        request: Request,
    ) -> Result<Outcome, BoxError> {
        let issuer = self.summary.issuer;
        // No command has an empty reference, so the issuer's marks that references are enabled.
        let enabled = || reference(&issuer, b"");
        let (used, command) = match request {
            Request::Plain(command) => return Ok(self.apply(balances, sender, command)),
            Request::EnableReferences if sender == issuer => (enabled(), None),
            Request::Once(text, command) if self.is_used(&enabled())? => {
                (reference(&sender, text), Some(command))
            }
            _ => return Ok(Outcome::Malformed),
        };
        if self.is_used(&used)? {
            return Ok(Outcome::Repeated);
        }
        let outcome = command.map_or(Outcome::Succeeded, |it| self.apply(balances, sender, it));
        if outcome == Outcome::Succeeded {
            self.summary.balances.add_reference(&used);
            self.changes.references.insert(used);
        }
        Ok(outcome)
    }

    fn is_used(&self, reference: &Reference) -> Result<bool, BoxError> {
        Ok(self.changes.references.contains(reference)
            || self.database.snapshot().has_reference(reference)?)
    }

    /// The rules. No balance can overflow, because their sum cannot.
    fn apply(&mut self, balances: &mut Balances, sender: PublicKey, command: Command) -> Outcome {
        if command.recipient().into_iter().chain([sender]).any(|key| key.has_small_order()) {
            return Outcome::WeakKey;
        }
        let supply = &mut self.summary.supply;
        match command {
            Command::Deposit { .. } if sender != self.summary.issuer => return Outcome::NotIssuer,
            Command::Deposit { cents, .. } if cents > u64::MAX - *supply => {
                return Outcome::Overflow;
            }
            Command::Pay { cents, .. } | Command::Withdraw { cents }
                if cents > balances[&sender] =>
            {
                return Outcome::InsufficientFunds;
            }
            Command::Deposit { cents, to } => {
                *supply += cents;
                *balances.entry(to).or_default() += cents;
            }
            Command::Pay { cents, to } => {
                *balances.entry(sender).or_default() -= cents;
                *balances.entry(to).or_default() += cents;
            }
            Command::Withdraw { cents } => {
                *balances.entry(sender).or_default() -= cents;
                *supply -= cents;
            }
        }
        Outcome::Succeeded
    }

    fn record(&mut self, before: Vec<(PublicKey, u64)>, after: &Balances) {
        let changed =
            before.into_iter().map(|(account, before)| (account, before, after[&account]));
        let changed: Vec<_> = changed.filter(|(_, before, after)| before != after).collect();
        let hash = |changed: &[(PublicKey, u64, u64)]| {
            let mut hash = BalancesHash::default();
            changed.iter().for_each(|(account, from, to)| hash.replace(account, *from, *to));
            hash
        };
        let parts: Vec<_> = changed.par_chunks(ACCOUNTS_PER_TASK).map(hash).collect();
        parts.iter().for_each(|part| self.summary.balances.combine(part));
        for (account, before, after) in changed {
            self.summary.accounts += u64::from(before == 0);
            self.summary.accounts -= u64::from(after == 0);
            self.changes.balances.insert(account, after);
            self.cache.insert(account, after);
        }
    }
}

impl Application for Payments {
    fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        self.database.snapshot().cursor()
    }

    fn digest_at(&self, height: Height) -> Result<Option<Digest>, BoxError> {
        self.database.snapshot().digest(height)
    }

    fn execute(&mut self, batch: &Batch) -> Result<(), BoxError> {
        let entries: Vec<_> =
            batch.entries().map(|it| (it, Request::parse(it.transaction.payload()))).collect();
        let named = entries.iter().filter_map(|&(entry, request)| {
            Some(request?.command()?.recipient().into_iter().chain([entry.transaction.sender()]))
        });
        let before = self.read(named.flatten().collect())?;

        let (mut balances, mut outcomes) = (before.iter().copied().collect(), Vec::new());
        for (entry, request) in entries {
            let sender = entry.transaction.sender();
            let outcome = request
                .map_or(Ok(Outcome::Malformed), |it| self.handle(&mut balances, sender, it))?;
            outcomes.push(outcome as u8);
            let receipt = Receipt { position: entry.position, outcome };
            self.changes.receipts.push((*entry.transaction.id(), receipt));
        }

        self.record(before, &balances);
        self.summary.add_outcomes(&outcomes);
        self.changes.state_hashes.push((batch.height(), self.summary.state_hash()));
        self.changes.digests.push((batch.height(), batch.digest()));
        self.changes.complete_before_ms = batch.complete_before_ms();
        Ok(())
    }

    fn commit(&mut self, cursor: &Cursor) -> Result<(), BoxError> {
        if self.cache.len() > CACHED_BALANCES {
            self.cache.clear();
        }
        self.database.commit(std::mem::take(&mut self.changes), &self.summary, cursor)
    }
}

/// Reads every balance and reference, and checks that together they give the stored summary, which it returns.
/// There is none before the first commit.
pub fn audit(database: &Database) -> Result<Option<Summary>, BoxError> {
    let snapshot = database.snapshot();
    let Some(stored) = snapshot.summary()? else { return Ok(None) };
    let mut found = Summary { outcomes: stored.outcomes, ..Summary::genesis(stored.issuer) };
    for balance in snapshot.balances() {
        let (account, cents) = balance?;
        found.balances.replace(&account, 0, cents);
        found.supply = found.supply.saturating_add(cents);
        found.accounts += 1;
    }
    for reference in snapshot.references() {
        found.balances.add_reference(&reference?);
    }
    if found.state_hash() != stored.state_hash() {
        return Err("the balances do not match the state hash".into());
    }
    Ok(Some(stored))
}

#[cfg(test)]
mod tests;
