//! The flags that name an Ethereum node, and an account on it. Neither has a default.

use std::{path::PathBuf, sync::Arc};

use anyhow::anyhow;
use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Error, Ethereum};
use larkspur_proof::Committee;

use super::{Advise, Result};

/// Advice for a command that needs an Ethereum node and was given none.
pub const NAME_A_NODE: &str = "pass --ethereum-url with a node that you trust";

/// The flag that names an Ethereum node.
#[derive(clap::Args)]
pub struct NodeArg {
    /// On a network that settles on Ethereum: a JSON-RPC node that you trust to say what is final
    #[arg(long, value_name = "URL", env = "LARKSPUR_ETHEREUM_URL", hide_env_values = true)]
    ethereum_url: Option<String>,
}

impl NodeArg {
    /// `None` without the flag, or if the network settles on the stand-in.
    pub fn open(&self, committee: &Arc<Committee>) -> Result<Option<Ethereum>> {
        let url =
            self.ethereum_url.as_ref().filter(|_| committee.file().ledger.contract().is_some());
        url.map(|url| open_node(url, committee)).transpose()
    }

    /// The same for a command that cannot work on Ethereum without one.
    pub fn require(&self, committee: &Arc<Committee>) -> Result<Option<Ethereum>> {
        if committee.file().ledger.contract().is_some() && self.ethereum_url.is_none() {
            return Err(anyhow!("this network settles on Ethereum")).advise(NAME_A_NODE);
        }
        self.open(committee)
    }
}

/// The network's contract, through the node at `url`.
pub fn open_node(url: &str, committee: &Arc<Committee>) -> Result<Ethereum> {
    match Ethereum::new(url, committee.clone()) {
        Err(error @ Error::Mismatch(_)) => Err(error).advise("do not use this committee file"),
        opened => opened.advise("write the URL like http://HOST:8545"),
    }
}

/// As the SDK's options take it.
pub fn for_client(node: Option<Ethereum>) -> Option<Arc<dyn EthereumNode>> {
    Some(Arc::new(node?))
}

/// The flags that name the account that pays for gas.
#[derive(clap::Args)]
pub struct AccountArgs {
    /// On Ethereum: the key of the account that pays for gas, from `larkspur ethereum key`
    #[arg(long, value_name = "FILE", env = "LARKSPUR_ETHEREUM_KEY")]
    ethereum_key: Option<PathBuf>,
    /// The most to pay for a unit of gas. While it costs more, the transaction waits
    #[arg(long, value_name = "GWEI", default_value_t = Account::MAX_FEE_GWEI)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_fee_gwei: u32,
}

impl AccountArgs {
    /// Whether an account was named.
    pub fn is_given(&self) -> bool {
        self.ethereum_key.is_some()
    }

    /// Lets `node` send transactions from this account.
    pub fn pay_for(&self, node: Ethereum) -> Result<Ethereum> {
        let advice = "make a key with `larkspur ethereum key FILE`, send its account some ether, and \
                      pass --ethereum-key FILE";
        let path = self.ethereum_key.as_ref().ok_or(anyhow!("on Ethereum, this costs gas"));
        let mut account = Account::load(path.advise(advice)?).advise(advice)?;
        account.max_fee_gwei = self.max_fee_gwei;
        Ok(node.paying_from(account))
    }
}
