use larkspur_chain::{Checkpoint, Cursor};
use larkspur_proof::{Digest, Entries, codec::Codec, fixtures::Fixture, merkle::History};

use super::*;
use crate::{
    Action,
    fixtures::{Member, SIZE},
};

/// The batch comes from a peer, so the member does not know which of its bundles the block named.
#[test]
fn a_lane_that_is_overtaken_sends_again_only_what_the_batch_neither_placed_nor_excluded() {
    let (mut member, fixture) = (Member::leader_of(1), Fixture::new(SIZE));
    member.set_time(1_000);
    let Member { cx, safety, mempool, .. } = &mut member;
    let [too_long_lived, placed, left] =
        [(0, 1 << 40), (1, 9_000), (2, 9_000)].map(|(salt, ms)| fixture.transaction(salt, ms));
    mempool.on_submit(cx, safety, vec![too_long_lived.clone(), placed.clone(), left.clone()]);
    mempool.seal(cx, safety);

    let mut state = ChainState::clone(safety.tree().root());
    state.cursors[cx.me.index()] = Cursor { incarnation: 1 << 60, sequence: 1 };
    // No TC, the state, no recovery nonces, no history, and no earlier expiry.
    let checkpoint = [&[0], &*state.to_bytes(), &[0; 4], &History::default().to_bytes(), &[0; 8]];
    let checkpoint = Checkpoint::from_bytes(checkpoint.concat()).unwrap();
    let entries = Arc::new(Entries::new(vec![placed], Vec::new()));
    mempool.on_appended(cx, safety, &Appended { checkpoint, entries });

    assert_eq!(mempool.lane_load(), Load::of(&left));
    let refusal = |action| if let Action::Refuse(_, ids) = action { ids } else { Vec::new() };
    let refused = Vec::from_iter(cx.outbox.take().into_iter().flat_map(refusal));
    assert_eq!(refused, [*too_long_lived.id()]);
}

/// A member restarted with its clock set back. Attackers show their acknowledgements of its old
/// bundle to some members only, so too few report that one.
#[test]
fn a_bundle_becomes_due_although_a_later_incarnation_of_its_lane_never_does() {
    let mut member = Member::leader_of(1);
    let peers = Vec::from_iter(member.cx.committee.ids().filter(|&it| it != member.cx.me));
    let [new, old] = [1, 2].map(|incarnation| BundleRef {
        lane: peers[0],
        cursor: Cursor { incarnation, sequence: 0 },
        ..BundleRef::default()
    });
    for (nth, &peer) in peers[..5].iter().enumerate() {
        let overdue = if nth < 4 { vec![new] } else { Vec::new() };
        let said = Acknowledgements { held: vec![new, old], overdue, queue_ms: 0 };
        member.mempool.on_acknowledgements(&member.cx, &member.safety, peer, said);
    }
    member.set_time(200);
    let Member { cx, safety, mempool, .. } = &mut member;
    mempool.acknowledge(cx, safety, 200);
    assert_eq!(mempool.due_since_ms(cx.me, safety.committed_state()), Some(200));
}

/// Attackers show their acknowledgements to this member alone, so the leader may not find it available.
#[test]
fn a_members_bundle_from_before_its_restart_is_not_due_without_reports() {
    let mut member = Member::leader_of(1);
    let Member { cx, safety, mempool, .. } = &mut member;
    let cursor = Cursor { incarnation: 1, sequence: 0 };
    let old = BundleRef { lane: cx.me, cursor, ..BundleRef::default() };
    for peer in cx.committee.ids().filter(|&it| it != cx.me).take(5) {
        let said = Acknowledgements { held: vec![old], ..Acknowledgements::default() };
        mempool.on_acknowledgements(cx, safety, peer, said);
    }
    assert_eq!(mempool.due_since_ms(cx.me, safety.committed_state()), None);
}

/// A member that leads view 1, and has been given the first round at time 0.
fn with_round(closed_ms: u64, parent: Option<Digest>) -> Member {
    let mut member = Member::leader_of(1);
    let Member { cx, safety, mempool, .. } = &mut member;
    let parent = parent.unwrap_or(safety.tree().root().inbox);
    let inbox = Fixture::new(SIZE).log().round(Round(1), closed_ms, parent, Vec::new());
    mempool.on_inbox(cx, safety, None, Arc::new(inbox));
    member
}

fn due_since_ms(member: &mut Member, now_ms: u64) -> Option<u64> {
    member.mempool.note_time(now_ms, now_ms);
    member.mempool.due_since_ms(member.cx.me, member.safety.committed_state())
}

#[test]
fn a_round_that_closed_in_the_future_is_due_only_from_then() {
    let member = &mut with_round(120_000, None);
    let due_ms = [0, 119_999, 120_000, 121_000].map(|now_ms| due_since_ms(member, now_ms));
    assert_eq!(due_ms, [None, None, Some(120_000), Some(120_000)]);
}

#[test]
fn a_round_that_does_not_follow_the_last_is_neither_due_nor_proposed() {
    let member = &mut with_round(0, Some(Digest([1; 32])));
    member.set_time(1_000);
    assert_eq!(due_since_ms(member, 1_000), None);
    assert_eq!(member.propose()[0].round, None);
}

/// The peer says that it is behind, and then what `says` has, with a new bundle after each word.
/// Returns the sequence numbers of the bundles that it is sent.
fn sent_to_a_peer_that_is_behind(says: &[Option<bool>]) -> Vec<u64> {
    let (mut member, fixture) = (Member::leader_of(1), Fixture::new(SIZE));
    let peer = member.cx.committee.ids().find(|&it| it != member.cx.me).unwrap();
    for (nth, &word) in (0..).zip([Some(true)].iter().chain(says)) {
        member.set_time(1_000 + 600 * nth);
        let Member { cx, safety, mempool, .. } = &mut member;
        word.into_iter().for_each(|is_behind| mempool.on_behind(cx, peer, is_behind));
        mempool.on_submit(cx, safety, vec![fixture.transaction(nth, 9_000)]);
        mempool.seal(cx, safety);
    }
    let sent = |action| match action {
        Action::Send(to, crate::Message::Bundle(it)) if to.includes(peer) => Some(it.name().cursor),
        _ => None,
    };
    member.cx.outbox.take().into_iter().filter_map(sent).map(|it| it.sequence).collect()
}

#[test]
fn a_peer_that_is_behind_gets_each_bundle_afterwards_in_order_and_only_once() {
    let (on, off) = (Some(true), Some(false));
    assert!(sent_to_a_peer_that_is_behind(&[on, None, on, None]).is_empty());
    assert_eq!(sent_to_a_peer_that_is_behind(&[off, on, off, off, on, off]), [0, 1, 2, 3, 4, 5, 6]);
    // Its word that it has caught up was lost.
    assert_eq!(sent_to_a_peer_that_is_behind(&[None, None, None]), [0, 1, 2, 3]);
}
