//! What a stopped member's disks show of a loss (Z5).

use std::{fs, path::Path};

use larkspur_chain::{Ballot, BlockId, Body, PartialBatch, Record, Source, Statement, View, Write};
use larkspur_member::{
    Config, KeyRing, Keys,
    restart::{Loss, Stopped},
};
use larkspur_proof::{
    Batch, Digest, Entries, Height, MemberId,
    fixtures::{Fixture, in_bundles},
};
use larkspur_protocol::{Authenticator, Qc, Sign, Verifier, initial_safety_state};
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
    member_after(dir, fixture, vec![records], None)
}

/// The same after several syncs, with a QC for the third block by these `voters`.
fn member_after(
    dir: &Path,
    fixture: &Fixture,
    syncs: Vec<Vec<Record>>,
    voters: Option<[u8; 3]>,
) -> Config {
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
    if let Some(voters) = voters {
        let block = BlockId { height: Height(3), digest: Digest([3; _]) };
        let ballot = Ballot { view: View(1), block, views_ended: 0 };
        let vote = |voter: u8| {
            let keys = Keys::from_seeds(Fixture::seed(voter), Fixture::seed(voter));
            let (identity, certifying) = (keys.identity(), keys.certifying().unwrap());
            larkspur_protocol::Keys { identity, certifying }
                .sign(&Statement::Vote(ballot).digest(committee))
        };
        let (signers, signatures) =
            (voters.map(MemberId).into_iter().collect(), voters.map(vote).into());
        signer.record(&authenticator.qc(Qc { ballot, signers, signatures }.into()).unwrap());
    }
    let (owner, resumes_from) = (Some(MemberId(0)), ResumesFrom::PartialBatch);
    let options = Options { owner, resumes_from, ..Options::default() };
    let mut store = Store::open(&config.data, committee.clone(), options).unwrap();
    for records in syncs {
        store.writer.commit(&Write { records, safety_state: signer.safety_state() }).unwrap();
    }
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

/// What member 0 has lost, once it has synced the blocks of these heights in turn, and `harm` has been
/// given its log file and the place of the block at `harmed`.
fn lost_block(
    voters: [u8; 3],
    heights: &[u8],
    harmed: u8,
    harm: fn(&mut [u8], usize),
) -> Option<Loss> {
    let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
    let bytes = |height: u8| format!("the block of height {height}");
    let sync = |&it: &u8| {
        let (height, key) = (Height(it.into()), Digest([it; _]));
        vec![Record::Body(Body { height, key, parts: vec![bytes(it).into()] })]
    };
    let config =
        member_after(dir.path(), &fixture, heights.iter().map(sync).collect(), Some(voters));
    for path in fs::read_dir(&config.data).unwrap().map(|it| it.unwrap().path()) {
        let (mut file, needle) = (fs::read(&path).unwrap_or_default(), bytes(harmed));
        if let Some(at) = file.windows(needle.len()).position(|it| it == needle.as_bytes()) {
            harm(&mut file, at);
            fs::write(path, file).unwrap();
        }
    }
    let keys = KeyRing::load(&config).unwrap();
    let stopped = Stopped::open(&config, &keys, &fixture.committee).unwrap();
    let (epoch, me) = (fixture.committee.epoch(), MemberId(0));
    assert_eq!(stopped.lost_block(Height(3), epoch, me).unwrap(), None, "it has settled");
    assert_eq!(stopped.lost_block(Height(0), epoch + 1, me).unwrap(), None, "numbers change");
    stopped.lost_block(Height(0), epoch, me).unwrap()
}

fn flip(file: &mut [u8], at: usize) {
    file[at] ^= 1;
}

fn zero_frame(file: &mut [u8], at: usize) {
    file[at / 4096 * 4096..][..4096].fill(0);
}

#[test]
fn a_block_is_lost_if_the_members_own_vote_is_in_its_qc() {
    assert_eq!(lost_block([0, 1, 2], &[1, 2, 3], 0, flip), None);
    for harm in [flip, zero_frame] {
        assert_eq!(lost_block([0, 1, 2], &[1, 2, 3], 3, harm), Some(Loss::Batch(Height(3))));
    }
}

#[test]
fn a_block_is_lost_if_it_is_damaged_before_the_end_of_the_log() {
    for harm in [flip, zero_frame] {
        assert_eq!(lost_block([1, 2, 3], &[1, 2, 3], 2, harm), Some(Loss::Batch(Height(2))));
    }
}

#[test]
fn a_block_that_was_never_stored_or_that_a_crash_may_have_torn_is_not_lost() {
    assert_eq!(lost_block([1, 2, 3], &[1, 2], 0, flip), None);
    assert_eq!(lost_block([0, 1, 2], &[1, 3], 0, flip), None);
    for harm in [flip, zero_frame] {
        assert_eq!(lost_block([1, 2, 3], &[1, 2, 3], 3, harm), None);
    }
}
