//! One member's checks of bulk bundles (K4, K5). It has seven members, so three witnesses are enough.

use larkspur_chain::{Cursor, Lane};
use larkspur_proof::{MemberId, Transaction, fixtures::Fixture};

use super::*;
use crate::{
    Action,
    fixtures::{Member, SIZE},
};

/// The salt of the one transaction whose signature these tests take for forged.
const FORGED: u64 = 13;

struct Scene {
    member: Member,
    checker: Checker,
    /// The member whose bulk lane it checks.
    peer: Member,
    running: Vec<Check>,
}

fn transaction(salt: u64) -> Transaction {
    Fixture::new(SIZE).transaction(salt, 9_000)
}

impl Scene {
    /// The member hears no peer, so it is among the first in every row.
    fn new() -> Self {
        let (member, peer) = (Member::leader_of(1), Member::leader_of(2));
        Self { checker: Checker::new(&member.cx.committee), member, peer, running: Vec::new() }
    }

    fn receive(&mut self, (incarnation, sequence): (u64, u64), salt: u64) -> BundleRef {
        let Member { cx, safety, mempool, .. } = &mut self.member;
        let cursor = Cursor { incarnation, sequence };
        let bundle = Arc::new(self.peer.safety.sign_bulk_bundle(cursor, &[transaction(salt)]));
        mempool.on_bundle(cx, safety, self.peer.cx.me, bundle.clone());
        mempool.verify(cx, safety);
        *bundle.name()
    }

    /// Returns how many signatures it begins to check.
    fn step(&mut self, now_ms: u64) -> usize {
        self.member.set_time(now_ms);
        let Member { cx, safety, mempool, .. } = &mut self.member;
        self.checker.prune(safety.tree(), mempool);
        self.checker.step(cx, safety, mempool);
        mempool.acknowledge_bulk(cx, safety, None, |name| self.checker.finding(name));
        let before = self.running.len();
        self.running.extend(cx.outbox.take().into_iter().filter_map(|action| match action {
            Action::Check(check) => Some(check),
            _ => None,
        }));
        self.running[before..].iter().map(Check::transactions).sum()
    }

    fn finish_checks(&mut self) {
        let (Member { cx, safety, mempool, .. }, forged) = (&mut self.member, transaction(FORGED));
        for check in self.running.drain(..) {
            let checked = check.run(|all| !all.contains(&&forged));
            self.checker.on_checked(cx, safety, mempool, &checked);
        }
    }

    fn has_acknowledged(&self, name: &BundleRef) -> bool {
        self.member.mempool.holders(name).contains(self.member.cx.me)
    }
}

#[test]
fn a_waiting_check_is_dropped_once_f_plus_one_members_have_acknowledged_the_bundle() {
    for (witnesses, checked) in [(2, 1), (3, 0)] {
        let scene = &mut Scene::new();
        let name = scene.receive((1, 0), 0);
        let peers = scene.member.cx.committee.ids().filter(|&it| it != scene.member.cx.me);
        for peer in Vec::from_iter(peers.take(witnesses)) {
            scene.member.safety.on_acknowledgements(peer, &[name]);
        }
        assert_eq!(scene.step(50), checked);
        assert_eq!(scene.has_acknowledged(&name), checked == 0);
        scene.finish_checks();
        assert!(scene.step(51) == 0 && scene.has_acknowledged(&name));
    }
}

#[test]
fn a_forged_bundle_is_never_acknowledged_and_its_lane_goes_on_once_its_member_is_mended() {
    let scene = &mut Scene::new();
    let forged = scene.receive((1, 0), FORGED);
    assert_eq!(scene.step(50), 1);
    scene.finish_checks();
    // The lane is barred for a minute (L4), in which it costs no more checks.
    let behind = scene.receive((1, 1), 0);
    assert_eq!([scene.step(100), scene.step(60_000), scene.step(61_000)], [0, 0, 1]);
    scene.finish_checks();
    scene.step(61_001);
    let fresh = scene.receive((2, 0), 1);
    assert_eq!(scene.step(62_000), 1);
    scene.finish_checks();
    scene.step(62_001);
    assert_eq!([forged, behind, fresh].map(|it| scene.has_acknowledged(&it)), [false, true, true]);
}

/// A leader's false blocks keep every place for a group taken, with bundles that it has made up at the
/// far end of an honest lane.
#[test]
fn checks_of_made_up_bundles_do_not_stop_a_bulk_lane() {
    let scene = &mut Scene::new();
    let (owner, good): (MemberId, _) = (scene.peer.cx.me, transaction(0));
    let made_up = |sequence| {
        let cursor = Cursor { incarnation: u64::MAX, sequence };
        let unsigned = |_| larkspur_proof::Signature([0; _]);
        Arc::new(Bundle::new(Lane::bulk(owner), cursor, std::slice::from_ref(&good), unsigned))
    };
    let made_up = Vec::from_iter((0..2_000).map(made_up));
    for (now_ms, name) in [(50, 0), (100, 1)].map(|(ms, nth)| (ms, scene.receive((1, nth), nth))) {
        for part in made_up.chunks(made_up.len() / MAX_RUNNING) {
            scene.checker.start(&mut scene.member.cx, part.iter().collect(), MAX_RUNNING);
        }
        assert!(scene.step(now_ms) >= made_up.len());
        scene.finish_checks();
        scene.step(now_ms + 1);
        assert!(scene.has_acknowledged(&name));
    }
}
