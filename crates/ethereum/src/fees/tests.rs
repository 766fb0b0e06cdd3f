//! A sender against a model of geth's pool and of the fee market.

use proptest::{collection::vec, prelude::*};

use super::*;

const GWEI: u128 = 1_000_000_000;
const POLLS_A_BLOCK: usize = 12;

/// The market and the node, for some blocks.
#[derive(Clone, Copy, Debug)]
struct Spell {
    blocks: u64,
    base_fee: u128,
    /// What a transaction must pay on top of that.
    tip: u128,
    suggested_tip: u128,
    fault: Fault,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// The pool drops the transaction, as the spell begins.
    Drop,
    /// The sender forgets everything, as the spell begins.
    Restart,
    /// Every second poll reaches a backend that has not heard of the transaction.
    Lag,
}

struct World {
    ceiling: u128,
    /// Some nodes do not count a transaction as pending while its cap is below the base fee.
    counts_all: bool,
    block: u64,
    pool: Option<Fees>,
    bid: Bid,
}

impl World {
    fn new(ceiling: u128, counts_all: bool) -> Self {
        Self { ceiling, counts_all, block: 0, pool: None, bid: Bid::default() }
    }

    /// What the transaction paid, if it got into a block.
    fn play(&mut self, spell: Spell) -> Option<u128> {
        match spell.fault {
            Fault::Drop => self.pool = None,
            Fault::Restart => self.bid = Bid::default(),
            Fault::None | Fault::Lag => {}
        }
        (0..spell.blocks).find_map(|_| {
            for poll in 0..POLLS_A_BLOCK {
                let is_shown =
                    |it: Fees| self.counts_all || self.bid.is_own || it.cap >= spell.base_fee;
                let lags = spell.fault == Fault::Lag && poll % 2 == 0;
                self.poll(spell, self.pool.is_some_and(is_shown) && !lags);
            }
            self.mine(spell)
        })
    }

    fn poll(&mut self, Spell { base_fee, suggested_tip: tip, .. }: Spell, is_nonce_taken: bool) {
        let market = Market { base_fee, tip, ceiling: self.ceiling, is_nonce_taken };
        let Some(new) = self.bid.next(market).filter(|_| self.bid.is_due(self.block)) else {
            return;
        };
        assert!(new.tip <= new.cap && new.cap <= self.ceiling, "{new:?} in {market:?}");
        let is_raised = |old: u128, new: u128| new > old && new >= old * 11 / 10;
        if self.pool.is_none_or(|old| is_raised(old.cap, new.cap) && is_raised(old.tip, new.tip)) {
            self.pool = Some(new);
            self.bid.note_accepted(new, self.block);
        } else {
            self.bid.note_refused(market, self.block);
        }
    }

    fn mine(&mut self, Spell { base_fee, tip, .. }: Spell) -> Option<u128> {
        self.block += 1;
        self.pool.map(|it| it.cap.min(base_fee + it.tip)).filter(|&price| price >= base_fee + tip)
    }
}

/// From a few wei to 200 gwei. Half of them are near the usual limit.
fn fee() -> impl Strategy<Value = u128> {
    prop_oneof![(3.0..37.5).prop_map(|bits: f64| bits.exp2() as u128), GWEI..110 * GWEI]
}

fn ceiling() -> impl Strategy<Value = u128> {
    prop_oneof![Just(100 * GWEI), GWEI..1_000 * GWEI]
}

fn spell() -> impl Strategy<Value = Spell> {
    let fault = prop::sample::select(vec![Fault::None, Fault::Drop, Fault::Restart, Fault::Lag]);
    let understatement = prop_oneof![Just(1), 1..30_u128];
    (1..20_u64, fee(), fee(), understatement, fault).prop_map(
        |(blocks, base_fee, tip, understatement, fault)| Spell {
            blocks,
            base_fee,
            tip,
            suggested_tip: tip / understatement,
            fault,
        },
    )
}

/// A market in which the first offer is made, and which ends before the next block.
fn glimpse(world: &mut World, spell: Spell) {
    world.poll(spell, false);
}

/// The same spell with its going fee within the ceiling.
fn within(ceiling: u128, spell: Spell) -> Spell {
    let base_fee = spell.base_fee % ceiling;
    let tip = spell.tip.min(ceiling - base_fee);
    Spell { base_fee, tip, suggested_tip: spell.suggested_tip.min(tip), ..spell }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_call_lands_once_it_can_and_pays_at_most_twice_what_gas_has_cost_meanwhile(
        ceiling in ceiling(),
        counts_all: bool,
        first in spell(),
        storm in vec(spell(), 0..6),
        calm in spell(),
    ) {
        let (mut world, calm) = (World::new(ceiling, counts_all), within(ceiling, calm));
        glimpse(&mut world, first);
        let mut highest = (first.base_fee, first.tip);
        let paid = storm.into_iter().chain([Spell { blocks: 700, ..calm }]).find_map(|spell| {
            highest = (highest.0.max(spell.base_fee), highest.1.max(spell.tip));
            world.play(spell)
        });
        prop_assert!(paid.is_some(), "{:?} is stuck", world.pool);
        prop_assert!(paid <= Some(2 * (highest.0 + highest.1)), "it paid {paid:?} after {highest:?}");
    }

    #[test]
    fn a_true_suggestion_is_met_by_the_next_offer(ceiling in ceiling(), first in spell(), then in spell()) {
        let (mut world, then) = (World::new(ceiling, true), within(ceiling, then));
        glimpse(&mut world, first);
        let blocks = PATIENCE_BLOCKS + 1;
        let then = Spell { blocks, suggested_tip: then.tip, fault: Fault::None, ..then };
        prop_assert!(world.play(then).is_some());
    }

    #[test]
    fn after_a_drop_it_pays_just_the_going_fee(ceiling in ceiling(), storm in spell(), calm in spell()) {
        let (mut world, calm) = (World::new(ceiling, true), within(ceiling, calm));
        world.play(Spell { tip: ceiling + 1, fault: Fault::None, ..storm });
        let blocks = PATIENCE_BLOCKS + 1;
        let paid = world.play(Spell { blocks, suggested_tip: calm.tip, fault: Fault::Drop, ..calm });
        prop_assert!(paid.is_some_and(|paid| paid <= raised(calm.base_fee + calm.tip) + 9));
    }

    #[test]
    fn a_transaction_that_the_node_never_shows_is_outbid(ceiling in ceiling(), first in spell(), then in spell()) {
        let (mut world, then) = (World::new(ceiling, false), within(ceiling, then));
        glimpse(&mut world, first);
        world.bid = Bid::default();
        let then = Spell { suggested_tip: then.tip, ..then };
        (0..64).for_each(|_| world.poll(then, false));
        prop_assert!(world.mine(then).is_some(), "{:?} is stuck", world.pool);
    }
}

#[test]
fn a_suggested_tip_above_the_limit_does_not_keep_it_from_offering_less() {
    let market = Market { base_fee: 100, tip: u128::MAX, ceiling: 1_000, is_nonce_taken: false };
    assert_eq!(offers(market, None), [Fees { cap: 200, tip: 100 }]);
    assert_eq!(offers(Market { base_fee: 1_001, ..market }, None), []);
}
