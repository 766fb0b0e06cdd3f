//! Look-ups and feeds never give a false "not found", and never skip.

use larkspur_api::{
    Code, Refusal,
    v1::{self, follow_request::From, follow_response::Item, lookup_request::By},
};
use larkspur_chain::ChainState;
use larkspur_proof::{
    Batch, Height, Position, Preconfirmation, Tc, Transaction, TxId, codec::Codec, merkle::History,
};
use tonic::Streaming;

use crate::rig::{Rig, at, soon, until};

pub fn id(id: &TxId) -> By {
    By::Id(id.to_bytes().into())
}

fn position(round: u64, offset: u32) -> By {
    By::Position(at(round, offset).into())
}

pub async fn lookup(rig: &Rig, by: By) -> Result<(Position, Transaction), Code> {
    let found = rig.client().lookup(v1::LookupRequest { by: Some(by) }).await;
    let found = found.map_err(|status| Refusal::from(status).code)?.into_inner();
    let proof = Preconfirmation::from_bytes(found.preconfirmation).unwrap();
    Ok((proof.verify(&rig.fixture.committee).unwrap(), proof.transaction.unwrap()))
}

pub struct Feed(Streaming<v1::FollowResponse>);

impl Feed {
    pub async fn open(rig: &Rig, from: Option<From>, headers_only: bool) -> Result<Self, Code> {
        let opened = rig.client().follow(v1::FollowRequest::of(from, headers_only)).await;
        opened.map(|feed| Self(feed.into_inner())).map_err(|status| Refusal::from(status).code)
    }

    pub async fn next(&mut self) -> Result<Item, Code> {
        let next = soon(self.0.message()).await.map_err(|status| Refusal::from(status).code)?;
        Ok(next.unwrap().item.unwrap())
    }
}

fn item(batch: &Batch) -> Result<Item, Code> {
    Ok(Item::Batch(batch.to_bytes().into()))
}

#[tokio::test]
async fn look_ups_agree_from_memory_and_from_disk() {
    let mut rig = Rig::new();
    let sent = rig.transactions(5);
    rig.certify(&sent[..2]);
    rig.certify(&[]);
    rig.certify(&sent[2..3]);
    rig.absorb(&[sent[0].clone(), sent[3].clone()], vec![0]);
    for _ in ["memory", "disk"] {
        for (place, sent) in [at(0, 0), at(0, 1), at(0, 2), at(1, 1)].into_iter().zip(&sent) {
            let expected = Ok((place, sent.clone()));
            assert_eq!(lookup(&rig, id(sent.id())).await, expected);
            assert_eq!(lookup(&rig, By::Position(place.into())).await, expected);
        }
        assert_eq!(lookup(&rig, position(1, 0)).await, Err(Code::Void));
        for absent in [id(sent[4].id()), position(0, 3), position(1, 9), position(u64::MAX, 0)] {
            assert_eq!(lookup(&rig, absent).await, Err(Code::NotFound));
        }
        rig.sync();
        rig.pass_ms(3_000).await;
    }
    let mut nearly = *sent[0].id();
    nearly.0[39] ^= 1;
    assert_eq!(lookup(&rig, id(&nearly)).await, Err(Code::NotFound));
    assert_eq!(lookup(&rig, By::Id("short".into())).await, Err(Code::Malformed));
}

#[tokio::test]
async fn a_member_that_cannot_know_does_not_say_not_found() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    rig.certify(&sent[..1]);
    for code in [Code::CatchingUp, Code::Stalled] {
        rig.refuse(Some(code));
        assert_eq!(lookup(&rig, id(sent[0].id())).await, Ok((at(0, 0), sent[0].clone())));
        assert_eq!(lookup(&rig, id(sent[1].id())).await, Err(code));
        assert_eq!(lookup(&rig, position(0, 1)).await, Err(code));
    }
    rig.refuse(None);
    rig.log_time_ms += 100_000;
    rig.absorb(&[], Vec::new());
    assert_eq!(lookup(&rig, id(sent[1].id())).await, Err(Code::Pruned));
}

