//! For tests: one member's pool of bundles in a committee of 31.

use std::{iter, sync::Arc};

use larkspur_chain::{Bundle, BundleRef, Cursor, Load};
use larkspur_proof::{MemberId, MemberSet, Signature, fixtures::Fixture};

use super::{
    availability::{Availability, Word},
    pool::Pool,
    received::Received,
    selection::Selector,
    stockpiles::Budgets,
};

pub const SIZE: usize = 31;
pub const SPAN_MS: u64 = 200;
pub const LANE: MemberId = MemberId(0);
pub const START: [Cursor; SIZE] = [Cursor { incarnation: 0, sequence: 0 }; SIZE];

pub struct Scene {
    fixture: Fixture,
    pub pool: Pool,
    selector: Selector,
    /// Without punctual members, no bundle is scarce.
    pub punctual: MemberSet,
    pub budget_bytes: usize,
    pub full_block: Load,
}

impl Scene {
    pub fn new() -> Self {
        let fixture = Fixture::new(SIZE);
        Self {
            pool: Pool::new(&fixture.committee),
            fixture,
            selector: Selector::default(),
            punctual: MemberSet::default(),
            budget_bytes: 0,
            full_block: Load::BASE_BLOCK,
        }
    }

    /// A bundle of `count` transactions arrives from its own member.
    pub fn arrive(
        &mut self,
        lane: MemberId,
        (incarnation, sequence): (u64, u64),
        count: usize,
    ) -> BundleRef {
        let transactions = vec![self.fixture.transaction(0, 0); count];
        let cursor = Cursor { incarnation, sequence };
        let bundle = Arc::new(Bundle::new(lane, cursor, &transactions, |_| Signature([0; 64])));
        self.pool.insert(Received::Whole(bundle.clone()), 0);
        *bundle.name()
    }

    pub fn acknowledge(&mut self, allowance: u64) -> Vec<BundleRef> {
        iter::from_fn(|| self.pool.acknowledge(LANE, (START[0], allowance), true, 0)).collect()
    }

    pub fn say(&mut self, members: u8, word: Word, name: BundleRef) {
        self.say_at(0, members, word, name);
    }

    pub fn say_at(&mut self, now_ms: u64, members: u8, word: Word, name: BundleRef) {
        for member in (0..members).map(MemberId) {
            self.pool[name.lane].availability.add(member, word, name, now_ms);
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
        let limits = (self.full_block, vec![optimistic_bytes; SIZE]);
        let budgets = Budgets::new(self.punctual, SIZE / 3, SPAN_MS, [self.budget_bytes; SIZE]);
        self.selector.select((&self.pool.lanes, cursors), limits, budgets, 0).bundles
    }

    pub fn availability(&mut self) -> &mut Availability {
        &mut self.pool.lanes[LANE.index()].availability
    }
}
