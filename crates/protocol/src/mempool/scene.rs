//! For tests: one member's pool of bundles in a committee of 31.

use std::{iter, sync::Arc};

use larkspur_chain::{Bundle, BundleRef, Cursor, Lane, Load};
use larkspur_proof::{MemberId, MemberSet, Signature, fixtures::Fixture};

use super::{
    advance::{Advance, Advances},
    availability::{Availability, Word},
    pool::Pool,
    selection::Selector,
    stockpiles::Budgets,
};

pub const SIZE: usize = 31;
pub const LANE: MemberId = MemberId(0);
pub const START: [Cursor; 2 * SIZE] = [Cursor { incarnation: 0, sequence: 0 }; _];

pub struct Scene {
    fixture: Fixture,
    pub pool: Pool,
    /// When bundles are acknowledged.
    pub now_ms: u64,
    selector: Selector,
    /// Without punctual members, no bundle is scarce.
    pub punctual: MemberSet,
    pub budget_bytes: usize,
    pub unchecked_bytes: usize,
    pub has_queue: bool,
    pub full_block: Load,
}

impl Scene {
    pub fn new() -> Self {
        let fixture = Fixture::new(SIZE);
        Self {
            pool: Pool::new(&fixture.committee),
            fixture,
            now_ms: 0,
            selector: Selector::default(),
            punctual: MemberSet::default(),
            budget_bytes: 0,
            unchecked_bytes: usize::MAX,
            has_queue: false,
            full_block: Load::BASE_BLOCK,
        }
    }

    /// A bundle of `count` transactions arrives from its own member.
    pub fn arrive(
        &mut self,
        lane: impl Into<Lane>,
        (incarnation, sequence): (u64, u64),
        count: usize,
    ) -> BundleRef {
        let transactions = vec![self.fixture.transaction(0, 0); count];
        let cursor = Cursor { incarnation, sequence };
        let bundle = Arc::new(Bundle::new(lane, cursor, &transactions, |_| Signature([0; 64])));
        self.pool.insert(bundle.clone(), 0);
        if bundle.name().lane.is_bulk() {
            self.pool[bundle.name().lane].keep_for_receipt(bundle.clone(), 0);
        }
        *bundle.name()
    }

    pub fn acknowledge(&mut self, room: Load) -> Vec<BundleRef> {
        iter::from_fn(|| self.pool.acknowledge(LANE, (START[0], room), self.now_ms)).collect()
    }

    pub fn say(&mut self, members: u8, word: Word, name: BundleRef) {
        for member in (0..members).map(MemberId) {
            self.pool[name.lane].availability.add(member, word, name, 0);
        }
    }

    pub fn proposed(&mut self, optimistic_bytes: usize) -> Vec<BundleRef> {
        self.proposed_after(&START, optimistic_bytes)
    }

    pub fn proposed_after(
        &mut self,
        cursors: &[Cursor],
        optimistic_bytes: usize,
    ) -> Vec<BundleRef> {
        let (unchecked_bytes, has_queue) = (self.unchecked_bytes, self.has_queue);
        let advance = Advance { risk_bytes: optimistic_bytes, unchecked_bytes, has_queue };
        let advances = Advances::new(&self.fixture.committee, LANE, vec![advance; SIZE]);
        let budgets = Budgets::new(self.punctual, vec![self.budget_bytes; 2 * SIZE]);
        self.selector.select((&self.pool, cursors), (self.full_block, advances, budgets), 0).bundles
    }

    pub fn availability(&mut self) -> &mut Availability {
        &mut self.pool.lanes[LANE.index()].availability
    }
}
