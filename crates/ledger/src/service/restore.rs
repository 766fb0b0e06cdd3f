//! Restoring from an archive (G29). It feeds the catch-up of an old copy (G22f), as members would.

use std::num::NonZero;

use futures::{StreamExt, TryStreamExt, future::try_join_all};
use larkspur_api::Refusal;
use larkspur_archive::{Archive, Chunk, Fault, Head};
use larkspur_proof::{Batch, Height, Round};
use tokio::task::spawn_blocking;

use super::{
    Config, Ledger, Pruning, Service, ServiceError,
    writer::{Command, Offer},
};
use crate::{
    disk::{Origin, create_old_copy},
    excerpt::Excerpt,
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

impl Service {
    /// Brings old or empty directories as far as the archives reach, of which there must be one, and prunes
    /// as it goes. They stay marked as an old copy, so a ledger that is started on them signs nothing until
    /// a quorum of members has called. It may be interrupted, and called again.
    ///
    /// Without the number of `copies` that pruning takes (G28), it prunes only directories that it finds empty.
    pub async fn restore(
        config: Config,
        archives: &[Archive],
        copies: Option<NonZero<usize>>,
        retention_seconds: u64,
    ) -> Result<Restored, ServiceError> {
        if config.committee.file().ledger.key() != Some(config.key.public()) {
            return Err(ServiceError::WrongKey);
        }
        let heads = try_join_all(archives.iter().map(Archive::head))
            .await
            .map_err(ServiceError::Archive)?;
        let archive_height =
            heads.iter().map(|it| it.certified.header.height).max().unwrap_or_default();
        let open = || {
            create_old_copy(&config.dirs, &config.key.public())?;
            let mut service = Self::open_from(config, Origin::Backup)?;
            service.writer.begin_catch_up()?;
            Ok::<_, ServiceError>(service)
        };
        let service = spawn_blocking(open).await??;
        let is_empty = service.ledger.tip.borrow().posted.height == Height(0);
        let pruning =
            Pruning { copies: copies.unwrap_or(NonZero::<usize>::MIN), retention_seconds };
        let Self { ledger, writer, commands, pruning, .. } =
            service.with_archives(archives.iter().cloned().collect(), pruning);
        let pruning = pruning.filter(|_| copies.is_some() || is_empty);
        let writer = spawn_blocking(move || writer.run(commands));
        let fed = tokio::select! {
            fed = ledger.feed_in_turns(archives, &heads) => fed,
            () = ledger.prune(pruning) => Ok(()),
        };
        _ = ledger.commands.send(Command::Stop).await;
        writer.await??;
        let tip = ledger.tip.borrow().clone();
        fed.map(|()| Restored { height: tip.posted.height, round: tip.round(), archive_height })
    }
}

impl Ledger {
    /// Each archive goes on where the one before has stopped. It fails only if one that has more is faulty.
    async fn feed_in_turns(
        &self,
        archives: &[Archive],
        heads: &[Head],
    ) -> Result<(), ServiceError> {
        loop {
            let (before, mut fed) = (self.tip.borrow().progress(), Ok(()));
            for (archive, head) in archives.iter().zip(heads) {
                fed = fed.and(self.feed(archive, head).await);
            }
            if self.tip.borrow().progress() == before {
                return fed;
            }
        }
    }

    async fn feed(&self, archive: &Archive, head: &Head) -> Result<(), ServiceError> {
        let tip = self.tip.borrow().clone();
        let (next, mut round) = (tip.posted.height.next(), tip.round());
        let chunks = Chunk::of(next).0..=Chunk::of(head.certified.header.height).0;
        let mut chunks = archive.verified_chunks(chunks.map(Chunk)).boxed();
        while let Some(batches) = chunks.try_next().await.map_err(ServiceError::Archive)? {
            let last = batches.last().expect("no chunk is empty").header().clone();
            let mut excerpt = Excerpt::default();
            while round < last.round() {
                match archive.round(round.next()).await {
                    Ok(next) => excerpt.rounds.push(next.inbox.round),
                    // Its writer has not got that far.
                    Err(error) if round >= head.round && matches!(error.fault, Fault::Missing) => {
                        break;
                    }
                    Err(error) => return Err(ServiceError::Archive(error)),
                }
                round = round.next();
            }
            let batches =
                batches.into_iter().take_while(|it| it.header().round() <= round).collect();
            self.take(excerpt, batches).await.map_err(ServiceError::Refused)?;
            if round < last.round() {
                break;
            }
        }
        Ok(())
    }

    async fn take(&self, excerpt: Excerpt, batches: Vec<Batch>) -> Result<(), Refusal> {
        self.ask(|to| Command::Restore(Offer { excerpt, drafted: None }, to)).await?;
        Ok(self.ask(|to| Command::Post(batches, to)).await?.map(drop)?)
    }
}
