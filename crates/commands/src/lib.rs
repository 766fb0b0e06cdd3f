//! The commands of the `larkspur` binary that need neither a member nor the harness, so that an edit
//! to the protocol does not compile them again. Each is one file. What all commands share, also
//! those in `crates/cli`, is in [`common`].

mod archive;
pub mod common;
mod ethereum;
mod evidence;
mod fate;
mod follow;
mod follower;
mod force;
mod ledger;
mod order;
mod pay;
pub mod present;
mod reanchor;
mod receipt;
mod reconcile;
mod sender_key;
mod settle;
mod signer;
mod status;
mod submit;
mod token;
mod upgrade;
pub mod user;
mod verify;
mod wallet;
mod watch;

use common::{Output, Result};

/// For merchants and market makers.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "a comment here would replace the help of each command's `Args`")]
pub enum UserCommand {
    Submit(submit::Args),
    Order(order::Args),
    Pay(pay::Args),
    Verify(verify::Args),
    Upgrade(upgrade::Args),
    Settle(settle::Args),
    Receipt(receipt::Args),
    Reanchor(reanchor::Args),
    Reconcile(reconcile::Args),
    Status(status::Args),
    Fate(fate::Args),
    Follow(follow::Args),
    Force(force::Args),
    Evidence(evidence::Args),
    SenderKey(sender_key::Args),
    Wallet(wallet::Args),
}

impl UserCommand {
    /// Runs the command to its end.
    pub fn run(self, output: Output) -> Result {
        match self {
            Self::Submit(args) => submit::run(args, output),
            Self::Order(args) => order::run(args, output),
            Self::Pay(args) => pay::run(args, output),
            Self::Verify(args) => verify::run(args, output),
            Self::Upgrade(args) => upgrade::run(args, output),
            Self::Settle(args) => settle::run(args, output),
            Self::Receipt(args) => receipt::run(args, output),
            Self::Status(args) => status::run(args, output),
            Self::Reanchor(args) => reanchor::run(args, output),
            Self::Reconcile(args) => reconcile::run(args, output),
            Self::Fate(args) => fate::run(args, output),
            Self::Follow(args) => follow::run(args, output),
            Self::Force(args) => force::run(args, output),
            Self::Evidence(args) => evidence::run(args, output),
            Self::SenderKey(args) => sender_key::run(args, output),
            Self::Wallet(args) => wallet::run(args, output),
        }
    }
}

/// For operators.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "a comment here would replace the help of each command's `Args`")]
pub enum OperatorCommand {
    Token(token::Args),
    Ledger(ledger::Args),
    Signer(signer::Args),
    Follower(follower::Args),
    Archive(archive::Args),
    Watch(watch::Args),
    Ethereum(ethereum::Args),
}

impl OperatorCommand {
    /// Runs the command to its end.
    pub fn run(self, output: Output) -> Result {
        match self {
            Self::Token(args) => token::run(args, output),
            Self::Ledger(args) => ledger::run(args, output),
            Self::Signer(args) => signer::run(args, output),
            Self::Follower(args) => follower::run(args, output),
            Self::Archive(args) => archive::run(args, output),
            Self::Watch(args) => watch::run(args, output),
            Self::Ethereum(args) => ethereum::run(args, output),
        }
    }
}
