//! Getting one call into a block (U5).
//!
//! A caller never waits for a receipt. It reads the contract at the latest block, and offers its call
//! for as long as that is still needed. So a transaction that was dropped, outbid, reorganised away or
//! sent by an earlier run of the process needs no handling of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use alloy::{
    consensus::{SignableTransaction, TxEip1559, TxEnvelope},
    eips::{BlockId, Encodable2718},
    network::{TransactionBuilder, TxSignerSync},
    primitives::{Address, B256},
    providers::Provider,
    rpc::types::TransactionRequest,
};
use tokio::time::Instant;

use crate::{
    Account, Error, Ethereum,
    error::printable,
    fees::{Bid, Market},
    node::Block,
};

pub const WEI_PER_GWEI: u128 = 1_000_000_000;
/// Added to each estimate, as a call may also have to close a round by the time that it runs.
const CLOSE_GAS: u64 = 350_000;
/// A node that shows only lower blocks for this long, or for a round, has gone back to them.
const MAX_LAG: Duration = Duration::from_secs(60);

/// What the senders of one account share.
#[derive(Debug, Default)]
pub struct Nonces {
    /// Those of the calls that are being offered.
    held: BTreeSet<u64>,
    /// It outlasts a sender, so that a caller who times out and calls again still raises its fees.
    /// It has only nonces that no block has used.
    sent: BTreeMap<u64, Sent>,
}

#[derive(Clone, Debug, Default)]
struct Sent {
    bid: Bid,
    /// The hash of the last transaction that the node took.
    accepted: Option<B256>,
    /// Why the node has nothing with this nonce, once it has refused every offer.
    failure: Option<Error>,
}

pub struct Sender<'a> {
    node: &'a Ethereum,
    account: &'a Account,
    /// The nonce that it holds among the account's.
    nonce: Option<u64>,
    /// The number of the highest block, and when the node first showed it.
    head: (u64, Instant),
}

impl<'a> Sender<'a> {
    pub fn new(node: &'a Ethereum) -> Result<Self, Error> {
        let missing =
            || Error::Setup("this takes an Ethereum account that pays for the gas".into());
        let account = node.account.as_ref().ok_or_else(missing)?;
        Ok(Self { node, account, nonce: None, head: (0, Instant::now()) })
    }

    /// Notes the latest block, and says whether to act on it. One from a backend that lags would
    /// call for what has been done already.
    pub fn advance_to(&mut self, head: Block) -> bool {
        let has_gone_back = self.head_age() >= self.node.round_length().min(MAX_LAG);
        if head.number > self.head.0 || (head.number < self.head.0 && has_gone_back) {
            self.head = (head.number, Instant::now());
        }
        head.number == self.head.0
    }

    pub fn head_age(&self) -> Duration {
        self.head.1.elapsed()
    }

    /// Sends a call that is needed as of `head`, unless the last one may yet be included, or gas costs
    /// more than the account's limit. Says whether it did. A call that would revert is not sent.
    pub async fn offer(&mut self, head: Block, to: Address, data: Vec<u8>) -> Result<bool, Error> {
        if !self.advance_to(head) {
            return Ok(false);
        }
        let (provider, from) = (&self.node.provider, self.account.signer.address());
        let at = BlockId::hash(head.hash);
        let (nonce, mut sent) =
            self.take_nonce(provider.get_transaction_count(from).block_id(at).await?);
        let before = sent.accepted;
        if sent.bid.is_due(head.number) {
            let (chain_id, to, input) =
                (self.node.contract.chain_id.get().into(), to.into(), data.into());
            let transaction = TxEip1559 { chain_id, nonce, to, input, ..TxEip1559::default() };
            self.bid(head, transaction, &mut sent).await?;
            self.account.nonces.lock().sent.insert(nonce, sent.clone());
        }
        sent.failure.map_or(Ok(sent.accepted != before), Err)
    }

