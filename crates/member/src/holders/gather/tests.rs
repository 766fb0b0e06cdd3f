use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use larkspur_proof::{
    Entries,
    fixtures::{Fixture, in_bundles},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use super::*;

const PARTS: u32 = 40;

/// What a holder does once it has said which parts it has.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Serves,
    /// It serves, after a second.
    IsSlow,
    DropsItsFirstRequest,
    IsSilent,
    Forges,
    /// It sends each part just before it would be late, if each bought it as much time again.
    Trickles,
    /// It sends false parts, just before it would be late.
    ForgesLate,
    /// It sends all but the last part of each request.
    WithholdsOne,
    /// It sends true parts under each other's numbers, and one under a number that does not exist.
    Misnumbers,
    /// It serves, but never says which parts it has.
    IgnoresQueries,
    /// It offers thousands of parts, and sends none.
    Boasts,
}

const FAULTS: [Conduct; 8] = [
    Conduct::IsSilent,
    Conduct::Forges,
    Conduct::Trickles,
    Conduct::ForgesLate,
    Conduct::WithholdsOne,
    Conduct::Misnumbers,
    Conduct::IgnoresQueries,
    Conduct::Boasts,
];

struct Member {
    number: usize,
    conduct: Conduct,
    parts: Vec<WholePart>,
    trip: Duration,
    requests: AtomicUsize,
    sent: Arc<AtomicUsize>,
}

impl Holder for Member {
    fn name(&self) -> String {
        self.number.to_string()
    }

    fn held(&self, _: Height) -> BoxFuture<'static, Vec<u32>> {
        let numbers = match self.conduct {
            Conduct::IgnoresQueries => return std::future::pending().boxed(),
            Conduct::Boasts => (0..2_000).chain([u32::MAX]).collect(),
            _ => self.parts.iter().map(|it| it.number).collect(),
        };
        sleep(self.trip).map(|()| numbers).boxed()
    }

    fn parts(&self, _: Height, numbers: Vec<u32>) -> BoxStream<'static, WholePart> {
        let (mut parts, mut pause) = (self.parts.clone(), Duration::ZERO);
        parts.retain(|part| numbers.contains(&part.number));
        match (self.conduct, self.requests.fetch_add(1, SeqCst)) {
            (Conduct::IsSilent | Conduct::Boasts, _) | (Conduct::DropsItsFirstRequest, 0) => {
                parts.clear()
            }
            (Conduct::Forges, _) => parts.iter_mut().for_each(|it| it.transactions.truncate(9)),
            (Conduct::Trickles, _) => pause = ANSWER_TIME * 9 / 10,
            (Conduct::ForgesLate, _) => {
                parts.iter_mut().for_each(|it| it.transactions.clear());
                pause = (ANSWER_TIME * 9 / 10).saturating_sub(self.trip);
            }
            (Conduct::WithholdsOne, _) => _ = parts.pop(),
            (Conduct::Misnumbers, _) => parts.iter_mut().for_each(|it| it.number += 1),
            _ => _ = self.sent.fetch_add(parts.len(), SeqCst),
        }
        let parts = stream::iter(parts).then(move |part| sleep(pause).map(|()| part));
        let wait = Duration::from_secs((self.conduct == Conduct::IsSlow).into());
        sleep(self.trip + wait).map(|()| parts).flatten_stream().boxed()
    }
}

struct Scene {
    batch: Batch,
    /// The gatherer has the parts below this number.
    own_parts: u32,
    demotions: Demotions,
    /// How many parts honest members have sent.
    sent: Arc<AtomicUsize>,
}

impl Scene {
    fn new() -> Self {
        let fixture = Fixture::new(4);
        let transactions = (0..PARTS.into()).map(|salt| fixture.transaction(salt, 9)).collect();
        let entries = in_bundles(Entries::new(transactions, Vec::new()), &["1"; PARTS as usize]);
        let batch = fixture.log().append_with(1, entries, |_| ());
        Self { batch, own_parts: 1, demotions: Demotions::default(), sent: Arc::default() }
    }

    /// Member m is 2m + 2 ms away.
    fn member(
        &self,
        number: usize,
        conduct: Conduct,
        has: impl Fn(u32) -> bool,
    ) -> Arc<dyn Holder> {
        let whole = PartialBatch::whole(&self.batch);
        let parts = whole.whole_parts().filter(|part| has(part.number)).collect();
        let (trip, sent) = (Duration::from_millis(2 * number as u64 + 2), self.sent.clone());
        Arc::new(Member { number, conduct, parts, trip, requests: 0.into(), sent })
    }

    /// How many ms it takes to get the true batch.
    async fn gather(&self, linked: &[Arc<dyn Holder>], others: &[Arc<dyn Holder>]) -> Option<u128> {
        let (mut own, began) = (PartialBatch::whole(&self.batch), Instant::now());
        own.retain(|number| number < self.own_parts);
        let gathered =
            gather(own, (linked.to_vec(), others.to_vec()), &self.demotions).await.ok()?;
        assert_eq!(gathered, self.batch);
        Some(began.elapsed().as_millis())
    }
}

