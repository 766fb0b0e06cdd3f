//! Keeps the tree of each batch on disk, so that a look-up or a repeated transaction costs only small
//! reads (W25).

use std::{io, sync::Arc, thread};

use larkspur_api::Refusal;
use larkspur_store::Subtree;

use super::shared::Shared;

/// Starts the thread that stores the tree of each published batch, until the gateway stops.
pub(super) fn spawn(shared: Arc<Shared>) -> io::Result<thread::JoinHandle<()>> {
    let (mut published, mut stored) = (shared.log.watch(), shared.log.head().height);
    thread::Builder::new().name("trees".into()).spawn(move || {
        let Shared { log, trees, runtime, stopping, waiters, .. } = &*shared;
        let mut was_failing = false;
        while runtime.block_on(stopping.run_until_cancelled(published.changed())).is_some() {
            let mut result = Ok(());
            // A tree says where on the disk its transactions are.
            let on_disk = log.stored_height();
            let batches = log.published_after(stored).into_iter();
            for batch in batches.take_while(|it| it.header().height <= on_disk) {
                result = result.and(trees.add_held(&batch));
                stored = batch.header().height;
            }
            // A batch leaves memory only now, so a repeat always finds the one or the other.
            log.trim(stored.min(waiters.matched().height));
            if let Err(error) = &result
                && !was_failing
            {
                tracing::warn!(%error, "cannot store trees: look-ups and repeats will read whole batches");
            }
            was_failing = result.is_err();
        }
    })
}

/// The subtrees that prove the first of these entries, whose indexes are falling, and as many of the
/// next as one turn at the disk allows. A tree that is not stored is made from its batch, once.
pub(super) fn read(shared: &Shared, indexes: &[u64]) -> Result<Vec<Subtree>, Refusal> {
    let mut subtrees = Vec::<Subtree>::new();
    for &index in indexes {
        if subtrees.last().is_some_and(|last| last.indexes().contains(&index)) {
            continue;
        }
        let Some(subtree) = shared.trees.subtree(index) else { break };
        subtrees.push(subtree);
    }
    if let Some(&index) = indexes.first().filter(|_| subtrees.is_empty()) {
        let batch = shared.log.batch_with_index(index)?;
        shared.trees.add_for_look_up(&batch);
        subtrees.push(Subtree::of(&batch, index));
    }
    Ok(subtrees)
}
