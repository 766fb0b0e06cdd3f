//! Pages of the entries that chosen senders have in a span of log time.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use larkspur_api::{
    Code, Refusal,
    server::{Buffered, Connection, MAX_PARTY_THREADS},
};
use larkspur_client::{Excerpt, Page, Query};
use larkspur_logserver::Host;
use larkspur_proof::{CertifiedHeader, Header, Height};
use larkspur_store::ProvedEntry;

use super::{
    excerpt_of, index::Matches, present::now_ms, readers::Reading, still_indexing, vouchers::Window,
};
use crate::shared::Shared;

/// A page of several batches stays below this, which gRPC's default limit of 4 MiB allows.
const PAGE_BYTES: usize = 3 << 20;
/// More than a header with its voucher takes, and than an entry's slot and path take.
const HEADER_BYTES: usize = 2 << 10;
const PROOF_BYTES: usize = 600;
/// A turn at the disk then takes a few milliseconds, and at most 4 MiB.
const ENTRIES_A_TURN: usize = 32;

/// What the index has said: the entries that may be of those senders, and how the page ends if it has all.
struct Plan {
    indexes: Vec<u64>,
    page: Page,
}

/// A page that still lacks its excerpts, and the entries for those.
struct Found<'a> {
    page: Page,
    batches: Vec<Vec<ProvedEntry>>,
    tip: Height,
    _held: (Reading<'a>, Buffered),
}

impl Shared {
    /// What `encode` makes of the first page of `query`, and of a header that shows which network's log it
    /// is from, and how far that reaches. It runs off the network's threads.
    pub(super) async fn page<T: Send + 'static>(
        self: &Arc<Self>,
        connection: &Connection,
        query: Query,
        encode: impl FnOnce(Page, &CertifiedHeader) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let asked_ms = now_ms();
        let mut found = self.search(connection, &query).await?;
        if found.page.is_last && found.page.searched_until_ms < query.until_ms {
            // It holds no memory, and none of its party's turns, while it waits.
            drop(found);
            self.reach(query.until_ms.min(asked_ms)).await?;
            found = self.search(connection, &query).await?;
        }
        let (shared, Found { mut page, batches, tip, _held }) = (self.clone(), found);
        let finish = move || {
            let excerpts = batches.into_iter().filter_map(|it| excerpt_of(it, &query.senders));
            page.excerpts.extend(excerpts);
            shared.share_certificates(&mut page.excerpts);
            Ok(encode(page, &*shared.log.certified(tip)?))
        };
        connection.work(finish).await
    }

    /// Reads one page's entries from the log as it is now.
    async fn search<'a>(
        self: &'a Arc<Self>,
        connection: &Connection,
        query: &Query,
    ) -> Result<Found<'a>, Refusal> {
        self.check_serving()?;
        let reading = self.page_readers.begin(connection.party)?;
        let (shared, header, query) = (self.clone(), self.tip.borrow().clone(), query.clone());
        let tip = header.height;
        self.senders.approach(tip).await;
        let Plan { indexes, mut page } =
            connection.work_or_refuse(move || shared.plan(&query, &header)).await?;
        let mut charge = connection.buffer(0);
        let (batches, left_out) = self.read_batches(connection, indexes, &mut charge).await?;
        if let Some(Header { height, log_time_ms, .. }) = left_out {
            (page.next_height, page.searched_until_ms, page.is_last) = (height, log_time_ms, false);
        }
        Ok(Found { page, batches, tip, _held: (reading, charge) })
    }

    /// It searches no further than `tip`.
    fn plan(&self, query: &Query, tip: &Header) -> Result<Plan, Refusal> {
        let from = self.start_of(query, tip)?;
        let plan = |indexes, next_height, searched_until_ms, is_last| Plan {
            indexes,
            page: Page { excerpts: Vec::new(), next_height, searched_until_ms, is_last },
        };
        if from > tip.height {
            return Ok(plan(
                Vec::new(),
                from,
                query.until_ms.min(tip.log_time_ms.saturating_add(1)),
                true,
            ));
        }
        let first = self.log.certified(from)?;
        if first.header.log_time_ms >= query.until_ms {
            return Ok(plan(Vec::new(), from, query.until_ms, true));
        }
        let Matches { mut indexes, through } =
            self.senders.find(&query.senders, &first.header).ok_or_else(still_indexing)?;
        let last = &self.log.certified(through.min(tip.height))?.header;
        if last.log_time_ms < query.until_ms {
            indexes.retain(|&index| index < last.end_index());
            return Ok(plan(
                indexes,
                last.height.next(),
                last.log_time_ms + 1,
                last.height == tip.height,
            ));
        }
        let late = &self.log.certified(self.first_from(query.until_ms, from, last.height)?)?.header;
        indexes.retain(|&index| index < late.first_index);
        Ok(plan(indexes, late.height, query.until_ms, true))
    }

    /// The first height that `query` asks for. It fails if that may have been pruned.
    fn start_of(&self, query: &Query, tip: &Header) -> Result<Height, Refusal> {
        let oldest = self.log.oldest_height().max(Height(1));
        // Its first batch is published before it is stored.
        if oldest > tip.height {
            return Err(Refusal::new(Code::CatchingUp, "This follower has stored no batch yet."));
        }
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

    /// The entries of as many whole batches as fit a page, by batch, and the header of the first that does
    /// not. Each entry may be a read of the disk, so it uses all the threads that the client may have.
    async fn read_batches(
        &self,
        connection: &Connection,
        indexes: Vec<u64>,
        charge: &mut Buffered,
    ) -> Result<(Vec<Vec<ProvedEntry>>, Option<Header>), Refusal> {
        let read = |some: Vec<u64>| {
            let charged = connection.clone();
            self.log.read(connection, move |log| {
                let entries = log.entries(some).collect::<Result<Vec<_>, _>>()?;
                Ok((
                    charged.buffer(
                        entries.iter().map(|it| bytes_of(it) + certificate_bytes(it)).sum(),
                    ),
                    entries,
                ))
            })
        };
        let turns = Vec::from_iter(indexes.chunks(ENTRIES_A_TURN).map(<[_]>::to_vec));
        let mut turns = stream::iter(turns).map(read).buffered(2 * MAX_PARTY_THREADS);
        let (mut batches, mut bytes) = (Vec::<Vec<ProvedEntry>>::new(), 0);
        while let Some((_charge, entries)) = turns.try_next().await? {
            for entry in entries {
                bytes += bytes_of(&entry);
                match batches.last_mut() {
                    Some(last)
                        if last[0].certified.header.height == entry.certified.header.height =>
                    {
                        last.push(entry)
                    }
                    _ => {
                        bytes += HEADER_BYTES + certificate_bytes(&entry);
                        batches.push(vec![entry]);
                    }
                }
                if bytes > PAGE_BYTES && batches.len() > 1 {
                    let left_out = batches.pop().map(|it| it[0].certified.header.clone());
                    return Ok((batches, left_out));
                }
            }
            charge.resize(bytes);
        }
        Ok((batches, None))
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

fn bytes_of(entry: &ProvedEntry) -> usize {
    entry.transaction.bytes().len() + PROOF_BYTES
}

/// The certificate that takes this one's place may have every member's share, and this a quorum's.
fn certificate_bytes(entry: &ProvedEntry) -> usize {
    entry.certified.certificate.encoded_bytes() * 3 / 2
}
