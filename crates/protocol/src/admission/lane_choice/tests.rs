use std::collections::VecDeque;

use rand_chacha::{
    ChaCha20Rng,
    rand_core::{Rng, SeedableRng},
};

use super::*;

const ONE: Load = Load { transactions: 1, bytes: 382 };

#[derive(Default)]
struct Sender {
    /// How many transactions it has queued, handed over and had sequenced.
    queued: usize,
    handed_over: usize,
    sequenced: usize,
    /// The lanes that it has used, one for each stay.
    stays: Vec<LaneKind>,
    paused_ms: u64,
}

/// Flows in front of two lanes, each of which sequences in its own order after its own delay.
struct Scene {
    choice: LaneChoice,
    weights: Vec<u16>,
    senders: Vec<Sender>,
    /// By [`LaneKind`]: when each transaction is due, its sender, and its number.
    lanes: [VecDeque<(u64, usize, usize)>; 2],
    delays_ms: [u64; 2],
    now_ms: u64,
}

fn flow(sender: usize) -> Flow {
    Flow { client: sender as u128, address: 0, connection: 0 }
}

impl Scene {
    fn new(weights: &[u16]) -> Self {
        Self {
            choice: LaneChoice::default(),
            weights: weights.into(),
            senders: weights.iter().map(|_| Sender::default()).collect(),
            lanes: Default::default(),
            delays_ms: [120, 160],
            now_ms: 0,
        }
    }

    /// Each sender offers so many in each millisecond. Every flow must keep its order throughout.
    fn run(&mut self, ms: u64, per_ms: &[usize]) -> &mut Self {
        for _ in 0..ms {
            self.now_ms += 1;
            for lane in &mut self.lanes {
                while let Some((_, at, number)) = lane.pop_front_if(|it| it.0 <= self.now_ms) {
                    assert_eq!(number, self.senders[at].sequenced, "sender {at} lost its order");
                    self.senders[at].sequenced += 1;
                    self.choice.on_sequenced(flow(at), ONE);
                }
            }
            per_ms.iter().enumerate().for_each(|(at, &count)| self.offer(at, count));
            assert!(self.lanes[LaneKind::Light as usize].len() * ONE.bytes <= LIGHT_ROOM.bytes);
        }
        self
    }

    fn offer(&mut self, at: usize, count: usize) {
        let (sender, weight) = (&mut self.senders[at], self.weights[at].try_into().unwrap());
        if count > 0 {
            self.choice.on_queued(
                flow(at),
                weight,
                vec![ONE; count].into_iter().sum(),
                self.now_ms,
            );
            sender.queued += count;
        }
        while sender.handed_over < sender.queued {
            let Some(lane) = self.choice.hand_over(flow(at), ONE) else {
                return sender.paused_ms += 1;
            };
            let due_ms = self.now_ms + self.delays_ms[lane as usize];
            self.lanes[lane as usize].push_back((due_ms, at, sender.handed_over));
            sender.handed_over += 1;
            sender.stays.extend((sender.stays.last() != Some(&lane)).then_some(lane));
        }
    }

    fn stays(&self) -> Vec<&[LaneKind]> {
        self.senders.iter().map(|it| &it.stays[..]).collect()
    }
}

#[test]
fn flows_that_fit_stay_light_and_never_wait() {
    let mut scene = Scene::new(&[1, 1]);
    assert_eq!(scene.run(3_000, &[7, 1]).stays(), [[LaneKind::Light]; 2]);
    assert!(scene.senders.iter().all(|it| it.paused_ms == 0));
}

#[test]
fn the_heaviest_flow_moves_after_one_pause_and_returns_a_second_after_it_has_slowed_down() {
    use LaneKind::{Bulk, Light};
    let mut scene = Scene::new(&[1, 1]);
    assert_eq!(scene.run(3_000, &[20, 1]).stays(), [&[Light, Bulk][..], &[Light]]);
    assert!(scene.senders.iter().all(|it| it.paused_ms <= scene.delays_ms[0]));
    assert_eq!(scene.run(1_000, &[2, 1]).stays(), [&[Light, Bulk][..], &[Light]]);
    assert_eq!(scene.run(500, &[2, 1]).stays(), [&[Light, Bulk, Light][..], &[Light]]);
}

#[test]
fn a_flow_is_heavy_in_proportion_to_its_weight() {
    let mut scene = Scene::new(&[4, 1]);
    let stays = scene.run(3_000, &[7, 3]).stays();
    assert_eq!(stays, [&[LaneKind::Light][..], &[LaneKind::Light, LaneKind::Bulk]]);
}

#[test]
fn a_new_flow_that_cannot_fit_starts_in_the_bulk_lane_and_holds_up_no_other() {
    let mut scene = Scene::new(&[1, 1]);
    let stays = scene.run(500, &[1, 0]).run(1, &[1, 5_000]).run(500, &[1, 0]).stays();
    assert_eq!(stays, [[LaneKind::Light], [LaneKind::Bulk]]);
    assert!(scene.senders.iter().all(|it| it.paused_ms == 0));
}

#[test]
fn a_flow_whose_queue_is_refused_leaves_nothing_behind() {
    let mut choice = LaneChoice::default();
    for load in [ONE, LIGHT_ROOM + ONE] {
        choice.on_queued(flow(0), NonZero::<u16>::MIN, load, 0);
        choice.on_withdrawn(flow(0), load);
        assert!(choice.flows.is_empty() && choice.wanted == Load::default());
    }
}

/// Either lane may be the faster one, so a move in either direction could overtake.
#[test]
fn flows_keep_their_order_through_any_moves_and_all_is_sequenced() {
    let (mut rng, mut moves) = (ChaCha20Rng::seed_from_u64(0), 0);
    let mut below = |end: u64| rng.next_u64() % end;
    for _ in 0..20 {
        let mut scene = Scene::new(&[1, 1, 2, 5]);
        for _ in 0..10 {
            scene.delays_ms = [(); 2].map(|()| 20 + below(400));
            let per_ms = [(); 4].map(|()| [0, 1, 1, 2, 12][below(5) as usize]);
            scene.run(below(2_500), &per_ms);
        }
        scene.run(3_000, &[0; 4]);
        assert!(scene.senders.iter().all(|it| it.sequenced == it.queued));
        let LaneChoice { flows, held, wanted } = &scene.choice;
        assert!(flows.is_empty() && [*held, *wanted] == [Load::default(); 2]);
        moves += scene.stays().iter().map(|it| it.len().saturating_sub(1)).sum::<usize>();
    }
    assert!(moves > 100, "only {moves} moves");
}
