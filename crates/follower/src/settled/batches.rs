//! Settled batches, from the log or else from an archive. An archive may hold the losing side of a
//! fork, so what it gives must have the digest that a round lists.

use std::sync::Arc;

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_archive::Archive;
use larkspur_proof::{Batch, CertifiedHeader, Digest, Header, Height, Position, RoundHeader};

use super::{Settled, first_where, unless_pruned};

impl Settled {
    /// The batch at a height that `newest` settles.
    pub(super) async fn batch(
        &self,
        connection: &Connection,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Batch, Refusal> {
        match unless_pruned(self.shared.log.read(connection, move |log| log.batch(height)).await)? {
            Some(batch) => Ok(batch),
            None => self.archived_batch(height, newest).await,
        }
    }

    pub(super) async fn archived_batch(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Batch, Refusal> {
        self.archives.batch(height, self.settled_digest(height, newest).await?).await
    }

    pub(super) async fn archived_header(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        self.archives.header(height, self.settled_digest(height, newest).await?).await
    }

    async fn settled_digest(
        &self,
        height: Height,
        newest: &RoundHeader,
    ) -> Result<Digest, Refusal> {
        let settling = self.rounds.settling(height, newest.round).await?;
        Ok(settling.round.digest_at(height).ok_or(Code::Pruned)?)
    }

    /// The first batch that ends after `position`, which is behind the settled head of `newest`.
    pub(super) async fn height_from(
        &self,
        connection: &Connection,
        position: Position,
        newest: &RoundHeader,
    ) -> Result<Height, Refusal> {
        let own = self.shared.log.read(connection, move |log| log.height_from(position)).await;
        match unless_pruned(own)?.flatten() {
            Some(height) => Ok(height),
            None => self.first_archived(newest, |header| header.end() > position).await,
        }
    }

    /// The first height below the log's oldest whose header `reaches` what is sought, or else that oldest.
    pub(super) async fn first_archived(
        &self,
        newest: &RoundHeader,
        reaches: impl Fn(&Header) -> bool + Copy,
    ) -> Result<Height, Refusal> {
        let claims = |height| async move {
            let read = |archive: Archive| async move { archive.header(Height(height)).await };
            Ok(reaches(&self.archives.read(read).await?.header))
        };
        let last = self.shared.log.oldest_height().min(newest.settled_height);
        let found = first_where((1, last.0), claims).await?;
        // The search believed the archive, and a feed must skip nothing.
        if found > 1 && reaches(&self.archived_header(Height(found - 1), newest).await?.header) {
            return Err(Code::Internal.into());
        }
        Ok(Height(found))
    }
}
