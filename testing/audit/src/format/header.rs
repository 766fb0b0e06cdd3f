//! Section 6: headers and certificates.

use anyhow::{Result, ensure};

use super::{Committee, Digest, Id, Input, Position, Seal, hash, merkle};

const MAX_SLOTS: u128 = 133_152;

/// The default is the header that stands before height 1.
#[derive(Clone, Debug, Default)]
pub struct Header {
    pub(super) network: [u8; 8],
    pub epoch: u64,
    pub view: u64,
    pub height: u64,
    pub log_time_ms: u64,
    pub first: Position,
    pub count: u32,
    pub forced: u32,
    first_index: u64,
    parent: Digest,
    pub(super) entries_root: Digest,
    pub(super) signatures: Digest,
    pub history_root: Digest,
    pub inbox: Digest,
    pub(super) checkpoint: Digest,
    opened_by: Digest,
    pub(super) next: Digest,
    pub digest: Digest,
}

impl Header {
    pub fn read(input: &mut Input) -> Result<Self> {
        let before = input.0;
        input.expect(&[2])?;
        Ok(Self {
            network: input.array()?,
            epoch: input.u64()?,
            view: input.u64()?,
            height: input.u64()?,
            log_time_ms: input.u64()?,
            first: input.position()?,
            count: input.u32()?,
            forced: input.u32()?,
            first_index: input.u64()?,
            parent: input.array()?,
            entries_root: input.array()?,
            signatures: input.array()?,
            history_root: input.array()?,
            inbox: input.array()?,
            checkpoint: input.array()?,
            opened_by: input.array()?,
            next: input.array()?,
            digest: hash("larkspur/header/v2", input.since(before)),
        })
    }

    pub(super) fn check(&self, committee: &Committee) -> Result<()> {
        ensure!(self.epoch == committee.of_epoch(self.epoch).epoch, "wrong epoch");
        self.check_settled(committee)
    }

    /// The ledger's word also covers the epochs before the pinned one.
    pub(super) fn check_settled(&self, committee: &Committee) -> Result<()> {
        let committee = committee.of_epoch(self.epoch);
        ensure!(self.network == committee.network, "wrong network");
        ensure!(self.epoch <= committee.epoch, "wrong epoch");
        ensure!(self.height > 0, "height 0");
        ensure!(self.end().offset <= committee.parameters.max_segment_length, "past the segment");
        ensure!(self.forced <= self.count, "more forced than slots");
        ensure!(self.forced == 0 || self.first.offset == 0, "forced within a segment");
        ensure!(u128::from(self.count) <= MAX_SLOTS, "too many slots");
        ensure!(Self::default().may_lead_to(self), "no log reaches it");
        Ok(())
    }

    /// H10.
    pub(super) fn check_checkpoint_size(&self, checkpoint: &[u8]) -> Result<()> {
        let has_long_file =
            checkpoint.last_chunk().is_some_and(|it| u32::from_be_bytes(*it) > 96_000);
        let most_kib = match (self.closes(), has_long_file) {
            (false, _) => 32,
            (true, false) => 128,
            (true, true) => 320,
        };
        ensure!(checkpoint.len() <= most_kib << 10, "a checkpoint of over {most_kib} KiB");
        Ok(())
    }

    pub(super) fn closes(&self) -> bool {
        self.next != Digest::default()
    }

    /// Whether `later`, which is `steps` higher, can have its `epoch` and `opened_by`. A committee
    /// file says nothing of how its epoch was opened, so any will do after the default.
    fn has_room_for_epoch_of(&self, later: &Self, steps: u128) -> bool {
        let epoch = u128::from(self.epoch) + u128::from(self.closes());
        let opened_by = if self.closes() { self.digest } else { self.opened_by };
        self.height == 0
            || match u128::from(later.epoch).checked_sub(epoch) {
                Some(0) => later.opened_by == opened_by,
                closings => closings.is_some_and(|closings| closings < steps),
            }
    }

