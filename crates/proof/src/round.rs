//! What the base ledger signs: final rounds and forced receipts, and the proofs built on them.

use std::{cmp::Ordering, sync::Arc};

use bytes::Bytes;

use crate::{
    Committee, Committees, Date, Digest, Domain, Entries, Error, Header, Height, LedgerSignature,
    LedgerSigner, NetworkId, Position, Round, Signature, SignedBy, Transaction, TxId,
    codec::{self, Codec},
    codec_of_fields,
    merkle::{self, Path},
};

const ROUND_DOMAIN: Domain = Domain::new("larkspur/round/v2");
const RECEIPT_DOMAIN: Domain = Domain::new("larkspur/receipt/v1");

/// All that one round of the ledger makes final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundHeader {
    /// The network.
    pub network: NetworkId,
    /// The round's number, from 1.
    pub round: Round,
    /// When it closed, in Unix milliseconds. Whatever is forced later expires later than this.
    pub closed_ms: u64,
    /// The digest of the round before; zero for round 1.
    pub parent: Digest,
    /// How many transactions it forced, at `round:0`, `round:1`, ...
    pub forced: u32,
    /// Their Merkle root, with no slot void.
    pub forced_root: Digest,
    /// A hash of their signatures.
    pub forced_signatures: Digest,
    /// The last batch that is settled.
    pub settled_height: Height,
    /// The position after that batch. The settled log has no gap before it.
    pub settled_head: Position,
    /// The Merkle root of all settled headers.
    pub settled_root: Digest,
    /// The digest of the last settled header. A reader of the log compares it with its own.
    pub settled_digest: Digest,
    /// The log time of that header. Every batch that settles later has a later one.
    pub settled_log_time_ms: u64,
}

codec_of_fields!(RoundHeader {
    network,
    round,
    closed_ms,
    parent,
    forced,
    forced_root,
    forced_signatures,
    settled_height,
    settled_head,
    settled_root,
    settled_digest,
    settled_log_time_ms
});

impl RoundHeader {
    /// What the ledger signs, and what the headers of this round's segment name as their inbox.
    pub fn digest(&self) -> Digest {
        ROUND_DOMAIN.hash(&self.to_bytes())
    }

    /// Whether `header` can never be in the settled log, going by this round alone. If so, the
    /// certificate of the last settled header is evidence against the signers of `header`.
    #[must_use]
    pub fn rules_out(&self, header: &Header) -> bool {
        let steps = header.height.0.abs_diff(self.settled_height.0);
        let (time_ms, settled_ms) = (header.log_time_ms, self.settled_log_time_ms);
        match header.height.cmp(&self.settled_height) {
            Ordering::Equal => header.digest() != self.settled_digest,
            Ordering::Less => {
                settled_ms.saturating_sub(time_ms) < steps || header.end() > self.settled_head
            }
            Ordering::Greater => {
                time_ms.saturating_sub(settled_ms) < steps
                    || header.first < self.settled_head
                    || header.round() > self.settled_head.round.plus(steps)
                    || (steps == 1 && header.parent != self.settled_digest)
            }
        }
    }

    pub(crate) fn date(&self) -> Date {
        Date {
            round: self.round.max(self.settled_head.round),
            height: self.settled_height,
            time_ms: self.closed_ms.max(self.settled_log_time_ms),
            expiry_ms: 0,
        }
    }

    /// Makes the round final.
    pub fn sign(self, ledger: &impl LedgerSigner) -> FinalRound {
        FinalRound {
            signature: ledger.sign_as_ledger(ROUND_DOMAIN, &self.digest().0),
            header: self,
        }
    }

    /// The round as a contract closes it. The caller has found its digest in a finalized block.
    pub fn unsigned(self) -> FinalRound {
        FinalRound { header: self, signature: FinalRound::NO_SIGNATURE }
    }
}

/// A round with the ledger's proof of finality.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalRound {
    /// The round.
    pub header: RoundHeader,
    /// The stand-in's signature, or on Ethereum [`Self::NO_SIGNATURE`].
    pub signature: LedgerSignature,
}

codec_of_fields!(FinalRound { header, signature });

impl FinalRound {
    /// What a contract's rounds have in the place of a signature.
    pub const NO_SIGNATURE: LedgerSignature = LedgerSignature::Short(Signature([0; 64]));

