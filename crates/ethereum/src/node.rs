//! The connection to a node, and the comparison of its chain with the committee file (U1).

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use alloy::{
    eips::{BlockId, BlockNumberOrTag},
    network::TransactionBuilder,
    primitives::{Address, B256},
    providers::{Provider, RootProvider},
    rpc::{client::ClientBuilder, types::TransactionRequest},
    sol_types::SolCall,
    transports::{
        RpcError, TransportError,
        http::{Http, HttpTransportSettings, reqwest},
        layers::{RetryBackoffLayer, RetryPolicy},
    },
};
use larkspur_archive::Archives;
use larkspur_proof::{Committee, Contract, Digest, Round, RoundHeader};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Account, Error, check_address,
    contract::{self, Settlement},
    events::Searches,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The events of a full round take about 25 MB as JSON.
const MAX_ANSWER_BYTES: usize = 64 << 20;
/// A call that meets a rate limit is repeated this often. The pauses grow by a step, and add up to 7 s.
const MAX_RETRIES: u32 = 7;
const RETRY_STEP: Duration = Duration::from_millis(250);

/// One network's contract, as one Ethereum node shows it. Clones share connections.
#[derive(Clone)]
pub struct Ethereum {
    pub(crate) provider: RootProvider,
    pub(crate) committee: Arc<Committee>,
    pub(crate) contract: Contract,
    pub(crate) account: Option<Account>,
    pub(crate) archives: Archives,
    /// The digests of the newest final rounds that clients have asked about.
    pub(crate) digests: Arc<Mutex<BTreeMap<Round, Digest>>>,
    pub(crate) searches: Arc<Mutex<Searches>>,
    /// The newest round as of the block with this hash, if that took a search.
    pub(crate) searched_newest: Arc<Mutex<Option<(B256, RoundHeader)>>>,
    compared: Arc<OnceCell<()>>,
}

/// A block. All calls that belong together are made at one, by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Block {
    pub hash: B256,
    pub number: u64,
    pub unix_seconds: u64,
    pub base_fee_wei: u64,
}

impl Ethereum {
    /// It connects on first use. `url` is that of a JSON-RPC node, whose word is taken for what is final.
    pub fn new(url: &str, committee: Arc<Committee>) -> Result<Self, Error> {
        let unused = "this network settles on the stand-in ledger, and needs no Ethereum node";
        let contract = committee.file().ledger.contract().ok_or(Error::Setup(unused.into()))?;
        check_address(&committee)?;
        let retries = RetryBackoffLayer::new_with_policy(MAX_RETRIES, 0, u64::MAX, RateLimits);
        let client = ClientBuilder::default().layer(retries).transport(transport(url)?, false);
        let (provider, account) = (RootProvider::new(client), None);
        Ok(Self {
            provider,
            committee,
            contract,
            account,
            archives: Archives::from_iter([]),
            digests: Arc::default(),
            searches: Arc::default(),
            searched_newest: Arc::default(),
            compared: Arc::default(),
        })
    }

    /// The same, with an account to force, post or deploy from.
    #[must_use]
    pub fn paying_from(self, account: Account) -> Self {
        Self { account: Some(account), ..self }
    }

    /// The same, with archives for the rounds whose events the node no longer has. They are not
    /// trusted: each round is checked against the contract's digest.
    #[must_use]
    pub fn with_archives(self, archives: Archives) -> Self {
        Self { archives, ..self }
    }

    /// Fails unless the node is on the committee file's chain, and has the file's contract.
    pub async fn check(&self) -> Result<(), Error> {
        self.latest().await.map(drop)
    }

    pub(crate) fn address(&self) -> Address {
        self.contract.address.0.into()
    }

    /// The time between polls: a second, unless rounds are as short as on a local chain.
    pub(crate) fn pause(&self) -> Duration {
        (self.round_length() / 10).clamp(Duration::from_millis(200), Duration::from_secs(1))
    }

    pub(crate) fn round_length(&self) -> Duration {
        Duration::from_secs(self.contract.round_seconds.get().into())
    }

    pub(crate) async fn finalized(&self) -> Result<Block, Error> {
        self.compared.get_or_try_init(|| self.compare_contract()).await?;
        self.block(BlockNumberOrTag::Finalized).await
    }

    /// It may yet be reorganised away, so it is only for sending, and for what proves itself.
    pub(crate) async fn latest(&self) -> Result<Block, Error> {
        self.compared.get_or_try_init(|| self.compare_contract()).await?;
        self.block(BlockNumberOrTag::Latest).await
    }