#[tokio::test(start_paused = true)]
async fn each_part_crosses_the_network_once_and_comes_from_a_near_member() {
    let scene = Scene::new();
    let member = |it| scene.member(it, Conduct::Serves, |part| (part as usize + 7 * it) % 30 < 12);
    let took_ms = scene.gather(&Vec::from_iter((0..30).map(member)), &[]).await.unwrap();
    assert_eq!(scene.sent.load(SeqCst), PARTS as usize - 1);
    assert!(took_ms < 30, "{took_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn ten_near_liars_delay_one_batch_and_two_far_copies_are_enough() {
    for conduct in [Conduct::IsSilent, Conduct::Forges, Conduct::Trickles] {
        let scene = Scene::new();
        let members = Vec::from_iter((0..30).map(|it| match it {
            0..10 => scene.member(it, conduct, |_| true),
            _ => scene.member(it, Conduct::Serves, |part| part as usize % 10 == it % 10),
        }));
        let mut took_ms = Vec::new();
        for _ in 0..4 {
            took_ms.push(scene.gather(&members, &[]).await.unwrap());
        }
        assert!(took_ms.iter().sum::<u128>() < 2_500 && took_ms[3] < 200, "{took_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn members_without_links_are_asked_only_for_want_of_linked_ones() {
    let scene = Scene::new();
    let leaver = [scene.member(1, Conduct::Serves, |_| true)];
    assert!(scene.gather(&[], &leaver).await.is_some_and(|ms| ms < 50));
    let lacks_one = [scene.member(2, Conduct::Serves, |part| part != 7)];
    assert!(scene.gather(&lacks_one, &leaver).await.is_some_and(|ms| ms < 50));
    let liar = [scene.member(3, Conduct::IsSilent, |_| true)];
    assert!(scene.gather(&liar, &leaver).await.is_some_and(|ms| ms < 1_000));

    let (near, far) =
        (scene.member(0, Conduct::Forges, |_| true), scene.member(9, Conduct::Serves, |_| true));
    assert!(scene.gather(&[far], std::slice::from_ref(&near)).await.is_some());
    assert!(!scene.demotions.has(&*near));
}

#[tokio::test(start_paused = true)]
async fn the_only_holder_is_asked_again_and_a_part_that_nobody_has_fails_at_once() {
    let (scene, began) = (Scene::new(), Instant::now());
    assert_eq!(
        scene.gather(&[scene.member(0, Conduct::Serves, |part| part != 7)], &[]).await,
        None
    );
    assert!(began.elapsed() < ANSWER_TIME);
    let forgetful = scene.member(1, Conduct::DropsItsFirstRequest, |_| true);
    assert!(scene.gather(&[forgetful], &[]).await.is_some());
}

/// The f nearest members are faulty, and each part has only two honest copies. Asked one after another, 33
/// liars would take longer than a fetch may, and than the first of them stays demoted.
#[tokio::test(start_paused = true)]
async fn the_delay_of_a_batch_does_not_grow_with_the_number_of_liars() {
    let mut slow = Vec::new();
    for (conduct, faulty) in FAULTS.into_iter().flat_map(|it| [(it, 10), (it, 33)]) {
        for own_parts in [1, PARTS - 1] {
            let scene = Scene { own_parts, ..Scene::new() };
            let members = Vec::from_iter((0..3 * faulty).map(|it| match it < faulty {
                true => scene.member(it, conduct, |_| true),
                false => {
                    scene.member(it, Conduct::Serves, |part| part as usize % faulty == it % faulty)
                }
            }));
            let took_ms = scene.gather(&members, &[]).await.unwrap();
            slow.extend((took_ms > 1_500).then_some((conduct, faulty, own_parts, took_ms)));
        }
    }
    assert_eq!(slow, []);
}

/// Only members that have left have the parts, and every linked member claims them.
#[tokio::test(start_paused = true)]
async fn liars_cannot_keep_members_without_links_from_being_asked() {
    for conduct in FAULTS {
        let scene = Scene { own_parts: PARTS - 1, ..Scene::new() };
        let liars = Vec::from_iter((0..33).map(|it| scene.member(it, conduct, |_| true)));
        let took_ms = scene.gather(&liars, &[scene.member(40, Conduct::Serves, |_| true)]).await;
        assert!(took_ms.is_some_and(|ms| ms < 1_500), "{conduct:?}: {took_ms:?}");
    }
}

/// Demotions last from one batch to the next, and the liars change their ways.
#[tokio::test(start_paused = true)]
async fn any_mixture_of_faults_gives_the_true_batch_soon() {
    let (mut scene, mut random) = (Scene::new(), StdRng::seed_from_u64(1));
    for round in 0..100 {
        scene.own_parts = random.random_range(0..PARTS);
        let first_honest = random.random_range(0..=10);
        let members = Vec::from_iter((0..30_usize).map(|it| match it.checked_sub(first_honest) {
            Some(nth @ 0..20) => {
                scene.member(it, Conduct::Serves, |part| part as usize % 10 == nth % 10)
            }
            _ => scene.member(it, FAULTS[random.random_range(0..FAULTS.len())], |_| true),
        }));
        let took_ms = scene.gather(&members, &[]).await;
        assert!(took_ms.is_some_and(|ms| ms < 1_500), "{round}: {took_ms:?}");
    }
}

/// Every honest holder takes longer than its time, as when this member's own link is full.
#[tokio::test(start_paused = true)]
async fn holders_that_are_all_late_are_not_all_asked_for_everything() {
    let scene = Scene::new();
    let member = |it| scene.member(it, Conduct::IsSlow, |part| (part as usize + 7 * it) % 30 < 12);
    assert!(scene.gather(&Vec::from_iter((0..30).map(member)), &[]).await.is_some());
    let sent = scene.sent.load(SeqCst);
    assert!(sent < 4 * PARTS as usize, "{sent}");
}
