//! A batch's header: the only thing that members sign for the outside world.

use bytes::Bytes;

use crate::{
    Committee, Digest, Domain, Error, Height, NetworkId, Position, Rank, Round, Transaction, TxId,
    View,
    codec::{self, Codec},
    merkle::{self, Path},
};

const VERSION: u8 = 2;
const DOMAIN: Domain = Domain::new("larkspur/header/v2");

/// Fixes a batch's entries, their positions, and everything before them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The network.
    pub network: NetworkId,
    /// The committee's epoch.
    pub epoch: u64,
    /// The view in which the batch's block was proposed. It never falls with height.
    pub view: View,
    /// The batch's number, from 1.
    pub height: Height,
    /// Unix milliseconds, rising with height. Expiry is judged by it.
    pub log_time_ms: u64,
    /// The position of the first entry, or where it would be if the batch is empty.
    pub first: Position,
    /// How many entries the batch has.
    pub count: u32,
    /// How many of them, at the front, the ledger forced. Only a segment's first batch has any.
    pub forced: u32,
    /// How many entries all earlier batches have.
    pub first_index: u64,
    /// The digest of the header before.
    pub parent: Digest,
    /// The Merkle root of the entries.
    pub entries_root: Digest,
    /// A hash of the entries' signatures, which their ids leave out.
    pub signatures: Digest,
    /// The Merkle root of all earlier headers.
    pub history_root: Digest,
    /// The digest of the ledger's round that opened this segment; zero for round 0.
    pub inbox: Digest,
    /// The hash of the batch's checkpoint: the TC that opened the view, if its block contains one,
    /// and then the state from which a member can resume here.
    pub checkpoint: Digest,
    /// The digest of the header that closed the epoch before; zero in a network's first epoch.
    pub opened_by: Digest,
    /// In an epoch's last header, the fingerprint of the next committee; otherwise zero.
    pub next: Digest,
}

impl Header {
    /// The length of its encoding.
    pub const BYTES: usize = 325;

    /// No batch has more slots: that many empty transactions fill the 16 MiB of its encoding.
    pub const MAX_SLOTS: u32 = (16 << 20) / Transaction::OVERHEAD_BYTES as u32;

    /// A header's signers answer for at most this many before it. No voucher is further from its
    /// header, and no opening from its rival, so a log need not go back to the genesis (R18).
    pub const MAX_LOOKBACK: u64 = 256;

    /// What stands before the first batch. Nobody signs it, and its digest counts as zero.
    pub fn genesis(committee: &Committee) -> Self {
        Self {
            network: committee.network(),
            epoch: committee.epoch(),
            view: View(0),
            height: Height(0),
            log_time_ms: 0,
            first: Position::default(),
            count: 0,
            forced: 0,
            first_index: 0,
            parent: Digest::ZERO,
            entries_root: Digest::ZERO,
            signatures: Digest::ZERO,
            history_root: Digest::ZERO,
            inbox: Digest::ZERO,
            checkpoint: Digest::ZERO,
            opened_by: Digest::ZERO,
            next: Digest::ZERO,
        }
    }

    /// What names the header. Members sign a [message](crate::CertificateKind::message) made of it.
    pub fn digest(&self) -> Digest {
        if self.height == Height(0) { Digest::ZERO } else { DOMAIN.hash(&self.to_bytes()) }
    }

    /// Its view and height.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }

    /// The segment that the batch is in.
    pub fn round(&self) -> Round {
        self.first.round
    }

    /// The position after the last entry.
    pub fn end(&self) -> Position {
        self.first.plus(self.count)
    }

    /// How many entries this batch and all earlier ones have.
    pub fn end_index(&self) -> u64 {
        self.first_index.saturating_add(self.count.into())
    }

    /// Whether it is its epoch's last header.
    pub fn closes_epoch(&self) -> bool {
        self.next != Digest::ZERO
    }

    /// The `epoch` and `opened_by` of the header after this one (N4). `None` if there can be none.
    pub fn epoch_of_child(&self) -> Option<(u64, Digest)> {
        match self.closes_epoch() {
            true => Some((self.epoch.checked_add(1)?, self.digest())),
            false => Some((self.epoch, self.opened_by)),
        }
    }

    /// Checks all that can be checked without signatures or other headers.
    pub fn check(&self, committee: &Committee) -> Result<(), Error> {
        committee.check_network(self.network)?;
        if self.epoch != committee.epoch() {
            return Err(Error::WrongEpoch { found: self.epoch, expected: committee.epoch() });
        }
        self.check_numbers(committee)
    }

    /// The same for a header that the ledger has settled, which may be of an earlier epoch than
    /// `committee`: the ledger vouches for all of its history, and no limit falls.
    pub fn check_settled(&self, committee: &Committee) -> Result<(), Error> {
        if self.epoch >= committee.epoch() {
            return self.check(committee);
        }
        committee.check_network(self.network)?;
        self.check_numbers(committee)
    }

