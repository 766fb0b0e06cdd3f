//! What members sync in the place of a round or a receipt that may not leave the ledger yet (G22h).

use larkspur_proof::{
    Committee, Digest, Domain, FinalRound, LedgerSignature, LedgerSigner, NetworkId, Position,
    Round, RoundHeader, SignedBy, codec::Codec, codec_of_fields,
};

const DOMAIN: Domain = Domain::new("larkspur/ledger-draft/v1");
const START_DOMAIN: Domain = Domain::new("larkspur/ledger-start/v1");

/// Orders the ledger's starts without a clock or a disk, as a ballot number does in Paxos (G22i).
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StartNumber {
    pub(crate) number: u64,
    /// Random. It tells apart two starts that have proposed the same number.
    pub(crate) start: u64,
    signature: LedgerSignature,
}

codec_of_fields!(StartNumber { number, start, signature });

impl StartNumber {
    pub(crate) fn sign(
        network: NetworkId,
        (number, start): (u64, u64),
        key: &impl LedgerSigner,
    ) -> Self {
        let unsigned = Self { number, start, signature: FinalRound::NO_SIGNATURE };
        Self { signature: key.sign_as_ledger(START_DOMAIN, &unsigned.message(network)), ..unsigned }
    }

    pub(crate) fn signed_by(&self, committee: &Committee) -> SignedBy {
        let message = self.message(committee.network());
        self.signature.signed_by(committee, (START_DOMAIN, &message), "start number")
    }

    /// The higher of the two, and at a tie `told`. But the same one with another signature by the same
    /// key is not worth a sync.
    pub(crate) fn higher(kept: Option<Self>, told: Option<Self>) -> Option<Self> {
        let gist = |it: &Self| (it.number, it.start, it.signature.key_number());
        let told = told.filter(|told| kept.as_ref().map(gist) != Some(gist(told)));
        kept.into_iter().chain(told).max_by_key(|it| it.number)
    }

    fn message(&self, network: NetworkId) -> Vec<u8> {
        [&network.0[..], &self.number.to_bytes(), &self.start.to_bytes()].concat()
    }
}

/// The rounds and slots that the ledger has written and not released. It promises nothing, and no proof
/// can be made of it. Its signature lets an old copy of the ledger take it back from anyone (G22f).
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Draft {
    /// When the process that signed it began to sign drafts, in Unix nanoseconds. It names that start.
    pub(crate) started_ns: u64,
    /// A [`StartNumber`] that a quorum had synced, or 0. Of two rivals, only the one of the higher rank
    /// can have been released by a quorum (G22i).
    pub(crate) rank: u64,
    /// The unreleased rounds before `end`, in order.
    pub(crate) rounds: Vec<RoundHeader>,
    /// The first slot that it says nothing about.
    pub(crate) end: Position,
    /// The [chain](crate::excerpt::chain) of the slots before `end`, which stands for all earlier rounds too.
    pub(crate) digest: Digest,
    signature: LedgerSignature,
}

codec_of_fields!(Draft { started_ns, rank, rounds, end, digest, signature });

impl Draft {
    /// So many fit in a witness's file, beside its round and its receipt.
    pub(crate) const MAX_ROUNDS: u64 = 8;

    pub(crate) fn sign(
        network: NetworkId,
        (started_ns, rank): (u64, u64),
        rounds: Vec<RoundHeader>,
        (end, digest): (Position, Digest),
        ledger: &impl LedgerSigner,
    ) -> Self {
        let unsigned =
            Self { started_ns, rank, rounds, end, digest, signature: FinalRound::NO_SIGNATURE };
        Self { signature: ledger.sign_as_ledger(DOMAIN, &unsigned.message(network)), ..unsigned }
    }

    pub(crate) fn signed_by(&self, committee: &Committee) -> SignedBy {
        self.signature.signed_by(committee, (DOMAIN, &self.message(committee.network())), "draft")
    }

    fn message(&self, network: NetworkId) -> Vec<u8> {
        let mut message = network.0.to_vec();
        self.started_ns.write(&mut message);
        self.rank.write(&mut message);
        self.rounds.write(&mut message);
        self.end.write(&mut message);
        self.digest.write(&mut message);
        message
    }

    /// The last round that it closes, or has a slot of.
    pub(crate) fn last_round(&self) -> Round {
        Round(self.end.round.0.saturating_sub((self.end.offset == 0).into()))
    }
}
