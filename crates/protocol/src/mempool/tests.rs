use std::collections::BTreeSet;

use larkspur_chain::{ChainState, Checkpoint, Cursor};
use larkspur_proof::{
    Digest, Entries, Transaction, codec::Codec, fixtures::Fixture, merkle::History,
};

use super::*;
use crate::{
    Action, Reason, Status,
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
    let entries =
        Arc::new(larkspur_chain::BareEntries::of(&Entries::new(vec![placed], Vec::new())));
    mempool.on_appended(cx, safety, &Appended { checkpoint, entries, bytes: None });

    assert_eq!(mempool.lane_load(), Load::of(&left));
    let refusal =
        |action| if let Action::Refuse(why, ids) = action { Some((why, ids)) } else { None };
    let refused = Vec::from_iter(cx.outbox.take().into_iter().filter_map(refusal));
    assert_eq!(refused, [(Reason::CatchingUp, vec![*too_long_lived.id()])]);
}

#[test]
fn a_lane_takes_a_bundle_only_if_it_is_named_by_its_manifest() {
    let mut peer = Member::leader_of(2);
    let new = peer.safety.sign_bundle(Cursor { incarnation: 1, sequence: 0 }, &[]);
    let without_version = [&new.bytes()[..17], &new.bytes()[18..]].concat();
    let old: Bundle = larkspur_proof::codec::Codec::from_bytes(without_version).unwrap();
    let are_taken = [new, old].map(Arc::new).map(|bundle| {
        let Member { cx, safety, mempool, .. } = &mut Member::leader_of(1);
        mempool.on_bundle(cx, safety, peer.cx.me, Received::Whole(bundle.clone()));
        mempool.verify(cx, safety);
        mempool.bundle(bundle.name()).is_some()
    });
    assert_eq!(are_taken, [true, false]);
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
        let said =
            Acknowledgements { held: vec![new, old], overdue, ..Acknowledgements::default() };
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

/// The leader of view 1, whose peers are all working. It has had a round of 1 MiB since time 0.
fn with_large_round() -> (Member, Vec<MemberId>) {
    let (mut member, fixture) = (Member::leader_of(1), Fixture::new(SIZE));
    let Member { cx, safety, mempool, .. } = &mut member;
    let peers = Vec::from_iter(cx.committee.ids().filter(|&it| it != cx.me));
    peers.iter().for_each(|&peer| cx.peers.link_up(peer, 0));
    cx.peers.survey(&cx.clock, false, (cx.tuning.silence_ms, 50));
    let transaction = fixture.transaction(0, 0);
    let forced = vec![transaction.clone(); (1 << 20) / transaction.bytes().len()];
    let inbox = fixture.log().round(Round(1), 0, safety.tree().root().inbox, forced);
    mempool.on_inbox(cx, safety, None, Arc::new(inbox));
    mempool.note_time(0, 0);
    (member, peers)
}

#[test]
fn a_large_round_is_proposed_once_every_working_peer_holds_it_or_after_a_bounded_wait() {
    let wait_ms = large_rounds::WAIT_MS;
    let table = [(5, 0, 1_000, false), (6, 0, 1_000, true), (5, 1, 1_000, true)];
    let silent = [(0, 0, wait_ms - 1, false), (0, 0, wait_ms, true)];
    for (holding, down, now_ms, is_expected) in table.into_iter().chain(silent) {
        let (mut member, peers) = with_large_round();
        peers[..holding].iter().for_each(|&peer| member.mempool.on_rounds_held(peer, Round(1)));
        peers[6 - down..].iter().for_each(|&peer| member.cx.peers.set_able(peer, false, now_ms));
        member.set_time(now_ms);
        let is_proposed = member.propose()[0].round.is_some();
        assert_eq!(is_proposed, is_expected, "{holding} hold it, {down} down, at {now_ms}");
    }
}

#[test]
fn a_large_round_is_announced_and_is_due_only_well_after_a_leaders_wait() {
    let (mut member, _) = with_large_round();
    assert_eq!(due_since_ms(&mut member, 1_000), Some(2 * large_rounds::WAIT_MS));
    let Member { cx, safety, mempool, .. } = &mut member;
    (0..2).for_each(|_| mempool.announce_rounds(cx, safety));
    let said = Vec::from_iter(cx.outbox.take());
    assert!(matches!(said[..], [Action::Send(_, crate::Message::RoundsHeld(Round(1)))]));
}

/// Gives the member a second round, which forces `forced`. Returns a state that has absorbed the first.
fn add_second_round(member: &mut Member, forced: Vec<Transaction>) -> ChainState {
    let Member { cx, safety, mempool, .. } = member;
    let mut state = ChainState::clone(safety.tree().root());
    (state.round, state.inbox) = (Round(1), mempool.inbox(Round(1)).unwrap().round.header.digest());
    let inbox = Fixture::new(SIZE).log().round(Round(2), 0, state.inbox, forced);
    mempool.on_inbox(cx, safety, None, Arc::new(inbox));
    mempool.note_time(1_000, 1_000);
    state
}

#[test]
fn a_small_round_that_waited_behind_a_large_one_is_due_no_earlier_than_that() {
    let (mut member, _) = with_large_round();
    let committed = add_second_round(&mut member, Vec::new());
    member.mempool.inboxes.remove(&Round(1));
    member.mempool.note_time(large_rounds::WAIT_MS, large_rounds::WAIT_MS);
    let due_ms = member.mempool.due_since_ms(member.cx.me, &committed);
    assert_eq!(due_ms, Some(large_rounds::DUE_AFTER_MS));
}

/// A member holds only so many rounds at a time, and the ledger can close 29 in a minute (G10).
#[test]
#[should_panic(expected = "leaders may absorb fewer rounds than the ledger closes")]
fn known_issue_leaders_that_ignore_large_rounds_let_the_log_fall_behind_the_ledger() {
    let (mut member, _) = with_large_round();
    let per_minute = Status::INBOX_WINDOW * 60_000 / due_since_ms(&mut member, 0).unwrap();
    assert!(per_minute >= 29, "leaders may absorb fewer rounds than the ledger closes");
}

/// The ledger died when only the leader had these two rounds.
#[test]
#[should_panic(expected = "voters must fetch one large round after another")]
fn known_issue_large_rounds_that_only_the_leader_holds_are_proposed_back_to_back() {
    let (mut member, _) = with_large_round();
    let forced = member.mempool.inbox(Round(1)).unwrap().entries.transactions().to_vec();
    let parent = add_second_round(&mut member, forced);
    member.set_time(1_000 + large_rounds::WAIT_MS);
    assert!(member.propose()[0].round.is_some());
    let next = member.mempool.round_to_absorb(&member.cx, &parent);
    assert!(next.is_none(), "voters must fetch one large round after another");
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

/// The member has sent three bundles at 1,000 ms, which nobody has acknowledged, and asks after them.
fn with_a_stuck_lane() -> (Member, MemberId, Vec<Cursor>) {
    let (mut member, fixture) = (Member::leader_of(1), Fixture::new(SIZE));
    let peer = member.cx.committee.ids().find(|&it| it != member.cx.me).unwrap();
    member.cx.peers.link_up(peer, 0);
    member.cx.peers.survey(&member.cx.clock, false, (300, 50));
    for nth in 0..3 {
        member.set_time(1_000 + 100 * nth);
        let Member { cx, safety, mempool, .. } = &mut member;
        mempool.on_submit(cx, safety, vec![fixture.transaction(nth, 9_000)]);
        mempool.seal(cx, safety);
        mempool.acknowledge(cx, safety, 200);
    }
    member.cx.outbox.take();
    let cursors = member.mempool.lane.sent().map(|it| it.name().cursor).collect();
    (member, peer, cursors)
}

/// The sequence numbers of the bundles that the member has sent since the last call.
fn copies(member: &mut Member) -> Vec<u64> {
    let sequence = |action| match action {
        Action::Send(_, crate::Message::Bundle(it)) => Some(it.name().cursor.sequence),
        _ => None,
    };
    member.cx.outbox.take().into_iter().filter_map(sequence).collect()
}

#[test]
fn only_lost_bundles_are_sent_again_and_only_once_for_each_question() {
    let (mut member, peer, cursors) = with_a_stuck_lane();
    let mut answer = |asked_ms: Option<u64>, attempt, lost: &[Cursor]| {
        if let Some(now_ms) = asked_ms {
            member.set_time(now_ms);
            member.mempool.repeat(&mut member.cx, 0);
        }
        member.mempool.on_lost(&mut member.cx, peer, (attempt, lost));
        copies(&mut member)
    };
    // Before any question, and then in answer to one.
    assert!(answer(None, 0, &cursors).is_empty());
    assert_eq!(answer(Some(2_000), 0, &cursors[1..]), [1, 2]);
    // A liar asks for more, and then a question that went before the copies is answered.
    assert!(answer(None, 1, &cursors).is_empty());
    assert!(answer(Some(2_250), 0, &cursors).is_empty());
    assert_eq!(answer(None, 1, &cursors[2..]), [2]);
}

#[test]
fn a_short_timeout_does_not_have_acknowledgements_repeated_more_often() {
    let (mut member, ..) = with_a_stuck_lane();
    member.cx.tuning.timeout_ms = 150;
    for now_ms in 2_000..3_000 {
        member.set_time(now_ms);
        member.mempool.repeat(&mut member.cx, 0);
    }
    let is_repeat =
        |it: &Action| matches!(it, Action::Send(_, crate::Message::Acknowledgements(_)));
    assert_eq!(member.cx.outbox.take().into_iter().filter(is_repeat).count(), 4);
}

#[test]
fn only_more_than_f_late_lanes_make_a_member_wait_longer_for_bundles() {
    for (lanes, patience_ms) in [(2, 0), (3, 200)] {
        let (mut member, peers) = with_large_round();
        let cursor = Cursor { incarnation: 1, sequence: 0 };
        let name = |&id: &MemberId| BundleRef { lane: id, cursor, ..BundleRef::default() };
        let held = Vec::from_iter(peers[..lanes].iter().map(name));
        for &peer in &peers[..5] {
            let said = Acknowledgements { held: held.clone(), ..Acknowledgements::default() };
            member.mempool.on_acknowledgements(&member.cx, &member.safety, peer, said);
        }
        member.set_time(100);
        member.mempool.review_window(&member.cx, &member.safety, 0, 0);
        assert_eq!(member.mempool.patience_ms(&member.cx), patience_ms);
    }
}

/// Its peers withheld their first bundles while it was behind (R11), and one has now sent its second.
#[test]
fn a_member_that_the_quorum_needs_does_not_wait_for_a_bundle_that_was_passed_over() {
    let ((mut member, peers), mut sender) = (with_large_round(), Member::leader_of(2));
    let cursor = Cursor { incarnation: 1, sequence: 0 };
    let name = |&lane: &MemberId| BundleRef { lane, cursor, ..BundleRef::default() };
    for &peer in &peers {
        let said =
            Acknowledgements { held: peers.iter().map(name).collect(), ..Default::default() };
        member.mempool.on_acknowledgements(&member.cx, &member.safety, peer, said);
    }
    member.set_time(100);
    let Member { cx, safety, mempool, .. } = &mut member;
    mempool.review_window(cx, safety, 0, 0);
    mempool
        .pool
        .insert(Received::Whole(Arc::new(sender.safety.sign_bundle(cursor.next(), &[]))), 100);
    let others = Vec::from_iter(peers.iter().copied().filter(|&it| it != sender.cx.me));
    let waits_ms = [others[0], others[1]].map(|unable| {
        cx.peers.set_able(unable, false, 100);
        [sender.cx.me, others[2]].map(|lane| mempool.patience_for_ms(cx, &name(&lane)))
    });
    assert_eq!(waits_ms, [[200, 200], [0, 200]]);
}

/// Every voter writes a block's bundles to its disk (V7), and keeps them at least until the history bound (R18).
#[test]
#[should_panic(expected = "members write a lane's copies to disk")]
fn known_issue_a_lane_full_of_copies_is_written_to_every_members_disk() {
    let (mut leader, mut attacker) = (Member::leader_of(1), Member::leader_of(2));
    let copies = vec![Fixture::new(SIZE).transaction(0, 9_000); Load::BUNDLE_LIMIT.transactions];
    leader.set_time(1_000);
    let Member { cx, safety, mempool, .. } = &mut leader;
    for sequence in 0..4 {
        let bundle = attacker.safety.sign_bundle(Cursor { incarnation: 1, sequence }, &copies);
        mempool.on_bundle(cx, safety, attacker.cx.me, Received::Whole(Arc::new(bundle)));
    }
    mempool.verify(cx, safety);
    mempool.acknowledge(cx, safety, 200);
    let blocks = leader.propose();
    let names = blocks.iter().flat_map(|block| &block.bundles);
    let proposed: usize = names.map(|name| name.load.transactions).sum();
    assert!(proposed <= copies.len(), "members write a lane's copies to disk: {proposed}");
}

/// A voter at which blocks are streaming at 1,000 ms.
fn streaming() -> Member {
    let mut member = Member::leader_of(0);
    member.set_time(1_000);
    (0..4).for_each(|_| member.cx.cadence.on_sequenced(1_000));
    member
}

/// Gives `member` a bundle of the lane of the leader of `view`, and returns its name.
fn receive(member: &mut Member, (view, sequence): (u64, u64), is_well_signed: bool) -> BundleRef {
    let (cursor, transaction) =
        (Cursor { incarnation: 1, sequence }, Fixture::new(SIZE).transaction(0, 9_000));
    let mut bytes = Member::leader_of(view).safety.sign_bundle(cursor, &[transaction]).to_bytes();
    *bytes.last_mut().unwrap() ^= u8::from(!is_well_signed);
    let bundle = Arc::new(Bundle::from_bytes(bytes).unwrap());
    let (Member { cx, safety, mempool, .. }, name) = (member, *bundle.name());
    mempool.on_bundle(cx, safety, name.lane, Received::Whole(bundle));
    name
}

/// What the mempool does by itself at this time.
fn tick(member: &mut Member, now_ms: u64) -> Vec<Action> {
    member.set_time(now_ms);
    let Member { cx, safety, mempool, .. } = member;
    mempool.verify_if_due(cx, safety);
    mempool.announce(cx, 0);
    cx.outbox.take().into_iter().collect()
}

#[test]
fn bundles_are_acknowledged_together_a_tick_after_the_first_came() {
    let member = &mut streaming();
    let first = receive(member, (2, 0), true);
    member.set_time(1_010);
    let second = receive(member, (3, 0), true);
    assert!(tick(member, 1_021).is_empty() && member.mempool.bundle(&first).is_none());
    let [Action::Send(Recipient::All, crate::Message::Acknowledgements(said))] =
        &tick(member, 1_022)[..]
    else {
        panic!("there was not just one message");
    };
    assert_eq!(BTreeSet::from_iter(&said.held), [&first, &second].into());
}

#[test]
fn a_bad_signature_in_a_batch_costs_only_its_sender() {
    let member = &mut streaming();
    let names = [((2, 0), true), ((3, 0), false), ((3, 1), true), ((4, 0), true)]
        .map(|(place, is_well_signed)| receive(member, place, is_well_signed));
    let blamed = tick(member, 1_022).into_iter().filter_map(|action| match action {
        Action::Blame(peer, _) => Some(peer),
        _ => None,
    });
    assert_eq!(Vec::from_iter(blamed), [names[1].lane]);
    let is_held = |name| member.mempool.bundle(&name).is_some();
    assert_eq!(names.map(is_held), [true, false, false, true]);
}

#[test]
fn at_most_128_bundles_wait_to_be_verified() {
    let (mut member, mut sender) = (streaming(), Member::leader_of(2));
    let bundle = Arc::new(sender.safety.sign_bundle(Cursor { incarnation: 1, sequence: 0 }, &[]));
    let Member { cx, safety, mempool, .. } = &mut member;
    for count in 1..=128 {
        mempool.on_bundle(cx, safety, sender.cx.me, Received::Whole(bundle.clone()));
        assert_eq!(mempool.has_unverified(), count < 128);
    }
}

/// It may have failed before that bundle had gone to every voter (L8).
#[test]
fn a_leader_is_not_optimistic_about_the_bundle_of_a_member_that_has_gone_quiet() {
    for (quiet_ms, is_proposed) in [(100, true), (101, false)] {
        let leader = &mut Member::leader_of(1);
        leader.set_time(500);
        let name = receive(leader, (2, 0), true);
        leader.cx.peers.hear(name.lane, 500);
        leader.set_time(500 + quiet_ms);
        let Member { cx, safety, mempool, .. } = leader;
        mempool.verify(cx, safety);
        mempool.review_window(cx, safety, 0, 0);
        assert_eq!(leader.propose().iter().any(|it| it.bundles == [name]), is_proposed);
    }
}
