use std::path::PathBuf;

use anyhow::Context;
use larkspur_ethereum::Account;
use serde_json::json;

use crate::common::{AccountArgs, Advise, CommitteeArg, NodeArg, Output, Result};

/// Prepare Ethereum as the base ledger: make an account, or deploy the contract
///
/// docs/operate/ethereum.md has all the steps. The contract has had no audit.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Key(KeyArgs),
    Deploy(DeployArgs),
}

/// Make the key of an account that pays for gas, and show its address
#[derive(clap::Args)]
struct KeyArgs {
    /// Where to write. An existing file is never replaced
    file: PathBuf,
}

/// Deploy the contract that the committee file names
///
/// Anyone may do this, and gains no power by it. It is safe to run again: it then only checks the
/// contract against the file. It returns once the contract is final, in about a quarter of an hour.
#[derive(clap::Args)]
struct DeployArgs {
    #[command(flatten)]
    committee: CommitteeArg,
    #[command(flatten)]
    node: NodeArg,
    #[command(flatten)]
    account: AccountArgs,
}

pub fn run(args: Args, output: Output) -> Result {
    match args.command {
        Command::Key(KeyArgs { file }) => {
            let address = Account::generate(&file).advise("name a new file")?.address();
            let text = format!("Keep {} secret. Send ether for gas to {address}.", file.display());
            output.print(&json!({ "key": file, "address": address }), text)
        }
        Command::Deploy(args) => deploy(args, output),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn deploy(args: DeployArgs, output: Output) -> Result {
    let committee = args.committee.load()?;
    let named = args.node.require(&committee)?.zip(committee.file().ledger.contract());
    let (node, contract) = (named.context("the committee file names the stand-in ledger"))
        .advise("assemble one with `larkspur setup committee --chain-id`")?;
    let node = args.account.pay_for(node)?;
    output.progress("waiting for a finalized block with the contract...");
    let is_new = node.deploy().await.advise("correct that, and run this again")?;
    let (address, chain_id) = (contract.address, contract.chain_id);
    let state = if is_new { "now" } else { "already" };
    output.print(
        &json!({ "contract": address, "chain_id": chain_id, "deployed": is_new }),
        format!("The contract is {state} at {address} on chain {chain_id}."),
    )
}
