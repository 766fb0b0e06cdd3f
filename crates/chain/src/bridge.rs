//! The batches of a restart: a *bridge* that gives every presented transaction its certified position
//! (Z8), and then the closing batch (Z4). Every signer builds the same ones from final rounds alone.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use larkspur_proof::{
    Batch, Committee, Digest, Domain, Entries, Header, Inbox, Position, Round, SecretKey,
    Transaction, TransactionDraft, TxId, Via, codec,
};

use crate::{
    Ballot, BareEntries, BlockId, ChainState, Checkpoint, Closing, Exclusion, IdKey, Load,
    UncertifiedBatch, checkpoint::NextFile, derive::End,
};

const FILLER_DOMAIN: Domain = Domain::new("larkspur/filler/v1");
/// As many as a block can give slots to, so a bridge needs no more batches than the log that it replaces.
const MAX_FILLERS: u32 = Load::BLOCK_LIMIT.transactions as u32;

/// What a bridge does for one certified position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The transaction has that position in the bridge.
    Kept,
    /// The position is before the end of the base, so the settled log has decided it.
    Decided,
    /// It conflicts with the settled log, a final round, or what was kept before.
    Conflicts,
    /// The slot is not a forced one, and its transaction was not given.
    LacksTransaction,
}

/// A batch that is to have the positions and the log time of a certified header.
struct Anchor {
    header: Header,
    /// Those of its own transactions that are known, by their slots.
    transactions: BTreeMap<u32, Transaction>,
}

/// The place of one batch in the log.
#[derive(Clone, Copy)]
struct Span {
    first: Position,
    count: u32,
    log_time_ms: u64,
}

impl Span {
    fn of(header: &Header) -> Self {
        Self { first: header.first, count: header.count, log_time_ms: header.log_time_ms }
    }

    fn end(&self) -> Position {
        self.first.plus(self.count)
    }
}

/// A bridge while positions are added to it.
pub struct Bridge<'a> {
    committee: &'a Committee,
    base: End,
    state: ChainState,
    rounds: BTreeMap<Round, Inbox>,
    /// The ids that have a position up to the base.
    settled: HashSet<IdKey>,
    /// The first slot that a round gives to each id.
    forced: HashMap<IdKey, Position>,
    kept: HashMap<IdKey, Position>,
    /// By log time.
    anchors: BTreeMap<u64, Anchor>,
}

impl<'a> Bridge<'a> {
    /// An empty bridge after `base`, which is `None` if nothing has settled. It fails if `committee`
    /// does not carry on from there.
    ///
    /// `rounds` are the final rounds after the base's, as far as any position that will be offered.
    /// `settled` are those of their ids, and of the offered ones, that have a position up to the base.
    pub fn new(
        committee: &'a Committee,
        base: Option<&Batch>,
        rounds: Vec<Inbox>,
        settled: &[TxId],
    ) -> Option<Self> {
        let (base, state) = match base {
            Some(base) => {
                let checkpoint = Checkpoint::of(committee, base.header(), &base.checkpoint)?;
                let end =
                    End::of(base.header().clone(), &checkpoint, base.entries.last_expiry_ms());
                (end, Arc::unwrap_or_clone(checkpoint.state))
            }
            None => (End::genesis(committee), ChainState::genesis(committee)),
        };
        base.chain.last().epoch_of_child().filter(|(epoch, _)| *epoch == committee.epoch())?;
        let mut forced = HashMap::new();
        for inbox in &rounds {
            for (offset, transaction) in (0..).zip(inbox.entries.slots()) {
                let slot = Position { round: inbox.round.header.round, offset };
                forced.entry(IdKey::of(transaction.id())).or_insert(slot);
            }
        }
        let rounds = rounds.into_iter().map(|it| (it.round.header.round, it)).collect();
        let (settled, (kept, anchors)) = (settled.iter().map(IdKey::of).collect(), <_>::default());
        Some(Self { committee, base, state, rounds, settled, forced, kept, anchors })
    }

    /// No id that expires later has a position up to `base`, so none need be looked up for [`Self::new`].
    pub fn latest_expiry_ms(committee: &Committee, base: Option<&Batch>) -> u64 {
        let lifetime_ms = committee.parameters().max_lifetime_ms.into();
        base.map_or(0, |base| base.header().log_time_ms.saturating_add(lifetime_ms))
    }

    /// The key that signs fillers. Its seed is public, so its transactions mean nothing.
    pub fn filler_key() -> SecretKey {
        SecretKey::from_seed(&FILLER_DOMAIN.hash(&[]).0)
    }

