use larkspur_proof::{Batch, TransactionDraft, Via, fixtures::Fixture};
use larkspur_safety::{Authenticator, Verifier};

use super::{request::RETRY_MS, *};
use crate::{Now, time::Timekeeper};

fn authenticator() -> Authenticator {
    let committee = Fixture::new(4).committee;
    let verify = Box::new(Verifier::new(committee.clone(), [0; 32]));
    Authenticator::new(committee, verify)
}

fn verified(batch: Batch) -> Verified<HeldBatch> {
    authenticator().held_batch(batch.into()).unwrap()
}

fn all_working(peers: u128) -> Sources {
    Sources {
        heard: MemberSet(peers),
        working: MemberSet(peers),
        max_faulty: 1,
        round_trip_ms: 0,
        bare_parts: false,
    }
}

/// Peer 1 has been asked for heights 1 to 15 at time 0, as it would be on a fast link.
fn with_a_long_run() -> CatchUp {
    let (mut catch_up, clock) = (CatchUp::default(), Clock::new(Now::default()));
    let mut request = Request { next: Height(1), last: Height(15), ..Request::default() };
    catch_up.ask(&clock, &mut request, all_working(0b110), |peers| peers.iter().next());
    catch_up.requests.insert(request.last, request);
    catch_up
}

#[test]
fn a_peer_that_withholds_the_first_batch_cannot_make_the_rest_fill_the_memory() {
    let (fixture, mut catch_up) = (Fixture::new(4), CatchUp::default());
    let (network, payload) = (fixture.committee.network(), &[0; 60_000]);
    let draft = TransactionDraft { network, via: Via::Committee, expiry_ms: 999, salt: 0, payload };
    let (mut log, large) = (fixture.log(), vec![draft.sign(&fixture.sender); 250]);
    log.append(1, Vec::new());
    for ms in 2..42 {
        catch_up.arrive(Holder::Ledger, verified(log.append(ms, large.clone())), 0);
    }
    let (clock, wanted) = (Clock::new(Now::default()), (Height(1), Height(999)));
    let plan = catch_up.plan(&clock, wanted, all_working(0b110), |it| it.iter().next());
    let bytes: usize = catch_up.arrived.values().map(|it| it.data_bytes()).sum();
    assert!(bytes <= MAX_WAITING_BYTES + Batch::MAX_BYTES, "{bytes} bytes wait");
    assert_eq!(plan.iter().map(|it| it.1).max(), Some(Height(1)));
}

/// How many batches have come after `seconds` from six peers, whose answers take `answer_ms`
/// and then share a link that carries a batch in `batch_ms`, and how many copies came too.
fn fetched(seconds: u64, answer_ms: u64, batch_ms: u64) -> (u64, u64) {
    fetched_with(seconds, answer_ms, batch_ms, |_, _| 0)
}

/// The same, with a round trip that depends on the time, and on when the link's queue ends.
fn fetched_with(
    seconds: u64,
    answer_ms: u64,
    batch_ms: u64,
    mut round_trip_ms: impl FnMut(u64, u64) -> u64,
) -> (u64, u64) {
    let (mut catch_up, mut log) = (CatchUp::default(), Fixture::new(4).log());
    let (mut batches, mut authenticator) = (Vec::new(), authenticator());
    let (mut queue, mut next, mut copies) = (VecDeque::new(), Height(1), 0);
    let (mut free_ms, mut sources) = (0, all_working(0b111_1110));
    for now_ms in (0..seconds * 1_000).step_by(10) {
        while let Some((_, from, height)) =
            queue.pop_front_if(|it: &mut (u64, _, _)| it.0 <= now_ms)
        {
            let Height(nth) = height;
            batches.extend((batches.len() as u64..nth).map(|ms| log.append(ms + 1, Vec::new())));
            match catch_up.wants(height) {
                true => catch_up.arrive(
                    from,
                    authenticator.held_batch(batches[nth as usize - 1].clone().into()).unwrap(),
                    now_ms,
                ),
                false => copies += 1,
            }
        }
        while catch_up.take(next).is_some() {
            next = next.next();
        }
        let clock = Clock::new(Now { steady_ms: now_ms, unix_ms: 0 });
        sources.round_trip_ms = round_trip_ms(now_ms, free_ms);
        let plan = catch_up.plan(&clock, (next, Height(9_999)), sources, |it| it.iter().next());
        for (holder, first, count) in plan {
            for nth in 0..count.into() {
                free_ms = free_ms.max(now_ms + answer_ms) + batch_ms;
                queue.push_back((free_ms, holder, first.plus(nth)));
            }
        }
    }
    (next.0 - 1, copies)
}

