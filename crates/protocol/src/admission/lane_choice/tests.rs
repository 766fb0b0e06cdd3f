//! Whole admission, in front of two lanes that each sequence in their own order after their own delay.

use std::collections::VecDeque;

use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::*;
use crate::{
    LaneKind::{Bulk, Light},
    admission::{Admission, Credit, Slice, Terms},
    limits::LIGHT_ROOM,
};

const ONE: Load = Load { transactions: 1, bytes: 382 };

struct Sender {
    flow: Flow,
    terms: Terms,
    /// How many transactions it has queued, and the number after its last sequenced one.
    queued: usize,
    sequenced: usize,
    /// The lanes that it has used, one for each stay.
    stays: Vec<LaneKind>,
    longest_wait_ms: u64,
}

/// A transaction's sender, its number, and when it came or is due.
type Item = (usize, usize, u64);

struct Scene {
    admission: Admission<Item>,
    senders: Vec<Sender>,
    /// The turns that have begun. They end in any order that admission allows, after up to this long.
    turns: Vec<Slice<Item>>,
    turn_ms: u64,
    /// One in so many transactions of a turn never reaches its lane.
    wasted_one_in: u64,
    lanes: [VecDeque<Item>; 2],
    received: [Load; 2],
    delays_ms: [u64; 2],
    rng: ChaCha20Rng,
    now_ms: u64,
}

impl Scene {
    /// Each sender is a connection of a client, which has a weight.
    fn new(clients: impl IntoIterator<Item = (u128, u16)>) -> Self {
        let sender = |(connection, (client, weight)): (u64, (u128, u16))| Sender {
            flow: Flow { client, address: 0, connection },
            terms: Terms { weight: weight.try_into().unwrap(), ..Terms::default() },
            queued: 0,
            sequenced: 0,
            stays: Vec::new(),
            longest_wait_ms: 0,
        };
        Self {
            admission: Admission::new(ONE.scaled(1_000_000, 1)),
            senders: (0..).zip(clients).map(sender).collect(),
            turns: Vec::new(),
            turn_ms: 1,
            wasted_one_in: u64::MAX,
            lanes: Default::default(),
            received: Default::default(),
            delays_ms: [120, 160],
            rng: ChaCha20Rng::seed_from_u64(0),
            now_ms: 0,
        }
    }

    fn of_two() -> Self {
        Self::new([(1, 1), (2, 1)])
    }

    /// Each sender offers so many in each millisecond. Every flow must keep its order throughout.
    fn run(&mut self, ms: u64, per_ms: &[usize]) -> &mut Self {
        for _ in 0..ms {
            self.now_ms += 1;
            self.sequence();
            per_ms.iter().enumerate().for_each(|(at, &count)| self.offer(at, count));
            self.turns.extend(self.admission.begin_turn(self.now_ms));
            for slice in std::mem::take(&mut self.turns) {
                let ends = self.rng.next_u64().is_multiple_of(self.turn_ms);
                if ends && self.admission.is_next(&slice) {
                    self.hand_over(slice);
                } else {
                    self.turns.push(slice);
                }
            }
        }
        self
    }

    fn sequence(&mut self) {
        for lane in &mut self.lanes {
            while let Some((at, number, _)) = lane.pop_front_if(|it| it.2 <= self.now_ms) {
                assert!(number >= self.senders[at].sequenced, "sender {at} lost its order");
                self.senders[at].sequenced = number + 1;
            }
        }
        let held = self.lanes.each_ref().map(|lane| ONE.scaled(lane.len() as u64, 1));
        let most = [LIGHT_ROOM.scaled(5, 4), Credit::ANY];
        assert!(held[0].fits(most[0]));
        self.admission.grant(self.received, Credit { held, most, light_room: LIGHT_ROOM });
    }

    fn offer(&mut self, at: usize, count: usize) {
        let (Sender { flow, terms, queued, .. }, now_ms) = (&mut self.senders[at], self.now_ms);
        let (count, _) = self.admission.admit(*flow, *terms, vec![ONE.bytes; count], now_ms);
        let items = (*queued..*queued + count).map(|number| ((at, number, now_ms), ONE.bytes));
        self.admission.enqueue(*flow, items, now_ms);
        *queued += count;
    }

    fn hand_over(&mut self, mut slice: Slice<Item>) {
        let lane = slice.lane as usize;
        for &(at, number, came_ms) in &slice.items {
            let sender = &mut self.senders[at];
            sender.stays.extend((sender.stays.last() != Some(&slice.lane)).then_some(slice.lane));
            sender.longest_wait_ms = sender.longest_wait_ms.max(self.now_ms - came_ms);
            self.admission.release(sender.flow, ONE);
            if !self.rng.next_u64().is_multiple_of(self.wasted_one_in) {
                self.lanes[lane].push_back((at, number, self.now_ms + self.delays_ms[lane]));
                slice.handed_over += ONE;
            }
        }
        self.received[lane] += slice.handed_over;
        self.admission.end_turn(&slice, self.now_ms);
    }