#[tokio::test]
async fn a_member_that_is_out_of_touch_with_the_ledger_says_pruned_only_of_what_it_may_forget() {
    let mut rig = Rig::new();
    let closed_ms = rig.log_time_ms + 1;
    let state = ChainState { closed_ms, ..ChainState::genesis(&rig.fixture.committee) };
    let rest = [0_u32.to_bytes(), History::default().to_bytes(), 0_u64.to_bytes()].concat();
    rig.log.checkpoint = [None::<Tc>.to_bytes(), state.to_bytes(), rest].concat().into();
    rig.absorb(&[], Vec::new());
    rig.status.send_modify(|status| status.final_round = None);
    rig.pass_ms(100_000).await;
    for (expiry_ms, code) in [(closed_ms - 1, Code::Pruned), (closed_ms, Code::NotFound)] {
        assert_eq!(lookup(&rig, id(rig.fixture.transaction(0, expiry_ms).id())).await, Err(code));
    }
}

#[tokio::test]
async fn a_member_that_lags_takes_transactions_but_denies_none() {
    let mut rig = Rig::new();
    let old = rig.transactions(1);
    rig.pass_ms(100_000).await;
    rig.fall_behind();
    let (new, mut stream) = (rig.transactions(1), rig.stream().await);
    assert_eq!(lookup(&rig, id(new[0].id())).await, Err(Code::Stalled));
    stream.send(&old).await;
    assert_eq!(stream.outcomes().await, [Err(Code::Stalled)]);
    stream.send(&new).await;
    assert_eq!(rig.take(1).await, new);
}

/// A batch that has not reached it yet may hold either of them, forced.
#[tokio::test]
async fn a_member_that_lags_does_not_say_that_what_it_took_has_expired() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(2), rig.stream().await);
    stream.send(&sent).await;
    rig.take(2).await;
    rig.fall_behind();
    rig.gateway.dropped(vec![*sent[0].id()], Code::Expired);
    stream.read(1).await;
    rig.pass_ms(100_000).await;
    assert_eq!(stream.outcomes().await, [Err(Code::Stalled); 2]);
}

/// It is in sync with the last of these batches, and not with the one that passes the expiry.
#[tokio::test]
async fn a_member_that_catches_up_at_a_stroke_does_not_say_that_what_was_forced_has_expired() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(1), rig.stream().await);
    stream.send(&sent).await;
    rig.take(1).await;
    rig.fall_behind();
    let crowd = rig.transactions(5_000);
    let mut missed = vec![rig.sequence(&crowd)];
    rig.log_time_ms += 100_000;
    missed.push(rig.sequence(&[]));
    missed.push(rig.sequence_round(&sent, Vec::new()).1);
    missed.into_iter().for_each(|batch| rig.gateway.publish(batch));
    rig.status.send_modify(|status| status.fresh_until = None);
    let outcomes = stream.outcomes().await;
    assert!(outcomes == [Ok(at(1, 0))] || outcomes == [Err(Code::Stalled)], "{outcomes:?}");
}

/// The store does not have it yet, so the search for it passes through batches that are going.
#[tokio::test]
async fn a_new_position_is_found_while_old_batches_are_pruned() {
    let mut rig = Rig::new();
    for _ in 0..30 {
        (0..6).for_each(|_| rig.fill_a_file());
        let new = rig.transactions(1);
        let newest = rig.certify(&new).header().first;
        let (reader, client) = (rig.store.reader.clone(), rig.client());
        let kept = reader.heights().unwrap();
        reader.prune_unproved(*kept.end(), u64::MAX, u64::MAX);
        let ask = async || {
            let by = Some(By::Position(newest.into()));
            if let Err(status) = client.clone().lookup(v1::LookupRequest { by }).await {
                assert_eq!(Refusal::from(status).code, Code::Overloaded);
            }
        };
        soon(async {
            while reader.heights().unwrap().start() == kept.start() {
                futures::future::join_all((0..16).map(|_| ask())).await;
            }
        })
        .await;
        reader.prune_unproved(Height(0), 0, 0);
    }
}