#[test]
fn a_slow_link_is_kept_full_and_carries_few_copies() {
    for batch_ms in [20, 100, 250] {
        let (batches, copies) = fetched(batch_ms / 4, 50, batch_ms);
        assert!(batches > 225 && 20 * copies < batches, "{batches} and {copies} copies");
    }
}

/// Behind a deep buffer, the answers that measure the round trip of 70 ms wait behind the batches.
fn assert_few_copies_behind_a_deep_buffer(seconds: u64, batch_ms: u64) {
    let mut time = Timekeeper::new(&Fixture::new(4).committee);
    let mut answers = VecDeque::new();
    let (batches, copies) = fetched_with(seconds, 70, batch_ms, |now_ms, free_ms| {
        if now_ms.is_multiple_of(1_000) {
            answers.push_back((now_ms, free_ms.max(now_ms + 70)));
        }
        while let Some((asked_ms, _)) = answers.pop_front_if(|it| it.1 <= now_ms) {
            for peer in (1..4).map(MemberId) {
                time.on_answer(peer, (asked_ms, 0, Height(0)), now_ms);
            }
        }
        time.round_trip_ms()
    });
    assert!(20 * copies < batches, "copies fill the link: {copies} for {batches} batches");
    assert!(batches * batch_ms > seconds * 900, "only {batches} batches came");
}

/// It once did: the least window grew with the round trip, and the round trip with the window.
#[test]
fn a_queue_of_its_own_requests_makes_a_member_ask_for_more() {
    for batch_ms in [50, 100, 200] {
        assert_few_copies_behind_a_deep_buffer(30, batch_ms);
    }
}

/// A committee makes 31 a second.
#[test]
fn sources_that_are_slow_to_answer_still_bring_batches_faster_than_they_are_made() {
    let (batches, _) = fetched(30, 700, 0);
    assert!(batches > 30 * 31, "{batches}");
}

#[test]
fn only_more_than_f_slow_peers_lengthen_the_time_for_an_answer() {
    let (mut catch_up, sources) = (with_a_long_run(), all_working(0b110));
    let answer_ms = [1, 2].map(|peer| {
        catch_up.costs.on_delivered(MemberId(peer), 60_000);
        catch_up.answer_ms(sources)
    });
    assert_eq!(answer_ms, [ANSWER_MS, 2 * LONGEST_MS]);
}

#[test]
fn a_peer_that_is_catching_up_itself_is_asked_only_after_one_that_is_not() {
    let at = |steady_ms| Clock::new(Now { steady_ms, unix_ms: 0 });
    let sources = Sources { working: MemberSet(0b100), ..all_working(0b110) };
    let (mut catch_up, wanted) = (CatchUp::default(), (Height(1), Height(9)));
    let lowest = |peers: MemberSet| peers.iter().next();
    assert_eq!(catch_up.plan(&at(0), wanted, sources, lowest)[0].0, Holder::Peer(MemberId(2)));
    catch_up.decline(MemberId(2), Height(1), 0);
    assert_eq!(catch_up.plan(&at(99), wanted, sources, lowest)[0].0, Holder::Peer(MemberId(1)));
}

#[test]
fn a_peer_that_trickles_is_not_asked_again() {
    let at = |steady_ms| Clock::new(Now { steady_ms, unix_ms: 0 });
    let (mut catch_up, mut log) = (with_a_long_run(), Fixture::new(4).log());
    let lowest = |peers: MemberSet| peers.iter().next();
    for step in 1..=15 {
        catch_up.arrive(
            Holder::Peer(MemberId(1)),
            verified(log.append(step, Vec::new())),
            step * 150,
        );
    }
    let plan = catch_up.plan(&at(2_300), (Height(16), Height(31)), all_working(0b110), lowest);
    assert_eq!(plan.first().map(|asked| asked.1), Some(Height(16)));
    assert!(plan.iter().all(|asked| asked.0 == Holder::Peer(MemberId(2))));
}

