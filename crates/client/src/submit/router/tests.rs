//! The router's policy. Time is simulated, so the latencies are the same on every machine.

use larkspur_api::Code;

use super::model::{Conduct, MEMBERS, Model};

/// 10,000 a second: one region's share of peak load.
const PER_MS: usize = 10;
/// The client's whole region, and two members of the next nearest.
const WORST_TEN: [usize; 10] = [0, 4, 8, 12, 16, 20, 24, 28, 1, 5];

fn report(name: &str, model: &Model, from_ms: u64) {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| model.wait_ms(from_ms, share));
    println!("{name}: p50 {p50} ms, p99 {p99} ms, max {max} ms, {:.3} copies", model.copies());
}

#[test]
fn load_spreads_evenly_over_the_nearest_members_only() {
    let mut model = Model::new();
    model.run(2_000, PER_MS);
    model.finish();
    for (member, &sent) in model.sent.iter().enumerate() {
        let expected = if member % 4 == 0 { 2_300..2_700 } else { 0..1 };
        assert!(expected.contains(&sent), "member {member} was sent {sent}");
    }
}

#[test]
fn a_heavy_client_spills_to_farther_members() {
    let mut model = Model::new();
    model.run(1_000, 250);
    model.finish();
    assert!(model.sent.iter().all(|&sent| sent < model.submitted / 10), "{:?}", model.sent);
    assert_eq!(model.copies(), 1.0);
}

#[test]
fn members_that_confirm_slowly_are_avoided_and_then_tried_again() {
    let mut model = Model::new();
    (model.consensus_ms, model.slower) = (60, (vec![0, 4], 2));
    model.run(3_000, PER_MS);
    model.finish();
    assert!(model.wait_ms(0, 1.0) >= 120 && model.wait_ms(600, 1.0) < 100);
    model.slower.0.clear();
    model.run(8_000, 1);
    let before = model.sent[0];
    model.run(2_000, PER_MS);
    assert!(model.sent[0] - before > 2_000, "{:?}", model.sent);
    model.finish();
    assert_eq!(model.copies(), 1.0);
}

#[test]
fn a_heavy_client_leaves_members_that_take_twice_as_long_and_returns_when_they_recover() {
    let mut model = Model::new();
    (model.consensus_ms, model.slower) = (250, (vec![0, 4, 1], 2));
    model.run(7_000, 6 * PER_MS);
    model.finish();
    report("heavy, with slow members", &model, 2_000);
    assert!(model.wait_ms(2_000, 0.99) < 300);
    model.slower.0.clear();
    model.run(10_000, 1);
    let before = model.sent;
    model.run(1_000, 6 * PER_MS);
    assert!(model.sent[0] - before[0] > (model.sent[8] - before[8]) * 9 / 10, "{:?}", model.sent);
}

/// An equal share would be four times what these two can carry.
#[test]
fn a_heavy_client_keeps_narrow_uplinks_busy_and_below_their_limit() {
    let mut model = Model::new();
    (model.consensus_ms, model.narrow) = (220, (vec![0, 4], 1.5));
    model.run(3_000, 7 * PER_MS);
    for second in 3..16 {
        let before = model.sent[0];
        model.run(1_000, 7 * PER_MS);
        let (sent, p99_ms) = (model.sent[0] - before, model.wait_ms(model.now_ms - 1_000, 0.99));
        assert!((700..1_600).contains(&sent) && p99_ms < 300, "{sent}, {p99_ms} ms at {second} s");
    }
}

/// Fails the worst ten members under load, and gives the 5 s window that holds the damage.
fn lose_ten(conduct: Conduct, stall_ms: u64) -> (Model, u64) {
    let mut model = Model::new();
    model.run(2_000, PER_MS);
    let from_ms = model.now_ms - 200;
    model.set(WORST_TEN, conduct);
    model.batch_limit = 0;
    model.run(stall_ms, PER_MS);
    model.batch_limit = 65_536;
    model.run(4_800 - stall_ms, PER_MS);
    model.finish();
    (model, from_ms)
}

#[test]
fn losing_the_ten_nearest_members_and_the_leader_stays_within_the_promise() {
    let fates =
        [("killed", Conduct::Killed), ("frozen", Conduct::Frozen), ("cut off", Conduct::Mute)];
    for (name, conduct) in fates {
        for stall_ms in [0, 600] {
            let (model, from_ms) = lose_ten(conduct, stall_ms);
            report(&format!("{name}, stall {stall_ms}"), &model, from_ms);
            assert!(model.wait_ms(from_ms, 0.5) < 300);
            assert!(model.wait_ms(from_ms, 0.99) < 1_000);
        }
    }
}