    /// The chain is compared each time, as another node may answer at the same URL, and anyone can
    /// deploy the same contract on another chain.
    pub(crate) async fn block(&self, tag: BlockNumberOrTag) -> Result<Block, Error> {
        let (chain_id, block) =
            (self.provider.get_chain_id(), self.provider.get_block_by_number(tag).into_future());
        let (chain_id, block) = tokio::try_join!(chain_id, block)?;
        let expected = self.contract.chain_id;
        if chain_id != u64::from(expected.get()) {
            return Err(Error::Mismatch(format!(
                "the Ethereum node is on chain {chain_id}, and the committee file names chain {expected}"
            )));
        }
        let header = block.ok_or_else(|| Error::Node(format!("it has no {tag} block")))?.header;
        Ok(Block {
            hash: header.hash,
            number: header.number,
            unix_seconds: header.timestamp,
            base_fee_wei: header.base_fee_per_gas.unwrap_or(0),
        })
    }

    pub(crate) async fn call<C: SolCall>(&self, at: Block, call: C) -> Result<C::Return, Error> {
        let request =
            TransactionRequest::default().with_to(self.address()).with_input(call.abi_encode());
        let answer = self.provider.call(request).block(BlockId::hash(at.hash)).await?;
        if answer.is_empty() {
            return Err(Error::NoContract);
        }
        C::abi_decode_returns(&answer).map_err(|error| Error::Node(error.to_string()))
    }

    /// For a first committee the address has shown all this. A later one's file cannot show it.
    async fn compare_contract(&self) -> Result<(), Error> {
        let at = self.block(BlockNumberOrTag::Latest).await?;
        let (network, round_seconds, theirs) = tokio::try_join!(
            self.call(at, Settlement::NETWORKCall),
            self.call(at, Settlement::ROUND_SECONDSCall),
            self.call(at, Settlement::committeeCall),
        )?;
        let ours = &self.committee;
        let is_same_epoch = theirs.current.epoch == ours.epoch();
        let differences = [
            (network.0 != ours.network().0, "network"),
            (round_seconds != self.contract.round_seconds.get(), "length of rounds"),
            (is_same_epoch && theirs.current.limits != contract::limits(ours), "limits"),
            (is_same_epoch && theirs.keys != contract::keys(ours), "keys"),
        ];
        differences.iter().find(|(differs, _)| *differs).map_or(Ok(()), |(_, what)| {
            Err(Error::Mismatch(format!(
                "the contract and the committee file differ in their {what}"
            )))
        })
    }
}

fn transport(url: &str) -> Result<Http<reqwest::Client>, Error> {
    let wrong = "the Ethereum node's URL must begin with http:// or https://";
    let url =
        url.parse::<reqwest::Url>().ok().filter(|it| ["http", "https"].contains(&it.scheme()));
    let url = url.ok_or(Error::Setup(wrong.into()))?;
    let client = larkspur_http::client(url.scheme(), CALL_TIMEOUT);
    let client = client.map_err(|it| Error::Setup(format!("cannot set up TLS: {it}")))?;
    let settings = HttpTransportSettings::default().with_max_response_size(MAX_ANSWER_BYTES);
    Ok(Http::with_client(client, url).with_settings(settings))
}

#[derive(Clone, Debug)]
struct RateLimits;

impl RetryPolicy for RateLimits {
    fn should_retry(&self, error: &TransportError) -> bool {
        is_rate_limit(error)
    }

    fn backoff_hint(&self, _: &TransportError) -> Option<Duration> {
        None
    }

    fn backoff_hint_with_retry_count(&self, _: &TransportError, retries: u32) -> Option<Duration> {
        Some(RETRY_STEP * retries)
    }
}

pub(crate) fn is_rate_limit(error: &TransportError) -> bool {
    /// "Limit exceeded". Providers also give it for a search that is too wide, which no pause mends.
    const ANY_LIMIT: i64 = -32005;
    match error {
        RpcError::ErrorResp(answer) => {
            let mut answer = answer.clone();
            answer.code = if answer.code == ANY_LIMIT { 0 } else { answer.code };
            answer.is_retry_err()
        }
        // The layer of retries wraps the last failure.
        RpcError::Transport(kind) => {
            match kind.as_custom().and_then(|it| it.source()?.downcast_ref()) {
                Some(last) => is_rate_limit(last),
                None => kind.as_http_error().is_some_and(|it| it.is_rate_limit_err()),
            }
        }
        _ => false,
    }
}

/// It leaves out the URL, which may hold a credential.
impl fmt::Debug for Ethereum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ethereum").field("contract", &self.contract).finish_non_exhaustive()
    }
}
