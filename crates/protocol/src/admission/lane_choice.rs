//! Which of a member's two lanes each flow uses (L6).
//!
//! A flow uses the light lane while that has room, whatever the size of its transactions. When the flows
//! there want more than the room, the heaviest move to the bulk lane. Each returns when it has nothing in
//! flight, or after 5 s in which it would have fitted. Lanes are ordered independently, so a flow that moves first pauses until all
//! that it has in its old lane is sequenced, and thereby keeps its order (L2).

use std::{cmp::Reverse, collections::BTreeMap, num::NonZero};

use super::{Flow, cost};
use crate::{LaneKind, Load};

/// Each move costs the flow a pause, so it returns only when it has been light for this long.
const RETURN_MS: u64 = 5_000;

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

    fn is_paused(&self) -> bool {
        self.current != self.next && self.unsequenced != Load::default()
    }
}

/// The lane of each flow that has anything waiting or unsequenced. Admission bounds their number.
#[derive(Default)]
pub struct LaneChoice {
    flows: BTreeMap<Flow, Placement>,
    /// By [`LaneKind`]: all that is waiting or unsequenced of the flows whose next lane that is.
    wanted: [Load; 2],
}

impl LaneChoice {
    /// The lane that takes the front of a flow's queue, unless the flow pauses.
    pub fn lane(&self, flow: Flow) -> Option<LaneKind> {
        self.flows.get(&flow).filter(|it| !it.is_paused()).map(|it| it.next)
    }

    /// Whether any flow uses the bulk lane, or is about to.
    pub fn has_bulk(&self) -> bool {
        self.wanted[LaneKind::Bulk as usize] != Load::default()
    }

    /// More of a flow has joined its queue. Call [`Self::make_room`] next.
    pub fn on_queued(
        &mut self,
        (flow, weight): (Flow, NonZero<u16>),
        load: Load,
        room: Load,
        now_ms: u64,
    ) {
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
        self.wanted[placement.next as usize] += load;
        if placement.next == LaneKind::Bulk {
            let [light, bulk] = self.wanted;
            let fits = (light + bulk).fits(room) || (light + placement.load()).fits(half(room));
            let since_ms = placement.fitted_since_ms.unwrap_or(now_ms);
            placement.fitted_since_ms = fits.then_some(since_ms);
            if fits && now_ms >= since_ms + RETURN_MS {
                self.direct(flow, LaneKind::Light);
            }
        }
    }

    /// If the light lane's flows want more than `room`, moves the heaviest until they want half of it,
    /// and returns those. The rest then stay light through the ups and downs of the committee's delay.
    pub fn make_room(&mut self, room: Load) -> Vec<Flow> {
        let mut moved = Vec::new();
        if !self.wanted[LaneKind::Light as usize].fits(room) {
            for flow in self.heaviest_first() {
                if !self.wanted[LaneKind::Light as usize].fits(half(room)) {
                    self.direct(flow, LaneKind::Bulk);
                    moved.push(flow);
                }
            }
        }
        moved
    }

    /// Lets the flows that pause go on in the lanes that they are in, and returns them.
    pub fn cancel_moves(&mut self) -> Vec<Flow> {
        let paused = self.flows.iter().filter(|(_, it)| it.is_paused());
        let paused = Vec::from_iter(paused.map(|(flow, it)| (*flow, it.current)));
        paused.iter().for_each(|&(flow, lane)| self.direct(flow, lane));
        paused.into_iter().map(|(flow, _)| flow).collect()
    }

    /// A turn has taken `load` from the front of a flow's queue, for its [lane](Self::lane).
    pub fn on_taken(&mut self, flow: Flow, load: Load) {
        let placement = self.flows.get_mut(&flow).expect("it has queued");
        placement.current = placement.next;
        placement.waiting -= load;
        placement.unsequenced += load;
    }

    /// The log has passed some of what was taken, or that never reached the lane.
    pub fn on_passed(&mut self, flow: Flow, load: Load) {
        self.release(flow, load, |it| &mut it.unsequenced);
    }

    /// Some of what was waiting has been refused.
    pub fn on_withdrawn(&mut self, flow: Flow, load: Load) {
        self.release(flow, load, |it| &mut it.waiting);
    }

    fn release(&mut self, flow: Flow, load: Load, from: fn(&mut Placement) -> &mut Load) {
        // The flow can have been forgotten only if the load is nothing.
        let Some(placement) = self.flows.get_mut(&flow) else { return };
        *from(placement) -= load;
        self.wanted[placement.next as usize] -= load;
        if placement.load() == Load::default() {
            self.flows.remove(&flow);
        }
    }

    fn direct(&mut self, flow: Flow, lane: LaneKind) {
        let placement = self.flows.get_mut(&flow).expect("it has queued");
        self.wanted[placement.next as usize] -= placement.load();
        self.wanted[lane as usize] += placement.load();
        (placement.next, placement.fitted_since_ms) = (lane, None);
    }

    /// The light lane's flows, by their load over their share of it. Shares are those of fair queueing,
    /// so more addresses or connections gain a client nothing.
    fn heaviest_first(&self) -> Vec<Flow> {
        let light = Vec::from_iter(self.flows.iter().filter(|(_, it)| it.next == LaneKind::Light));
        let mut weighed = Vec::new();
        for client in light.chunk_by(|a, b| a.0.client == b.0.client) {
            let addresses = || client.chunk_by(|a, b| a.0.address == b.0.address);
            let count = addresses().count();
            for connections in addresses() {
                let sharers = (count * connections.len()) as u128;
                weighed.extend(connections.iter().map(|(flow, it)| {
                    let load = (sharers * u128::from(cost(it.load()))) << u16::BITS;
                    (Reverse(load / u128::from(it.weight.get())), **flow)
                }));
            }
        }
        weighed.sort_unstable();
        weighed.into_iter().map(|(_, flow)| flow).collect()
    }
}

fn half(load: Load) -> Load {
    load.scaled(1, 2)
}

#[cfg(test)]
mod tests;
