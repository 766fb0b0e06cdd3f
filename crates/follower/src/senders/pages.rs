//! Pages of the entries that chosen senders have in a span of log time.

use std::sync::Arc;

use larkspur_api::{Code, Refusal, server::Connection};
use larkspur_client::{Excerpt, Page, Query};
use larkspur_logserver::Host;
use larkspur_proof::{Header, Height};
use larkspur_store::ProvedEntry;

use super::{excerpt_of, index::Matches, still_indexing, vouchers::Window};
use crate::shared::Shared;

/// A page of several batches stays below this, which gRPC's default limit of 4 MiB allows.
const PAGE_BYTES: usize = 3 << 20;
/// More than a header with its voucher takes, and than an entry's slot and path take.
const HEADER_BYTES: usize = 2 << 10;
const PROOF_BYTES: usize = 600;

impl Shared {
    /// What `encode` makes of the first page of `query`. It runs where the page is read.
    pub(super) async fn page<T: Send + 'static>(
        self: &Arc<Self>,
        connection: &Connection,
        query: Query,
        encode: impl FnOnce(Page) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        self.check_serving()?;
        let (shared, tip) = (self.clone(), self.tip.borrow().clone());
        self.senders.approach(tip.height).await;
        connection.work_or_refuse(move || shared.read_page(&query, &tip).map(encode)).await
    }

    /// It searches no further than `tip`.
    fn read_page(&self, query: &Query, tip: &Header) -> Result<Page, Refusal> {
        let from = self.start_of(query, tip)?;
        let empty = |searched_until_ms| Page {
            excerpts: Vec::new(),
            next_height: from,
            searched_until_ms,
            is_last: true,
        };
        if from > tip.height {
            return Ok(empty(query.until_ms.min(tip.log_time_ms.saturating_add(1))));
        }
        let first = self.log.certified(from)?;
        if first.header.log_time_ms >= query.until_ms {
            return Ok(empty(query.until_ms));
        }
        let Matches { mut indexes, through } =
            self.senders.find(&query.senders, &first.header).ok_or_else(still_indexing)?;
        let mut last = self.log.certified(through.min(tip.height))?;
        let reaches_end = last.header.log_time_ms >= query.until_ms;
        if reaches_end {
            let late = self.first_from(query.until_ms, from, last.header.height)?;
            last = self.log.certified(Height(late.0 - 1))?;
        }
        indexes.retain(|&index| index < last.header.end_index());
        let (mut excerpts, left_out) = self.excerpts_at(indexes, query)?;
        self.share_certificates(&mut excerpts);
        let (next_height, searched_until_ms, is_last) = match left_out {
            Some(next) => (next.height, next.log_time_ms, false),
            None if reaches_end => (last.header.height.next(), query.until_ms, true),
            None => {
                let Header { height, log_time_ms, .. } = last.header;
                (height.next(), log_time_ms + 1, height == tip.height)
            }
        };
        Ok(Page { excerpts, next_height, searched_until_ms, is_last })
    }

    /// The first height that `query` asks for. It fails if that may have been pruned.
    fn start_of(&self, query: &Query, tip: &Header) -> Result<Height, Refusal> {
        let oldest = self.log.oldest_height().max(Height(1));
        let lowest = query.from.max(oldest);
        if lowest > tip.height {
            return Ok(lowest);
        }
        let lowest_ms = self.log.certified(lowest)?.header.log_time_ms;
        if query.from.max(Height(1)) < oldest && query.since_ms < lowest_ms {
            let why = format!(
                "This follower's log begins at height {oldest}, at log time {lowest_ms} ms."
            );
            return Err(Refusal::new(Code::Pruned, why));
        }
        match query.since_ms <= lowest_ms {
            true => Ok(lowest),
            false => self.first_from(query.since_ms, lowest, tip.height.next()),
        }
    }

    /// The first height from `low` on whose log time is at least `time_ms`, or else `high`.
    fn first_from(
        &self,
        time_ms: u64,
        mut low: Height,
        mut high: Height,
    ) -> Result<Height, Refusal> {
        while low < high {
            let middle = Height(low.0.midpoint(high.0));
            if self.log.certified(middle)?.header.log_time_ms >= time_ms {
                high = middle;
            } else {
                low = middle.next();
            }
        }
        Ok(low)
    }

    /// The excerpts of as many whole batches as fit a page, and the header of the first that does not.
    fn excerpts_at(
        &self,
        indexes: Vec<u64>,
        query: &Query,
    ) -> Result<(Vec<Excerpt>, Option<Header>), Refusal> {
        let (mut excerpts, mut bytes, mut batch) = (Vec::new(), 0, Vec::<ProvedEntry>::new());
        let mut is_first_batch = true;
        for entry in self.log.entries(indexes) {
            let entry = entry?;
            if batch
                .last()
                .is_some_and(|it| it.certified.header.height != entry.certified.header.height)
            {
                excerpts.extend(excerpt_of(std::mem::take(&mut batch), &query.senders));
                is_first_batch = false;
            }
            bytes += usize::from(batch.is_empty()) * HEADER_BYTES;
            bytes += entry.transaction.bytes().len() + PROOF_BYTES;
            if bytes > PAGE_BYTES && !is_first_batch {
                return Ok((excerpts, Some(entry.certified.header.clone())));
            }
            batch.push(entry);
        }
        excerpts.extend(excerpt_of(batch, &query.senders));
        Ok((excerpts, None))
    }

    /// Has one later header vouch for the excerpts of each window that has several.
    fn share_certificates(&self, excerpts: &mut [Excerpt]) {
        let (known, voucher_of) =
            (self.known(), |it: &Excerpt| Window::voucher_of(it.header().height));
        for shared in excerpts.chunk_by_mut(|a, b| voucher_of(a) == voucher_of(b)) {
            if shared.len() > 1
                && let Ok(later) = self.log.certified(voucher_of(&shared[0]))
                && let Some(window) = self.senders.window(&later.header)
            {
                let headers = shared.iter_mut().map(|it| &mut it.certified);
                window.vouch(&later, known.nearest(later.header.epoch), headers);
            }
        }
    }
}