    /// Checks that this is a contract's round. `trusted` is the digest that the contract has for its
    /// number in a finalized block, by a node that the caller trusts.
    pub fn verify_on_chain(&self, committee: &Committee, trusted: &Digest) -> Result<(), Error> {
        committee.check_network(self.header.network)?;
        if self.signature != Self::NO_SIGNATURE {
            return Err(Error::Malformed("a contract's round has no signature"));
        }
        if self.header.digest() == *trusted { Ok(()) } else { Err(Error::NotOnChain) }
    }

    /// Checks that the stand-in finalized this round. On Ethereum it fails with [`Error::NeedsChain`].
    /// Pass the [newest](Committees::newest) committee, as only that knows which keys are retired.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.verify_as_of(committee, self.header.date())
    }

    /// Which key has signed it. A node acts on this, as [`Self::verify`] also takes what a retired key has
    /// dated early enough.
    pub fn signed_by(&self, committee: &Committee) -> SignedBy {
        if let Err(error) = committee.check_network(self.header.network) {
            return SignedBy::Unchecked(error);
        }
        self.signature.signed_by(committee, (ROUND_DOMAIN, &self.header.digest().0), "round")
    }

    /// `date` also covers whatever the round is to prove.
    fn verify_as_of(&self, committee: &Committee, date: Date) -> Result<(), Error> {
        committee.check_network(self.header.network)?;
        self.signature.verify(committee, (ROUND_DOMAIN, &self.header.digest().0), date, "round")
    }
}

/// A final round with its forced transactions. Decoding checks them against the round's header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inbox {
    /// The round.
    pub round: FinalRound,
    /// The forced transactions. No slot is void here: only the segment's first batch can tell.
    pub entries: Arc<Entries>,
}

impl Inbox {
    /// The most bytes of transactions that one round may force.
    pub const MAX_BYTES: usize = 6 << 20;
}

impl Codec for Inbox {
    fn write(&self, out: &mut Vec<u8>) {
        self.round.write(out);
        self.entries.transactions().iter().for_each(|transaction| transaction.write(out));
    }

    fn read(input: &mut Bytes) -> Result<Self, Error> {
        let round = FinalRound::read(input)?;
        let (header, before) = (&round.header, input.len());
        let transactions = (0..header.forced).map(|_| Transaction::read(input));
        let entries = Entries::new(transactions.collect::<Result<_, _>>()?, Vec::new());
        if before - input.len() > Self::MAX_BYTES {
            return Err(Error::Malformed("the round forces too many bytes"));
        }
        if entries.tree().root() != header.forced_root
            || entries.signatures(header.forced) != header.forced_signatures
        {
            return Err(Error::Mismatch("the round's forced transactions"));
        }
        entries.transactions().iter().try_for_each(|transaction| transaction.check_slot(true))?;
        Ok(Self { round, entries: Arc::new(entries) })
    }
}

/// The ledger's signed promise, given before the round closes, that a transaction settles at a position
/// or earlier. For a ledger-only transaction there is no "earlier".
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForcedReceipt {
    /// The transaction.
    pub id: TxId,
    /// Its forced slot.
    pub position: Position,
    /// The ledger's signature.
    pub signature: LedgerSignature,
}

impl ForcedReceipt {
    /// Issues a receipt.
    pub fn sign(
        network: NetworkId,
        id: TxId,
        position: Position,
        ledger: &impl LedgerSigner,
    ) -> Self {
        let signature =
            ledger.sign_as_ledger(RECEIPT_DOMAIN, &Self::message(network, &id, position));
        Self { id, position, signature }
    }

    /// Checks that the committee's ledger issued it, and returns the forced slot.
    pub fn verify(&self, committee: &Committee) -> Result<Position, Error> {
        let message = Self::message(committee.network(), &self.id, self.position);
        // A receipt is given while the round before is the last.
        let date = Date::of_round(Round(self.position.round.0.saturating_sub(1))).with_id(&self.id);
        self.signature.verify(committee, (RECEIPT_DOMAIN, &message), date, "receipt")?;
        Ok(self.position)
    }

    /// Which key has signed it, as for [a round](FinalRound::signed_by).
    pub fn signed_by(&self, committee: &Committee) -> SignedBy {
        let message = Self::message(committee.network(), &self.id, self.position);
        self.signature.signed_by(committee, (RECEIPT_DOMAIN, &message), "receipt")
    }

