//! Settlement proofs and forced proofs.

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_logserver::{
    ledger::{HeaderPaths, Inclusion, Key},
    log::Log,
};
use larkspur_proof::{
    ForcedProof, Height, Inbox, Position, Preconfirmation, Round, RoundHeader, SettlementProof,
    TxId,
};
use larkspur_store::ProvedEntry;

use super::{Settled, later_round::LaterTree, unless_pruned};

impl Settled {
    /// The paths of those of the first `heights` that one round adds to the settled log. `None`
    /// if the first is not settled by its newest round. They lead to the newest round if the ledger has
    /// retired the key of their own.
    pub(super) async fn paths(&self, heights: &[Height]) -> Result<Option<HeaderPaths>, Refusal> {
        let newest = self.newest_round().filter(|it| it.header.settled_height >= heights[0]);
        let Some(newest) = newest else {
            return Ok(None);
        };
        let proving = self.rounds.settling(heights[0], newest.header.round).await?;
        let paths = Vec::from_iter(heights.iter().map_while(|&height| proving.path(height)));
        if paths.is_empty() {
            return Err(Code::Pruned.into());
        }
        let round = proving.round.inbox.round.clone();
        if round.signature.is_by_retired_key(self.shared.known().newest()) {
            let extend = async {
                let (mut tree, mut later) = (LaterTree::new(&self.rounds, &newest.header), vec![]);
                for (&height, path) in heights.iter().zip(&paths) {
                    later.push(tree.extend(height, path.clone(), &round.header).await?);
                }
                Ok(later)
            };
            // If a round in between is lost, the old proof is still of use offline (H5).
            if let Some(paths) = unless_pruned(extend.await)? {
                return Ok(Some(HeaderPaths { round: newest, paths }));
            }
        }
        Ok(Some(HeaderPaths { round, paths }))
    }

    /// `None` only for what is not final by its newest round.
    pub(super) async fn inclusion(
        &self,
        connection: &Connection,
        key: Key,
    ) -> Result<Option<Inclusion>, Refusal> {
        Ok(match (self.newest_round(), key) {
            (Some(newest), Key::Id(id)) => self.of_id(connection, id, &newest.header).await?,
            (Some(newest), Key::Position(at)) => self.at(connection, at, &newest.header).await?,
            (None, _) => None,
        })
    }

    async fn of_id(
        &self,
        connection: &Connection,
        id: TxId,
        newest: &RoundHeader,
    ) -> Result<Option<Inclusion>, Refusal> {
        let find = move |log: &Log| match log.index_of(&id)? {
            Some(index) if index < log.head().end_index => {
                Ok(Some((index, unless_pruned(log.entry(index))?)))
            }
            _ => Ok(None),
        };
        let indexed = self.shared.log.look_up(connection, find).await?;
        let is_indexed = indexed.is_some();
        if let Some((index, kept)) = indexed
            && let Some(found) = match kept {
                Some(found) => Some(found),
                None => self.pruned_with_index(connection, index, newest).await?,
            }
            // The index compares only a part of the id, and a client may have invented this one.
            && *found.transaction.id() == id
            && found.certified.header.height <= newest.settled_height
        {
            return self.settled(found).await.map(Some);
        }
        let forced = self.forced_ahead(&id, newest).await?;
        if forced.is_none()
            && !is_indexed
            && id.expiry_ms() < self.indexed_from_ms(connection).await?
        {
            let why = "The id may be in a batch from before this server's log.";
            return Err(Refusal::new(Code::Pruned, why));
        }
        Ok(forced)
    }

    /// Entry number `index`, which the log has pruned. `None` if `newest` does not settle
    /// it, as the log may be far ahead of the rounds.
    async fn pruned_with_index(
        &self,
        connection: &Connection,
        index: u64,
        newest: &RoundHeader,
    ) -> Result<Option<ProvedEntry>, Refusal> {
        if newest.settled_height == Height(0) {
            return Ok(None);
        }
        let height = self.first_archived(newest, index, |it| it.indexes).await?;
        let batch = self.batch(connection, height, newest).await?;
        if height == newest.settled_height && index >= batch.header().end_index() {
            return Ok(None);
        }
        Ok(Some(ProvedEntry::with_index(&batch, index).ok_or_else(|| self.misled())?))
    }

