//! A Byzantine member shows an old copy true drafts and slots, of a history that was given up (G22f).

use larkspur_api::v1;
use larkspur_proof::{codec::Codec, *};
use tokio::time::timeout;

use crate::{
    release::{
        A_WHILE, Member, attended, catch_up, exchange, start_on, sync, write_round, write_slot,
    },
    snapshot::Snapshot,
    support::{Proven::*, *},
    witnesses::call,
};

/// The ledger has been lost twice, and is stopped.
struct TwoLosses {
    ledger: TestLedger,
    old: Snapshot,
    honest: [Member; 3],
    /// It alone has heard of the first run's two slots.
    liar: Member,
    /// The second run has given it a receipt for slot 1:0.
    payment: Transaction,
}

impl TwoLosses {
    /// The liar forces the same transaction into slot 1:1 of both runs. The honest members hold a draft.
    async fn new() -> Self {
        let (mut ledger, old, members) = attended().await;
        let ([lost, payment, repeated], [a, b, c, liar]) = (ledger.transactions(), members);
        let (mut honest, mut liar) = ([a, b, c], [liar]);
        write_slot(&ledger, &lost).await;
        write_slot(&ledger, &repeated).await;
        sync(&ledger, &mut liar).await;

        start_on(&mut ledger, &old);
        catch_up(&ledger, &mut honest).await;
        write_slot(&ledger, &payment).await;
        write_slot(&ledger, &repeated).await;
        sync(&ledger, &mut honest).await;
        assert_eq!(ledger.force(&payment).await, Ok(Receipt(at(1, 0))));
        let [liar] = liar;
        Self { ledger, old, honest, liar, payment }
    }

    /// The liar's offer comes first, both before and after the ledger has heard a quorum.
    async fn restore(&mut self) {
        start_on(&mut self.ledger, &self.old);
        self.liar.clone().exchange(&self.ledger, true).await;
        for member in &mut self.honest {
            member.exchange(&self.ledger, false).await;
        }
        for _ in 0..20 {
            self.liar.clone().exchange(&self.ledger, true).await;
        }
        catch_up(&self.ledger, &mut self.honest).await;
        sync(&self.ledger, &mut self.honest).await;
    }

    async fn assert_payment_is(&self, proven: Proven) {
        let found = self.ledger.inclusion(&self.payment).await;
        assert_eq!(found, Ok(proven), "the payment has lost its slot");
    }
}

#[tokio::test]
async fn slots_of_an_earlier_run_do_not_pass_for_those_of_the_draft_that_their_caller_shows() {
    let mut story = TwoLosses::new().await;
    story.liar.draft = story.honest[0].draft.clone();
    story.restore().await;
    story.assert_payment_is(Receipt(at(1, 0))).await;
}

#[tokio::test]
async fn slots_of_an_earlier_run_do_not_pass_for_released_though_the_last_matches_a_receipt() {
    for (told, shows_draft) in [(3, false), (3, true), (1, false), (1, true)] {
        let mut story = TwoLosses::new().await;
        exchange(&story.ledger, &mut story.honest[..told]).await;
        story.liar.seen = story.honest[0].seen.clone();
        if !shows_draft {
            story.liar.draft.clear();
        }
        story.restore().await;
        story.assert_payment_is(Receipt(at(1, 0))).await;
    }
}

/// To the ledger, the honest members might as well have lost their backups.
#[tokio::test]
#[should_panic(expected = "the payment has lost its slot")]
async fn known_issue_rival_slots_that_lead_to_a_receipt_are_taken_if_nobody_offers_the_true_ones() {
    let mut story = TwoLosses::new().await;
    exchange(&story.ledger, &mut story.honest).await;
    story.honest.iter_mut().for_each(|it| it.backup = Default::default());
    story.liar.draft.clear();
    story.liar.seen = story.honest[0].seen.clone();
    story.restore().await;
    story.assert_payment_is(Receipt(at(1, 0))).await;
}

#[tokio::test]
async fn slots_of_an_earlier_run_do_not_mark_a_copy_that_passes_their_round_again() {
    for copy_has_slots in [false, true] {
        let mut story = TwoLosses::new().await;
        if copy_has_slots {
            story.old = Snapshot::of(&story.ledger);
        }
        write_slot(&story.ledger, &story.ledger.transactions::<1>()[0]).await;
        write_round(&story.ledger).await;
        sync(&story.ledger, &mut story.honest).await;
        exchange(&story.ledger, &mut story.honest).await;
        if copy_has_slots {
            story.liar.backup = three_rival_slots().await;
        }
        story.liar.draft.clear();
        story.restore().await;
        story.assert_payment_is(SettledAhead(at(1, 0))).await;
    }
}