/// A member prunes by the ledger's newest round, and forgets ids only by the rounds that it has
/// absorbed. So after an outage of the committee it knows many ids whose batches are gone.
#[tokio::test]
async fn a_transaction_whose_batch_is_pruned_is_said_to_have_a_position() {
    let mut rig = Rig::new();
    let sent = rig.transactions(1);
    let height = rig.certify(&sent).header().height;
    (0..8).for_each(|_| rig.fill_a_file());
    rig.pass_ms(10_000).await;
    let reader = rig.store.reader.clone();
    reader.prune_unproved(*reader.heights().unwrap().end(), u64::MAX, u64::MAX);
    let is_gone = async || lookup(&rig, position(0, 0)).await == Err(Code::Pruned);
    crate::rig::until(is_gone).await;
    assert!(*reader.heights().unwrap().start() > height);

    let mut stream = rig.stream().await;
    stream.send(&sent).await;
    assert_eq!(stream.outcomes().await, [Err(Code::AlreadySequenced)]);
    let mut mistyped = sent[0].id().to_bytes();
    *mistyped.last_mut().unwrap() ^= 1;
    for asked in [Codec::from_bytes(mistyped).unwrap(), *sent[0].id()] {
        assert_eq!(lookup(&rig, id(&asked)).await, Err(Code::Pruned));
    }
}

#[tokio::test]
async fn a_member_that_takes_nothing_still_says_what_awaits_only_its_certificate() {
    let mut rig = Rig::new();
    let (sent, mut stream) = (rig.transactions(1), rig.stream().await);
    rig.sequence(&sent);
    rig.refuse(Some(Code::Stalled));
    stream.send(&sent).await;
    // Clients give up after a final code, though the proof may come a moment later.
    assert_eq!(stream.outcomes().await, [Err(Code::Pending)]);
    assert!(!Code::Pending.retry().is_final());
}

#[tokio::test]
async fn what_came_before_a_members_first_batch_is_pruned() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    rig.log.append(1, sent[..1].to_vec());
    let first = rig.certify(&sent[1..]);
    assert_eq!(lookup(&rig, position(0, 0)).await, Err(Code::Pruned));
    for from in [From::Height(1), From::Position(at(0, 0).into())] {
        assert_eq!(Feed::open(&rig, Some(from), false).await.err(), Some(Code::Pruned));
    }
    let mut feed = Feed::open(&rig, Some(From::Height(2)), false).await.unwrap();
    assert_eq!(feed.next().await, item(&first));
}

#[tokio::test]
async fn a_feed_runs_from_the_disk_through_memory_into_the_future() {
    let mut rig = Rig::new();
    let mut batches = Vec::new();
    let mut grow = |rig: &mut Rig| {
        let transactions = rig.transactions(3);
        rig.log_time_ms += 1_000;
        batches.push(rig.certify(&transactions));
    };
    (0..10).for_each(|_| grow(&mut rig));
    rig.sync();
    (0..3).for_each(|_| grow(&mut rig));
    let starts = [
        (Some(From::Height(0)), 0),
        (Some(From::Position(at(0, 7).into())), 2),
        (None, 12),
        (Some(From::Position(at(0, 42).into())), 14),
    ];
    let mut feeds = Vec::new();
    for (from, skipped) in starts {
        feeds.push((Feed::open(&rig, from, false).await.unwrap(), skipped));
    }
    (0..3).for_each(|_| grow(&mut rig));
    for (mut feed, skipped) in feeds {
        for batch in &batches[skipped..] {
            assert_eq!(feed.next().await, item(batch));
        }
    }
}

#[tokio::test]
async fn a_feed_carries_the_settled_head_and_steps_over_the_end_of_a_segment() {
    let mut rig = Rig::new();
    let sent = rig.transactions(2);
    rig.certify(&sent[..1]);
    let round = rig.absorb(&[], Vec::new()).round;
    let batch = rig.certify(&sent[1..]);
    let mut feed = Feed::open(&rig, Some(From::Position(at(0, 1).into())), true).await.unwrap();
    assert_eq!(feed.next().await, Ok(Item::FinalRound(round.to_bytes().into())));
    // The empty batch that opened the segment is already after 0.1.
    assert!(matches!(feed.next().await, Ok(Item::CertifiedHeader(_))));
    assert_eq!(feed.next().await, Ok(Item::CertifiedHeader(batch.certified.to_bytes().into())));
}

