#![doc = include_str!("guide.md")]

mod blame;
mod certificates;
mod client;
mod epochs;
mod error;
mod ethereum;
mod excerpt;
mod fate;
mod feed;
mod inclusion;
mod ledger;
mod members;
mod network;
mod order;
mod paid;
mod roster;
mod search;
mod sender_key;
mod settle;
mod source;
mod submit;
mod token;
mod wallet;

pub use blame::{ChainSource, name_culprits};
pub use certificates::Certificates;
pub use client::Client;
pub use error::{Contradiction, Error};
pub use ethereum::{EthereumNode, Slot};
pub use excerpt::{Excerpt, Senders};
pub use fate::Fate;
pub use feed::{Feed, History, IN_SYNC_WITHIN, Start, Update};
pub use inclusion::{Inclusion, Key};
pub use larkspur_api::{ChannelError, Code, Refusal, Retry};
/// The formats, and their offline verification.
pub use larkspur_proof as proof;
pub use ledger::{Forced, LedgerStatus};
pub use members::MemberStatus;
pub use network::Options;
pub use order::Order;
pub use paid::{ExpectedPayment, Paid, Placement};
pub use sender_key::{SenderKey, SignError};
pub use source::Source;
pub use submit::{Answer, Answers, Outcome, Route, Stream, Submission, Submitter};
pub use token::Token;
pub use wallet::{Payment, Wallet, WalletError};
