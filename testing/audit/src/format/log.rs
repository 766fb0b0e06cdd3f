//! Sections 4, 8 and 9: transactions, and the batches and rounds that hold them.

use anyhow::{Result, ensure};

use super::{
    Certified, Committee, Digest, Id, Input, LedgerSignature, Position, ed25519, hash, keys::Dates,
    merkle, tagged,
};

pub struct Transaction<'a> {
    pub ledger_only: bool,
    pub committee_only: bool,
    /// The predecessor of an ordered one.
    pub after: Option<Id>,
    network: [u8; 8],
    pub expiry_ms: u64,
    pub sender: [u8; 32],
    pub salt: u64,
    payload: &'a [u8],
    pub id: Id,
    pub signature: [u8; 64],
}

impl<'a> Transaction<'a> {
    pub fn read(input: &mut Input<'a>) -> Result<Self> {
        let before = input.0;
        input.expect(&[1])?;
        let ([flags], network, expiry_ms) = (input.array()?, input.array()?, input.u64()?);
        ensure!(matches!(flags, 0 | 1 | 2 | 6), "unknown flags");
        let (ledger_only, committee_only) = (flags == 1, flags & 2 != 0);
        let (sender, salt, payload) = (input.array()?, input.u64()?, input.bytes()?);
        let after = (flags == 6).then(|| Input(payload).array()).transpose()?;
        let id = Self::id(expiry_ms, input.since(before));
        let signature = input.array()?;
        Ok(Self {
            ledger_only,
            committee_only,
            after,
            network,
            expiry_ms,
            sender,
            salt,
            payload,
            id,
            signature,
        })
    }

    pub fn id(expiry_ms: u64, body: &[u8]) -> Id {
        let mut id = [0; 40];
        id[..8].copy_from_slice(&expiry_ms.to_be_bytes());
        id[8..].copy_from_slice(&hash("larkspur/id/v1", body));
        id
    }

    pub fn signed_message(id: &Id) -> Vec<u8> {
        tagged("larkspur/tx/v1", &id[8..])
    }

    pub fn verify(&self, committee: &Committee) -> Result<()> {
        ensure!(self.network == committee.network, "wrong network");
        ensure!(self.payload.len() <= committee.parameters.max_payload_bytes as usize, "oversized");
        ed25519(self.sender, &Self::signed_message(&self.id), self.signature)
    }
}

fn read_many<'a>(input: &mut Input<'a>, count: u32) -> Result<Vec<Transaction<'a>>> {
    (0..count).map(|_| Transaction::read(input)).collect()
}

/// Which transactions of one bundle have slots, and the signatures of the others.
struct Part<'a> {
    count: u32,
    kept: &'a [u8],
    /// One for each transaction: `None` if it is kept.
    signatures: Vec<Option<&'a [u8]>>,
}

impl<'a> Part<'a> {
    fn read(input: &mut Input<'a>) -> Result<Self> {
        let count = input.u32()?;
        ensure!(count <= 1024, "a part of over 1,024");
        let kept = input.take(count.div_ceil(8) as usize)?;
        let is_set = |k: u32| kept[k as usize / 8] & (0x80 >> (k % 8)) != 0;
        ensure!((0..count).any(is_set), "a part that keeps nothing");
        ensure!(!(count..count.next_multiple_of(8)).any(is_set), "a bit beyond a part's count");
        let signatures = (0..count).map(|k| (!is_set(k)).then(|| input.take(64)).transpose());
        Ok(Self { count, kept, signatures: signatures.collect::<Result<_>>()? })
    }

    fn read_all(input: &mut Input<'a>, slots: Option<u32>) -> Result<Vec<Self>> {
        let count = input.u32()?;
        ensure!(count <= 16_384, "over 16,384 parts");
        let parts = (0..count).map(|_| Self::read(input)).collect::<Result<Vec<_>>>()?;
        let bits = parts.iter().flat_map(|part| part.kept).map(|byte| byte.count_ones()).sum();
        ensure!(Some(bits) == slots, "the parts do not account for the slots");
        Ok(parts)
    }
}

fn hash_signatures(transactions: &[Transaction], forced: u32, parts: Option<&[Part]>) -> Digest {
    let mut slots = transactions.iter().map(|transaction| &transaction.signature[..]);
    let mut message = vec![0; 32];
    for signature in slots.by_ref().take(forced as usize) {
        message = hash("larkspur/forced-signature/v1", &[&message, signature].concat()).to_vec();
    }
    let Some(parts) = parts else {
        slots.for_each(|signature| message.extend(signature));
        return hash("larkspur/signatures/v2", &message);
    };
    for Part { count, kept, signatures } in parts {
        let all = Vec::from_iter(signatures.iter().filter_map(|it| it.or_else(|| slots.next())));
        message.extend(count.to_be_bytes());
        message.extend(*kept);
        message.extend(hash("larkspur/bundle-signatures/v1", &all.concat()));
    }
    hash("larkspur/signatures/v3", &message)
}