    /// Keeps slot `entry` of a header for `id`, which the caller has verified to be certified there.
    /// Of two that conflict, the first is kept.
    pub fn keep(
        &mut self,
        header: &Header,
        (entry, id): (u32, &TxId),
        transaction: Option<&Transaction>,
    ) -> Outcome {
        let (key, position) = (IdKey::of(id), header.first.plus(entry));
        if position < self.base.chain.last().end() {
            return Outcome::Decided;
        }
        if let Some(&kept) = self.kept.get(&key) {
            return if kept == position { Outcome::Kept } else { Outcome::Conflicts };
        }
        let (is_forced, slot) = (entry < header.forced, self.forced.get(&key));
        let may_have_it = match transaction {
            _ if is_forced => slot == Some(&position),
            None => return Outcome::LacksTransaction,
            Some(own) => {
                slot.is_none_or(|slot| *slot > position)
                    && Exclusion::of(self.committee, own, header.log_time_ms, position).is_none()
            }
        };
        if !may_have_it || self.settled.contains(&key) || !self.has_room_for(header) {
            return Outcome::Conflicts;
        }
        let new = || Anchor { header: header.clone(), transactions: BTreeMap::new() };
        let anchor = self.anchors.entry(header.log_time_ms).or_insert_with(new);
        anchor
            .transactions
            .extend(transaction.filter(|_| !is_forced).map(|it| (entry, it.clone())));
        self.kept.insert(key, position);
        Outcome::Kept
    }

    /// The kept transactions that were signed to follow one which has no earlier position (S6). For this,
    /// the `settled` ids of [`Self::new`] must cover the predecessors too.
    pub fn without_predecessors(&self) -> Vec<(Position, TxId)> {
        let all = self.anchors.values().flat_map(|Anchor { header, transactions }| {
            transactions.iter().map(|(&entry, it)| (header.first.plus(entry), it))
        });
        all.filter(|(slot, it)| it.after().is_some_and(|id| !self.has_position_before(&id, *slot)))
            .map(|(slot, it)| (slot, *it.id()))
            .collect()
    }

    /// Whether a batch with the positions and the log time of `header` fits between the anchors.
    fn has_room_for(&self, header: &Header) -> bool {
        let time_ms = header.log_time_ms;
        if let Some(anchor) = self.anchors.get(&time_ms) {
            return anchor.header == *header;
        }
        let before = self.anchors.range(..time_ms).next_back().map(|(_, it)| &it.header);
        let after = self.anchors.range(time_ms..).next().map(|(_, it)| &it.header);
        self.spans_between(before.unwrap_or(self.base.chain.last()), header).is_some()
            && after.is_none_or(|after| self.spans_between(header, after).is_some())
    }

    /// The fewest and earliest batches that lead from the end of `from` to the start of `to`, unless
    /// none can. They absorb the rounds between (G4). A segment that they leave gets no fillers.
    fn spans_between(&self, from: &Header, to: &Header) -> Option<Vec<Span>> {
        let (mut last, mut spans) = (Span::of(from), Vec::new());
        loop {
            let (end, earliest_ms) = (last.end(), last.log_time_ms.checked_add(1)?);
            let (first, forced, log_time_ms) = if end.round < to.round() {
                let round = &self.rounds.get(&end.round.next())?.round.header;
                if round.round == to.round() && round.digest() != to.inbox {
                    return None;
                }
                let first = Position { round: round.round, offset: 0 };
                (first, round.forced, earliest_ms.max(round.closed_ms))
            } else {
                (end, 0, earliest_ms)
            };
            if first > to.first || log_time_ms > to.log_time_ms {
                return None;
            }
            if first == to.first {
                return (forced == to.forced).then_some(spans);
            }
            let unknown = match first.round == to.round() {
                true => (to.first.offset - first.offset).checked_sub(forced)?,
                false => 0,
            };
            last = Span { first, count: forced + unknown.min(MAX_FILLERS), log_time_ms };
            spans.push(last);
        }
    }

    /// The bridge, and then the batch that closes the epoch in favour of `next`, whose file is `file`.
    ///
    /// `unforeseen` is the digest of the window's last round. Nobody knew it while the committee worked,
    /// so nobody can have given a filler an earlier position, for which the ledger would refuse it (G5).
    pub fn finish(
        &self,
        (next, file): (&Committee, Bytes),
        unforeseen: &Digest,
    ) -> Vec<UncertifiedBatch> {
        let mut builder = Builder {
            bridge: self,
            end: self.base.clone(),
            state: self.state.clone(),
            filler_key: Self::filler_key(),
            first_salt: u64::from_be_bytes(unforeseen.0.as_chunks().0[0]),
            batches: Vec::new(),
        };
        let (mut last, unknown) = (self.base.chain.last(), BTreeMap::new());
        for Anchor { header, transactions } in self.anchors.values() {
            let spans = self.spans_between(last, header).expect("each anchor had room");
            spans.into_iter().for_each(|span| builder.append(span, &unknown, None));
            builder.append(Span::of(header), transactions, None);
            last = header;
        }
        let log_time_ms = last.log_time_ms.saturating_add(1);
        builder.state.closing = Closing(next.fingerprint());
        builder.append(Span { first: last.end(), count: 0, log_time_ms }, &unknown, Some(file));
        builder.batches
    }

