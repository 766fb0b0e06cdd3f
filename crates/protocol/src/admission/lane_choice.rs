//! Which of a member's two lanes each flow uses. Admission does not ask yet, as no member takes bulk bundles.
//!
//! A flow uses the light lane while that has room, whatever the size of its transactions. When the flows
//! there want more than the room, the heaviest by its weight moves to the bulk lane. It returns after a
//! second in which it would have fitted. Lanes are ordered independently, so a flow that moves first
//! pauses until all that it has in its old lane is sequenced, and thereby keeps its order (L2).

use std::{collections::BTreeMap, num::NonZero};

use super::{Flow, cost};
use crate::{LaneKind, Load};

/// The most that a light lane holds unsequenced, which is about 8,000 ordinary transactions a second.
const LIGHT_ROOM: Load = Load { transactions: 1_024, bytes: 384 << 10 };
/// Each move costs the flow a pause, so it returns only when it has been light for this long.
const RETURN_MS: u64 = 1_000;

struct Placement {
    weight: NonZero<u16>,
    /// Where its unsequenced transactions are.
    current: LaneKind,
    /// Where its next ones go. While that is the other lane, the flow pauses.
    next: LaneKind,
    waiting: Load,
    unsequenced: Load,
    /// Since when it would have fitted in the light lane, while it is in the bulk one.
    fitted_since_ms: Option<u64>,
}

impl Placement {
    fn load(&self) -> Load {
        self.waiting + self.unsequenced
    }
}

/// The lane of each flow that has anything waiting or unsequenced. Admission bounds their number.
#[derive(Default)]
pub struct LaneChoice {
    flows: BTreeMap<Flow, Placement>,
    /// What the light lane holds.
    held: Load,
    /// All that is waiting or unsequenced of the flows whose next lane is the light one.
    wanted: Load,
}

impl LaneChoice {
    /// More of a flow has joined its queue in admission.
    pub fn on_queued(&mut self, flow: Flow, weight: NonZero<u16>, load: Load, now_ms: u64) {
        let placement = self.flows.entry(flow).or_insert(Placement {
            weight,
            current: LaneKind::Light,
            next: LaneKind::Light,
            waiting: Load::default(),
            unsequenced: Load::default(),
            fitted_since_ms: None,
        });
        placement.weight = weight;
        placement.waiting += load;
        match placement.next {
            LaneKind::Light => self.wanted += load,
            LaneKind::Bulk => self.review_return(flow, now_ms),
        }
        while !self.wanted.fits(LIGHT_ROOM) {
            self.move_heaviest();
        }
    }

    /// The lane that takes `load` from the front of a flow's queue. `None` if the flow must wait, for
    /// its own move or for the room that another's will free.
    pub fn hand_over(&mut self, flow: Flow, load: Load) -> Option<LaneKind> {
        let placement = self.flows.get_mut(&flow).expect("it has queued");
        if placement.unsequenced == Load::default() {
            placement.current = placement.next;
        }
        let (lane, is_light) = (placement.current, placement.current == LaneKind::Light);
        if lane != placement.next || (is_light && !(self.held + load).fits(LIGHT_ROOM)) {
            return None;
        }
        placement.waiting -= load;
        placement.unsequenced += load;
        self.held += if is_light { load } else { Load::default() };
        Some(lane)
    }

    /// The log has passed some of what was handed over, or that never reached the lane.
    pub fn on_sequenced(&mut self, flow: Flow, load: Load) {
        let placement = self.flows.get_mut(&flow).expect("it was handed over");
        placement.unsequenced -= load;
        self.held -= if placement.current == LaneKind::Light { load } else { Load::default() };
        self.release(flow, load);
    }

    /// Some of what was waiting has been refused.
    pub fn on_withdrawn(&mut self, flow: Flow, load: Load) {
        self.flows.get_mut(&flow).expect("it has queued").waiting -= load;
        self.release(flow, load);
    }

    fn release(&mut self, flow: Flow, load: Load) {
        let placement = &self.flows[&flow];
        self.wanted -= if placement.next == LaneKind::Light { load } else { Load::default() };
        if placement.load() == Load::default() {
            self.flows.remove(&flow);
        }
    }

    fn move_heaviest(&mut self) {
        let light = self.flows.values_mut().filter(|it| it.next == LaneKind::Light);
        let heaviest = light.max_by_key(|it| (cost(it.load()) << 16) / u64::from(it.weight.get()));
        let heaviest = heaviest.expect("some flow wants the room");
        (heaviest.next, heaviest.fitted_since_ms) = (LaneKind::Bulk, None);
        self.wanted -= heaviest.load();
    }

    fn review_return(&mut self, flow: Flow, now_ms: u64) {
        let placement = self.flows.get_mut(&flow).expect("it has queued");
        let fits = (self.wanted + placement.load()).fits(LIGHT_ROOM);
        placement.fitted_since_ms = fits.then(|| placement.fitted_since_ms.unwrap_or(now_ms));
        if placement.fitted_since_ms.is_some_and(|since_ms| now_ms >= since_ms + RETURN_MS) {
            placement.next = LaneKind::Light;
            self.wanted += placement.load();
        }
    }
}

#[cfg(test)]
mod tests;