/// The nearest honest members confirm in 180 ms at most, so leaving takes the rest.
#[test]
fn members_that_freeze_or_are_cut_off_are_left_within_170_ms() {
    for conduct in [Conduct::Frozen, Conduct::CutOff] {
        let (model, from_ms) = lose_ten(conduct, 0);
        report(&format!("{conduct:?}"), &model, from_ms);
        // The model loses what a member took in the 160 ms before, so that waits for longer.
        assert!(model.wait_ms(from_ms + 200, 1.0) <= 170 + 180);
        assert!(model.copies() < 1.1);
    }
}

#[test]
fn frozen_members_are_left_during_a_change_of_leader() {
    let (model, from_ms) = lose_ten(Conduct::Frozen, 400);
    report("frozen, stall 400", &model, from_ms);
    assert!(model.wait_ms(from_ms + 200, 1.0) < 400 + 100);
}

#[test]
fn a_lone_transaction_gets_past_ten_faulty_members_within_the_promise() {
    for (conduct, limit_ms) in [(Conduct::Frozen, 500), (Conduct::Mute, 750)] {
        let mut model = Model::new();
        model.set(WORST_TEN, conduct);
        model.run(1, 1);
        model.finish();
        report(&format!("lone, {conduct:?}"), &model, 0);
        assert!(model.wait_ms(0, 1.0) < limit_ms);
    }
}

/// A wrong suspicion must not lose the answers that the suspects go on to give.
#[test]
fn an_overload_with_members_that_pause_leaves_no_outcome_unknown() {
    let mut model = Model::new();
    model.run(500, PER_MS);
    model.paused = WORST_TEN.to_vec();
    model.run(100, PER_MS);
    model.lane_limit = 1;
    model.run(2_000, PER_MS);
    model.conduct.fill(Conduct::Refusing(Code::Overloaded));
    model.paused.clear();
    model.finish();
    let unknown = model.ended.iter().filter(|(.., code)| *code == Some(Code::Unreachable));
    assert_eq!(unknown.count(), 0);
}

#[test]
fn uneven_queues_in_a_backlog_are_not_sent_twice() {
    let mut model = Model::new();
    (model.consensus_ms, model.slower) = (400, (vec![0, 4, 8], 3));
    model.run(3_000, 50);
    model.run(400, 0);
    assert!(model.copies() < 1.01, "{}", model.copies());

    // The other queues are empty now, so the three look like starved lanes, and are left.
    let (held, sent) = (3_000 * 50 - model.ended.len(), model.sent.iter().sum::<usize>());
    model.finish();
    assert!(model.sent.iter().sum::<usize>() - sent <= held, "each is copied at most once");
    assert!(model.wait_ms(0, 1.0) < 3 * 400 + 100);
}

#[test]
fn a_backlog_that_is_gone_stops_protecting_members_that_are_late() {
    let mut model = Model::new();
    model.set(WORST_TEN, Conduct::Mute);
    model.consensus_ms = 10_000;
    model.run(1_000, 50);
    model.consensus_ms = 140;
    model.finish();
    report("backlog gone", &model, 0);
    assert!(model.now_ms < 100 + 1_000 + 750, "it ended at {} ms", model.now_ms);
}

#[test]
fn members_whose_lanes_a_leader_starves_are_left_within_the_promise() {
    let mut model = Model::new();
    model.run(2_000, PER_MS);
    model.slower = (WORST_TEN.to_vec(), 20);
    model.run(4_800, PER_MS);
    model.finish();
    report("starved", &model, 1_900);
    assert!(model.wait_ms(1_900, 0.99) < 750);
}

/// They are nearer than whoever gets a probe, and so are the first to confirm that transaction.
#[test]
fn members_that_confirm_only_what_others_sequence_are_left_within_the_promise() {
    let (model, from_ms) = lose_ten(Conduct::Ignoring, 0);
    report("ignoring", &model, from_ms);
    assert!(model.wait_ms(from_ms, 0.99) < 750);
}

#[test]
fn a_light_client_of_a_slow_committee_sends_few_copies() {
    let mut model = Model::new();
    model.consensus_ms = 600;
    for _ in 0..200 {
        model.run(1, 1);
        model.finish();
    }
    report("light and slow", &model, 0);
    assert!(model.copies() < 2.0);
}

