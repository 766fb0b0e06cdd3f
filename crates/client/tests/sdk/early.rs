//! Asking for either kind of certificate, upgrading, and naming those behind a false early one.

use std::{sync::Arc, time::Duration};

use larkspur_client::{ChainSource, Code, Contradiction, Error, Outcome, Route, name_culprits};
use larkspur_proof::{fixtures::Fixture, *};

use crate::{
    member::Behaviour::{Hasty, Honest, Refuser},
    stage::{Chain, Stage, eventually},
};

fn early(stage: &Stage, proof: Preconfirmation) -> Preconfirmation {
    Preconfirmation { certified: stage.fixture.early(proof.header(), 0..3).into(), ..proof }
}

#[tokio::test]
async fn a_client_that_asks_for_a_final_certificate_never_takes_an_early_one() {
    let mut stage = Stage::new(&[Hasty, Honest, Honest, Honest]).await;
    for (salt, kind) in (0..).zip([CertificateKind::Early, CertificateKind::Final]) {
        stage.options.certificate = kind;
        let (client, route) = (stage.client().await, Route::First(MemberId(0)));
        let outcome = client.submit_by(stage.transaction(salt), route).await;
        let Outcome::Confirmed(proof) = outcome else { panic!("{outcome:?}") };
        assert_eq!(proof.kind(), kind);
        assert_eq!(proof.verify(client.committee()), Ok(proof.position()));
        assert_eq!(*stage.members[0].asked_for.lock().unwrap(), Some(kind));
    }
}

#[tokio::test]
async fn an_upgrade_waits_for_the_final_certificate() {
    let stage = Stage::new(&[Hasty, Hasty, Hasty, Honest]).await;
    let (client, transactions) = (stage.client().await, [stage.transaction(0)]);
    let expected = Chain::new(&stage.fixture).certify(&transactions).remove(0);
    let certify = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        stage.chain.certify(&transactions);
    };
    let held = early(&stage, expected.clone());
    let (upgraded, ()) = tokio::join!(eventually(client.upgrade(&held)), certify);
    assert_eq!(upgraded, Ok(expected));
}

#[tokio::test]
async fn an_upgrade_comes_from_the_ledger_once_members_have_pruned_the_batch() {
    let stage = Stage::new(&[Refuser(Code::Pruned); 4]).await;
    let expected = stage.ledger.chain.certify(&[stage.transaction(0)]).remove(0);
    let held = early(&stage, expected.clone());
    assert_eq!(eventually(stage.client().await.upgrade(&held)).await, Ok(expected));
}

/// Members 0, 1 and 2 certify height 20 early, in view 0. Members 1, 2 and 3 settle a chain that
/// opens view 1 at `opened_at`, by the timeouts of members 0, 2 and 3.
#[tokio::test]
async fn the_ledger_supplies_what_it_takes_to_name_those_behind_a_false_early_certificate() {
    let (by_tc, by_certificates) = (MemberSet(0b0101), MemberSet(0b0110));
    for (opened_at, culprits) in [(1, by_tc), (7, by_tc), (20, by_tc), (21, by_certificates)] {
        let stage = Stage::new(&[Honest; 4]).await;
        let held = Chain::new(&stage.fixture);
        (1..20).for_each(|_| drop(held.certify(&[])));
        let held = early(&stage, held.certify(&[stage.transaction(0)]).remove(0));

        let mut log = stage.fixture.log();
        log.signers = vec![1, 2, 3];
        let tc = stage.fixture.tc(View(0), Rank::default(), [0, 2, 3].into_iter());
        let append = |height| {
            let time_ms = Chain::START_MS + height;
            let transactions = Vec::from_iter((height == 25).then(|| stage.transaction(1)));
            match height == opened_at {
                true => log.open(View(1), Some(tc.clone()), time_ms, transactions),
                false => log.append(time_ms, transactions),
            }
        };
        stage.ledger.chain.batches.send_replace((1..=25).map(append).collect::<Vec<Batch>>());

        let client = stage.client().await;
        let errors =
            [client.check(&held).await.err(), eventually(client.upgrade(&held)).await.err()];
        for error in errors {
            let Some(Error::Contradiction(found)) = error else { panic!("{error:?}") };
            let Contradiction::Refuted { evidence, .. } = *found else { panic!("{found}") };
            assert_eq!(evidence.verify(client.committee()).unwrap().culprits, culprits);
        }
    }
}

/// One chain, which has all that is asked of it or says at once that it has not.
struct Batches(Vec<Batch>);

impl ChainSource for Batches {
    async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        Some(self.0.get(height.0 as usize - 1)?.certified.clone())
    }

    async fn checkpoint(&self, height: Height) -> Option<bytes::Bytes> {
        Some(self.0.get(height.0 as usize - 1)?.checkpoint.clone())
    }
}

/// An early certificate at height 5, against a rival that opened a later view at height 3.
#[tokio::test]
async fn either_side_of_a_fork_can_supply_the_culprits_and_a_short_chain_cannot() {
    let fixture = Fixture::new(4);
    let mut log = fixture.log();
    let mut ours = Vec::from_iter((1..=2).map(|time_ms| log.append(time_ms, Vec::new())));
    let (mut fork, mut theirs) = (log.clone(), ours.clone());
    fork.signers = vec![1, 2, 3];
    let tc = fixture.tc(View(0), Rank::default(), [0, 2, 3].into_iter());
    theirs.push(fork.open(View(1), Some(tc), 3, Vec::new()));
    ours.extend((3..=5).map(|time_ms| log.append(time_ms, Vec::new())));
    let early = ConfirmedHeader::from(fixture.early(ours[4].header(), 0..3));
    let bare = Evidence::new(early.into(), theirs[2].certified.clone().into());
    for (chain, culprits) in [(ours[..2].to_vec(), 0), (ours, 0b0110), (theirs, 0b0101)] {
        let evidence = name_culprits(bare.clone(), &fixture.committee, &Batches(chain)).await;
        assert_eq!(evidence.verify(&fixture.committee).unwrap().culprits, MemberSet(culprits));
    }
}

/// Both are early. The member that signed the rival has since abandoned it, and forgotten its opening.
#[tokio::test]
async fn the_chain_that_replaced_an_abandoned_rival_names_the_culprits() {
    let fixture = Fixture::new(4);
    let early = |view, signers| {
        let batch = fixture.log().open(View(view), None, 1, Vec::new());
        Claim::from(ConfirmedHeader::from(fixture.early(batch.header(), signers)))
    };
    let bare = Evidence::new(early(1, 0..3), early(2, 1..4));
    let tc = fixture.tc(View(2), Rank::default(), 0..3);
    let chain = Batches(vec![fixture.log().open(View(3), Some(tc), 1, Vec::new())]);
    let evidence = name_culprits(bare, &fixture.committee, &chain).await;
    assert!(evidence.verify(&fixture.committee).unwrap().culprits.len() >= 2);
}
