//! One connection's queue.

use std::{collections::VecDeque, num::NonZero, ops::Range};

use super::TURN_TRANSACTIONS;
use crate::Load;

pub struct Queue<T> {
    /// Each item has its size, and the time of service at which it came.
    waiting: VecDeque<(T, usize, u64)>,
    waiting_load: Load,
    pub weight: NonZero<u16>,
    /// The numbers of its turns that have begun and not ended.
    pub turns: Range<u64>,
    /// Whether its last turn was a suspect's. Such a turn is slow, and others would wait for it.
    pub was_suspect: bool,
    /// Until then its signatures are checked apart from other clients'.
    pub suspect_until_ms: u64,
    pub used_ms: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let waiting = VecDeque::new();
        Self {
            waiting,
            waiting_load: Load::default(),
            weight: NonZero::<u16>::MIN,
            turns: 0..0,
            was_suspect: false,
            suspect_until_ms: 0,
            used_ms: 0,
        }
    }

    /// Whether a turn may take from it. While another has its front, it must be able to fill one.
    pub fn is_ready(&self) -> bool {
        match self.turns.is_empty() {
            true => !self.waiting.is_empty(),
            false => self.waiting.len() >= TURN_TRANSACTIONS && !self.was_suspect,
        }
    }

    pub fn waiting_load(&self) -> Load {
        self.waiting_load
    }

    pub fn push(&mut self, item: T, bytes: usize, service_ms: u64) {
        self.waiting_load += Load { transactions: 1, bytes };
        self.waiting.push_back((item, bytes, service_ms));
    }

    pub fn front(&self) -> Option<Load> {
        self.waiting.front().map(|&(_, bytes, _)| Load { transactions: 1, bytes })
    }

    pub fn pop(&mut self) -> Option<T> {
        self.waiting_load -= self.front()?;
        let (item, ..) = self.waiting.pop_front()?;
        // The memory that a burst took is given back as it drains.
        if self.waiting.capacity() > 4 * self.waiting.len().max(256) {
            self.waiting.shrink_to(2 * self.waiting.len());
        }
        Some(item)
    }

    /// `holds` gets the first item, and the time of service at which it came.
    pub fn pop_if(&mut self, holds: impl Fn(&T, u64) -> bool) -> Option<T> {
        let (item, _, service_ms) = self.waiting.front()?;
        if holds(item, *service_ms) { self.pop() } else { None }
    }

    /// Takes out the items that are `unwanted`.
    pub fn withdraw(&mut self, unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut withdrawn = Vec::new();
        self.waiting_load = Load::default();
        for (item, bytes, service_ms) in std::mem::take(&mut self.waiting) {
            if unwanted(&item) { withdrawn.push(item) } else { self.push(item, bytes, service_ms) }
        }
        withdrawn
    }
}
