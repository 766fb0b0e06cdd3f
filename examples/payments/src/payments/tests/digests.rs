//! The digests that a restarted runner compares with the ledger's rounds.

use std::process::Command;

use larkspur_proof::Position;

use super::*;
use crate::directory::Directory;

impl Rig {
    fn commit_settled(&mut self, settled: u64) {
        let head = [Height(settled).to_bytes(), Position::default().to_bytes()].concat();
        let cursor = Cursor::from_bytes(&[self.log.last.to_bytes(), head].concat());
        self.payments.commit(&cursor.unwrap()).unwrap();
    }

    fn heights_with_digests(&self) -> Vec<u64> {
        let has_one = |height: &u64| self.payments.digest_at(Height(*height)).unwrap().is_some();
        (0..=self.log.last.height.0).filter(has_one).collect()
    }
}

#[test]
fn a_digest_is_kept_from_its_commit_until_it_is_settled() {
    let mut rig = Rig::new();
    for (executed, settled, kept) in [(3, 1, &[2, 3][..]), (0, 2, &[3]), (3, 5, &[6]), (0, 6, &[])]
    {
        (0..executed).for_each(|_| drop(rig.execute(&[])));
        rig.commit_settled(settled);
        assert_eq!(rig.heights_with_digests(), kept);
    }
    rig.execute(&[]);
    assert_eq!(rig.payments.digest_at(Height(7)).unwrap(), None);
    rig.commit_settled(6);
    assert_eq!(rig.payments.digest_at(Height(7)).unwrap(), Some(rig.log.last.digest()));
}

/// That build was killed with 13 batches executed and 9 settled, after a deposit of 1,000 cents and a
/// payment of 700 back to the issuer. The values below are what it answered.
#[test]
fn a_directory_that_df182bc1_wrote_opens_whole_and_gains_digests() {
    let issuer =
        "6b0ac29c32d26f07c30d1ab2e892ce71520000bd3c911a72b30df126cba9a4af".parse().unwrap();
    let payer = "3c369ff1ff979f8cc7cbe0e34fe751002d1fa72f9907d65c5345a2478c5aa196".parse().unwrap();
    let payment =
        "000001a2f5630b13b5db3248e7b78f08b1a0b1c7054172ed1dcde2cdbde21d7be9ae2d76d284229f";
    let hash = "1c5f1e0219dd3c6fb9959696d25b4768b7f30b3efa5efd2c6d3b3241ad9863a6";
    let dir = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/testdata/df182bc1.tar.gz");
    let unpacked = Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status();
    assert!(unpacked.unwrap().success());
    let directory = Directory::lock(&dir.path().join("data")).unwrap();

    let payments = Payments::open(directory.open().unwrap(), issuer).unwrap();
    let cursor = payments.cursor().unwrap().expect("it was not set aside");
    let state = payments.database.snapshot();
    assert_eq!([issuer, payer].map(|it| state.balance(&it).unwrap()), [700, 300]);
    assert_eq!(state.receipt(&payment.parse().unwrap()).unwrap().unwrap().outcome, Succeeded);
    assert_eq!(state.state_hash(Height(13)).unwrap().unwrap().to_string(), hash);
    assert_eq!(cursor.oldest_digest_needed(), Height(10));
    drop(state);

    let mut rig = Rig { payments, ..Rig::new() };
    rig.log.last.height = cursor.executed().height;
    assert_eq!(rig.heights_with_digests(), [0; 0]);
    rig.execute(&[]);
    rig.commit_settled(11);
    drop(rig.payments);
    rig.payments = Payments::open(directory.open().unwrap(), issuer).unwrap();
    assert_eq!(rig.heights_with_digests(), [14]);
    assert_eq!(rig.payments.database.snapshot().balance(&payer).unwrap(), 300);
}
