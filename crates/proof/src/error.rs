use crate::NetworkId;

/// Why bytes were rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes do not follow the format.
    #[error("malformed: {0}")]
    Malformed(&'static str),
    /// The format's version is not one that this build knows.
    #[error("{format} has version {found}, but this build reads version {expected}")]
    Version {
        /// Which format.
        format: &'static str,
        /// The version in the bytes.
        found: u8,
        /// The version that this build reads.
        expected: u8,
    },
    /// The bytes belong to another network.
    #[error("made for network {found}, not for {expected}")]
    WrongNetwork {
        /// The network in the bytes.
        found: NetworkId,
        /// The committee's network.
        expected: NetworkId,
    },
    /// The bytes belong to another committee of this network. If that is a later one, see
    /// [`Error::needs_closing_proofs`].
    #[error(
        "made in epoch {found}, but {} is for epoch {expected}",
        if found > expected { "the newest known committee" } else { "the committee file" }
    )]
    WrongEpoch {
        /// The epoch in the bytes.
        found: u64,
        /// The committee's epoch.
        expected: u64,
    },
    /// A header cannot lie between the closing headers that begin and end its epoch.
    #[error("it is not in the log of epoch {epoch}, as the closing proofs show")]
    OutsideEpoch {
        /// The epoch that it names.
        epoch: u64,
    },
    /// One epoch has two closing proofs, so nobody can tell which committee comes next.
    #[error("epoch {epoch} has two closing proofs, so its members' keys have signed a fork")]
    RivalClosing {
        /// The epoch.
        epoch: u64,
    },
    /// A transaction's payload is over the network's limit.
    #[error("the payload has {bytes} bytes, and the limit is {limit}")]
    Oversized {
        /// The payload's size.
        bytes: usize,
        /// The network's limit.
        limit: usize,
    },
    /// A certificate has fewer signers than a quorum.
    #[error("{signers} members signed, and a certificate needs {quorum}")]
    TooFewSigners {
        /// How many signed.
        signers: usize,
        /// How many must.
        quorum: usize,
    },
    /// A certificate is early, where only a final one will do.
    #[error("the certificate is early, and a final one is needed")]
    NotFinal,
    /// A signature does not verify.
    #[error("the signature of the {0} does not verify")]
    BadSignature(&'static str),
    /// The ledger's signature is by a key that has been replaced, and is too late for that key. To a
    /// verifier that pins a file with a later key, every such signature is.
    #[error("it is signed by a key that the ledger has retired")]
    RetiredKey,
    /// The ledger's signature does not carry the successions that lead to its key from the known one.
    #[error(
        "it is signed by a later key of the ledger, which takes closing proofs or a newer committee file"
    )]
    UnknownLedgerKey,
    /// Data is not what a signed root or digest commits to.
    #[error("{0} does not match what was signed")]
    Mismatch(&'static str),
    /// A pre-confirmation's log time is one at which its transaction could not get that position.
    #[error(
        "a transaction that expires at {expiry_ms} cannot be sequenced at log time {log_time_ms}"
    )]
    OutsideLifetime {
        /// The transaction's expiry.
        expiry_ms: u64,
        /// The batch's log time.
        log_time_ms: u64,
    },
    /// A header is dated after the verifier's clock.
    #[error("its log time is {} s ahead of this machine's clock", ahead_ms / 1_000)]
    FutureTime {
        /// By how much.
        ahead_ms: u64,
    },
    /// An absence proof is genuine, but its transaction may still settle in a later round.
    #[error("the transaction may still settle after this round")]
    Premature,
    /// The ledger is a contract, which signs nothing. Only an Ethereum node can say what is final.
    #[error("this network settles on Ethereum, so checking a round takes an Ethereum node")]
    NeedsChain,
    /// The contract has another digest for a round of this number.
    #[error("the round is not the one that the contract on Ethereum has closed")]
    NotOnChain,
    /// What was offered as evidence shows no contradiction.
    #[error("the two claims show no conflict")]
    NoConflict,
    /// The committee file cannot be used.
    #[error("bad committee file: {0}")]
    Committee(String),
}

impl Error {
    /// Whether the bytes name a later epoch, or a later key of the ledger, than the verifier knows.
    /// They may verify once it has [learnt](crate::Committees::learn) the closing proofs that lead there.
    pub fn needs_closing_proofs(&self) -> bool {
        match self {
            Self::WrongEpoch { found, expected } => found > expected,
            _ => *self == Self::UnknownLedgerKey,
        }
    }
}
