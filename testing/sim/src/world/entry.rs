//! What an honest member's gateway does round the real admission component, and clients that flood.

use larkspur_proof::{Committee, Transaction, TxId};
use larkspur_protocol::{
    Event, LaneKind, Load, Status,
    admission::{Admission, Flow, Terms},
};

/// The scenario's ordinary traffic is one client, so that it keeps its order at each member.
pub const ORDINARY: Flow = Flow { client: 1, address: 0, connection: 0 };
pub const FLOODING: Flow = Flow { client: 2, address: 0, connection: 0 };

pub struct Entry {
    admission: Admission<(Flow, Transaction)>,
    /// The most room that its light lane is given, if that is less than usual.
    light_room: Option<Load>,
    /// By [`LaneKind`].
    handed_over: [Load; 2],
}

impl Entry {
    pub fn new(committee: &Committee, light_room: Option<Load>) -> Self {
        let admission = Admission::new(Load::lane_limit(committee));
        Self { admission, light_room, handed_over: Default::default() }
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
        self.admission.enqueue(flow, sized.map(|(bytes, it)| ((flow, it), bytes)), now_ms);
        refused
    }

    /// Takes the lanes' credit after a step, and says whether that lets anything through. A member
    /// that is not voting holds nothing back, so that its replica refuses it all.
    pub fn grant(&mut self, status: &Status) -> bool {
        let mut credit = status.credit;
        credit.light_room = credit.light_room.within(self.light_room.unwrap_or(credit.light_room));
        let credit = if status.voting { credit } else { credit.without_limits() };
        self.admission.grant(self.handed_over, credit);
        self.admission.has_turn()
    }

    /// The ids of what is refused after a step, as it has waited for too long.
    pub fn withdraw_overdue(&mut self) -> Vec<TxId> {
        let overdue = self.admission.withdraw_overdue(|_| false);
        overdue.iter().for_each(|(flow, it)| self.admission.release(*flow, Load::of(it)));
        overdue.iter().map(|(_, transaction)| *transaction.id()).collect()
    }

    /// All that the credit allows. Checking signatures takes no time here, and a transaction's
    /// memory is released as it joins a lane.
    pub fn hand_over(&mut self, now_ms: u64) -> Vec<Event> {
        let mut lanes = LaneKind::ALL.map(|lane| (lane, Vec::new()));
        while self.admission.has_turn() {
            for mut slice in self.admission.begin_turn(now_ms) {
                for (flow, transaction) in slice.items.drain(..) {
                    slice.handed_over += Load::of(&transaction);
                    self.admission.release(flow, Load::of(&transaction));
                    lanes[slice.lane as usize].1.push(transaction);
                }
                self.handed_over[slice.lane as usize] += slice.handed_over;
                self.admission.end_turn(&slice, now_ms);
            }
        }
        let used = lanes.into_iter().filter(|(_, transactions)| !transactions.is_empty());
        used.map(|(lane, transactions)| Event::submit(lane, transactions)).collect()
    }
}
