//! What a stopped member's disks show of a loss (Z5).

use std::{fs, path::Path};

use larkspur_chain::{PartialBatch, Record, Source, Write};
use larkspur_member::{
    Config, KeyRing, Keys,
    restart::{Loss, Stopped},
};
use larkspur_proof::{
    Batch, Entries, Height, MemberId,
    fixtures::{Fixture, in_bundles},
};
use larkspur_protocol::{Authenticator, Verifier, initial_safety_state};
use larkspur_safety::Signer;
use larkspur_store::{Options, ResumesFrom, Store};

/// Three batches, each of one bundle.
fn batches(fixture: &Fixture) -> Vec<Batch> {
    let mut log = fixture.log();
    let batch = |time_ms| {
        let entries = Entries::new(vec![fixture.transaction(time_ms, 1_000)], Vec::new());
        log.append_with(time_ms, in_bundles(entries, &["1"]), |_| ())
    };
    (1..=3).map(batch).collect()
}

/// A member that has signed all three headers, and has synced `records`.
fn member_with(dir: &Path, fixture: &Fixture, records: Vec<Record>) -> Config {
    let any = ([127, 0, 0, 1], 0).into();
    let config = Config {
        key: dir.join("member.key"),
        data: dir.join("data"),
        ..Config::new(any, any, any)
    };
    let (keys, committee) =
        (Keys::from_seeds(Fixture::seed(0), Fixture::seed(0)), &fixture.committee);
    keys.save(&config.key).unwrap();
    let authenticator = &mut Authenticator::new(
        committee.clone(),
        Box::new(Verifier::new(committee.clone(), [0; _])),
    );
    let keys = Box::new(larkspur_protocol::Keys {
        identity: keys.identity(),
        certifying: keys.certifying().unwrap(),
    });
    let mut signer =
        Signer::new(committee.clone(), keys, Some(initial_safety_state()), authenticator).unwrap();
    batches(fixture).iter().for_each(|batch| signer.extend(batch.header(), None).unwrap());
    let (owner, resumes_from) = (Some(MemberId(0)), ResumesFrom::PartialBatch);
    let options = Options { owner, resumes_from, ..Options::default() };
    let mut store = Store::open(&config.data, committee.clone(), options).unwrap();
    store.writer.commit(&Write { records, safety_state: signer.safety_state() }).unwrap();
    config
}

fn loss(config: &Config, fixture: &Fixture) -> Option<Loss> {
    let stopped =
        Stopped::open(config, &KeyRing::load(config).unwrap(), &fixture.committee).unwrap();
    assert!(!stopped.has_safety_state() || stopped.signed_through() == Height(3));
    stopped.loss(Height(0)).unwrap()
}

#[test]
fn a_member_that_was_killed_before_it_synced_what_it_had_signed_has_lost_nothing() {
    let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
    let config = member_with(dir.path(), &fixture, Vec::new());
    assert_eq!(loss(&config, &fixture), None);
    fs::remove_dir_all(&config.data).unwrap();
    assert_eq!(loss(&config, &fixture), Some(Loss::SafetyState));
}

#[test]
fn a_member_that_never_held_a_payload_has_not_lost_it() {
    let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
    let bare = |batch: Batch| {
        [
            Record::PartialBatch(PartialBatch::bare(&batch).uncertified(), Source::Inline),
            Record::Certificate(batch.certified),
        ]
    };
    let config =
        member_with(dir.path(), &fixture, batches(&fixture).into_iter().flat_map(bare).collect());
    assert_eq!(loss(&config, &fixture), None);
    let stopped =
        Stopped::open(&config, &KeyRing::load(&config).unwrap(), &fixture.committee).unwrap();
    let bare_parts = stopped.batches_after(Height(0)).map(|it| it.unwrap().bare_parts().count());
    assert_eq!(Vec::from_iter(bare_parts), [1; 3]);
}
