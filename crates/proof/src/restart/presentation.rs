//! Presenting pre-confirmations (Z3): a holder forces them as payloads, so no operator can censor them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    Error, Inbox, Preconfirmation, PublicKey, Round,
    codec::{self, Codec, file_of_fields},
};

/// Pre-confirmations with one certificate. It is encoded as the first one's file, and then only the
/// fields after the certificate for each of the others. Nothing in it is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Presentation(pub Vec<Preconfirmation>);

/// The payload of one forced transaction. A presentation's pieces all have the same sender.
struct Piece {
    offset: u32,
    total: u32,
    bytes: Bytes,
}

file_of_fields!(Piece, b"LKRH", 1, "a piece of a presentation", { offset, total, bytes });

impl Presentation {
    /// No presentation is longer.
    pub const MAX_BYTES: usize = 1 << 20;
    /// Its last piece is at most this many rounds after its first. That bounds a reader's memory.
    pub const MAX_ROUNDS: u64 = 64;
    /// What each payload has beside its piece of the presentation.
    pub const OVERHEAD_BYTES: usize = 17;

    /// For each presentation that these take, the payloads to force in order, with a key of its own.
    /// It panics unless `max_payload_bytes` is over [`Self::OVERHEAD_BYTES`].
    pub fn payloads(held: &[Preconfirmation], max_payload_bytes: usize) -> Vec<Vec<Vec<u8>>> {
        let room = max_payload_bytes - Self::OVERHEAD_BYTES;
        let mut held = Vec::from_iter(held);
        held.sort_by_cached_key(|it| (it.header().digest(), it.entry));
        let mut encodings = Vec::<Vec<u8>>::new();
        for alike in held.chunk_by(|a, b| a.header() == b.header()) {
            // A large certificate is worth sharing even if that takes more pieces.
            let limit = room.max(2 * alike[0].certified.to_bytes().len());
            encodings.push(alike[0].to_bytes());
            for one in &alike[1..] {
                let (last, entry) = (encodings.len() - 1, entry_bytes(one));
                match encodings[last].len() + entry.len() <= limit {
                    true => encodings[last].extend(entry),
                    false => encodings.push(one.to_bytes()),
                }
            }
        }
        let pieces = |encoding: Vec<u8>| {
            let (total, encoding) = (codec::length(encoding.len()), Bytes::from(encoding));
            let piece = |(number, bytes)| {
                let (offset, bytes) = (codec::length(number * room), encoding.slice_ref(bytes));
                Piece { offset, total, bytes }.to_bytes()
            };
            encoding.chunks(room).enumerate().map(piece).collect()
        };
        encodings.into_iter().map(pieces).collect()
    }

    fn decode(mut input: Bytes) -> Result<Self, Error> {
        let mut all = vec![Preconfirmation::read(&mut input)?];
        while !input.is_empty() {
            all.push(Preconfirmation {
                certified: all[0].certified.clone(),
                id: Codec::read(&mut input)?,
                entry: Codec::read(&mut input)?,
                path: Codec::read(&mut input)?,
                transaction: Codec::read(&mut input)?,
            });
        }
        Ok(Self(all))
    }
}

fn entry_bytes(held: &Preconfirmation) -> Vec<u8> {
    let Preconfirmation { id, entry, path, transaction, .. } = held;
    [id.to_bytes(), entry.to_bytes(), path.to_bytes(), transaction.to_bytes()].concat()
}

/// Puts presentations together from the ledger's rounds. Anyone can force anything, so it ignores
/// what does not fit.
#[derive(Default)]
pub struct Presentations {
    /// For each sender, the round of its first piece, and its pieces so far.
    unfinished: BTreeMap<PublicKey, (Round, Vec<u8>)>,
}

impl Presentations {
    /// Takes the next round, and returns the presentations that it completes, in the ledger's order.
    pub fn read(&mut self, inbox: &Inbox) -> Vec<Presentation> {
        let (round, mut finished) = (inbox.round.header.round, Vec::new());
        self.unfinished.retain(|_, (first, _)| round <= first.plus(Presentation::MAX_ROUNDS));
        for transaction in inbox.entries.slots() {
            let payload = transaction.bytes().slice_ref(transaction.payload());
            let Ok(Piece { offset, total, bytes }) = Piece::from_bytes(payload) else { continue };
            let (sender, total) = (transaction.sender(), total as usize);
            let (_, so_far) = self.unfinished.entry(sender).or_insert((round, Vec::new()));
            // A piece that was forced twice has another offset by its second time.
            if offset as usize != so_far.len() || total > Presentation::MAX_BYTES {
                continue;
            }
            so_far.extend_from_slice(&bytes);
            if so_far.len() >= total {
                let whole = std::mem::take(so_far);
                self.unfinished.remove(&sender);
                let is_exact = whole.len() == total;
                finished.extend(Presentation::decode(whole.into()).ok().filter(|_| is_exact));
            }
        }
        finished
    }
}
