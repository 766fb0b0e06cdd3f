//! What is kept in memory about the certified batches: a summary a file, and the newest file's lines.

use std::{collections::VecDeque, ops::RangeInclusive};

use larkspur_proof::Height;

use crate::{
    record::{BatchLine, CertifiedLine},
    tail::Tail,
};

/// The summary of the batches whose certificates are in one finished file.
#[derive(Clone, Copy)]
pub struct Chapter {
    /// The file whose checkpoint lists them.
    pub listed_in: u64,
    /// The oldest file that holds any part of them.
    pub oldest_file: u64,
    pub last_expiry_ms: u64,
    pub first: BatchLine,
    pub last: BatchLine,
}

impl Chapter {
    /// `None` if there are no lines.
    pub fn of(lines: &[CertifiedLine], listed_in: u64) -> Option<Self> {
        Some(Self {
            listed_in,
            oldest_file: lines.iter().map(|line| line.batch.data.file).min()?,
            last_expiry_ms: lines.iter().map(|line| line.batch.last_expiry_ms).max()?,
            first: lines.first()?.batch,
            last: lines.last()?.batch,
        })
    }
}

#[derive(Default)]
pub struct Catalog {
    /// Files before this are pruned.
    pub first_file: u64,
    /// The file being written.
    pub newest_file: u64,
    /// The oldest file that the newest checkpoint's tail needs.
    tail_file: u64,
    pub chapters: VecDeque<Chapter>,
    /// The batches whose certificates are in the newest file.
    pub recent: Vec<CertifiedLine>,
    /// The newest batch before the last frame: the newest that a restart is sure to find.
    pub safe: Option<BatchLine>,
}

impl Catalog {
    pub fn starting_at(first_file: u64) -> Self {
        Self { first_file, ..Self::default() }
    }

    /// Records that `file` has begun, with a checkpoint of the recent batches and `tail`.
    pub fn begin_file(&mut self, file: u64, tail: &Tail) {
        self.chapters.extend(Chapter::of(&std::mem::take(&mut self.recent), file));
        self.newest_file = file;
        self.tail_file = tail.oldest_file().unwrap_or(file);
    }

    pub fn oldest(&self) -> Option<&BatchLine> {
        let recent = self.recent.first().map(|line| &line.batch);
        self.chapters.front().map(|chapter| &chapter.first).or(recent)
    }

    pub fn heights(&self) -> Option<RangeInclusive<Height>> {
        let recent = self.recent.last().map(|line| &line.batch);
        let newest = recent.or(self.chapters.back().map(|chapter| &chapter.last));
        Some(self.oldest()?.height..=newest?.height)
    }

    /// The oldest chapter that could be pruned. The last stays, as it may have the newest batch.
    pub fn prunable(&self) -> Option<&Chapter> {
        self.chapters.front().filter(|_| self.chapters.len() > 1)
    }

    /// Forgets the oldest chapters while `done` says so, and moves `first_file` up to match (W5).
    pub fn prune(&mut self, done: impl Fn(&Chapter) -> bool) {
        while self.prunable().is_some_and(&done) {
            self.chapters.pop_front();
        }
        if let Some(oldest) = self.chapters.iter().map(|chapter| chapter.oldest_file).min() {
            self.first_file = self.first_file.max(oldest.min(self.tail_file));
        }
    }
}