    fn check_numbers(&self, committee: &Committee) -> Result<(), Error> {
        if self.height == Height(0) {
            return Err(Error::Malformed("no batch has height 0"));
        }
        if self.end().offset > committee.parameters().max_segment_length {
            return Err(Error::Malformed("the batch runs past the end of its segment"));
        }
        if self.forced > self.count || (self.forced > 0 && self.first.offset > 0) {
            return Err(Error::Malformed("forced entries must open their segment"));
        }
        // A committee file does not say how its epoch was opened.
        let genesis =
            Self { epoch: self.epoch, opened_by: self.opened_by, ..Self::genesis(committee) };
        if self.count > Self::MAX_SLOTS || !genesis.may_lead_to(self) {
            return Err(Error::Malformed("no log has a header with these numbers"));
        }
        Ok(())
    }

    /// Whether this header comes straight after `previous`, with no gap and no overlap.
    #[must_use]
    pub fn follows(&self, previous: &Self) -> bool {
        let same_segment =
            self.first == previous.end() && self.inbox == previous.inbox && self.forced == 0;
        let next_segment = self.first == Position { round: previous.round().next(), offset: 0 };
        self.height == previous.height.next()
            && self.parent == previous.digest()
            && Some((self.epoch, self.opened_by)) == previous.epoch_of_child()
            && self.view >= previous.view
            && self.log_time_ms > previous.log_time_ms
            && self.first_index == previous.end_index()
            && (same_segment || next_segment)
    }

    /// False only if no run of valid headers, each following the last, leads to `later`. Every
    /// condition holds for one step of [`Self::follows`] and survives the next, and so for any number.
    #[must_use]
    pub fn may_lead_to(&self, later: &Self) -> bool {
        let gaps = || {
            Some((
                later.height.0.checked_sub(self.height.0).filter(|&steps| steps > 0)?,
                later.log_time_ms.checked_sub(self.log_time_ms)?,
                later.round().0.checked_sub(self.round().0)?,
                later.first_index.checked_sub(self.end_index())?,
            ))
        };
        let Some((steps, time_ms, rounds, slots)) = gaps() else { return false };
        if steps == 1 {
            return later.follows(self);
        }
        let most_slots = |batches: u64| batches.saturating_mul(Self::MAX_SLOTS.into());
        if !self.may_reach_epoch_of(later, steps)
            || later.view < self.view
            || time_ms < steps
            || rounds > steps
            || slots > most_slots(steps - 1)
        {
            return false;
        }
        let offset = u64::from(later.first.offset);
        if rounds > 0 {
            return offset <= slots.min(most_slots(steps - rounds));
        }
        later.inbox == self.inbox
            && later.forced == 0
            && offset.checked_sub(self.end().offset.into()) == Some(slots)
    }

    /// The child's epoch is fixed, and each later step goes on by at most one epoch (N4).
    fn may_reach_epoch_of(&self, later: &Self, steps: u64) -> bool {
        let Some((epoch, opened_by)) = self.epoch_of_child() else { return false };
        match later.epoch.checked_sub(epoch) {
            Some(0) => later.opened_by == opened_by,
            Some(closings) => closings < steps,
            None => false,
        }
    }

    /// Checks that `path` puts transaction `id` in slot `entry` of this batch, and not as a void.
    pub fn check_entry(&self, id: &TxId, entry: u32, path: &Path) -> Result<(), Error> {
        let leaf = merkle::entry_leaf(id);
        if !path.proves(leaf, entry.into(), self.count.into(), &self.entries_root) {
            return Err(Error::Mismatch("the transaction's place in its batch"));
        }
        Ok(())
    }

    /// Whether `path` puts this header in the tree of the first `len` headers under `root`.
    #[must_use]
    pub fn is_in_history(&self, path: &Path, len: u64, root: &Digest) -> bool {
        let leaf = merkle::header_leaf(&self.digest());
        self.height.0.checked_sub(1).is_some_and(|index| path.proves(leaf, index, len, root))
    }
}

impl Codec for Header {
    fn write(&self, out: &mut Vec<u8>) {
        VERSION.write(out);
        self.network.write(out);
        self.epoch.write(out);
        self.view.write(out);
        self.height.write(out);
        self.log_time_ms.write(out);
        self.first.write(out);
        self.count.write(out);
        self.forced.write(out);
        self.first_index.write(out);
        self.parent.write(out);
        self.entries_root.write(out);
        self.signatures.write(out);
        self.history_root.write(out);
        self.inbox.write(out);
        self.checkpoint.write(out);
        self.opened_by.write(out);
        self.next.write(out);
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        codec::expect_version(input, "the header", VERSION)?;
        Ok(Self {
            network: Codec::read(input)?,
            epoch: Codec::read(input)?,
            view: Codec::read(input)?,
            height: Codec::read(input)?,
            log_time_ms: Codec::read(input)?,
            first: Codec::read(input)?,
            count: Codec::read(input)?,
            forced: Codec::read(input)?,
            first_index: Codec::read(input)?,
            parent: Codec::read(input)?,
            entries_root: Codec::read(input)?,
            signatures: Codec::read(input)?,
            history_root: Codec::read(input)?,
            inbox: Codec::read(input)?,
            checkpoint: Codec::read(input)?,
            opened_by: Codec::read(input)?,
            next: Codec::read(input)?,
        })
    }
}