    /// The index has every id of the log that expires at this time or later. It answers only for the
    /// batches that are kept, as a rebuild leaves the others out (W12). Ask after looking an id up, as
    /// pruning may come in between.
    async fn indexed_from_ms(&self, connection: &Connection) -> Result<u64, Refusal> {
        let oldest = || self.shared.reader.heights().map_or(Height(0), |kept| *kept.start());
        loop {
            let (height, (read_at, from_ms)) = (oldest(), *self.indexed_from_ms.lock());
            if height <= read_at.max(Height(1)) {
                return Ok(from_ms);
            }
            match self.shared.log.read(connection, move |log| log.batch(height)).await {
                Err(_) if oldest() > height => {}
                batch => {
                    *self.indexed_from_ms.lock() = (height, self.shared.earlier_ids_end_ms(&batch?))
                }
            }
        }
    }

    /// Looks in the rounds ahead of the head in which its expiry allowed this id to be forced (G8).
    async fn forced_ahead(
        &self,
        id: &TxId,
        newest: &RoundHeader,
    ) -> Result<Option<Inclusion>, Refusal> {
        let known = self.shared.known();
        let lifetime_ms = known.all().iter().map(|it| it.parameters().max_lifetime_ms).max();
        let from_ms = id.expiry_ms().saturating_sub(lifetime_ms.unwrap_or_default().into());
        let ahead = (newest.settled_head.round.next(), newest.round);
        let first = self.rounds.first_where(ahead, |round| round.closed_ms >= from_ms).await?;
        // The search passes over a round that is missing. The one before must show that none matters.
        for number in (ahead.0.0.max(first.0.saturating_sub(1))..=newest.round.0).map(Round) {
            let header = self.rounds.header(number).await?;
            if header.forced > 0 {
                let inbox = &self.rounds.get(number).await?.round.inbox;
                if let Some((entry, _)) = inbox.entries.live().find(|(_, it)| it.id() == id) {
                    return Ok(in_inbox(inbox, entry));
                }
            }
            if header.closed_ms >= id.expiry_ms() {
                break;
            }
        }
        Ok(None)
    }

    async fn at(
        &self,
        connection: &Connection,
        position: Position,
        newest: &RoundHeader,
    ) -> Result<Option<Inclusion>, Refusal> {
        if position.round > newest.settled_head.round && position.round <= newest.round {
            let proving = self.rounds.get(position.round).await?;
            return Ok(in_inbox(&proving.round.inbox, position.offset));
        }
        if position >= newest.settled_head {
            return Ok(None);
        }
        let kept = self.shared.log.look_up(connection, move |log| log.entry_at(position)).await;
        if let Some(kept) = unless_pruned(kept)?.flatten() {
            return self.settled(kept).await.map(Some);
        }
        let height = self.height_from(connection, position, newest).await?;
        let batch = self.batch(connection, height, newest).await?;
        let first = batch.header().first;
        if position < first {
            return Ok(None);
        }
        if position >= batch.header().end() {
            return Err(self.misled());
        }
        let found =
            ProvedEntry::of(&batch, position.offset - first.offset).ok_or(Code::Internal)?;
        // Nobody is charged for it, and the round may have to wait for its turn.
        drop(batch);
        self.settled(found).await.map(Some)
    }

    async fn settled(&self, found: ProvedEntry) -> Result<Inclusion, Refusal> {
        let header = found.certified.header.clone();
        let Preconfirmation { id, entry, path, .. } =
            found.into_preconfirmation().ok_or(Code::Void)?;
        let HeaderPaths { round, mut paths } =
            self.paths(&[header.height]).await?.ok_or(Code::CatchingUp)?;
        let proof =
            SettlementProof { round, header, header_path: paths.remove(0), id, entry, path };
        Ok(Inclusion::Settled(proof.into()))
    }
}

pub(super) fn in_inbox(Inbox { round, entries }: &Inbox, entry: u32) -> Option<Inclusion> {
    let id = *entries.transactions().get(entry as usize)?.id();
    let path = entries.tree().path(entry as usize);
    Some(Inclusion::SettledAhead(ForcedProof { round: round.clone(), id, entry, path }.into()))
}
