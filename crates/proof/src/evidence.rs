//! Evidence of equivocation, which anyone can check with the committee file.
//!
//! Everything here rests on one fact. All that an honest member with its safety state signs, or vouches
//! for by signing, lies on one chain, in which each header [follows](Header::follows) the last and
//! no transaction has two positions. So if two claims fit on no such chain, whoever is in both
//! certificates is not such a member. Any two quorums share at least f+1.

use std::{fmt, iter, sync::Arc};

use crate::{
    CertifiedHeader, Committee, ConfirmedHeader, Error, Header, Height, MemberSet, Position,
    Preconfirmation, TxId, codec::file_of_fields, codec_of_fields, merkle::Path,
};

/// What one certificate says: a header, and perhaps one entry of its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The header and its certificate.
    pub certified: ConfirmedHeader,
    /// Absent if the header is all that is claimed.
    pub entry: Option<ClaimedEntry>,
}

codec_of_fields!(Claim { certified, entry });

/// A transaction's place in a batch, as in a pre-confirmation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimedEntry {
    /// The transaction's id.
    pub id: TxId,
    /// Its place in the batch, from 0.
    pub entry: u32,
    /// From its leaf to the header's `entries_root`.
    pub path: Path,
}

codec_of_fields!(ClaimedEntry { id, entry, path });

impl From<ConfirmedHeader> for Claim {
    fn from(certified: ConfirmedHeader) -> Self {
        Self { certified, entry: None }
    }
}

impl From<Arc<CertifiedHeader>> for Claim {
    fn from(certified: Arc<CertifiedHeader>) -> Self {
        ConfirmedHeader::from(certified).into()
    }
}

impl From<Preconfirmation> for Claim {
    fn from(Preconfirmation { certified, id, entry, path, .. }: Preconfirmation) -> Self {
        Self { certified, entry: Some(ClaimedEntry { id, entry, path }) }
    }
}

impl Claim {
    /// Checks that `committee` certified the header, and that the entry is in its batch.
    pub fn verify(&self, committee: &Committee) -> Result<(), Error> {
        self.certified.verify(committee)?;
        let Some(ClaimedEntry { id, entry, path }) = &self.entry else { return Ok(()) };
        self.certified.header().check_entry(id, *entry, path)
    }

    /// The headers that the signers answer for: the claim's own, then its voucher's.
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        let later = self.certified.voucher().map(|voucher| &voucher.header);
        iter::once(self.certified.header()).chain(later)
    }

    /// Why the two cannot both be true, if they show it. No signature is checked here.
    pub fn conflict_with(&self, other: &Self) -> Option<Conflict> {
        let of_entries = || Conflict::of_entries(self.placed()?, other.placed()?);
        let mut pairs = self.headers().flat_map(|a| other.headers().map(move |b| (a, b)));
        of_entries().or_else(|| pairs.find_map(|(a, b)| Conflict::of_headers(a, b)))
    }

    fn placed(&self) -> Option<(TxId, Position)> {
        let claimed = self.entry.as_ref()?;
        Some((claimed.id, self.certified.header().first.plus(claimed.entry)))
    }
}

/// How two claims contradict each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Conflict {
    /// One position has two transactions.
    TwoTransactions { position: Position, ids: [TxId; 2] },
    /// One transaction has two positions.
    TwoPositions { id: TxId, positions: [Position; 2] },
    /// One height has two headers.
    TwoHeaders { height: Height },
    /// No chain leads from the header at the earlier height to the header at the later one.
    BrokenChain { earlier: Height, later: Height },
}

impl Conflict {
    /// Its stable name, for programs.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::TwoTransactions { .. } => "two_transactions",
            Self::TwoPositions { .. } => "two_positions",
            Self::TwoHeaders { .. } => "two_headers",
            Self::BrokenChain { .. } => "broken_chain",
        }
    }

    fn of_entries((id, position): (TxId, Position), other: (TxId, Position)) -> Option<Self> {
        match (id == other.0, position == other.1) {
            (false, true) => Some(Self::TwoTransactions { position, ids: [id, other.0] }),
            (true, false) => Some(Self::TwoPositions { id, positions: [position, other.1] }),
            _ => None,
        }
    }

    fn of_headers(a: &Header, b: &Header) -> Option<Self> {
        if a.height == b.height {
            return (a != b).then_some(Self::TwoHeaders { height: a.height });
        }
        let (earlier, later) = if a.height < b.height { (a, b) } else { (b, a) };
        let broken = Self::BrokenChain { earlier: earlier.height, later: later.height };
        (!earlier.may_lead_to(later)).then_some(broken)
    }
}

impl fmt::Display for Conflict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TwoTransactions { position, .. } => {
                write!(f, "position {position} has two transactions")
            }
            Self::TwoPositions { positions: [first, second], .. } => {
                write!(f, "one transaction has positions {first} and {second}")
            }
            Self::TwoHeaders { height } => write!(f, "height {height} has two headers"),
            Self::BrokenChain { earlier, later } => {
                write!(f, "the header at height {later} cannot come after that at {earlier}")
            }
        }
    }
}

/// Two claims that cannot both be true. The file accuses nobody: [`Self::verify`] works that out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// One claim.
    pub first: Claim,
    /// The other.
    pub second: Claim,
}

file_of_fields!(Evidence, b"LKEV", 1, "evidence", { first, second });

/// What evidence proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The contradiction.
    pub conflict: Conflict,
    /// The members in both certificates: at least f+1. Each is Byzantine, leaked its key or lost
    /// its safety state.
    pub culprits: MemberSet,
}

impl Evidence {
    /// Checks both claims, and that they conflict.
    pub fn verify(&self, committee: &Committee) -> Result<Verdict, Error> {
        self.first.verify(committee)?;
        self.second.verify(committee)?;
        let conflict = self.first.conflict_with(&self.second).ok_or(Error::NoConflict)?;
        let signers = |claim: &Claim| claim.certified.certificate().signers;
        Ok(Verdict { conflict, culprits: signers(&self.first).intersection(signers(&self.second)) })
    }
}
