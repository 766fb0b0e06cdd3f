//! Getting one call into a block (U5).
//!
//! A caller never waits for a receipt. It reads the contract at the latest block, and offers its call
//! for as long as that is still needed. So a transaction that was dropped, outbid, reorganised away or
//! sent by an earlier run of the process needs no handling of its own.

use alloy::{
    consensus::{SignableTransaction, TxEip1559, TxEnvelope},
    eips::{BlockId, Encodable2718},
    network::{TransactionBuilder, TxSignerSync},
    primitives::{Address, B256},
    providers::Provider,
    rpc::types::TransactionRequest,
};

use crate::{Account, Error, Ethereum, error::printable, node::Block};

pub const WEI_PER_GWEI: u128 = 1_000_000_000;
/// A transaction that is in none of this many blocks is replaced.
const PATIENCE_BLOCKS: u64 = 3;
/// Added to each estimate, as a call may also have to close a round by the time that it runs.
const CLOSE_GAS: u64 = 350_000;

pub struct Sender<'a> {
    node: &'a Ethereum,
    account: &'a Account,
    /// The nonce that it holds among the account's.
    nonce: Option<u64>,
    /// What the node has, or had, under that nonce.
    sent: Option<Sent>,
}

#[derive(Clone, Copy)]
struct Sent {
    after_block: u64,
    fees: Fees,
    /// The hash of the last transaction that the node took from this sender.
    accepted: Option<B256>,
}

/// In wei for each unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Fees {
    most: u128,
    tip: u128,
}

impl Fees {
    /// Nodes replace a transaction only if both of its fees rise by a tenth.
    fn replacing(self, old: Option<Self>, limit: u128) -> Self {
        let raised = |fee: u128| fee + fee / 8 + 1;
        let most = old.map_or(0, |old| raised(old.most)).max(self.most).min(limit);
        Self { most, tip: old.map_or(0, |old| raised(old.tip)).max(self.tip).min(most) }
    }
}

impl<'a> Sender<'a> {
    pub fn new(node: &'a Ethereum) -> Result<Self, Error> {
        let missing =
            || Error::Setup("this takes an Ethereum account that pays for the gas".into());
        Ok(Self {
            node,
            account: node.account.as_ref().ok_or_else(missing)?,
            nonce: None,
            sent: None,
        })
    }

    /// Sends a call that is needed as of `head`, unless the last one may yet be included. Says whether
    /// it did. A call that would revert is not sent.
    pub async fn offer(&mut self, head: Block, to: Address, data: Vec<u8>) -> Result<bool, Error> {
        let (provider, from) = (&self.node.provider, self.account.signer.address());
        let at = BlockId::hash(head.hash);
        let nonce = self.take_nonce(provider.get_transaction_count(from).block_id(at).await?);
        let waited = |sent: Sent| head.number.checked_sub(sent.after_block);
        if self.sent.and_then(waited).is_some_and(|blocks| blocks < PATIENCE_BLOCKS) {
            return Ok(false);
        }
        let call =
            TransactionRequest::default().with_from(from).with_to(to).with_input(data.clone());
        // The standard lets this call name its block only by number.
        let gas = provider.estimate_gas(call).block(BlockId::number(head.number)).await?;
        let tip = provider.get_max_priority_fee_per_gas().await?;
        // The base fee takes six full blocks to double.
        let going = Fees { most: tip.saturating_add(2 * u128::from(head.base_fee_wei)), tip };
        let limit = u128::from(self.account.max_fee_gwei) * WEI_PER_GWEI;
        let fees = going.replacing(self.sent.map(|sent| sent.fees), limit);
        let mut transaction = TxEip1559 {
            chain_id: self.node.contract.chain_id.get().into(),
            nonce,
            gas_limit: gas.saturating_add(CLOSE_GAS),
            max_fee_per_gas: fees.most,
            max_priority_fee_per_gas: fees.tip,
            to: to.into(),
            input: data.into(),
            ..TxEip1559::default()
        };
        let signature = self.account.signer.sign_transaction_sync(&mut transaction);
        let signature = signature.map_err(|error| Error::Setup(error.to_string()))?;
        let signed = TxEnvelope::from(transaction.into_signed(signature)).encoded_2718();
        let answer = provider.send_raw_transaction(&signed).await.map(|it| *it.tx_hash());
        if let Err(error) = answer.as_ref() {
            let Some(refusal) = error.as_error_resp() else { return Ok(answer.map(|_| false)?) };
            if !self.is_taken(nonce).await? {
                let (account, why) = (self.account.address(), printable(&refusal.message));
                return Err(Error::Rejected { account, why });
            }
        }
        let accepted = answer.as_ref().ok().copied().or(self.sent.and_then(|sent| sent.accepted));
        self.sent = Some(Sent { after_block: head.number, fees, accepted });
        Ok(answer.is_ok())
    }

    /// Whether the node has a transaction of this account with this nonce, in a block or waiting. Its
    /// refusal does not say: JSON-RPC has no code for that, and each kind of node has its own words.
    async fn is_taken(&self, nonce: u64) -> Result<bool, Error> {
        let (provider, from) = (&self.node.provider, self.account.signer.address());
        // The count leaves out one that waits for an earlier nonce, or for a lower base fee.
        if let Some(hash) = self.sent.and_then(|sent| sent.accepted)
            && provider.get_transaction_by_hash(hash).await?.is_some()
        {
            return Ok(true);
        }
        Ok(provider.get_transaction_count(from).pending().await? > nonce)
    }

    /// The lowest from `next` on that no other call holds. So a gap that one leaves is soon filled.
    fn take_nonce(&mut self, next: u64) -> u64 {
        let mut held = self.account.nonces.lock();
        self.nonce.map(|own| held.remove(&own));
        let nonce = (next..u64::MAX).find(|nonce| !held.contains(nonce)).unwrap_or(next);
        held.insert(nonce);
        if self.nonce.replace(nonce) != Some(nonce) {
            self.sent = None;
        }
        nonce
    }
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        self.nonce.map(|own| self.account.nonces.lock().remove(&own));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replacement_raises_both_fees_by_a_tenth_or_to_the_going_ones_but_never_past_the_limit() {
        let fees = |most, tip| Fees { most, tip };
        let old = Some(fees(800, 8));
        assert_eq!(fees(500, 2).replacing(None, 1_000), fees(500, 2));
        assert_eq!(fees(500, 2).replacing(old, 1_000), fees(901, 10));
        assert_eq!(fees(950, 20).replacing(old, 1_000), fees(950, 20));
        assert_eq!(fees(u128::MAX, u128::MAX).replacing(old, 1_000), fees(1_000, 1_000));
    }
}
