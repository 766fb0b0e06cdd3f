//! Restoring (G29): taking from the archives the lost headers that keep the directories from opening.

use larkspur_archive::{Archive, Archives};
use larkspur_proof::Height;
use tokio::task::spawn_blocking;

use crate::{
    disk::{LostHeaders, saved_committees},
    service::{Config, ServiceError},
};

/// Repairs each run of them from its end, as far as the archives have it.
pub(super) async fn repair(config: &Config, archives: &[Archive]) -> Result<(), ServiceError> {
    let (Config { dirs, committee, .. }, archives) =
        (config.clone(), Archives::from_iter(archives.iter().cloned()));
    let known = saved_committees(&dirs, &committee);
    let lifetime_ms = known.newest().parameters().max_lifetime_ms.into();
    let mut lost = spawn_blocking(move || LostHeaders::open(&dirs, &committee)).await??;
    loop {
        let run;
        (run, lost) = spawn_blocking(move || (lost.next_run(), lost)).await?;
        let Some((heights, mut digest)) = run? else { return Ok(()) };
        for height in heights.rev().map(Height) {
            let Ok(found) = archives.header(height, digest).await else { break };
            let header = found.header.clone();
            digest = header.parent;
            lost =
                spawn_blocking(move || lost.repair(header, lifetime_ms).map(|()| lost)).await??;
            tracing::warn!(%height, "repaired a header from an archive");
        }
    }
}
