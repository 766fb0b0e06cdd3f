//! One member of seven with four copies, under a high load. Two may be faulty, and five are a quorum.

use std::sync::Arc;

use larkspur_chain::{Bundle, BundleRef, Cursor};
use larkspur_proof::fixtures::Fixture;

use super::*;
use crate::{
    Acknowledgements, Action, Message,
    fixtures::{Member, SIZE},
    mempool::Received,
};

const DEADLINE_MS: u64 = 400;

fn member(view: u64) -> Member {
    let mut member = Member::of(Fixture::new(SIZE).with_copies(4), view);
    let cx = &mut member.cx;
    cx.manifest_mode.on_appended(true, 0);
    cx.committee.ids().for_each(|peer| cx.peers.link_up(peer, 0));
    cx.peers.survey(&cx.clock, false, (300, 50));
    member
}

fn peers(member: &Member) -> Vec<MemberId> {
    let me = member.cx.me.0;
    (1..SIZE as u8).map(|steps| MemberId((me + steps) % SIZE as u8)).collect()
}

/// Takes a step at this time, with a block just committed, and returns who is sent bundles whole, and who manifests.
fn step(member: &mut Member, now_ms: u64) -> [Vec<MemberId>; 2] {
    step_under(member, MemberSet::default(), now_ms)
}

/// The same, with these members as the leader and the next one.
fn step_under(member: &mut Member, leaders: MemberSet, now_ms: u64) -> [Vec<MemberId>; 2] {
    member.set_time(now_ms);
    let Member { cx, safety, mempool, .. } = member;
    let times = (safety.committed_state().log_time_ms, DEADLINE_MS);
    mempool.review_holders(cx, safety, leaders, times);
    mempool.probe(cx, safety);
    let mut sent = [Vec::new(), Vec::new()];
    for action in member.cx.outbox.take() {
        let (form, to) = match action {
            Action::Send(to, Message::Bundle(_)) => (0, to),
            Action::Send(to, Message::Manifest(_)) => (1, to),
            _ => continue,
        };
        sent[form].extend(peers(member).into_iter().filter(|&it| to.includes(it)));
    }
    sent
}

/// Peers acknowledge a bundle whole, acknowledge its manifest, and report it.
fn hear(member: &mut Member, name: BundleRef, [whole, manifests, reports]: [&[MemberId]; 3]) {
    for peer in peers(member) {
        let [held, manifests, overdue] = [whole, manifests, reports]
            .map(|it| Vec::from_iter(it.contains(&peer).then_some(name)));
        let said = Acknowledgements { held, manifests, overdue, queue_ms: 0 };
        member.mempool.on_acknowledgements(&member.cx, &member.safety, peer, said);
    }
}

/// Has sent one bundle, and acknowledged it.
fn sender() -> (Member, BundleRef) {
    let mut member = member(1);
    step(&mut member, 0);
    member.mempool.acknowledge(&member.cx, &member.safety, DEADLINE_MS / 2);
    let name = *member.mempool.lane.sent().next().unwrap().name();
    (member, name)
}

fn bundle(sequence: u64) -> Arc<Bundle> {
    let transactions = [Fixture::new(SIZE).transaction(sequence, 9_000)];
    Arc::new(member(2).safety.sign_bundle(Cursor { incarnation: 1, sequence }, &transactions))
}

fn receive(member: &mut Member, bundle: &Arc<Bundle>, is_whole: bool) {
    let Member { cx, safety, mempool, .. } = member;
    let received = match is_whole {
        true => Received::Whole(bundle.clone()),
        false => Received::Manifest(bundle.manifest().clone()),
    };
    mempool.on_bundle(cx, safety, bundle.name().lane, received);
    mempool.verify(cx, safety);
}

/// Whether it has acknowledged a bundle at all, and whole.
fn has_acknowledged(Member { cx, mempool, .. }: &Member, bundle: &Bundle) -> [bool; 2] {
    [mempool.acknowledgers(bundle.name()), mempool.holders(bundle.name())]
        .map(|it| it.contains(cx.me))
}

