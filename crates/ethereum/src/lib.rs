//! Ethereum as the base ledger, through a JSON-RPC node that the caller trusts.
//!
//! [`Ethereum`] is both a [`Backend`](larkspur_base::Backend) for members and followers, and an
//! [`EthereumNode`](larkspur_client::EthereumNode) for the SDK. It takes rounds and slots only from
//! finalized blocks. `docs/spec/ethereum.md` numbers the rules that the comments cite.

mod account;
mod backend;
mod calls;
mod contract;
mod error;
mod events;
mod fees;
mod follower;
mod monitor;
mod node;
mod poster;
mod rounds;
mod sender;
mod unsettled;

pub use account::Account;
pub use contract::{check_address, contract_for};
pub use error::Error;
pub use node::Ethereum;
