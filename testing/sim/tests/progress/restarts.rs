//! Members that restart together under load, and are needed soon after, and members that only say so.

use larkspur_proof::MemberId;
use larkspur_sim::{Answer, Attack, Fault, Flood, Kind, LastWrite, Outcome, Scenario};

use crate::play;

const CRASH: Fault = Fault::Crash(LastWrite::Lost);

/// Of ten members, three are down from 1 to 2 s, and three others crash 2 s later. The load is 16 MB a
/// second, on links of 1 Gbit/s.
fn swapping(seed: u64) -> Scenario {
    let mut calm = Scenario { bandwidth_mbit: Some(1_000), ..Scenario::continent(seed, 10, 7) };
    calm.traffic.gap_ms = 5;
    let members = calm.everyone();
    let flood = Flood { at_ms: 500, for_ms: 6_500, members, per_ms: 2, payload_bytes: 8_000 };
    let (returning, crashing) = (calm.leaders([3, 4, 5]), calm.leaders([6, 7, 8]));
    Scenario { floods: vec![flood], ..calm }
        .with(1_000, 1_000, &returning, CRASH)
        .with(4_000, 3_000, &crashing, CRASH)
}

/// The longest time in which no client got a certificate, while the others were down.
fn longest_gap_ms(scenario: &Scenario) -> u64 {
    let (from_ms, to_ms) = (scenario.faults[1].at_ms, scenario.healed_ms);
    let answers = play(scenario).answers;
    let confirmed = answers.iter().filter_map(|it| it.confirmed_early_ms.or(it.confirmed_ms));
    let during = confirmed.filter(|at_ms| (from_ms..to_ms).contains(at_ms));
    let mut times_ms = Vec::from_iter(during.chain([from_ms, to_ms]));
    times_ms.sort_unstable();
    times_ms.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

/// They ask each other for batches, and must ask elsewhere while other runs keep arriving (R10).
/// They have then caught up when they are needed, and cost at most one deadline and a view change.
#[test]
fn members_that_restart_together_under_load_have_caught_up_two_seconds_later() {
    let gaps_ms = Vec::from_iter((0..4).map(|seed| longest_gap_ms(&swapping(seed))));
    assert!(gaps_ms.iter().all(|&ms| ms < 800), "{gaps_ms:?}");
}

/// They abstain in the view (R12), so nobody waits for its deadline of over 400 ms (T8).
#[test]
fn a_view_that_needs_members_which_abstain_is_given_up_at_once() {
    let gap_ms = longest_gap_ms(&swapping(0));
    assert!(gap_ms < 400, "{gap_ms}");
}

/// The time between the first view's last block and the next view's first.
fn first_view_change_ms(scenario: &Scenario) -> u64 {
    let published = play(scenario).published;
    let headers = Vec::from_iter(published.values().map(|it| &it.header));
    let change = headers.windows(2).find(|pair| pair[0].view < pair[1].view).unwrap();
    change[1].log_time_ms - change[0].log_time_ms
}

/// The others crash before these are back. No block can commit, so they cannot complete their starts,
/// and have to give up the view before that (T8).
#[test]
fn members_that_are_needed_as_they_start_do_not_wait_for_the_deadline() {
    let mut calm = Scenario::continent(0, 10, 4);
    calm.traffic.gap_ms = 5;
    let (returning, crashing) = (calm.leaders([3, 4, 5]), calm.leaders([6, 7, 8]));
    let scenario = calm.with(1_900, 100, &returning, CRASH).with(2_000, 2_000, &crashing, CRASH);
    let lost_ms = first_view_change_ms(&scenario);
    assert!(lost_ms < 400, "the next view began {lost_ms} ms after the last block");
}

/// How long each view lasted, but for the last.
fn terms_ms(outcome: &Outcome) -> Vec<u64> {
    let mut first = Vec::from_iter(outcome.published.values().map(|it| &it.header));
    first.dedup_by_key(|it| it.view);
    first.windows(2).map(|pair| pair[1].log_time_ms - pair[0].log_time_ms).collect()
}

/// Each of the two ends one term, and then has to keep quiet for ten rotations (E6).
#[test]
fn members_that_pretend_to_restart_end_one_term_each() {
    let outcome = play(&crate::attacked(0, 7, 120, &[Attack::FalseRestarts]));
    let terms_ms = terms_ms(&outcome);
    assert_eq!(terms_ms.iter().filter(|&&ms| ms < 9_000).count(), 2, "{terms_ms:?}");
    crate::assert_nobody_deposed(&outcome);
}

/// Members answer a start only once its nonce is in the log, so they withhold no early share (R13).
#[test]
fn members_in_a_crash_loop_cost_no_early_certificates() {
    let mut calm = Scenario::continent(0, 10, 9);
    calm.traffic.gap_ms = 5;
    let looping = calm.leaders([7, 8, 9]);
    let scenario = (0..12).fold(calm, |scenario, nth| {
        scenario.with(1_000 + 500 * nth, 700, &[looping[nth as usize % 3]], CRASH)
    });
    let mut answers = play(&scenario).answers;
    answers.retain(|it| it.confirmed_ms.is_some() && !looping.contains(&(it.host as u8)));
    let late = answers.iter().filter(|it| it.confirmed_early_ms.is_none()).count();
    assert!(answers.len() > 500 && 50 * late < answers.len(), "{late} of {}", answers.len());
}

/// Its links stay up, so only pings show it. They are overdue long before `silence_ms`.
#[test]
fn a_frozen_leader_is_replaced_before_it_counts_as_silent() {
    let mut calm = Scenario::continent(0, 10, 5);
    calm.traffic.gap_ms = 5;
    let (leader, silence_ms) = (calm.leaders([1]), calm.tuning.silence_ms);
    let lost_ms = first_view_change_ms(&calm.with(3_000, 2_000, &leader, Fault::Pause));
    assert!(lost_ms < silence_ms, "the next view began {lost_ms} ms after the last block");
}

/// Of ten members, the leader and two more freeze, so every other vote is needed. The last bundle of one
/// of them has reached the next leader, but not every voter (T9, L8, K1).
#[test]
fn no_client_waits_400_ms_when_the_leader_freezes_and_another_member_has_half_sent_a_bundle() {
    let longest_ms = |seed| {
        let mut calm = Scenario::continent(seed, 10, 3);
        (calm.traffic.clients, calm.traffic.gap_ms) = (2, 1);
        let (frozen, left_out) = (calm.leaders([1, 5, 6]), MemberId(calm.leaders([7])[0]));
        let scenario = calm
            .with(2_000, 1_000, &frozen[..2], Fault::Pause)
            .with(2_000, 1_000, &frozen[2..], Fault::SilentLink(left_out))
            .with(2_025, 975, &frozen[2..], Fault::Pause);
        let mut answers = play(&scenario).answers;
        answers.retain(|it| (1_500..2_500).contains(&it.sent_ms));
        answers.retain(|it| !frozen.contains(&(it.host as u8)));
        let confirmed_ms = |it: &Answer| it.confirmed_early_ms.or(it.confirmed_ms).unwrap();
        answers
            .iter()
            .map(|it| confirmed_ms(it).saturating_sub(it.sent_ms.max(2_000)))
            .max()
            .unwrap_or(0)
    };
    let waits_ms = Vec::from_iter((0..6).map(longest_ms));
    assert!(waits_ms.iter().all(|ms| (100..400).contains(ms)), "{waits_ms:?}");
}

/// The second starts just as the leader hands over for the first, so the next leader must propose its nonce.
#[test]
fn a_start_during_a_handover_costs_no_early_certificates() {
    let mut calm = Scenario::continent(0, 7, 4);
    calm.traffic.gap_ms = 5;
    let restarted = calm.leaders([5, 6]);
    let (mut late, mut all) = (0, 0);
    for later_ms in (50..=250).step_by(20) {
        let scenario = calm.clone().with(1_000, 500, &restarted[..1], CRASH);
        let mut answers =
            play(&scenario.with(1_000, 500 + later_ms, &restarted[1..], CRASH)).answers;
        answers.retain(|it| {
            (1_500..2_500).contains(&it.sent_ms) && !restarted.contains(&(it.host as u8))
        });
        late += answers.iter().filter(|it| it.confirmed_early_ms.is_none()).count();
        all += answers.len();
    }
    assert!(all > 1_000 && 200 * late < all, "{late} of {all}");
}

/// The log waits for its oldest run, which was once asked of another peer only after a second (R10).
#[test]
fn one_late_run_of_batches_keeps_a_needed_member_behind_for_a_second() {
    let mut scenario = swapping(0);
    scenario.faults[1].at_ms = 2_800;
    let prompt_ms = longest_gap_ms(&scenario);
    assert!(prompt_ms < 400, "with prompt sources, the gap was {prompt_ms} ms");
    let source = scenario.leaders([9]);
    let gap_ms =
        longest_gap_ms(&scenario.with(2_000, 800, &source, Fault::Mute(Some(Kind::Fetched))));
    assert!(gap_ms < 400, "one late run held up the committee for {gap_ms} ms");
}

/// Three members return within 240 ms after 3 s away, and three others crash while they catch up.
#[test]
fn members_that_are_needed_while_they_catch_up_keep_no_client_waiting_for_a_second() {
    let gap_ms = |seed| {
        let mut scenario = swapping(seed);
        let returning = scenario.leaders([3, 4, 5]);
        scenario.faults[1].at_ms += 200 + 50 * seed;
        scenario.faults[1].for_ms -= 200 + 50 * seed;
        for (nth, member) in (0..).zip(returning) {
            scenario = scenario.with(1_000, 3_000 + 120 * nth, &[member], CRASH);
        }
        scenario.faults.swap_remove(0);
        longest_gap_ms(&scenario)
    };
    let gaps_ms = Vec::from_iter((0..4).map(gap_ms));
    assert!(gaps_ms.iter().all(|&ms| ms < 1_000), "{gaps_ms:?}");
}

/// The first view's last block skips three leaders, and gets no QC. They come back, but its voters sit
/// out their views (V1), and say so (T8).
#[test]
fn views_that_a_failed_handover_skipped_do_not_cost_a_deadline_each() {
    let mut calm = Scenario::continent(0, 10, 5);
    (calm.traffic.gap_ms, calm.tuning.term_ms) = (5, 2_000);
    let (skipped, all) = (calm.leaders([2, 3, 4]), Vec::from_iter(0..10));
    let scenario = calm.with(1_500, 750, &skipped, Fault::LinksDown).with(
        2_000,
        400,
        &all,
        Fault::Deaf(Some(Kind::Vote)),
    );
    let outcome = play(&scenario);
    let next_view = outcome.published.values().map(|it| it.header.view.0).find(|&it| it > 1);
    assert_eq!(next_view, Some(5), "the views were not skipped");
    let lost_ms = first_view_change_ms(&scenario);
    assert!(
        (400..1_200).contains(&lost_ms),
        "the next view began {lost_ms} ms after the last block"
    );
}
