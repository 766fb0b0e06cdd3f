//! A fee market, and geth's rules for one account that sends one transaction at a time.

use alloy::{
    consensus::{Transaction, TxEnvelope},
    eips::Decodable2718,
    primitives::B256,
};
use serde::Deserialize;
use serde_json::Value;

use crate::hex;

/// In wei.
pub const GWEI: u128 = 1_000_000_000;

/// A transaction that a pool was offered. Fees are in wei for each unit of gas.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    /// Its nonce.
    pub nonce: u64,
    /// Its fee cap.
    pub cap: u128,
    /// The most of that which goes to the block's builder.
    pub tip: u128,
    /// The signed transaction, in hexadecimal.
    pub signed: String,
}

/// Fees are in wei for each unit of gas.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pool {
    /// The sender's address. Its balance must cover each offer.
    pub account: String,
    /// What every block shows.
    pub base_fee: u128,
    /// A transaction that pays a lower tip waits.
    pub going_tip: u128,
    /// What the node suggests, if that is not the going tip.
    pub suggested_tip: Option<u128>,
    /// The highest fee cap that it takes for covered, whatever the balance.
    pub covered: u128,
    /// Whether the count of pending transactions includes the one that waits.
    pub is_counted_as_pending: bool,
    /// The transaction that waits.
    #[serde(skip)]
    pub waiting: Option<Offer>,
    /// How many it has been offered.
    #[serde(skip)]
    pub offers: usize,
    /// Its words for the last one that it refused.
    #[serde(skip)]
    pub last_refusal: String,
    /// What each transaction that got into a block paid.
    #[serde(skip)]
    pub paid: Vec<u128>,
    /// Plays the market, just before each offer is judged.
    #[serde(skip)]
    pub market: fn(&mut Self),
}

impl Default for Pool {
    fn default() -> Self {
        Self {
            account: String::new(),
            base_fee: 50 * GWEI,
            going_tip: GWEI,
            suggested_tip: None,
            covered: u128::MAX,
            is_counted_as_pending: true,
            waiting: None,
            offers: 0,
            last_refusal: String::new(),
            paid: Vec::new(),
            market: |_| (),
        }
    }
}

impl Pool {
    /// Its result for a call that reads, if anvil is not to be asked.
    pub(crate) fn show(&self, method: &str, params: &Value) -> Option<Value> {
        match method {
            "eth_maxPriorityFeePerGas" => Some(hex(self.suggested_tip.unwrap_or(self.going_tip))),
            "eth_getTransactionCount" if params[1] == "pending" && self.is_counted_as_pending => {
                Some(hex(self.waiting.as_ref()?.nonce + 1))
            }
            _ => None,
        }
    }

    pub(crate) fn add(&mut self, signed: &str, balance: u128) -> Result<B256, &'static str> {
        self.offers += 1;
        (self.market)(self);
        let new = TxEnvelope::decode_2718_exact(&alloy::hex::decode(signed).unwrap()).unwrap();
        let (nonce, cap, tip) = (new.nonce(), new.max_fee_per_gas(), new.priority_fee_or_price());
        let is_raised = |old: u128, new: u128| new > old && new >= old * 11 / 10;
        let is_kept = |old: &Offer| !(is_raised(old.cap, cap) && is_raised(old.tip, tip));
        let refusal = if cap > self.covered || cap * u128::from(new.gas_limit()) > balance {
            "insufficient funds"
        } else if self.waiting.as_ref().is_some_and(|old| old.nonce == nonce && is_kept(old)) {
            "replacement transaction underpriced"
        } else {
            self.waiting = Some(Offer { nonce, cap, tip, signed: signed.into() });
            return Ok(*new.tx_hash());
        };
        self.last_refusal = refusal.into();
        Err(refusal)
    }

    /// The transaction that waits, if it now pays enough.
    pub(crate) fn take_included(&mut self) -> Option<String> {
        let price = |offer: &Offer| offer.cap.min(self.base_fee + offer.tip);
        let included = self.waiting.take_if(|it| price(it) >= self.base_fee + self.going_tip)?;
        self.paid.push(price(&included));
        Some(included.signed)
    }
}