    fn stays(&self) -> Vec<&[LaneKind]> {
        self.senders.iter().map(|it| &it.stays[..]).collect()
    }

    fn longest_waits_ms(&self) -> Vec<u64> {
        self.senders.iter().map(|it| it.longest_wait_ms).collect()
    }
}

#[test]
fn flows_that_fit_stay_light_and_never_wait() {
    let mut scene = Scene::of_two();
    assert_eq!(scene.run(3_000, &[7, 1]).stays(), [[Light]; 2]);
    assert_eq!(scene.longest_waits_ms(), [0, 0]);
}

#[test]
fn the_heaviest_flow_moves_after_one_pause_and_returns_some_time_after_it_has_slowed_down() {
    let mut scene = Scene::of_two();
    assert_eq!(scene.run(3_000, &[20, 1]).stays(), [&[Light, Bulk][..], &[Light]]);
    assert!(matches!(scene.longest_waits_ms()[..], [1..=120, 0]));
    assert_eq!(scene.run(RETURN_MS, &[2, 1]).stays(), [&[Light, Bulk][..], &[Light]]);
    assert_eq!(scene.run(500, &[2, 1]).stays(), [&[Light, Bulk, Light][..], &[Light]]);
}

#[test]
fn a_flow_is_heavy_in_proportion_to_its_weight() {
    let mut scene = Scene::new([(1, 4), (2, 1)]);
    assert_eq!(scene.run(3_000, &[3, 7]).stays(), [&[Light][..], &[Light, Bulk]]);
    let mut scene = Scene::new([(1, 8), (2, 1), (3, 1)]);
    let stays = scene.run(3_000, &[4, 3, 3]).stays();
    assert_eq!(stays, [&[Light][..], &[Light, Bulk], &[Light, Bulk]]);
}

#[test]
fn many_small_connections_of_one_client_do_not_push_another_out_of_the_light_lane() {
    let mut scene = Scene::new([(1, 1)].into_iter().chain([(2, 1); 40]));
    let per_ms = Vec::from_iter([2].into_iter().chain([1; 40]));
    assert_eq!(scene.run(2_000, &per_ms).stays()[0], [Light]);
}

#[test]
fn a_new_flow_that_cannot_fit_starts_in_the_bulk_lane_and_holds_up_no_other() {
    let mut scene = Scene::of_two();
    let stays = scene.run(500, &[1, 0]).run(1, &[1, 5_000]).run(500, &[1, 0]).stays();
    assert_eq!(stays, [[Light], [Bulk]]);
    assert!(matches!(scene.longest_waits_ms()[..], [0, ..=5]));
}

#[test]
fn a_flow_whose_queue_is_refused_leaves_nothing_behind() {
    let mut scene = Scene::of_two();
    scene.sequence();
    for count in [1, 2_000] {
        scene.offer(0, count);
        assert_eq!(scene.admission.drain().len(), count);
        let LaneChoice { flows, wanted } = &scene.admission.choice;
        assert!(flows.is_empty() && *wanted == [Load::default(); 2]);
    }
}

/// Either lane may be the faster one, so a move in either direction could overtake.
#[test]
fn flows_keep_their_order_through_any_moves_and_all_leave_the_lanes() {
    let (mut rng, mut moves) = (ChaCha20Rng::seed_from_u64(0), 0);
    let mut below = |end: u64| rng.next_u64() % end;
    for _ in 0..20 {
        let mut scene = Scene::new([(1, 1), (1, 1), (2, 2), (3, 5)]);
        (scene.turn_ms, scene.wasted_one_in) = (1 + below(8), 2 + below(50));
        for _ in 0..10 {
            scene.delays_ms = [(); 2].map(|()| 1 + below(400));
            let per_ms = [(); 4].map(|()| [0, 1, 1, 2, 12][below(5) as usize]);
            scene.run(below(2 * RETURN_MS), &per_ms);
        }
        scene.run(3_000, &[0; 4]);
        let LaneChoice { flows, wanted } = &scene.admission.choice;
        assert!(flows.is_empty() && *wanted == [Load::default(); 2]);
        moves += scene.stays().iter().map(|it| it.len().saturating_sub(1)).sum::<usize>();
    }
    assert!(moves > 100, "only {moves} moves");
}