    /// Gives the transaction its gas and its fees, sends it, and notes the node's answer in `sent`.
    async fn bid(
        &self,
        head: Block,
        mut transaction: TxEip1559,
        sent: &mut Sent,
    ) -> Result<(), Error> {
        let (provider, from) = (&self.node.provider, self.account.signer.address());
        let call = TransactionRequest::default().with_from(from).with_kind(transaction.to);
        let call = call.with_input(transaction.input.clone());
        // The standard lets this call name its block only by number.
        let gas = provider.estimate_gas(call).block(BlockId::number(head.number)).await?;
        transaction.gas_limit = gas.saturating_add(CLOSE_GAS);
        let balance: u128 = provider.get_balance(from).await?.saturating_to();
        let limit = u128::from(self.account.max_fee_gwei) * WEI_PER_GWEI;
        let market = Market {
            base_fee: head.base_fee_wei.into(),
            tip: provider.get_max_priority_fee_per_gas().await?,
            ceiling: limit.min(balance / u128::from(transaction.gas_limit)),
            is_nonce_taken: self.is_taken(transaction.nonce, sent.accepted).await?,
        };
        let rejected = |why| Error::Rejected { account: self.account.address(), why };
        sent.failure.take_if(|_| market.is_nonce_taken);
        let Some(fees) = sent.bid.next(market) else {
            if market.ceiling == limit || market.is_nonce_taken {
                return Ok(());
            }
            let (gas, fee) = (transaction.gas_limit, market.going_fee());
            return Err(rejected(format!("its {balance} wei do not cover {gas} gas at {fee} wei")));
        };
        (transaction.max_fee_per_gas, transaction.max_priority_fee_per_gas) = (fees.cap, fees.tip);
        let signature = self.account.signer.sign_transaction_sync(&mut transaction);
        let signature = signature.map_err(|error| Error::Setup(error.to_string()))?;
        let signed = TxEnvelope::from(transaction.into_signed(signature)).encoded_2718();
        match provider.send_raw_transaction(&signed).await {
            Ok(pending) => {
                sent.bid.note_accepted(fees, head.number);
                (sent.accepted, sent.failure) = (Some(*pending.tx_hash()), None);
            }
            Err(error) => {
                let Some(refusal) = error.as_error_resp() else { return Err(error.into()) };
                sent.bid.note_refused(market, head.number);
                if !market.is_nonce_taken && !sent.bid.is_due(head.number) {
                    sent.failure = Some(rejected(printable(&refusal.message)));
                }
            }
        }
        Ok(())
    }

    /// Whether the node has a transaction of this account with this nonce, in a block or waiting. Its
    /// refusal does not say: JSON-RPC has no code for that, and each kind of node has its own words.
    async fn is_taken(&self, nonce: u64, accepted: Option<B256>) -> Result<bool, Error> {
        let (provider, from) = (&self.node.provider, self.account.signer.address());
        // The count may leave out one that waits for an earlier nonce, or for a lower base fee.
        // The look-up may fail for hours while a node builds its index, and the count then decides.
        if let Some(hash) = accepted
            && let Ok(Some(_)) = provider.get_transaction_by_hash(hash).await
        {
            return Ok(true);
        }
        Ok(provider.get_transaction_count(from).pending().await? > nonce)
    }

    /// Gives up its nonce while its call is not needed, or the account's later calls would wait for it.
    pub fn release(&mut self) {
        self.nonce.take().map(|own| self.account.nonces.lock().held.remove(&own));
    }

    /// The lowest from `next` on that no other call holds. So a gap that one leaves is soon filled.
    fn take_nonce(&mut self, next: u64) -> (u64, Sent) {
        let Nonces { held, sent } = &mut *self.account.nonces.lock();
        self.nonce.map(|own| held.remove(&own));
        let nonce = (next..u64::MAX).find(|nonce| !held.contains(nonce)).unwrap_or(next);
        held.insert(*self.nonce.insert(nonce));
        *sent = sent.split_off(&next);
        (nonce, sent.get(&nonce).cloned().unwrap_or_default())
    }
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        self.release();
    }
}
