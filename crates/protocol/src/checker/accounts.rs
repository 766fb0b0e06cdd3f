//! Bounds the checks that a lane can cause with bundles that are never ordered (K1, K4).

use larkspur_chain::{BundleRef, Lane, Load};
use larkspur_proof::Committee;

/// How many signatures a bulk lane is forgiven each millisecond. Restarts can leave an honest lane in
/// debt, and unlike a light bundle, a bulk one may not be ordered until it has been checked.
const FORGIVEN_PER_MS: usize = 1;

pub struct Accounts {
    /// By [`Lane::index`]: the signatures checked before a block named them, less the transactions that
    /// were since committed.
    debts: Vec<usize>,
    limit: usize,
    forgiven_ms: u64,
}

impl Accounts {
    pub fn new(committee: &Committee) -> Self {
        let limit = Load::lane_limit(committee).transactions;
        Self { debts: vec![0; 2 * committee.size()], limit, forgiven_ms: 0 }
    }

    /// How many more of a lane's signatures may be checked before a block names them.
    pub fn credit(&self, lane: Lane) -> usize {
        self.limit.saturating_sub(self.debts[lane.index(self.size())])
    }

    pub fn on_started(&mut self, name: &BundleRef) {
        *self.debt(name.lane) += name.load.transactions;
    }

    pub fn on_committed(&mut self, name: &BundleRef) {
        let debt = self.debt(name.lane);
        *debt = debt.saturating_sub(name.load.transactions);
    }

    pub fn forgive(&mut self, now_ms: u64) {
        let (size, passed_ms) =
            (self.size(), now_ms - std::mem::replace(&mut self.forgiven_ms, now_ms));
        for debt in &mut self.debts[size..] {
            *debt = debt.saturating_sub(passed_ms as usize * FORGIVEN_PER_MS);
        }
    }

    fn debt(&mut self, lane: Lane) -> &mut usize {
        let index = lane.index(self.size());
        &mut self.debts[index]
    }

    fn size(&self) -> usize {
        self.debts.len() / 2
    }
}
