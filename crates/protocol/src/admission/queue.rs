//! One connection's queue.

use std::{collections::VecDeque, ops::Range};

use super::{TURN_TRANSACTIONS, credit::cost};
use crate::Load;

pub struct Queue<T> {
    waiting: VecDeque<(T, Load)>,
    waiting_cost: u64,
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
            waiting_cost: 0,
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

    pub fn waiting_cost(&self) -> u64 {
        self.waiting_cost
    }

    pub fn push(&mut self, item: T, load: Load) {
        self.waiting_cost += cost(load);
        self.waiting.push_back((item, load));
    }

    pub fn front(&self) -> Option<Load> {
        self.waiting.front().map(|&(_, load)| load)
    }

    pub fn first(&self) -> Option<&T> {
        self.waiting.front().map(|(item, _)| item)
    }

    pub fn pop(&mut self) -> Option<T> {
        let (item, load) = self.waiting.pop_front()?;
        self.waiting_cost -= cost(load);
        // The memory that a burst took is given back as it drains.
        if self.waiting.capacity() > 4 * self.waiting.len().max(256) {
            self.waiting.shrink_to(2 * self.waiting.len());
        }
        Some(item)
    }

    pub fn pop_if(&mut self, holds: impl Fn(&T) -> bool) -> Option<T> {
        if holds(&self.waiting.front()?.0) { self.pop() } else { None }
    }

    /// Takes out the items that are `unwanted`.
    pub fn withdraw(&mut self, unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut withdrawn = Vec::new();
        self.waiting_cost = 0;
        for (item, load) in std::mem::take(&mut self.waiting) {
            if unwanted(&item) { withdrawn.push(item) } else { self.push(item, load) }
        }
        withdrawn
    }
}