#[test]
fn the_number_of_holders_follows_the_working_members() {
    let committee = Fixture::new(31).with_copies(12).committee;
    let counts = [31, 26, 23, 22, 21, 15].map(|working| holder_count(&committee, working));
    assert_eq!(counts, [18, 15, 14, 13, 12, 12]);
}

#[test]
fn a_member_that_comes_to_need_the_payloads_is_sent_them_once() {
    for is_refusing in [false, true] {
        let member = &mut member(1);
        let peers = peers(member);
        assert_eq!(step(member, 0), [&peers[..5], &peers[5..]]);
        if is_refusing {
            let word = Appointment::default();
            member.mempool.on_appointment(&mut member.cx, peers[5], word);
        } else {
            member.cx.peers.frozen.insert(peers[1]);
            assert_eq!(step(member, 1), [[], []], "five holders are enough for six members");
            member.cx.peers.frozen.insert(peers[2]);
            member.mempool.holders.on_failed([peers[3]].into_iter().collect(), 1);
        }
        assert_eq!(step(member, 2), [&peers[5..], &[]]);
        assert_eq!(step(member, 3), [[], []]);
    }
}

#[test]
fn a_slow_holder_gives_way_to_a_faster_member_unless_that_has_failed() {
    for (queue_ms, has_failed, gives_way) in
        [(20, false, true), (19, false, false), (99, true, false)]
    {
        let member = &mut member(1);
        let (peers, holders) = (peers(member), &mut Holders::new(&member.cx.committee, 0));
        holders.on_failed(has_failed.then_some(peers[5]).into_iter().collect(), 0);
        member.set_time(MEAN_MS);
        holders.note_queues(|it| if it == peers[2] { queue_ms } else { 0 }, MEAN_MS);
        holders.appoint(&mut member.cx, false);
        let left_out = if gives_way { peers[2] } else { peers[5] };
        assert!(holders.manifest_takers(member.cx.me).iter().eq([left_out]));
    }
}

/// Has measured this round trip to the one member that does not hold its lane, and 60 ms to the others.
fn member_at(trip_ms: u64) -> (Member, MemberId) {
    let mut member = member(1);
    let (peers, Member { cx, .. }) = (peers(&member), &mut member);
    peers[..5].iter().for_each(|&peer| cx.peers.on_round_trip(peer, 60));
    cx.peers.on_round_trip(peers[5], trip_ms);
    cx.peers.measure_quorum(cx.committee.quorum());
    (member, peers[5])
}

#[test]
fn a_member_that_holds_nothing_gets_the_payloads_only_if_it_leads_and_is_near() {
    for (trip_ms, leads, is_sent) in [(44, true, true), (45, true, false), (1, false, false)] {
        let (mut member, peer) = member_at(trip_ms);
        let [whole, _] = step_under(&mut member, leads.then_some(peer).into_iter().collect(), 0);
        assert_eq!(whole.contains(&peer), is_sent, "{trip_ms} ms away");
        assert!(!member.mempool.holders.of(member.cx.me).contains(peer));
    }
}

#[test]
fn a_near_leader_whose_queue_grows_goes_back_to_manifests_and_stays_with_them() {
    for (queue_ms, is_sent) in [(69, true), (70, false)] {
        let (mut member, leader) = member_at(1);
        let holders = &mut Holders::new(&member.cx.committee, 0);
        let mut is_sent_after = |nth: u64, queue_ms| {
            member.set_time(nth * MEAN_MS);
            holders.note_queues(|it| if it == leader { queue_ms } else { 50 }, nth * MEAN_MS);
            holders.follow_leaders(&member.cx, [leader].into_iter().collect());
            holders.appoint(&mut member.cx, false);
            !holders.manifest_takers(member.cx.me).contains(leader)
        };
        let sent = [(1, 50), (2, queue_ms), (3, 50)].map(|(nth, ms)| is_sent_after(nth, ms));
        assert_eq!(sent, [true, is_sent, is_sent]);
    }
}

