//! What an honest member's gateway does round the real admission component, and clients that flood.

use larkspur_proof::{Committee, Transaction, TxId};
use larkspur_protocol::{
    Event, Load, Status,
    admission::{Admission, Credit, Flow, Terms},
};

/// The scenario's ordinary traffic is one client, so that it keeps its order at each member.
pub const ORDINARY: Flow = Flow { client: 1, address: 0, connection: 0 };
pub const FLOODING: Flow = Flow { client: 2, address: 0, connection: 0 };

pub struct Entry {
    /// Each transaction has its flow, and the time at which it came.
    admission: Admission<(Flow, Transaction, u64)>,
    lane_limit: Load,
    handed_over: Load,
}

impl Entry {
    pub fn new(committee: &Committee) -> Self {
        let lane_limit = Load::lane_limit(committee);
        Self { admission: Admission::new(lane_limit), lane_limit, handed_over: Load::default() }
    }

    /// Queues what is admitted, and returns the rest.
    pub fn offer(
        &mut self,
        flow: Flow,
        mut offered: Vec<Transaction>,
        now_ms: u64,
    ) -> Vec<Transaction> {
        let sizes = offered.iter().map(|transaction| transaction.bytes().len());
        let (admitted, _) = self.admission.admit(flow, Terms::default(), sizes, now_ms);
        let refused = offered.split_off(admitted);
        let sized = offered.into_iter().map(|it| (Load::of(&it).bytes, it));
        self.admission.enqueue(flow, sized.map(|(bytes, it)| ((flow, it, now_ms), bytes)));
        refused
    }

    /// Takes the lane's credit after a step, and says whether that lets anything through. A member
    /// that is not voting holds nothing back, so that its replica refuses it all.
    pub fn grant(&mut self, status: &Status) -> bool {
        let credit =
            Credit::of_lane(self.handed_over, status.lane, self.lane_limit, status.lane_share);
        self.admission.grant(if status.voting { credit } else { Credit::UNLIMITED });
        self.admission.has_turn()
    }

    /// The ids of what is refused after a step, as too much waits.
    pub fn shed(&mut self, status: &Status, now_ms: u64) -> Vec<TxId> {
        let shed = status
            .backlog_limit
            .map(|limit| self.admission.shed(limit, |it| now_ms - it.2))
            .unwrap_or_default();
        shed.iter().for_each(|(flow, it, _)| self.admission.release(*flow, Load::of(it)));
        shed.iter().map(|(_, transaction, _)| *transaction.id()).collect()
    }

    /// All that the credit allows. Checking signatures takes no time here, and a transaction's
    /// memory is released as it joins the lane.
    pub fn hand_over(&mut self, now_ms: u64) -> Option<Event> {
        let mut transactions = Vec::new();
        while self.admission.has_turn() {
            for mut slice in self.admission.begin_turn(now_ms) {
                for (flow, transaction, _) in slice.items.drain(..) {
                    slice.handed_over += Load::of(&transaction);
                    self.admission.release(flow, Load::of(&transaction));
                    transactions.push(transaction);
                }
                self.handed_over += slice.handed_over;
                self.admission.end_turn(&slice, now_ms);
            }
        }
        (!transactions.is_empty()).then_some(Event::Submit(transactions))
    }
}