pub struct Batch<'a> {
    pub certified: Certified<'a>,
    checkpoint: &'a [u8],
    voids: Vec<u32>,
    /// Version 2 has none.
    parts: Option<Vec<Part<'a>>>,
    pub transactions: Vec<Transaction<'a>>,
}

impl<'a> Batch<'a> {
    pub fn read(input: &mut Input<'a>) -> Result<Self> {
        ensure!(input.0.len() <= 16 << 20, "over 16 MiB");
        let (certified, has_parts) = (Certified::read(input)?, !input.0.starts_with(&[0]));
        if has_parts {
            input.expect(&[3])?;
        }
        let checkpoint = input.bytes()?;
        certified.header.check_checkpoint_size(checkpoint)?;
        let voids = (0..input.u32()?).map(|_| input.u32()).collect::<Result<_>>()?;
        let slots = certified.header.count.checked_sub(certified.header.forced);
        let parts = has_parts.then(|| Part::read_all(input, slots)).transpose()?;
        let transactions = read_many(input, certified.header.count)?;
        Ok(Self { certified, checkpoint, voids, parts, transactions })
    }

    pub fn is_void(&self, slot: u32) -> bool {
        self.voids.binary_search(&slot).is_ok()
    }

    /// That the data is what the header commits to.
    pub fn check_data(&self) -> Result<()> {
        let header = &self.certified.header;
        ensure!(self.voids.is_sorted_by(|a, b| a < b), "voids do not rise");
        ensure!(self.voids.iter().all(|&slot| slot < header.forced), "a void that was not forced");
        let leaves = self.transactions.iter().zip(0..).map(|(Transaction { id, .. }, slot)| {
            if self.is_void(slot) { merkle::void_leaf(id) } else { merkle::entry_leaf(id) }
        });
        ensure!(merkle::root(leaves) == header.entries_root, "wrong entries");
        ensure!(
            hash_signatures(&self.transactions, header.forced, self.parts.as_deref())
                == header.signatures,
            "wrong signatures"
        );
        ensure!(
            hash("larkspur/checkpoint/v1", self.checkpoint) == header.checkpoint,
            "wrong checkpoint"
        );
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub struct FinalRound {
    network: [u8; 8],
    pub round: u64,
    pub closed_ms: u64,
    pub parent: Digest,
    pub(super) forced: u32,
    pub(super) forced_root: Digest,
    forced_signatures: Digest,
    pub settled_height: u64,
    pub settled_head: Position,
    pub settled_root: Digest,
    pub settled_digest: Digest,
    pub settled_log_time_ms: u64,
    pub digest: Digest,
    pub signature: LedgerSignature,
}

impl FinalRound {
    pub fn read(input: &mut Input) -> Result<Self> {
        let before = input.0;
        Ok(Self {
            network: input.array()?,
            round: input.u64()?,
            closed_ms: input.u64()?,
            parent: input.array()?,
            forced: input.u32()?,
            forced_root: input.array()?,
            forced_signatures: input.array()?,
            settled_height: input.u64()?,
            settled_head: input.position()?,
            settled_root: input.array()?,
            settled_digest: input.array()?,
            settled_log_time_ms: input.u64()?,
            digest: hash("larkspur/round/v2", input.since(before)),
            signature: LedgerSignature::read(input)?,
        })
    }

    pub(super) fn dates(&self) -> Dates {
        Dates {
            round: self.round.max(self.settled_head.round),
            height: self.settled_height,
            time_ms: self.closed_ms.max(self.settled_log_time_ms),
            expiry_ms: 0,
        }
    }

    pub fn verify(&self, committee: &Committee) -> Result<()> {
        self.verify_for(committee, self.dates())
    }

    /// As part of a proof that speaks of these dates.
    pub(super) fn verify_for(&self, committee: &Committee, dates: Dates) -> Result<()> {
        ensure!(self.network == committee.network, "wrong network");
        if committee.settles_on_a_contract() {
            // The checker compares its digest with the contract's.
            ensure!(
                !self.signature.is_long() && self.signature.bytes == [0; 64],
                "a contract's round with a signature"
            );
            return Ok(());
        }
        self.signature.verify(committee, &tagged("larkspur/round/v2", &self.digest), dates)
    }
}

pub struct Inbox<'a> {
    pub round: FinalRound,
    pub forced: Vec<Transaction<'a>>,
}

impl<'a> Inbox<'a> {
    pub fn read(input: &mut Input<'a>) -> Result<Self> {
        let round = FinalRound::read(input)?;
        ensure!(input.0.len() <= 6 << 20, "over 6 MiB");
        Ok(Self { forced: read_many(input, round.forced)?, round })
    }

    pub fn verify(&self, committee: &Committee) -> Result<()> {
        let leaves = self.forced.iter().map(|transaction| merkle::entry_leaf(&transaction.id));
        ensure!(merkle::root(leaves) == self.round.forced_root, "wrong entries");
        ensure!(
            hash_signatures(&self.forced, self.round.forced, None) == self.round.forced_signatures,
            "wrong signatures"
        );
        ensure!(!self.forced.iter().any(|it| it.committee_only), "committee-only, and forced");
        self.round.verify(committee)
    }
}