#[test]
fn a_member_takes_manifests_once_a_quorum_of_working_members_have_busy_lanes() {
    for (busy, frozen, takes_manifests) in [(4, 0, false), (5, 0, true), (5, 1, false)] {
        let member = &mut member(1);
        let peers = peers(member);
        member.cx.manifest_mode = Default::default();
        member.cx.peers.frozen = peers[..frozen].iter().copied().collect();
        for &peer in &peers[..busy] {
            let word = Appointment { is_lane_busy: true, ..Appointment::default() };
            member.mempool.on_appointment(&mut member.cx, peer, word);
        }
        step(member, 0);
        assert_eq!(member.cx.takes_manifests(), takes_manifests);
    }
}

#[test]
fn a_list_that_no_honest_member_sends_is_refused() {
    let holders = Holders::new(&Fixture::new(SIZE).committee, 0);
    let lists: [&[u8]; 5] = [&[], &[1, 6, 0], &[0, 1], &[1, 2, 2], &[1, 200]];
    let are_taken = lists.map(|list| {
        let list = list.iter().copied().map(MemberId).collect();
        let word = Appointment { holders: list, site: MemberId(255), ..Appointment::default() };
        holders.is_well_formed(MemberId(1), &word)
    });
    assert_eq!(are_taken, [true, true, false, false, false]);
}

#[test]
fn a_bundle_is_acknowledged_whole_only_once_those_before_it_are() {
    let (member, [first, second]) = (&mut member(1), [0, 1].map(bundle));
    receive(member, &first, false);
    receive(member, &second, true);
    assert_eq!([&first, &second].map(|it| has_acknowledged(member, it)), [[true, false]; 2]);
    receive(member, &first, true);
    assert_eq!([&first, &second].map(|it| has_acknowledged(member, it)), [[true, true]; 2]);
}

#[test]
fn at_an_ordinary_load_a_manifest_waits_for_its_payloads() {
    let (member, bundle) = (&mut member(1), bundle(0));
    member.cx.manifest_mode = Default::default();
    receive(member, &bundle, false);
    assert_eq!(has_acknowledged(member, &bundle), [false, false]);
    receive(member, &bundle, true);
    assert_eq!(has_acknowledged(member, &bundle), [true, true]);
}

#[test]
fn manifests_and_reports_make_a_bundle_available_only_with_an_honest_holder() {
    // Whole acknowledgements, all acknowledgements, reports; whether it is available, and is fetched whole.
    let table = [
        (4, 5, 0, true, false),
        (4, 4, 0, false, false),
        (3, 6, 2, false, false),
        (3, 3, 3, true, false),
        (2, 3, 3, false, true),
        (0, 6, 6, false, true),
    ];
    for (whole, all, reports, is_available, is_fetched) in table {
        let (member, bundle) = (&mut member(1), bundle(0));
        let (peers, name) = (peers(member), *bundle.name());
        hear(member, name, [whole, all, reports].map(|count| &peers[..count]));
        let Member { cx, safety, mempool, .. } = member;
        let is_wanted = mempool.lacking(cx, safety.committed_state()).contains(&(name, false));
        assert_eq!((mempool.is_available(&name), is_wanted), (is_available, is_fetched));
        mempool.on_fetched_manifest(cx, bundle.manifest());
        assert_eq!(mempool.is_available(&name), is_available);
        mempool.on_fetched(cx, &bundle);
        assert_eq!(mempool.is_available(&name), is_available || is_fetched);
    }
}

