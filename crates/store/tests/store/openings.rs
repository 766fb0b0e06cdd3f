//! The file of openings (A4).

use std::fs;

use larkspur_chain::{ChainLink, UncertifiedBatch};
use larkspur_proof::{Batch, Header, Height, View, fixtures::Fixture};
use larkspur_store::OpeningsFile;

/// Batches that each open a view, with the largest checkpoint.
fn openings(count: u64) -> Vec<(Batch, ChainLink)> {
    let fixture = Fixture::new(4);
    let (mut log, mut parent) = (fixture.log(), Header::genesis(&fixture.committee));
    log.checkpoint = vec![0; Batch::MAX_CHECKPOINT_BYTES - 1].into();
    let open = |view| {
        let batch = log.open(View(view), None, view, Vec::new());
        let parent = std::mem::replace(&mut parent, batch.header().clone());
        let link = ChainLink::new(&UncertifiedBatch::of(&batch), &parent);
        (batch, link)
    };
    (1..=count).map(open).collect()
}

fn has(file: &OpeningsFile, batch: &Batch) -> bool {
    let header = batch.header();
    file.kept().lock().unwrap().find(View(header.view.0 - 1), &header.digest()).is_some()
}

#[test]
fn a_torn_link_hides_neither_those_before_it_nor_those_saved_after_the_restart() {
    let (dir, all) = (tempfile::tempdir().unwrap(), openings(3));
    let path = dir.path().join("openings");
    for (at, (_, link)) in all.iter().enumerate() {
        let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        if at == 1 {
            let bytes = fs::read(&path).unwrap();
            fs::write(&path, &bytes[..bytes.len() - 9]).unwrap();
        }
    }
    let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|(it, _)| has(&file, it))), [true, false, true]);
}

#[test]
fn the_file_stays_small_though_one_opening_is_always_uncertified() {
    let (dir, all) = (tempfile::tempdir().unwrap(), openings(100));
    let file = OpeningsFile::open(dir.path(), Height(0)).unwrap();
    for (certified, (batch, link)) in (0..).map(Height).zip(&all) {
        file.add(std::slice::from_ref(link));
        file.save().unwrap();
        file.forget_up_to(certified).unwrap();
        assert!(has(&OpeningsFile::open(dir.path(), certified).unwrap(), batch));
        assert!(fs::metadata(dir.path().join("openings")).unwrap().len() < 2 << 20);
    }
    assert!(!has(&file, &all[98].0));
}