/// Peer 1 brings all but the first batch, and says just in time that it lacks that one.
#[test]
fn a_peer_that_withholds_the_next_batch_gains_no_time_and_is_not_asked_again() {
    let at = |steady_ms| Clock::new(Now { steady_ms, unix_ms: 0 });
    let (mut catch_up, mut log) = (with_a_long_run(), Fixture::new(4).log());
    let (lowest, peers) = (|peers: MemberSet| peers.iter().next(), all_working(0b110));
    let (first, wanted) = (verified(log.append(1, Vec::new())), (Height(1), Height(15)));
    for step in 2..=15 {
        catch_up.arrive(Holder::Peer(MemberId(1)), verified(log.append(step, Vec::new())), 10);
    }
    catch_up.decline(MemberId(1), Height(1), ANSWER_MS - 1);
    let plan = catch_up.plan(&at(ANSWER_MS), wanted, peers, lowest);
    assert_eq!(plan.first(), Some(&(Holder::Peer(MemberId(2)), Height(1), 15)));

    catch_up.arrive(Holder::Peer(MemberId(2)), first, ANSWER_MS + 50);
    catch_up.arrivals_ms.extend([ANSWER_MS; (RUNS * RUN_BATCHES) as usize]);
    let plan = catch_up.plan(&at(ANSWER_MS + 50), (Height(16), Height(999)), peers, lowest);
    assert!(plan.len() == 9 && plan.iter().all(|asked| asked.0 == Holder::Peer(MemberId(2))));
}

/// When the long run is first asked of another peer, from `from_ms` on.
fn retried_ms(catch_up: &mut CatchUp, from_ms: u64, sources: Sources) -> Option<u64> {
    (from_ms..=ANSWER_MS).find(|&steady_ms| {
        let clock = Clock::new(Now { steady_ms, unix_ms: 0 });
        let wanted = (Height(1), Height(15));
        !catch_up.plan(&clock, wanted, sources, |peers| peers.iter().next()).is_empty()
    })
}

#[test]
fn a_declined_run_is_asked_for_again_after_the_time_that_runs_queue() {
    for (fastest_ms, expected_ms) in [(70, RETRY_MS), (570, 500 + RETRY_MS), (9_000, ANSWER_MS)] {
        let mut catch_up = CatchUp { fastest_ms, ..with_a_long_run() };
        catch_up.decline(MemberId(1), Height(1), 0);
        let sources = Sources { round_trip_ms: 70, ..all_working(0b110) };
        assert_eq!(retried_ms(&mut catch_up, 0, sources), Some(expected_ms));
    }
}

#[test]
fn a_peer_that_is_no_longer_heard_has_declined() {
    assert_eq!(retried_ms(&mut with_a_long_run(), 5, all_working(0b100)), Some(5 + RETRY_MS));
}

#[test]
fn a_run_that_arrives_although_it_was_declined_is_not_asked_for_twice() {
    let (mut catch_up, mut log) = (with_a_long_run(), Fixture::new(4).log());
    catch_up.decline(MemberId(1), Height(1), 0);
    catch_up.arrive(Holder::Peer(MemberId(1)), verified(log.append(1, Vec::new())), 10);
    assert_eq!(retried_ms(&mut catch_up, 10, all_working(0b110)), Some(ANSWER_MS));
}

/// The peer has only the first two batches. Its refusal takes the control connection, and comes first.
#[test]
fn batches_that_a_refusal_has_overtaken_do_not_take_it_back() {
    let (mut catch_up, mut log) = (with_a_long_run(), Fixture::new(4).log());
    catch_up.decline(MemberId(1), Height(3), 0);
    for ms in [9, 10] {
        catch_up.arrive(Holder::Peer(MemberId(1)), verified(log.append(ms, Vec::new())), ms);
    }
    assert_eq!(retried_ms(&mut catch_up, 10, all_working(0b110)), Some(10 + RETRY_MS));
}

/// Peer 1 is silent while peer 2 fails for an hour. Then peer 1 fails every request too.
#[test]
fn a_peer_gains_no_credit_by_staying_silent() {
    let (mut catch_up, lowest) = (CatchUp::default(), |peers: MemberSet| peers.iter().next());
    let mut ask = |second: u64, peers| {
        let clock = Clock::new(Now { steady_ms: second * ANSWER_MS, unix_ms: 0 });
        catch_up.plan(&clock, (Height(1), Height(1)), all_working(peers), lowest);
        catch_up.costs.highest()
    };
    ask(0, 0b110);
    (1..3_600).for_each(|second| _ = ask(second, 0b100));
    assert!(ask(3_600, 0b110) <= Some(ANSWER_MS * ANSWER_MS * 2));
}