#[test]
fn a_leader_proposes_a_manifest_early_only_once_an_honest_member_has_it_whole() {
    for (whole, is_proposed) in [(2, false), (3, true)] {
        let (member, bundle) = (&mut member(1), bundle(0));
        let peers = peers(member);
        receive(member, &bundle, false);
        hear(member, *bundle.name(), [&peers[..whole], &[], &[]]);
        let Member { cx, safety, mempool, .. } = member;
        let selection = mempool.select(cx, safety, safety.committed_state());
        assert_eq!(selection.bundles.len(), usize::from(is_proposed));
    }
}

#[test]
fn a_quorum_that_only_its_own_member_sees_makes_a_bundle_due_once_all_have_been_sent_it() {
    let (member, name) = &mut sender();
    let peers = peers(member);
    hear(member, *name, [&peers[..5], &[], &[]]);
    let due_since_ms = |it: &Member| it.mempool.due_since_ms(it.cx.me, it.safety.committed_state());
    assert_eq!((step(member, 799), due_since_ms(member)), ([vec![], vec![]], None));
    assert_eq!((step(member, 800), due_since_ms(member)), ([vec![peers[5]], vec![]], Some(800)));
    step(member, 801);
    assert_eq!(member.mempool.appointed(name.lane), None, "everyone holds its next bundles");
}

#[test]
fn a_member_that_wakes_from_a_pause_blames_no_holder() {
    for whole in [2, 5] {
        let (member, name) = &mut sender();
        let peers = peers(member);
        hear(member, *name, [&peers[..whole], &peers, &[]]);
        for now_ms in [5_000, 5_001] {
            member.set_time(now_ms);
            let Member { cx, safety, mempool, .. } = member;
            let agreed_ms = safety.committed_state().log_time_ms + now_ms;
            mempool.review_holders(cx, safety, MemberSet::default(), (agreed_ms, DEADLINE_MS));
        }
        assert_eq!(member.mempool.appointed(name.lane).unwrap()[1..], peers[..5]);
    }
}

/// Otherwise the bundle would never have enough whole acknowledgements, and its lane would halt.
#[test]
fn payloads_that_were_lost_after_their_manifest_are_sent_again() {
    let (owner, name) = &mut sender();
    let (peers, bundle) = (peers(owner), owner.mempool.bundle(name).unwrap().clone());
    hear(owner, *name, [&peers[..5], &peers[5..], &[]]);
    assert_eq!(step(owner, 800), [&peers[5..], &[]]);
    owner.mempool.repeat(&mut owner.cx, 0);
    let question = owner.cx.outbox.take().into_iter().find_map(|action| match action {
        Action::Send(to, Message::Unacknowledged(attempt, cursors)) => Some((to, attempt, cursors)),
        _ => None,
    });
    let (to, attempt, cursors) = question.expect("it asks");
    assert_eq!(to, Recipient::One(peers[5]));

    let peer = &mut member(2);
    receive(peer, &bundle, false);
    peer.mempool.on_unacknowledged(&mut peer.cx, &peer.safety, name.lane, (attempt, cursors));
    let [Action::Send(_, Message::Lost(attempt, cursors))] = &peer.cx.outbox.take()[..] else {
        panic!("a manifest passed for the bundle");
    };
    owner.mempool.on_lost(&mut owner.cx, peers[5], (*attempt, cursors));
    assert_eq!(step(owner, 801), [&peers[5..], &[]]);
}

#[test]
fn a_bundle_that_is_due_is_not_sent_again() {
    let (member, name) = &mut sender();
    let peers = peers(member);
    hear(member, *name, [&peers[..5], &[], &peers[..5]]);
    assert_eq!(step(member, 5_000), [[], []]);
}

#[test]
fn holders_that_keep_a_bundle_from_its_quorum_are_passed_over() {
    let (member, name) = &mut sender();
    let peers = peers(member);
    hear(member, *name, [&peers[..2], &peers[2..], &[]]);
    assert_eq!(step(member, 800), [&peers[5..], &[]]);
    step(member, 801);
    assert_eq!(member.mempool.appointed(name.lane).unwrap()[1..4], [peers[0], peers[1], peers[5]]);
}