/// Every test's ledger has the same key and network.
async fn three_rival_slots() -> v1::Excerpt {
    let (ledger, _, mut members) = attended().await;
    for transaction in &ledger.transactions::<3>() {
        write_slot(&ledger, transaction).await;
    }
    exchange(&ledger, &mut members[3..]).await;
    members[3].backup.clone()
}

#[tokio::test]
async fn rival_slots_do_not_make_a_copy_forget_the_drafts_of_honest_members() {
    let mut story = TwoLosses::new().await;
    (story.old, story.payment) =
        (Snapshot::of(&story.ledger), story.ledger.transactions::<1>()[0].clone());
    write_slot(&story.ledger, &story.payment).await;
    sync(&story.ledger, &mut story.honest).await;
    assert_eq!(story.ledger.force(&story.payment).await, Ok(Receipt(at(1, 2))));
    (story.liar.draft, story.liar.backup) =
        (story.honest[0].draft.clone(), three_rival_slots().await);
    story.restore().await;
    story.assert_payment_is(Receipt(at(1, 2))).await;
}

/// The liar's draft begins after a round that the others hold only as a draft.
#[tokio::test]
async fn a_longer_draft_whose_slots_are_withheld_does_not_hide_those_of_the_same_run() {
    let (mut ledger, old, mut members) = attended().await;
    let [first, second, withheld] = ledger.transactions();
    write_slot(&ledger, &first).await;
    write_round(&ledger).await;
    write_slot(&ledger, &second).await;
    sync(&ledger, &mut members[..3]).await;
    write_slot(&ledger, &withheld).await;
    exchange(&ledger, &mut members[3..]).await;
    (members[3].seen, members[3].backup) = Default::default();

    ledger.waits.all_members = BY_HAND;
    start_on(&mut ledger, &old);
    catch_up(&ledger, &mut members).await;
    sync(&ledger, &mut members[..3]).await;
    assert_eq!(ledger.inclusion(&second).await, Ok(Receipt(at(2, 0))));
}

#[tokio::test]
async fn a_draft_in_a_refused_call_is_given_up_once_a_quorum_has_called_without_it() {
    let (mut ledger, old, mut members) = attended().await;
    write_slot(&ledger, &ledger.transactions::<1>()[0]).await;
    sync(&ledger, &mut members[3..]).await;
    start_on(&mut ledger, &old);
    members[3].seen.start_number = [[0x7f; 16].as_slice(), &[0; 64]].concat().into();
    call(&ledger, 3, members[3].request()).await.unwrap_err();
    assert_eq!(ledger.metric("catching_up").await, 1);
    catch_up(&ledger, &mut members[..3]).await;
}

/// Whoever signs such a draft has the ledger's key, but even that must not outlast the call.
#[tokio::test]
async fn a_member_that_alone_is_present_cannot_release_what_is_not_written_yet() {
    let (mut ledger, _, mut members) = attended().await;
    let [first, second] = ledger.transactions();
    ledger.restart();
    exchange(&ledger, &mut members[3..]).await;
    write_slot(&ledger, &first).await;
    exchange(&ledger, &mut members[3..]).await;
    let start_and_rank = members[3].draft[..16].to_vec();
    let no_rounds = Vec::<RoundHeader>::new().to_bytes();
    let fields = [start_and_rank, no_rounds, at(1 << 60, 0).to_bytes(), vec![0; 32]].concat();
    let message = [&ledger.fixture.committee.network().0[..], &fields].concat();
    let signature = ledger.fixture.ledger.sign(Domain::new("larkspur/ledger-draft/v1"), &message);
    members[3].draft = [fields, signature.to_bytes()].concat().into();
    members[3].acknowledge(&ledger).await;

    sync(&ledger, &mut members[..3]).await;
    assert!(timeout(A_WHILE, ledger.force(&second)).await.is_err(), "it has left with no witness");
    sync(&ledger, &mut members[..3]).await;
    assert_eq!(ledger.force(&second).await, Ok(Receipt(at(1, 1))));
}
