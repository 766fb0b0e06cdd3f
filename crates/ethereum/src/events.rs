//! Searching the contract's events, within a provider's limits (U2).

use std::{collections::BTreeMap, sync::Arc};

use alloy::{
    primitives::{Bytes, U256},
    providers::Provider,
    rpc::types::{Filter, Log},
    sol_types::SolEvent,
    transports::TransportResult,
};
use larkspur_proof::Round;
use tokio::sync::Mutex;

use crate::{
    Error, Ethereum,
    contract::Settlement::Forced,
    node::is_rate_limit,
    rounds::{false_answer, lost_event},
};

/// Each holds up to 6 MiB. Beyond this many, that of the oldest round begins again.
const REMEMBERED_SEARCHES: usize = 4;

/// By the round, and the block in which it opened.
pub type Searches = BTreeMap<(Round, u64), Arc<Mutex<Search>>>;

/// How far the search for a round's forced transactions has come. It outlasts a failed attempt.
pub struct Search {
    /// The round's first transactions.
    found: Vec<Bytes>,
    /// The block that had the last of them.
    found_from: u64,
    next_block: u64,
    page_blocks: u64,
}

impl Ethereum {
    /// The events with this round or height in a range of blocks, both ends included, by one call.
    pub(crate) async fn events<E: SolEvent>(
        &self,
        number: u64,
        blocks: (u64, u64),
    ) -> Result<Vec<E>, Error> {
        self.logs::<E>(number, blocks).await?.iter().map(decode).collect()
    }

    async fn logs<E: SolEvent>(
        &self,
        number: u64,
        (from, to): (u64, u64),
    ) -> TransportResult<Vec<Log>> {
        let filter = Filter::new().address(self.address()).event_signature(E::SIGNATURE_HASH);
        self.provider
            .get_logs(&filter.topic1(U256::from(number)).from_block(from).to_block(to))
            .await
    }

    /// A round's first `count` forced transactions, or as many as these final blocks have. They are only
    /// the node's word, so a caller that finds them false must [forget](Self::forget_search) them.
    pub(crate) async fn forced(
        &self,
        round: Round,
        (first, last): (u64, u64),
        count: usize,
    ) -> Result<Vec<Bytes>, Error> {
        let search = self.search(round, first);
        let mut search = search.lock().await;
        while search.found.len() < count && search.next_block <= last {
            let from = search.next_block;
            // A block that is read again gets its own page, as its events alone may fill an answer.
            let is_repeated = from == search.found_from && !search.found.is_empty();
            let to =
                last.min(from.saturating_add(if is_repeated { 0 } else { search.page_blocks - 1 }));
            match self.logs::<Forced>(round.0, (from, to)).await {
                // Providers limit both the blocks and the results of a call, each in its own words.
                Err(error) if to > from && !is_rate_limit(&error) => {
                    search.page_blocks = (to - from).div_ceil(2);
                    continue;
                }
                page => search.add(&page?, to)?,
            }
            if to == last {
                break;
            }
        }
        if search.found.len() < count {
            // A backend that lags, or cuts long answers short, may have left some out.
            search.next_block = search.found_from;
        }
        Ok(search.found.iter().take(count).cloned().collect())
    }

    fn search(&self, round: Round, first: u64) -> Arc<Mutex<Search>> {
        let mut searches = self.searches.lock();
        if searches.len() >= REMEMBERED_SEARCHES && !searches.contains_key(&(round, first)) {
            searches.pop_first();
        }
        let new = Search {
            found: Vec::new(),
            found_from: first,
            next_block: first,
            page_blocks: u64::MAX,
        };
        searches.entry((round, first)).or_insert_with(|| Arc::new(new.into())).clone()
    }

    pub(crate) fn forget_search(&self, round: Round) {
        self.searches.lock().retain(|&(searched, _), _| searched != round);
    }
}

impl Search {
    /// Takes the page from the next block up to `last_block`.
    fn add(&mut self, page: &[Log], last_block: u64) -> Result<(), Error> {
        for log in page {
            let Forced { offset, transaction, .. } = decode(log)?;
            if offset as usize > self.found.len() {
                self.next_block = self.found_from;
                return Err(lost_event());
            } else if offset as usize == self.found.len() {
                self.found.push(transaction);
                let block =
                    log.block_number.filter(|it| (self.next_block..=last_block).contains(it));
                self.found_from = block.unwrap_or(self.next_block);
            }
        }
        self.next_block = last_block.saturating_add(1);
        self.page_blocks = self.page_blocks.saturating_add(self.page_blocks / 8 + 1);
        Ok(())
    }
}

fn decode<E: SolEvent>(log: &Log) -> Result<E, Error> {
    E::decode_log_data(log.data()).map_err(false_answer)
}
