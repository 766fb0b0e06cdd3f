//! Parts of what the ledger has signed. It gives them to members to keep (G22e), and an old copy of
//! it takes them back (G22f). Each carries the ledger's signature, so nobody who brings one is trusted.

use bytes::Bytes;
use larkspur_api::v1;
use larkspur_proof::{
    Committee, Digest, Domain, Error, FinalRound, LedgerSignature, LedgerSigner, NetworkId,
    Position, Round, SignedBy, Transaction,
    codec::{Codec, length},
    codec_of_fields,
};

const SLOTS_DOMAIN: Domain = Domain::new("larkspur/slots/v1");
const CHAIN_DOMAIN: Domain = Domain::new("larkspur/slot-chain/v1");

/// The digest of a round's slots up to `transaction`, given that of the slots before it. The chain
/// starts with the digest of the round before, so it stands for all that was ever forced.
pub(crate) fn chain(before: &Digest, transaction: &Transaction) -> Digest {
    let (id, signature) = (transaction.id().to_bytes(), transaction.signature().to_bytes());
    CHAIN_DOMAIN.hash(&[&before.0[..], &id, &signature].concat())
}

/// Consecutive slots of one round, with their transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SignedSlots {
    pub(crate) first: Position,
    /// The [`chain`] of the slots before `first`.
    pub(crate) before: Digest,
    pub(crate) transactions: Vec<Transaction>,
    signature: LedgerSignature,
}

codec_of_fields!(SignedSlots { first, before, transactions, signature });

impl SignedSlots {
    pub(crate) fn sign(
        network: NetworkId,
        first: Position,
        before: Digest,
        transactions: Vec<Transaction>,
        ledger: &impl LedgerSigner,
    ) -> Self {
        let message = Self::message(network, first, before, &transactions);
        Self {
            first,
            before,
            transactions,
            signature: ledger.sign_as_ledger(SLOTS_DOMAIN, &message),
        }
    }

    fn signed_by(&self, committee: &Committee) -> SignedBy {
        let message =
            Self::message(committee.network(), self.first, self.before, &self.transactions);
        self.signature.signed_by(committee, (SLOTS_DOMAIN, &message), "slots")
    }

    fn message(
        network: NetworkId,
        first: Position,
        before: Digest,
        transactions: &[Transaction],
    ) -> Vec<u8> {
        let after = transactions.iter().fold(before, |digest, next| chain(&digest, next));
        [&network.0[..], &first.to_bytes(), &before.0, &after.0].concat()
    }

    /// The slot after its last.
    pub(crate) fn end(&self) -> Position {
        self.first.plus(length(self.transactions.len()))
    }

    /// About its size, encoded or in memory.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.signature.extra_bytes()
            + self.transactions.iter().map(|it| it.bytes().len()).sum::<usize>()
    }
}

/// Final rounds and slots, each in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Excerpt {
    pub(crate) rounds: Vec<FinalRound>,
    pub(crate) slots: Vec<SignedSlots>,
}

codec_of_fields!(Excerpt { rounds, slots });

impl Excerpt {
    /// The most rounds in one call.
    pub(crate) const MAX_ROUNDS: usize = 256;
    /// No more slots are added to a run, or to a request, that has this much. So a request stays within its limit.
    pub(crate) const SLOT_BYTES: usize = 128 << 10;
    /// How many of the newest rounds a member keeps. They reach further back than its batches do.
    pub(crate) const KEPT_ROUNDS: u64 = 8_192;

    /// As many of `rounds` as go in one call. Their long signatures take about as much as its slots.
    pub(crate) fn first_rounds(rounds: impl Iterator<Item = FinalRound>) -> Vec<FinalRound> {
        let mut bytes = 0;
        let fits = |round: &FinalRound| {
            bytes += round.signature.extra_bytes();
            bytes <= Self::SLOT_BYTES
        };
        rounds.take(Self::MAX_ROUNDS).take_while(fits).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rounds.is_empty() && self.slots.is_empty()
    }

    pub(crate) fn encode(&self) -> v1::Excerpt {
        v1::Excerpt {
            final_rounds: self.rounds.iter().map(|it| it.to_bytes().into()).collect(),
            signed_slots: self.slots.iter().map(|it| it.to_bytes().into()).collect(),
        }
    }

    /// Decodes it, and checks every signature. It leaves out what a retired key has signed (H7), but for
    /// the rounds that the caller `can_confirm` by a hash.
    pub(crate) fn verified(
        excerpt: v1::Excerpt,
        committee: &Committee,
        can_confirm: impl Fn(Round) -> bool,
    ) -> Result<Self, Error> {
        let keeps_round = |it: &FinalRound| {
            Ok(it.signed_by(committee).is_present()? || can_confirm(it.header.round))
        };
        Ok(Self {
            rounds: kept(excerpt.final_rounds, keeps_round)?,
            slots: kept(excerpt.signed_slots, |it: &SignedSlots| {
                it.signed_by(committee).is_present()
            })?,
        })
    }
}

fn kept<T: Codec>(
    encoded: Vec<Bytes>,
    keeps: impl Fn(&T) -> Result<bool, Error>,
) -> Result<Vec<T>, Error> {
    let decode = |bytes| T::from_bytes(bytes).and_then(|it| Ok(keeps(&it)?.then_some(it)));
    encoded.into_iter().map(decode).filter_map(Result::transpose).collect()
}

/// Where an [`Excerpt`] should start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Wanted {
    pub(crate) round: Round,
    /// `None` if no slots are wanted.
    pub(crate) slot: Option<Position>,
}

impl From<v1::Wanted> for Wanted {
    fn from(wanted: v1::Wanted) -> Self {
        Self { round: Round(wanted.round), slot: wanted.slot.map(Position::from) }
    }
}

impl From<Wanted> for v1::Wanted {
    fn from(wanted: Wanted) -> Self {
        Self { round: wanted.round.0, slot: wanted.slot.map(Into::into) }
    }
}