#[tokio::test]
async fn a_feed_ends_rather_than_wait_at_a_member_that_is_behind() {
    let mut rig = Rig::new();
    let batch = rig.certify(&[]);
    let mut feed = Feed::open(&rig, None, false).await.unwrap();
    rig.refuse(Some(Code::CatchingUp));
    assert_eq!(feed.next().await, item(&batch));
    assert_eq!(feed.next().await, Err(Code::CatchingUp));
    assert_eq!(Feed::open(&rig, None, false).await.err(), Some(Code::CatchingUp));
}

#[tokio::test]
async fn feeds_are_counted_and_given_back() {
    let rig = Rig::with(4, |config| config.limits.max_feeds = 2);
    let open = async || Feed::open(&rig, None, true).await;
    let feeds = [open().await.unwrap(), open().await.unwrap()];
    assert_eq!(open().await.err(), Some(Code::Overloaded));
    drop(feeds);
    until(async || open().await.is_ok()).await;
}

/// Its clocks were paused with it, so its last answers from a quorum still look recent.
#[tokio::test]
async fn a_member_that_was_paused_denies_nothing_until_a_quorum_has_answered_again() {
    use larkspur_api::uptime::Uptime;
    let mut rig = Rig::new();
    let in_an_hour = Uptime::now() + std::time::Duration::from_secs(3_600);
    rig.status.send_modify(|status| status.fresh_until = Some(in_an_hour));
    rig.gateway.note_complete_at(Uptime::now());
    let (paid, client) = (rig.transactions(2), rig.client());
    let look_up = async |nth: usize| {
        let by = v1::lookup_request::By::Id(paid[nth].id().0.to_vec().into());
        let found = client.clone().lookup(v1::LookupRequest { by: Some(by) }).await;
        found.map(drop).map_err(|status| larkspur_api::Refusal::from(status).code)
    };
    for (nth, missed, answer) in [(0, &paid[..1], Ok(())), (1, &[], Err(Code::NotFound))] {
        let catch_up = async {
            soon(rig.gateway.until_freshness_is_wanted()).await;
            rig.certify(missed);
            rig.gateway.note_complete_at(Uptime::now());
        };
        assert_eq!(tokio::join!(look_up(nth), catch_up).0, answer);
    }
    assert_eq!(look_up(1).await, Err(Code::Stalled));
}

#[tokio::test]
async fn an_ordered_transaction_cannot_follow_a_mistyped_id_of_a_certified_one() {
    follow_mistyped_ids(false).await;
}

#[tokio::test]
async fn nor_of_one_that_its_member_has_confirmed_early() {
    follow_mistyped_ids(true).await;
}

async fn follow_mistyped_ids(is_early: bool) {
    use larkspur_proof::{TransactionDraft, Via};
    let mut rig = Rig::new();
    let (paid, network) = (rig.transactions(3), rig.fixture.committee.network());
    let mut first = rig.stream().await;
    let mut uncommitted = None;
    if is_early {
        first.send_for(larkspur_proof::CertificateKind::Early, &paid).await;
        rig.take(paid.len()).await;
        uncommitted = Some(rig.certify_early(&paid));
        assert!(first.outcomes().await.iter().all(Result::is_ok));
    } else {
        rig.certify(&paid);
        rig.pass_ms(10_000).await;
    }
    let after = |byte: usize, mistake: u8| {
        let mut id = *paid[1].id();
        id.0[byte] ^= mistake;
        let (via, expiry_ms) = (Via::After(id), id.expiry_ms());
        TransactionDraft { network, via, expiry_ms, salt: 0, payload: b"" }
            .sign(&rig.fixture.sender)
    };
    let sent = [after(7, 1), after(24, 0x80), after(39, 1), after(39, 0)];
    let mut stream = rig.stream().await;
    stream.send(&sent).await;
    assert_eq!(rig.take(1).await, sent[3..]);
    uncommitted.into_iter().for_each(|batch| rig.commit(batch));
    rig.certify(&sent[3..]);
    assert_eq!(stream.outcomes().await[..3], [Err(Code::OutOfOrder); 3]);
}