#[test]
fn byzantine_members_that_drip_or_refuse_cost_little_time() {
    for conduct in
        [Conduct::Dripping, Conduct::Refusing(Code::Expired), Conduct::Refusing(Code::Overloaded)]
    {
        let (model, from_ms) = lose_ten(conduct, 0);
        report(&format!("{conduct:?}"), &model, from_ms);
        assert!(model.wait_ms(from_ms, 0.99) < 1_000);
    }
}

#[test]
fn a_banned_member_gets_only_probes_until_it_confirms_one() {
    let (mut model, _) = lose_ten(Conduct::Mute, 0);
    let before = model.sent[0];
    model.run(5_000, PER_MS);
    assert!(model.sent[0] - before <= 3, "it was sent {}", model.sent[0] - before);

    model.set(WORST_TEN, Conduct::Honest);
    model.run(20_000, 1);
    let (before, from_ms) = (model.sent[0], model.now_ms);
    model.run(1_000, PER_MS);
    model.finish();
    assert!(model.sent[0] - before > 1_000);
    assert!(model.wait_ms(from_ms, 1.0) < 200);
}

#[test]
fn a_change_of_leader_resends_next_to_nothing() {
    let mut model = Model::new();
    model.run(1_000, PER_MS);
    model.batch_limit = 0;
    model.run(3_000, PER_MS);
    model.batch_limit = 65_536;
    model.finish();
    report("stall", &model, 0);
    assert!(model.copies() < 1.01);
}

#[test]
fn a_burst_into_a_slow_committee_is_not_multiplied() {
    let mut model = Model::new();
    model.batch_limit = 2_000;
    model.run(200, 2_000);
    model.run(1_000, PER_MS);
    model.batch_limit = 0;
    model.run(600, PER_MS);
    model.batch_limit = 2_000;
    model.finish();
    report("burst", &model, 0);
    assert!(model.copies() < 1.01);
}

/// Lanes that miss their turn look overtaken, so some is moved in vain.
#[test]
fn moving_what_is_late_does_not_hide_a_backlog_that_grows_slowly() {
    let mut model = Model::new();
    (model.batch_limit, model.lanes_take_turns) = (190, true);
    model.run(5_000, PER_MS);
    model.finish();
    report("slow growth", &model, 0);
    assert!(model.copies() < 2.0);
}

#[test]
fn a_burst_with_no_load_after_it_still_leaves_members_that_freeze_or_drip() {
    for conduct in [Conduct::Frozen, Conduct::Dripping] {
        let mut model = Model::new();
        model.set(WORST_TEN, conduct);
        model.run(1, 5_000);
        model.finish();
        report(&format!("lone burst, {conduct:?}"), &model, 0);
        assert!(model.wait_ms(0, 1.0) < 3_000);
    }
}

#[test]
fn ten_members_that_freeze_under_a_burst_are_all_left_in_the_end() {
    let mut model = Model::new();
    model.batch_limit = 2_000;
    model.run(200, 2_000);
    model.set(WORST_TEN, Conduct::Frozen);
    model.finish();
    report("frozen under a burst", &model, 0);
    assert!(model.wait_ms(0, 1.0) < 10_000);
    assert!(model.copies() < 1.5);
}

#[test]
fn ten_times_peak_load_is_refused_promptly_and_without_a_storm() {
    let mut model = Model::new();
    (model.batch_limit, model.lane_limit) = (2_000, 2_000);
    model.run(3_000, 400);
    model.finish();
    let (refused, confirmed): (Vec<_>, Vec<_>) =
        model.ended.iter().partition(|(.., code)| code.is_some());
    let slowest_ms =
        refused.iter().map(|&&(_, wait_ms, _): &&(u64, u64, _)| wait_ms).max().unwrap();
    let sent: usize = model.sent.iter().sum();
    println!(
        "overload: {} confirmed, {sent} sent, refused within {slowest_ms} ms",
        confirmed.len()
    );
    assert!(refused.iter().all(|(.., code)| *code == Some(Code::Overloaded)));
    assert!(slowest_ms < 1_000);
    assert!(confirmed.len() > 300_000, "the committee was kept busy");
    assert!(model.copies() < 1.0);
}

#[test]
fn an_overload_is_refused_promptly_even_if_members_are_too_busy_to_say_so() {
    let mut model = Model::new();
    model.batch_limit = 0;
    model.run(400, 2_000);
    model.run(600, 0);
    let refused = model.ended.iter().filter(|(.., code)| *code == Some(Code::Overloaded));
    let held = model.sent.iter().sum::<usize>();
    assert_eq!(held, MEMBERS * (480_000 / 21));
    assert!(refused.count() >= model.submitted - held);
}

