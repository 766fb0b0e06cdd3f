//! A log that can never grow, as nobody has its next batch (R4).

use std::{path::Path, sync::Arc, time::Duration};

use larkspur_archive::Custody;
use larkspur_base::Batches;
use larkspur_proof::Height;
use larkspur_store::{OpenError, Reader, Store};
use tokio::time::sleep;

use crate::epochs::Epochs;

/// A peer that still has the batch gets this long to bring it, before and after the first look.
const PATIENCE: Duration = Duration::from_secs(10);

/// Waits until the next batch has been found lost twice, as `internal` may be a read that failed once.
pub async fn until_found(
    epochs: Arc<Epochs>,
    log: Reader,
    custody: Custody,
    ledger: Arc<dyn Batches>,
) -> Height {
    let (next, mut lost) = (|| log.heights().map(|held| held.end().next()), None);
    loop {
        let before = next();
        sleep(PATIENCE).await;
        let Some(height) = before.filter(|_| before == next()) else { continue };
        if !custody.is_lost(epochs.known().newest(), &*ledger, height).await {
            lost = None;
        } else if lost.replace(height) == Some(height) && before == next() {
            return height;
        }
    }
}

/// The safety state stays. After a crash in between, the mirror brings the log back.
pub fn set_log_aside(data: &Path, mirror: Option<&Path>, lost: Height) -> Result<(), OpenError> {
    tracing::error!(
        height = lost.0,
        "nobody has the next batch: moving the log to `set-aside`, and starting midway"
    );
    [data].into_iter().chain(mirror).try_for_each(Store::set_aside)
}
