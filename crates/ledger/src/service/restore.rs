//! Restoring from an archive (G29). It feeds the catch-up of an old copy (G22f), as members would.

mod feed;
mod lost_chunks;
mod lost_headers;
mod sources;

use std::{num::NonZero, sync::Arc};

use larkspur_archive::Archive;
use larkspur_proof::{Height, Round};
use larkspur_store::Room;
use tokio::{task::spawn_blocking, time::sleep};

use self::sources::Sources;
use super::{Config, Pruning, Service, ServiceError, writer::Command};
use crate::disk::{
    DiskError, LostRecords, Origin, create_old_copy, mend_backup, rewind, saved_committees,
};

/// How far a restore has come.
#[derive(Clone, Copy, Debug)]
pub struct Restored {
    /// The directories' last batch.
    pub height: Height,
    /// Their last round.
    pub round: Round,
    /// The archives' last batch. It is beyond `height` if they lack the round after `round`.
    pub archive_height: Height,
}

impl From<larkspur_archive::Error> for ServiceError {
    fn from(error: larkspur_archive::Error) -> Self {
        Self::Archive(error)
    }
}

impl Service {
    /// Brings old or empty directories as far as the archives reach, and prunes as it goes. With no archive,
    /// they must be a backup. They stay marked as an old copy, so a ledger that is started on them signs nothing until
    /// a quorum of members has called. It may be interrupted, and called again.
    ///
    /// Without the number of `copies` that pruning takes (G28), it prunes at once only directories that it
    /// finds empty. Others may hold what too few archives have, so they are pruned only if a disk gets short,
    /// and only of what every archive has.
    pub async fn restore(
        config: Config,
        archives: &[Archive],
        copies: Option<NonZero<usize>>,
        retention_seconds: u64,
    ) -> Result<Restored, ServiceError> {
        let first_key = config.committee.file().ledger.key().cloned();
        let first_key = first_key
            .filter(|_| config.key.descends_from(&config.committee))
            .ok_or(ServiceError::WrongKey)?;
        let sources = Sources::of(archives).await?;
        let mut known = saved_committees(&config.dirs, &config.committee);
        let has_archives = !archives.is_empty();
        if has_archives {
            sources.learn_committees(&mut known).await;
        }
        super::own_key::require_not_retired(&config.key, known.newest())?;
        let (backup, archived) = (config.clone(), sources.round);
        let prepare = move || {
            if has_archives {
                create_old_copy(&backup.dirs, &first_key)?;
            }
            mend_backup(&backup.dirs, &known, archived)
        };
        spawn_blocking(prepare).await??;
        let pruning =
            Pruning { copies: copies.unwrap_or(NonZero::<usize>::MIN), retention_seconds };
        let restore =
            || Self::restore_from(&config, archives, &sources, (pruning, copies.is_some()));
        match restore().await {
            Err(ServiceError::Disk(DiskError::LosingSide(_, settled))) => {
                let Config { dirs, committee, .. } = config.clone();
                spawn_blocking(move || rewind(&dirs, &committee, settled)).await??;
                restore().await
            }
            restored => restored,
        }
    }

    async fn restore_from(
        config: &Config,
        archives: &[Archive],
        sources: &Sources,
        (pruning, mut prunes): (Pruning, bool),
    ) -> Result<Restored, ServiceError> {
        loop {
            let service = match Self::open_old_copy(config.clone()).await {
                Err(ServiceError::Disk(DiskError::Damaged(_))) if !archives.is_empty() => {
                    lost_headers::repair(config, archives).await?;
                    Self::open_old_copy(config.clone()).await?
                }
                opened => opened?,
            };
            prunes |= service.ledger.tip.borrow().posted.height == Height(0);
            let Self { ledger, writer, commands, pruning, .. } =
                service.with_archives(archives.iter().cloned().collect(), pruning);
            let writer = spawn_blocking(move || writer.run(commands));
            LostRecords::of(&ledger.rounds, &ledger.batches).suspect_all();
            ledger.repair_records().await;
            let prune = async {
                while !prunes && ledger.batches.stores.room() > Room::Short {
                    sleep(feed::ROOM_PAUSE).await;
                }
                let all = NonZero::new(archives.len()).filter(|_| !prunes);
                ledger
                    .prune(pruning.map(|it| Pruning { copies: all.unwrap_or(it.copies), ..it }))
                    .await;
            };
            let fed = tokio::select! {
                fed = ledger.feed(sources) => fed,
                () = prune => Ok(()),
            };
            _ = ledger.commands.send(Command::Stop).await;
            writer.await??;
            let (tip, known) =
                (ledger.tip.borrow().clone(), Arc::unwrap_or_clone(ledger.committees()));
            drop(ledger);
            if fed.as_ref().is_err_and(lost_chunks::is_loss)
                && lost_chunks::pass_over(config, sources, &tip.posted, known).await?
            {
                continue;
            }
            let (height, round) = (tip.posted.height, tip.round());
            return fed.map(|()| Restored { height, round, archive_height: sources.height });
        }
    }

    async fn open_old_copy(config: Config) -> Result<Self, ServiceError> {
        let open = || {
            let mut service = Self::open_from(config, Origin::Backup)?;
            service.writer.begin_catch_up()?;
            Ok(service)
        };
        spawn_blocking(open).await?
    }
}