/// Waiting for a peer to decline each run would take most of a newcomer's time.
#[test]
fn the_ledger_is_asked_at_once_for_as_long_as_batches_come_from_it() {
    let (clock, peer) = (Clock::new(Now { steady_ms: 0, unix_ms: 0 }), MemberId(1));
    let (mut catch_up, mut log) = (CatchUp::default(), Fixture::new(4).log());
    for (from, next) in [(Holder::Ledger, 16), (Holder::Peer(peer), 32)] {
        catch_up.arrive(from, verified(log.append(next, Vec::new())), 0);
        let plan =
            catch_up.plan(&clock, (Height(next), Height(next)), all_working(2), |_| Some(peer));
        assert_eq!(plan.iter().any(|asked| asked.0 == Holder::Ledger), from == Holder::Ledger);
    }
}

/// Otherwise one faulty peer could have every run cross the link twice.
#[test]
fn the_ledger_is_asked_only_once_two_peers_have_declined() {
    let (mut catch_up, lowest) = (with_a_long_run(), |peers: MemberSet| peers.iter().next());
    let asks_ledger = [(1, 100), (2, 200)].map(|(peer, steady_ms)| {
        catch_up.decline(MemberId(peer), Height(1), steady_ms - 100);
        let clock = Clock::new(Now { steady_ms, unix_ms: 0 });
        let plan = catch_up.plan(&clock, (Height(1), Height(15)), all_working(0b110), lowest);
        plan.iter().any(|asked| asked.0 == Holder::Ledger)
    });
    assert_eq!(asks_ledger, [false, true]);
}

/// The ledger never says that it lacks a batch, so waiting for it alone wastes a second.
#[test]
fn peers_are_still_asked_while_the_ledger_is() {
    let (mut catch_up, peer) = (CatchUp::default(), MemberId(1));
    let mut asked = Vec::new();
    for now_ms in 0..ANSWER_MS {
        let clock = Clock::new(Now { steady_ms: now_ms, unix_ms: 0 });
        let plan = catch_up.plan(&clock, (Height(1), Height(9)), all_working(2), |_| Some(peer));
        asked.extend(plan.into_iter().map(|(holder, ..)| holder));
        catch_up.decline(peer, Height(1), now_ms);
    }
    assert_eq!(asked.iter().filter(|&&holder| holder == Holder::Ledger).count(), 1);
    assert_eq!(asked.last(), Some(&Holder::Peer(peer)));
}

/// 99 peers are 250 ms away. A connection that has been idle for a second starts slowly, and takes eight
/// round trips for its first batch of 2.5 MB. Such a committee makes 15 batches a second.
#[test]
#[should_panic(expected = "it hardly gains on the committee")]
fn known_issue_a_distant_member_of_a_large_committee_catches_up_slowly() {
    const TRIP_MS: u64 = 250;
    let (mut catch_up, mut log) = (CatchUp::default(), Fixture::new(4).log());
    let (mut batches, mut authenticator) = (Vec::new(), authenticator());
    let sources = Sources { max_faulty: 33, round_trip_ms: TRIP_MS, ..all_working((1 << 100) - 2) };
    let (mut answers, mut busy_until_ms) = (Vec::new(), BTreeMap::new());
    let mut next = Height(1);
    for now_ms in (0..10_000).step_by(10) {
        for (_, from, height) in answers.extract_if(.., |it: &mut (u64, _, Height)| it.0 <= now_ms)
        {
            batches
                .extend((batches.len() as u64..height.0).map(|ms| log.append(ms + 1, Vec::new())));
            if catch_up.wants(height) {
                let batch = batches[height.0 as usize - 1].clone();
                catch_up.arrive(from, authenticator.held_batch(batch.into()).unwrap(), now_ms);
            }
        }
        while catch_up.take(next).is_some() {
            next = next.next();
        }
        let clock = Clock::new(Now { steady_ms: now_ms, unix_ms: 0 });
        let plan = catch_up.plan(&clock, (next, Height(9_999)), sources, |it| it.iter().next());
        for (holder, first, count) in plan {
            let Holder::Peer(peer) = holder else { continue };
            let warm = busy_until_ms.get(&peer).copied().filter(|&ms| now_ms < ms + 1_000);
            let mut at_ms = warm.map_or(now_ms + 8 * TRIP_MS, |ms: u64| ms.max(now_ms + TRIP_MS));
            for nth in 0..count.into() {
                at_ms += 100;
                answers.push((at_ms, holder, first.plus(nth)));
            }
            busy_until_ms.insert(peer, at_ms);
        }
    }
    assert!(next > Height(10 * 2 * 15), "it hardly gains on the committee: {next} batches in 10 s");
}
