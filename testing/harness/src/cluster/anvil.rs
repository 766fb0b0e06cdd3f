//! A local Ethereum chain, on loopback.

use std::{
    ffi::OsString,
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use alloy::rpc::client::RpcClient;
use larkspur_proof::Address;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    network::{self, Reserved},
    process::{self, ExitGuard, Process},
};
use crate::{Error, error::failed};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);
/// Shorter blocks would keep a core busy.
const SHORTEST_BLOCK: Duration = Duration::from_millis(200);

/// A running anvil. Dropping it ends the process.
pub struct Anvil {
    // npm's `anvil` is a script, which starts the real one in this group.
    _killer: ExitGuard,
    process: Process,
    _port: Reserved,
    address: SocketAddr,
    client: RpcClient,
}

impl Anvil {
    /// Where `contracts/install.sh` puts it, from the root of the repository.
    pub const INSTALLED: &str = "contracts/node_modules/.bin/anvil";
    /// Its chain's id.
    pub const CHAIN_ID: NonZero<u32> = NonZero::new(31_337).unwrap();

    /// Starts a chain on `port`, or on any if that is 0, and logs to a file in `logs`. Its blocks and
    /// finality are to `round` about as Ethereum's are to twelve minutes.
    pub async fn start(
        program: &Path,
        port: u16,
        round: Duration,
        logs: &Path,
    ) -> Result<Self, Error> {
        let mut anvil = Self::prepare(program, port, round, logs)?;
        anvil.run().await.map(|()| anvil)
    }

    pub(super) fn prepare(
        program: &Path,
        port: u16,
        round: Duration,
        logs: &Path,
    ) -> Result<Self, Error> {
        process::run(Command::new(program).arg("--version"))
            .map_err(|cause| Error::NoAnvil(cause.to_string()))?;
        let (mut reserved, killer) = (Reserved::default(), ExitGuard::that_kills_its_group()?);
        let address = network::local(reserved.add(port)?);
        let block = (round / 60).max(SHORTEST_BLOCK);
        // Two epochs make a block final.
        let epoch_blocks = (round.div_duration_f64(block) / 2.0).clamp(1.0, 32.0) as u32;
        let flags = [
            format!("--host={}", address.ip()),
            format!("--port={}", address.port()),
            format!("--chain-id={}", Self::CHAIN_ID),
            format!("--block-time={}", block.as_secs_f64()),
            format!("--slots-in-an-epoch={epoch_blocks}"),
            // As much state as geth keeps. Without a limit, anvil spills it into the home directory.
            "--prune-history=128".into(),
            "--hardfork=osaka".into(),
            "--quiet".into(),
        ];
        let command = [PathBuf::from(program).into()].into_iter().chain(flags.map(OsString::from));
        let process = Process::new("anvil".into(), command.collect(), logs, killer.group());
        let http = larkspur_http::client("http", Duration::MAX).map_err(failed)?;
        let client =
            RpcClient::new_http_with_client(http, network::url(address).parse().map_err(failed)?);
        Ok(Self { _killer: killer, process, _port: reserved, address, client })
    }

    pub(super) async fn run(&mut self) -> Result<(), Error> {
        self.process.start()?;
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = self.call("eth_chainId", json!([])).await {
            if let Some((_, report)) = self.process.reap() {
                return Err(Error::Cluster(report));
            } else if Instant::now() > deadline {
                return Err(error);
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    pub(super) fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where it serves JSON-RPC.
    pub fn url(&self) -> String {
        network::url(self.address)
    }

    /// Any JSON-RPC call, such as one of those with which anvil plays faults.
    pub async fn call(&self, method: &str, parameters: Value) -> Result<Value, Error> {
        self.client.request(method.to_owned(), parameters).await.map_err(failed)
    }

    /// Sets an account's balance.
    pub async fn fund(&self, account: Address, ether: u32) -> Result<(), Error> {
        let wei = u128::from(ether) * 10_u128.pow(18);
        self.call("anvil_setBalance", json!([account, format!("{wei:#x}")])).await?;
        // Senders read the state of a block.
        self.call("evm_mine", json!([])).await.map(drop)
    }
}
