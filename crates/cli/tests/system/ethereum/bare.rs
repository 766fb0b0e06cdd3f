//! A contract with no committee running, whose logs the test makes.

use std::{num::NonZero, time::Duration};

use larkspur_base::{Backend, Node, Role};
use larkspur_chain::{Record, Source, UncertifiedBatch, Write};
use larkspur_client::EthereumNode;
use larkspur_ethereum::{Account, Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{Batch, Digest, fixtures::Fixture};
use larkspur_provider::{Faults, Node as Provider};
use larkspur_store::Store;
use tempfile::TempDir;

use super::ANVIL;
use crate::stage::until;

pub struct Bare {
    pub chain: Anvil,
    pub first: Fixture,
    pub account: Account,
    pub node: Ethereum,
    dir: TempDir,
}

impl Bare {
    pub async fn deploy() -> Self {
        Self::with_rounds_of(NonZero::<u32>::MIN).await
    }

    pub async fn with_rounds_of(seconds: NonZero<u32>) -> Self {
        let (dir, first) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let chain = Anvil::start(ANVIL.as_ref(), 0, Duration::from_secs(1), dir.path());
        let contract = contract_for(&first.committee, Anvil::CHAIN_ID, seconds);
        let (chain, first) = (chain.await.unwrap(), first.with_contract(contract));
        let account = Account::generate(&dir.path().join("gas.key")).unwrap();
        chain.fund(account.address(), 1).await.unwrap();
        let node = Ethereum::new(&chain.url(), first.committee.clone()).unwrap();
        let node = node.paying_from(account.clone());
        node.deploy().await.unwrap();
        Self { chain, first, account, node, dir }
    }

    /// A node with these faults, and the contract as that shows it.
    pub async fn through(&self, faults: Faults) -> (Provider, Ethereum) {
        let provider = Provider::of(&self.chain).await;
        *provider.faults() = faults;
        let node = Ethereum::new(&provider.url, self.first.committee.clone()).unwrap();
        (provider, node.paying_from(self.account.clone()))
    }

    /// Runs a new poster on a log of `batches`, until a final round has this `settled_root`.
    pub async fn post(&self, batches: impl IntoIterator<Item = Batch>, root: Digest) {
        let dir = tempfile::tempdir_in(&self.dir).unwrap();
        let (dir, committee) = (dir.path(), &self.first.committee);
        let records = batches.into_iter().flat_map(|Batch { certified, checkpoint, entries }| {
            let batch = UncertifiedBatch { header: certified.header.clone(), checkpoint, entries };
            [Record::Batch(batch, Source::Inline), Record::Certificate(certified)]
        });
        let mut store =
            Store::open(dir.join("log"), committee.clone(), Default::default()).unwrap();
        let write = Write { records: records.collect(), safety_state: Default::default() };
        store.writer.commit(&write).unwrap();
        let own = Node {
            committee,
            dir,
            url: "http://127.0.0.1:0",
            member: None,
            budget: Default::default(),
        };
        let ledger = self.node.connect(own).unwrap().ledger;
        let poster = ledger.run_poster(store.reader.clone().into(), Role::NonMember);
        let settled = until("the last header is settled", async || {
            self.node.newest().await.unwrap().is_some_and(|round| round.settled_root == root)
        });
        tokio::select! { never = poster => match never {}, () = settled => {} }
    }
}
