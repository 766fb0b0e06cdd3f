use std::{error::Error as _, iter};

use alloy::{sol_types::SolInterface, transports::TransportError};
use larkspur_api::{Code, Refusal};

use crate::contract::Settlement::SettlementErrors;

/// Why a call to Ethereum failed. No message has the node's URL, which may hold a credential.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The caller's own settings or files cannot work.
    #[error("{0}")]
    Setup(String),
    /// The node did not answer, or its answer was of no use. A later call may succeed.
    #[error("the Ethereum node gives no usable answer: {0}")]
    Node(String),
    /// The block that was read has no code at the contract's address.
    #[error("the Ethereum node does not have the contract: it is behind, or that is not deployed")]
    NoContract,
    /// The chain or the contract is not the committee file's, or has settled another log.
    #[error("{0}")]
    Mismatch(String),
    /// The contract would revert, with the error of this name. Nothing was sent.
    #[error("the contract refuses the call with {0}")]
    Reverted(&'static str),
    /// The node would not take a transaction, as when the account cannot pay for it.
    #[error("the Ethereum node refuses the transaction of account {account}: {why}")]
    Rejected {
        /// The sender.
        account: larkspur_proof::Address,
        /// The node's words.
        why: String,
    },
    /// The poster's call has been due for a round, and no block has it.
    #[error(
        "the post has waited for a whole round, with a base fee of {base_fee_gwei} gwei and a limit \
         of {max_fee_gwei}"
    )]
    Overdue {
        /// In the latest block.
        base_fee_gwei: u64,
        /// The account's limit.
        max_fee_gwei: u32,
    },
    /// The poster cannot read its own log.
    #[error("cannot read the log: {0}")]
    Log(String),
}

impl From<TransportError> for Error {
    fn from(error: TransportError) -> Self {
        let answer = error.as_error_resp();
        let revert = answer.and_then(|it| it.as_decoded_interface_error::<SettlementErrors>());
        if let Some(name) = revert.and_then(|it| SettlementErrors::name_by_selector(it.selector()))
        {
            return Self::Reverted(name);
        }
        let cause = iter::successors(error.source(), |&cause| cause.source()).last();
        Self::Node(printable(&cause.map_or_else(|| error.to_string(), ToString::to_string)))
    }
}

/// A server that is no Ethereum node may answer with a whole page.
pub(crate) fn printable(text: &str) -> String {
    text.chars().filter(|it| !it.is_control()).take(300).collect()
}

impl From<larkspur_store::Error> for Error {
    fn from(error: larkspur_store::Error) -> Self {
        Self::Log(error.to_string())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Node(_) | Error::NoContract | Error::Rejected { .. } => Code::Unreachable,
            Error::Mismatch(_) | Error::Reverted("WrongNetwork") => Code::WrongNetwork,
            Error::Reverted("Expired") => Code::Expired,
            Error::Reverted("LifetimeTooLong") => Code::LifetimeTooLong,
            Error::Reverted("CommitteeOnly") => Code::CommitteeOnly,
            Error::Reverted("Oversized") => Code::Oversized,
            Error::Reverted("BadSignature") => Code::BadSignature,
            Error::Reverted(_) | Error::Setup(_) => Code::Malformed,
            Error::Log(_) | Error::Overdue { .. } => Code::Internal,
        };
        Self::new(code, error.to_string())
    }
}