    fn message(network: NetworkId, id: &TxId, position: Position) -> Vec<u8> {
        [&network.0[..], &id.0, &position.to_bytes()].concat()
    }
}

/// Proves that a final round forced a transaction: it is settled at that slot or earlier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForcedProof {
    /// The round that forced it.
    pub round: FinalRound,
    /// The transaction.
    pub id: TxId,
    /// Its offset in the round's segment.
    pub entry: u32,
    /// From its leaf to the round's `forced_root`.
    pub path: Path,
}

impl ForcedProof {
    /// The forced slot that it claims. Trust it only after [`Self::verify`].
    pub fn position(&self) -> Position {
        Position { round: self.round.header.round, offset: self.entry }
    }

    /// Checks everything, and returns the forced slot.
    pub fn verify(&self, committee: &Committee) -> Result<Position, Error> {
        self.round.verify_as_of(committee, self.round.header.date().with_id(&self.id))?;
        self.check_path()
    }

    /// The same on Ethereum, where the round is [checked by its digest](FinalRound::verify_on_chain).
    pub fn verify_on_chain(
        &self,
        committee: &Committee,
        trusted: &Digest,
    ) -> Result<Position, Error> {
        self.round.verify_on_chain(committee, trusted)?;
        self.check_path()
    }

    fn check_path(&self) -> Result<Position, Error> {
        let (round, leaf) = (&self.round.header, merkle::entry_leaf(&self.id));
        if !self.path.proves(leaf, self.entry.into(), round.forced.into(), &round.forced_root) {
            return Err(Error::Mismatch("the transaction's place in its round"));
        }
        Ok(self.position())
    }
}

/// Proves that a transaction is settled at exactly one position, behind the settled head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettlementProof {
    /// Any round in which the batch is settled.
    pub round: FinalRound,
    /// The batch's header.
    pub header: Header,
    /// From the header to the round's `settled_root`.
    pub header_path: Path,
    /// The transaction.
    pub id: TxId,
    /// Its place in the batch.
    pub entry: u32,
    /// From its leaf to the header's `entries_root`.
    pub path: Path,
}

impl SettlementProof {
    /// The position that it claims. Trust it only after [`Self::verify`].
    pub fn position(&self) -> Position {
        self.header.first.plus(self.entry)
    }

    /// Checks everything, and returns the settled position.
    pub fn verify(&self, committee: &Committee) -> Result<Position, Error> {
        self.verify_round(committee)?;
        self.check_paths(committee)
    }

    /// The same for a proof of any epoch that `known` has. Only this refuses a key that was retired
    /// after the header's epoch.
    pub fn verify_with(&self, known: &Committees) -> Result<Position, Error> {
        self.verify_round(known.newest())?;
        self.check_paths(known.nearest(self.header.epoch))
    }

    /// Checks only the signature of its round, and that its key may speak of this transaction.
    pub fn verify_round(&self, committee: &Committee) -> Result<(), Error> {
        let date = self.round.header.date().with_header(&self.header).with_id(&self.id);
        self.round.verify_as_of(committee, date)
    }

    /// The same on Ethereum, where the round is [checked by its digest](FinalRound::verify_on_chain).
    pub fn verify_on_chain(
        &self,
        committee: &Committee,
        trusted: &Digest,
    ) -> Result<Position, Error> {
        self.round.verify_on_chain(committee, trusted)?;
        self.check_paths(committee)
    }

    fn check_paths(&self, committee: &Committee) -> Result<Position, Error> {
        let (round, header) = (&self.round.header, &self.header);
        header.check_settled(committee)?;
        if !header.is_in_history(&self.header_path, round.settled_height.0, &round.settled_root) {
            return Err(Error::Mismatch("the header's place among the settled ones"));
        }
        header.check_entry(&self.id, self.entry, &self.path)?;
        Ok(self.position())
    }
}

codec::ledger_file_of_fields!(ForcedReceipt, b"LKFR", 1, "a forced receipt", {
    id, position, signature
}, [signature]);
codec::ledger_file_of_fields!(ForcedProof, b"LKFP", 2, "a forced proof", {
    round, id, entry, path
}, [round.signature]);
codec::ledger_file_of_fields!(SettlementProof, b"LKSP", 2, "a settlement proof", {
    round, header, header_path, id, entry, path
}, [round.signature]);