    pub fn may_lead_to(&self, later: &Self) -> bool {
        let gap = |earlier: u64, later: u64| later.checked_sub(earlier).map(u128::from);
        let (Some(steps @ 2..), Some(ms), Some(rounds), Some(slots)) = (
            gap(self.height, later.height),
            gap(self.log_time_ms, later.log_time_ms),
            gap(self.first.round, later.first.round),
            gap(self.first_index.saturating_add(self.count.into()), later.first_index),
        ) else {
            return later.follows(self);
        };
        let offset = u128::from(later.first.offset);
        later.view >= self.view
            && self.has_room_for_epoch_of(later, steps)
            && ms >= steps
            && rounds <= steps
            && slots <= (steps - 1) * MAX_SLOTS
            && if rounds == 0 {
                (later.inbox, later.forced) == (self.inbox, 0)
                    && offset == u128::from(self.end().offset) + slots
            } else {
                offset <= slots && offset <= (steps - rounds) * MAX_SLOTS
            }
    }

    pub fn end(&self) -> Position {
        self.first.plus(self.count)
    }

    pub fn follows(&self, before: &Self) -> bool {
        let goes_on = self.first == before.end() && self.inbox == before.inbox && self.forced == 0;
        let next_segment = Position { round: before.first.round.saturating_add(1), offset: 0 };
        Some(self.height) == before.height.checked_add(1)
            && self.parent == before.digest
            && before.has_room_for_epoch_of(self, 1)
            && self.view >= before.view
            && self.log_time_ms > before.log_time_ms
            && self.first_index == before.first_index.saturating_add(before.count.into())
            && (goes_on || self.first == next_segment)
    }

    /// The position of `id`, if `path` shows it in slot `entry`.
    pub fn place(&self, id: &Id, entry: u32, path: &[Digest]) -> Result<Position> {
        let (leaf, count) = (merkle::entry_leaf(id), self.count.into());
        ensure!(merkle::proves(path, leaf, entry.into(), count, self.entries_root), "bad path");
        Ok(self.first.plus(entry))
    }

    /// Whether `root` is of a tree of `count` headers that has this one.
    pub fn is_under(&self, path: &[Digest], count: u64, root: Digest) -> bool {
        let leaf = merkle::header_leaf(&self.digest);
        merkle::proves(path, leaf, self.height.wrapping_sub(1), count, root)
    }
}

pub struct Certified<'a> {
    pub header: Header,
    pub is_early: bool,
    pub voucher: Option<(Header, &'a [Digest])>,
    pub seal: Seal<'a>,
    pub bytes: &'a [u8],
}

impl<'a> Certified<'a> {
    /// A header with a final certificate.
    pub fn read(input: &mut Input<'a>) -> Result<Self> {
        let certified = Self::read_either(input)?;
        ensure!(!certified.is_early, "an early certificate, where a final one is needed");
        Ok(certified)
    }

    pub fn read_either(input: &mut Input<'a>) -> Result<Self> {
        let before = input.0;
        let (header, [kind]) = (Header::read(input)?, input.array()?);
        // H8.
        let (kind, is_ml_dsa) = kind.checked_sub(48).map_or((kind, false), |kind| (kind, true));
        ensure!(kind <= 2, "an unknown kind of certificate");
        Ok(Self {
            header,
            is_early: kind == 2,
            voucher: if kind == 1 { Some((Header::read(input)?, input.path()?)) } else { None },
            seal: Seal::read(input, is_ml_dsa)?,
            bytes: input.since(before),
        })
    }

    pub fn verify(&self, committee: &Committee) -> Result<()> {
        committee.of_epoch(self.header.epoch).all_signed(&self.sealed(committee)?, &[self.seal])
    }

    /// The log time of the header that the seal is over.
    pub(super) fn signed_time_ms(&self) -> u64 {
        self.voucher.as_ref().map_or(&self.header, |(later, _)| later).log_time_ms
    }

    /// Checks all but the seal, and gives the digest that it must be over.
    pub fn sealed(&self, committee: &Committee) -> Result<Digest> {
        self.header.check(committee)?;
        committee.check_inside(&self.header)?;
        let mut signed = &self.header;
        if let Some((later, path)) = &self.voucher {
            ensure!(later.epoch == signed.epoch, "a voucher of another epoch");
            later.check(committee)?;
            ensure!(signed.is_under(path, later.height - 1, later.history_root), "bad voucher");
            ensure!(signed.may_lead_to(later), "the voucher cannot come later");
            ensure!(later.height - signed.height <= 256, "the voucher is too far above");
            signed = later;
        }
        Ok(if self.is_early { hash("larkspur/early/v1", &signed.digest) } else { signed.digest })
    }
}
