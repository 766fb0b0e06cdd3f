//! Restoring from an archive (G29). It feeds the catch-up of an old copy (G22f), as members would.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use larkspur_api::Refusal;
use larkspur_archive::{Archive, Chunk, Fault, Head, PruningGate};
use larkspur_proof::{Batch, Height, Round};
use tokio::task::spawn_blocking;

use super::{Config, Ledger, Service, ServiceError, writer::Command};
use crate::{disk::create_old_copy, excerpt::Excerpt};

impl Service {
    /// Brings old or empty directories up to the archive's head, and prunes as it goes. Returns their
    /// last height and round. They stay marked as an old copy, so a ledger that is started on them signs
    /// nothing until a quorum of members has called. It may be interrupted, and called again.
    pub async fn restore(
        config: Config,
        archive: &Archive,
        retention_seconds: u64,
    ) -> Result<(Height, Round), ServiceError> {
        if config.committee.file().ledger.key() != Some(config.key.public()) {
            return Err(ServiceError::WrongKey);
        }
        let head = archive.head().await.map_err(ServiceError::Archive)?;
        let open = || {
            create_old_copy(&config.dirs, &config.key.public())?;
            let mut service = Self::open(config)?;
            service.writer.begin_catch_up()?;
            Ok::<_, ServiceError>(service)
        };
        let Self { ledger, writer, commands, .. } = spawn_blocking(open).await??;
        let (writer, gate) = (spawn_blocking(move || writer.run(commands)), ledger.gate());
        let fed = tokio::select! {
            fed = ledger.feed(archive, &head, &gate) => fed,
            () = ledger.release_unneeded(&gate, retention_seconds) => Ok(()),
        };
        _ = ledger.commands.send(Command::Stop).await;
        writer.await??;
        let tip = ledger.tip.borrow().clone();
        fed.map(|()| (tip.posted.height, tip.round()))
    }
}

impl Ledger {
    async fn feed(
        self: &Arc<Self>,
        archive: &Archive,
        head: &Head,
        gate: &PruningGate,
    ) -> Result<(), ServiceError> {
        // From its own oldest batch on, since it may prune only what the archive has too.
        let ([first, second], mut round) =
            (self.batches.stores.oldest(), self.tip.borrow().round());
        let chunks = Chunk::of(first.min(second)).0..=Chunk::of(head.certified.header.height).0;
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
            gate.confirm(&last);
        }
        Ok(())
    }

    async fn take(&self, excerpt: Excerpt, batches: Vec<Batch>) -> Result<(), Refusal> {
        self.ask(|to| Command::Restore(excerpt, to)).await?;
        Ok(self.ask(|to| Command::Post(batches, to)).await?.map(drop)?)
    }
}
