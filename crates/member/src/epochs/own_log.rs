//! Closing proofs from the member's own log (N6). Until a closing batch is posted, no other node
//! need have its proof.

use larkspur_proof::{ClosingProof, Height};
use larkspur_store::Reader;

/// That of `epoch`, unverified, if the log has its closing batch intact.
pub fn closing_proof(log: &Reader, epoch: u64) -> Option<ClosingProof> {
    let kept = log.heights()?;
    let (mut low, mut end) = (kept.start().0, kept.end().0 + 1);
    // The bisection begins at the newest batch, which is enough if the epoch is still open.
    let mut middle = end - 1;
    while low < end {
        // Damage to another batch must not hide this one.
        match (middle..end).find_map(|height| log.header(Height(height)).ok().flatten()) {
            Some(header) if header.epoch == epoch && header.closes_epoch() => {
                return ClosingProof::of(&log.batch(header.height).ok()??);
            }
            Some(header) if header.epoch <= epoch => low = header.height.0 + 1,
            _ => end = middle,
        }
        middle = low.midpoint(end);
    }
    None
}

#[cfg(test)]
mod tests {
    use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
    use larkspur_proof::{Batch, fixtures::Fixture};
    use larkspur_store::Store;

    use crate::epochs::Epochs;

    #[test]
    fn closing_proofs_that_no_file_has_are_taken_from_the_log() {
        let (first, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let second = first.successor(0..4, |_| ());
        let (third, mut log) = (second.successor(0..4, |_| ()), first.log());
        let batches = [
            (log.append(1, Vec::new()), &first),
            (log.close(2, &second), &second),
            (log.append(3, Vec::new()), &second),
            (log.append(4, Vec::new()), &second),
            (log.close(5, &third), &third),
            (log.append(6, Vec::new()), &third),
        ];
        let mut store =
            Store::open(dir.path(), first.committee.clone(), Default::default()).unwrap();
        for (Batch { certified, checkpoint, entries }, expected) in batches {
            let batch = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
            let records =
                vec![Record::Batch(batch, Source::Inline), Record::Certificate(certified)];
            store.writer.commit(&Write { records, safety_state: Default::default() }).unwrap();
            store.reader.save_closing_proofs(&[]).unwrap();
            let known =
                Epochs::load(first.committee.clone(), store.reader.clone()).unwrap().known();
            assert_eq!(known.newest().epoch(), expected.committee.epoch());
            assert_eq!(store.reader.closing_proofs().unwrap(), [known.closing_proofs()]);
        }
    }
}
