//! One connection's queue.

use std::collections::VecDeque;

use super::credit::cost;
use crate::Load;

pub struct Queue<T> {
    waiting: VecDeque<(T, Load)>,
    waiting_cost: u64,
    /// A turn has its front. No other may take more, or a stream could lose its order.
    pub is_being_checked: bool,
    /// Until then its signatures are checked apart from other clients'.
    pub suspect_until_ms: u64,
    pub used_ms: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let waiting = VecDeque::new();
        Self { waiting, waiting_cost: 0, is_being_checked: false, suspect_until_ms: 0, used_ms: 0 }
    }

    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && !self.is_being_checked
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