    /// Whether a transaction has a position before `slot`. A forced slot of its own is then void (G5).
    fn has_position_before(&self, id: &TxId, slot: Position) -> bool {
        let key = IdKey::of(id);
        let is_earlier = |of: &HashMap<_, Position>| of.get(&key).is_some_and(|it| *it < slot);
        self.settled.contains(&key) || is_earlier(&self.kept) || is_earlier(&self.forced)
    }
}

struct Builder<'a> {
    bridge: &'a Bridge<'a>,
    end: End,
    state: ChainState,
    filler_key: SecretKey,
    first_salt: u64,
    batches: Vec<UncertifiedBatch>,
}

impl Builder<'_> {
    /// `known` are transactions by their slots. Each other slot is forced, or gets a filler.
    fn append(&mut self, span: Span, known: &BTreeMap<u32, Transaction>, next_file: Option<Bytes>) {
        let (last, state) = (self.end.chain.last(), &mut self.state);
        // The base's view, so that evidence against what is dropped needs no opening (A1).
        let block = BlockId { height: last.height.next(), digest: Digest::ZERO };
        state.ballot = Ballot { view: last.view, block, views_ended: 0 };
        state.log_time_ms = span.log_time_ms;
        let mut transactions = Vec::new();
        if span.first.round > last.round() {
            let Inbox { round, entries } = &self.bridge.rounds[&span.first.round];
            let round = &round.header;
            (state.round, state.inbox) = (round.round, round.digest());
            (state.closed_ms, state.settled_height) = (round.closed_ms, round.settled_height);
            transactions.extend(entries.slots().cloned());
        }
        let forced = codec::length(transactions.len());
        let is_void = |&entry: &u32| {
            self.bridge
                .has_position_before(transactions[entry as usize].id(), span.first.plus(entry))
        };
        let voids = (0..forced).filter(is_void).collect();
        let filler =
            |entry: u32| self.filler(span.log_time_ms, last.end_index() + u64::from(entry));
        let own = |entry| known.get(&entry).cloned().unwrap_or_else(|| filler(entry));
        transactions.extend((forced..span.count).map(own));

        let entries = Entries::new(transactions, voids);
        let checkpoint = Checkpoint {
            tc: None,
            state: Arc::new(self.state.clone()),
            recovery_nonces: Vec::new(),
            history: self.end.chain.history().clone(),
            earlier_expiry_ms: self.end.latest_expiry_ms,
            next_file: NextFile(next_file),
        };
        let bare = (BareEntries::of(&entries), entries.signatures(forced));
        let UncertifiedBatch { header, checkpoint: bytes, .. } =
            self.end.next_batch(self.bridge.committee, span.first, forced, bare, &checkpoint);
        self.end = End::of(header.clone(), &checkpoint, entries.last_expiry_ms());
        self.batches.push(UncertifiedBatch { header, checkpoint: bytes, entries: entries.into() });
    }

    /// The empty transaction for the slot with this running index. Nobody can force it.
    fn filler(&self, expiry_ms: u64, index: u64) -> Transaction {
        let (network, salt) =
            (self.bridge.committee.network(), self.first_salt.wrapping_add(index));
        TransactionDraft { network, via: Via::Committee, expiry_ms, salt, payload: &[] }
            .sign(&self.filler_key)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_proof::fixtures::Fixture;

    use super::*;

    /// How many transactions lack their predecessors, once these slots of a stream of two are kept.
    fn without_predecessors(kept: &[u32]) -> usize {
        let fixture = Fixture::new(4);
        let first = fixture.transaction(0, 9_000);
        let (network, via) = (fixture.committee.network(), Via::After(*first.id()));
        let draft = TransactionDraft { network, via, expiry_ms: 9_000, salt: 0, payload: b"" };
        let batch = fixture.log().append(1_000, vec![first, draft.sign(&fixture.sender)]);
        let mut bridge = Bridge::new(&fixture.committee, None, Vec::new(), &[]).unwrap();
        for &entry in kept {
            let own = batch.entries.slot(entry).unwrap();
            assert_eq!(bridge.keep(batch.header(), (entry, own.id()), Some(own)), Outcome::Kept);
        }
        bridge.without_predecessors().len()
    }

    #[test]
    fn a_stream_keeps_its_order_however_it_is_presented() {
        assert_eq!([&[0][..], &[0, 1], &[1, 0]].map(without_predecessors), [0; 3]);
    }

    #[test]
    #[should_panic(expected = "it is kept without its predecessor")]
    fn known_issue_a_restart_keeps_a_transaction_whose_predecessor_is_nowhere() {
        assert_eq!(without_predecessors(&[1]), 0, "it is kept without its predecessor");
    }
}