#[test]
fn a_committee_that_refuses_everything_is_believed_after_a_second() {
    let mut model = Model::new();
    model.set(0..MEMBERS, Conduct::Refusing(Code::Stalled));
    model.run(1, 1);
    model.finish();
    assert!(
        matches!(model.ended[..], [(_, 1_000..1_500, Some(Code::Stalled))]),
        "{:?}",
        model.ended
    );
}

#[test]
fn members_that_say_stalled_while_they_work_off_a_backlog_are_waited_for() {
    let mut model = Model::new();
    model.batch_limit = 1_000;
    model.run(100, 2_000);
    model.conduct.fill(Conduct::Refusing(Code::Stalled));
    model.run(3_000, PER_MS);
    model.conduct.fill(Conduct::Honest);
    model.finish();
    report("stalled with a backlog", &model, 0);
    assert!(model.wait_ms(0, 1.0) < 6_000);
    assert!(model.copies() < 2.5, "it offers little more than is being confirmed");
}

#[test]
fn waiting_for_stalled_members_does_not_hide_an_overload() {
    let mut model = Model::new();
    model.batch_limit = 1_000;
    model.run(100, 2_000);
    model.conduct.fill(Conduct::Refusing(Code::Stalled));
    model.run(2_000, 400);
    let refused = model.ended.iter().filter(|(.., code)| code.is_some()).count();
    assert!(refused > 300_000, "{refused} were refused");
}

#[test]
fn stalled_members_are_believed_a_second_after_their_last_confirmation() {
    let mut model = Model::new();
    model.run(1_000, 1);
    model.conduct.fill(Conduct::Refusing(Code::Stalled));
    model.run(3_000, 1);
    model.finish();
    let refused = Vec::from_iter(model.ended.iter().filter(|(.., code)| code.is_some()));
    assert_eq!(refused.len(), 3_000);
    assert!(refused.iter().all(|it| matches!(it, (_, 1_000..1_500, Some(Code::Stalled)))));
}

/// `pending` says that a member has taken the transaction.
#[test]
fn what_members_say_of_other_transactions_is_no_reason_to_refuse_a_new_one() {
    let mut model = Model::new();
    model.conduct.fill(Conduct::Refusing(Code::Pending));
    // More than the shrunken windows take, so that some are never sent.
    model.run(3_000, 5 * PER_MS);
    let count = |code| model.ended.iter().filter(|(.., it)| *it == Some(code)).count();
    assert_eq!(count(Code::Pending), 0);
    assert!(count(Code::Overloaded) > 0);
}

/// They were with members that died, so they can never be refused.
#[test]
fn in_an_overload_transactions_in_doubt_get_free_places_before_newer_ones() {
    let mut model = Model::new();
    (model.batch_limit, model.lane_limit) = (200, 100);
    model.run(2_000, 4 * PER_MS);
    model.set(WORST_TEN, Conduct::Killed);
    let killed_ms = model.now_ms;
    model.run(6_000, 4 * PER_MS);
    model.finish();
    let older = model.ended.iter().filter(|(at_ms, ..)| *at_ms <= killed_ms);
    let longest_ms = older.map(|&(_, wait_ms, _)| wait_ms).max();
    assert!(longest_ms < Some(1_500), "{longest_ms:?}");
}

/// The committee is slow, and stalls for a third of the time. The mute members send heartbeats. With f of
/// them, the wait that is taken for an honest member's is that of the slowest.
#[test]
#[should_panic(expected = "mute members more than doubled the tail")]
fn known_issue_members_that_keep_transactions_multiply_the_tail_of_a_slow_committee() {
    let [honest_ms, attacked_ms] = [Conduct::Honest, Conduct::Mute].map(|conduct| {
        let mut model = Model::new();
        (model.consensus_ms, model.slower) = (500, (vec![3, 16], 2));
        model.set([0, 1, 7, 11, 13, 21, 23, 24, 27, 28], conduct);
        for _ in 0..10 {
            model.run(1_000, 5);
            let batch_limit = std::mem::take(&mut model.batch_limit);
            model.run(500, 5);
            model.batch_limit = batch_limit;
        }
        model.finish();
        model.wait_ms(0, 0.99)
    });
    assert!(
        attacked_ms < 2 * honest_ms,
        "mute members more than doubled the tail: {attacked_ms} ms"
    );
}
