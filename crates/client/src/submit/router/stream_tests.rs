//! Streams, on the model of 31 members.

use larkspur_api::Code;
use larkspur_proof::TxId;

use super::model::{Conduct, MEMBERS, Model, Uplink};
use crate::Route;

/// 10,000 a second, and so 1,500 in flight.
const PER_MS: usize = 10;

fn streaming() -> Model {
    let mut model = Model::new();
    (model.route, model.names_previous) = (Route::Stream(7), true);
    model
}

/// The member that is sent the next 50 ms of the stream.
fn carrier(model: &mut Model) -> usize {
    let before = model.sent;
    model.run(50, PER_MS);
    (0..MEMBERS).max_by_key(|&member| model.sent[member] - before[member]).unwrap()
}

fn assert_whole(model: &mut Model) {
    model.finish();
    assert_eq!(model.ended.iter().find_map(|(.., code)| *code), None);
    assert!(model.log == model.signed, "the log is not the stream");
}

#[test]
fn a_stream_waits_for_no_answer_and_sends_nothing_twice() {
    let mut model = streaming();
    model.run(2_000, PER_MS);
    assert_whole(&mut model);
    assert!(model.wait_ms(0, 1.0) < 180 && model.copies() == 1.0);
}

#[test]
fn a_stream_stays_whole_while_ten_members_in_turn_fail_under_it() {
    use Conduct::*;
    let refusing = [Code::ShuttingDown, Code::Overloaded, Code::OutOfOrder, Code::BadSignature];
    let conducts = [Killed, Frozen, CutOff, Mute, Ignoring, Dripping];
    for conduct in conducts.into_iter().chain(refusing.map(Refusing)) {
        let mut model = streaming();
        for _ in 0..10 {
            model.run(1_500, PER_MS);
            let member = carrier(&mut model);
            model.set([member], conduct);
        }
        model.run(1_500, PER_MS);
        assert_whole(&mut model);
        let [p50, max] = [0.5, 1.0].map(|share| model.wait_ms(0, share));
        println!("{conduct:?}: p50 {p50} ms, max {max} ms, {:.2} copies", model.copies());
        assert!(max < 1_500 && model.copies() < 2.0, "{conduct:?}");
    }
}

#[test]
fn a_stream_outlasts_refusals_that_would_end_any_other_submission() {
    let mut model = streaming();
    model.conduct.fill(Conduct::Refusing(Code::Overloaded));
    model.run(5_000, 1);
    model.conduct.fill(Conduct::Honest);
    assert_whole(&mut model);
}

#[test]
fn a_stream_gets_through_members_that_refuse_its_middle() {
    let mut model = streaming();
    model.lane_limit = 500;
    model.run(2_000, PER_MS);
    assert_whole(&mut model);
    assert!(model.copies() > 1.0 && model.copies() < 3.0, "{}", model.copies());
}

#[test]
fn what_does_not_name_the_one_before_is_held_back_until_that_is_confirmed() {
    let mut model = streaming();
    model.run(1, 5);
    model.names_previous = false;
    model.run(1, 1);
    model.names_previous = true;
    model.run(100, 1);
    assert_eq!(model.sent.iter().sum::<usize>(), 5);
    assert_whole(&mut model);
}

#[test]
fn nothing_is_sent_after_a_transaction_that_was_given_up() {
    let mut model = streaming();
    model.conduct.fill(Conduct::Refusing(Code::Overloaded));
    model.run(10, 1);
    model.finish();
    model.conduct.fill(Conduct::Honest);
    model.run(1_000, 0);
    let sent = model.sent;
    model.names_previous = false;
    model.run(1_000, 1);
    assert!(model.sent == sent && model.log.is_empty());
    assert!(
        model.ended[10..].iter().all(|&(_, ms, code)| (ms, code) == (0, Some(Code::OutOfOrder)))
    );
    assert_eq!(model.ended.len(), 1_010);
}

#[test]
fn a_stream_that_names_a_transaction_which_nobody_took_ends_on_the_word_of_f_plus_one() {
    let mut model = streaming();
    model.previous = Some(TxId([1; 40]));
    model.run(1, 3);
    model.finish();
    let (_, wait_ms, code) = model.ended[0];
    assert!(code == Some(Code::OutOfOrder) && wait_ms < 3_000, "{code:?} after {wait_ms} ms");
    assert!(model.log.is_empty() && model.sent.iter().filter(|&&sent| sent > 0).count() > 10);
}

#[test]
fn a_stream_on_a_half_full_uplink_recovers_from_a_pause_of_that() {
    for pause_ms in [1_000, 2_000, 8_000] {
        let mut model = streaming();
        let run = |model: &mut Model, ms, is_paused| {
            model.uplink.get_or_insert_with(Uplink::default).is_paused = is_paused;
            (0..ms).for_each(|ms: usize| model.run(1, ms % 2));
        };
        run(&mut model, 3_000, false);
        run(&mut model, pause_ms, true);
        run(&mut model, 20_000, false);
        let recovered_ms = model.now_ms;
        run(&mut model, 5_000, false);
        println!("after {pause_ms} ms: {:.2} copies", model.copies());
        assert_whole(&mut model);
        let (p99, copies) = (model.wait_ms(recovered_ms, 0.99), model.copies());
        assert!(p99 < 300 && copies < 1.2, "after {pause_ms} ms: p99 {p99} ms, {copies} copies");
    }
}

#[test]
fn a_stream_leaves_a_member_that_fails_just_after_a_pause_of_all() {
    for conduct in [Conduct::Frozen, Conduct::Mute, Conduct::Ignoring, Conduct::Dripping] {
        let mut model = streaming();
        model.run(1_000, PER_MS);
        model.paused = (0..MEMBERS).collect();
        model.run(1_000, PER_MS);
        model.paused.clear();
        model.run(1_000, PER_MS);
        let member = carrier(&mut model);
        model.set([member], conduct);
        model.run(8_000, PER_MS);
        assert_whole(&mut model);
        assert!(model.wait_ms(0, 1.0) < 5_000, "{conduct:?}: {}", model.wait_ms(0, 1.0));
    }
}
