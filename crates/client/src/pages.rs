//! Finding the entries of chosen senders in a span of log time, by a follower's index.

use std::{num::NonZero, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use larkspur_api::{
    Channel, Code, MAX_MESSAGE_BYTES, Refusal,
    v1::{self, follower_client::FollowerClient},
};
use larkspur_proof::{
    Certificate, CertificateKind, CertifiedHeader, Committees, Header, Height, PublicKey,
    codec::Codec,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Client, Error, Excerpt, IN_SYNC_WITHIN, Senders,
    certificates::{joined, off_thread},
    error::answer,
    network::now_ms,
};

/// For one page, which may have 16 MiB.
const TIMEOUT: Duration = Duration::from_secs(60);
/// An empty page proves no progress, so a liar could send them for ever. An honest one has searched ten
/// million entries or more, unless its index is being built.
const MAX_EMPTY_PAGES: u32 = 10_000;
/// A page is verified on several threads, each with at least this many of its excerpts.
const EXCERPTS_A_THREAD: usize = 16;

/// What to look for: all that `senders` have in the batches that meet the other three conditions.
#[derive(Clone, Debug)]
pub struct Query {
    /// Whose entries.
    pub senders: Senders,
    /// The earliest log time, in Unix milliseconds.
    pub since_ms: u64,
    /// The log time at which to stop. It is not included.
    pub until_ms: u64,
    /// The lowest height. To resume, give the [`Page::next_height`] of the last page that you handled.
    pub from: Height,
}

impl Query {
    /// All that `senders` have in the log.
    pub fn of(senders: Senders) -> Self {
        Self { senders, since_ms: 0, until_ms: u64::MAX, from: Height(1) }
    }
}

/// Part of the answer to a [`Query`]. Its entries have been verified, and so has that the follower has this
/// network's log up to the end of the last page. That it lacks no entry is only the follower's word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// One for each batch that has such entries, by rising height. It may be empty, even if more follow.
    pub excerpts: Vec<Excerpt>,
    /// Where the next page, or a feed, goes on.
    pub next_height: Height,
    /// The search has covered all log times before this.
    pub searched_until_ms: u64,
    /// Whether it has reached `until_ms`, or the time of the request if that is earlier.
    pub is_last: bool,
}

/// The pages of a [`Query`]. It fetches each while the one before is verified and handled.
pub struct Pages {
    client: Client,
    /// `None` after the last page.
    rest: Option<Query>,
    began_ms: u64,
    /// The index of the follower that is being asked.
    source: usize,
    /// How many pages have come since the last that had an entry.
    empty_pages: u32,
    ahead: Option<AbortOnDropHandle<Result<v1::EntriesPage, Error>>>,
}

impl Client {
    /// The entries of some senders, from the index of any of the
    /// [`follower_urls`](crate::Options::follower_urls). A follower can leave an entry out unnoticed, so
    /// never take absence from these pages to mean that a transaction has no position. If every follower
    /// is behind the end of the span, the search fails with [`Code::CatchingUp`].
    pub fn find_entries(&self, query: Query) -> Pages {
        let (client, began_ms) = (self.clone(), now_ms());
        Pages { client, rest: Some(query), began_ms, source: 0, empty_pages: 0, ahead: None }
    }

    /// The first height whose log time is at least `time_ms`, or else the height after the newest. It is
    /// only the word of one of the [`follower_urls`](crate::Options::follower_urls).
    pub async fn height_at(&self, time_ms: u64) -> Result<Height, Error> {
        let anyone = Query::of(Senders::new([PublicKey([0; 32])])?);
        let mut pages =
            self.find_entries(Query { since_ms: time_ms, until_ms: time_ms.max(1), ..anyone });
        Ok(pages.next().await?.ok_or_else(Error::stream_ended)?.next_height)
    }
}

impl Pages {
    /// The next page, or `None` after the last. It fails if no follower gives a true one. It may then be
    /// called again, and cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<Option<Page>, Error> {
        let Some(query) = self.rest.clone() else { return Ok(None) };
        self.client.network.give_the_ledger_a_head_start().await;
        let followers = self.client.network.options.follower_urls.len();
        let why = "only followers have an index of senders: name one in `follower_urls`";
        let mut failure = Error::from(Refusal::new(Code::UnknownPath, why));
        for _ in 0..followers {
            match self.page(&query).await {
                Ok(page) => {
                    self.rest =
                        (!page.is_last).then_some(Query { from: page.next_height, ..query });
                    return Ok(Some(page));
                }
                Err(error @ Error::Contradiction(_)) => return Err(error),
                Err(error) => (failure, self.source) = (error, (self.source + 1) % followers),
            }
        }
        Err(failure)
    }

    async fn page(&mut self, query: &Query) -> Result<Page, Error> {
        let channel = self.client.network.roster().feed_sources()[self.source].channel()?;
        let fetch = |from| {
            AbortOnDropHandle::new(
                self.client.runtime.spawn(fetch(channel.clone(), Query { from, ..query.clone() })),
            )
        };
        let fetching = self.ahead.take().unwrap_or_else(|| fetch(query.from));
        let v1::EntriesPage { excerpts, next_height, searched_until_ms, is_last, certified_header } =
            joined(fetching.await).await?;
        let next_height = Height(next_height);
        let ahead = (!is_last).then(|| fetch(next_height));
        let excerpts = self.verified(excerpts, query, &channel).await?;
        let heights = excerpts.iter().map(|it| it.header().height).chain([next_height]);
        if !heights.is_sorted_by(|earlier, later| earlier < later)
            || next_height < query.from
            || (next_height == query.from && !is_last)
        {
            return Err(Error::UNRELATED_PROOF);
        }
        if is_last || !certified_header.is_empty() {
            self.check_reach(certified_header, searched_until_ms, &channel).await?;
        }
        // The margin is for a follower whose clock is slower, and which takes the span to be still open.
        let has_ended =
            query.until_ms < self.began_ms.saturating_sub(IN_SYNC_WITHIN.as_millis() as u64);
        if is_last && has_ended && searched_until_ms < query.until_ms {
            let why = "the follower's log ends before the span does";
            return Err(Refusal::new(Code::CatchingUp, why).into());
        }
        let empty_pages = if excerpts.is_empty() { self.empty_pages + 1 } else { 0 };
        if empty_pages > MAX_EMPTY_PAGES && !is_last {
            let why =
                format!("{MAX_EMPTY_PAGES} pages in a row were empty: ask for a shorter span");
            return Err(Refusal::new(Code::Internal, why).into());
        }
        (self.ahead, self.empty_pages) = (ahead, empty_pages);
        Ok(Page { excerpts, next_height, searched_until_ms, is_last })
    }

    /// A page with no entries proves nothing else about whose log was searched, or how far.
    async fn check_reach(
        &self,
        newest: Bytes,
        searched_until_ms: u64,
        source: &Channel,
    ) -> Result<(), Error> {
        if newest.is_empty() {
            let why = "the follower's last page has no certified header: upgrade the follower";
            return Err(Refusal::new(Code::Internal, why).into());
        }
        let (network, newest) = (&self.client.network, CertifiedHeader::from_bytes(newest)?);
        if newest.header.network == self.client.committee().network() {
            network.catch_up(newest.header.epoch, source.clone()).await?;
        }
        let known = network.certificates.committees();
        let verify = move || {
            newest.verify(known.of(&newest.header)?)?;
            newest.check_clock(now_ms())?;
            (searched_until_ms <= newest.header.log_time_ms + 1)
                .then_some(())
                .ok_or(Error::UNRELATED_PROOF)
        };
        off_thread(verify).await
    }

    async fn verified(
        &self,
        encodings: Vec<Bytes>,
        query: &Query,
        source: &Channel,
    ) -> Result<Vec<Excerpt>, Error> {
        let network = &self.client.network;
        // An excerpt begins with its header, and no earlier one is of a later epoch.
        if let Some(last) = encodings.last() {
            network.catch_up(Header::read(&mut last.clone())?.epoch, source.clone()).await?;
        }
        network.check_running()?;
        let threads = thread::available_parallelism().map_or(1, NonZero::get);
        let known = Arc::new(network.certificates.committees());
        let verify = |some: &[Bytes]| {
            let (some, query, known) = (some.to_vec(), query.clone(), known.clone());
            off_thread(move || verify(some, &query, &known))
        };
        let shares = encodings.chunks(encodings.len().div_ceil(threads).max(EXCERPTS_A_THREAD));
        Ok(try_join_all(shares.map(verify)).await?.into_iter().flatten().collect())
    }
}

async fn fetch(source: Channel, query: Query) -> Result<v1::EntriesPage, Error> {
    let Query { senders, since_ms, until_ms, from } = query;
    let request = v1::FindEntriesRequest {
        senders: senders.encoded(),
        since_ms,
        until_ms: Some(until_ms),
        height: from.0,
    };
    let mut follower = FollowerClient::new(source).max_decoding_message_size(2 * MAX_MESSAGE_BYTES);
    answer(TIMEOUT, follower.find_entries(request)).await
}

/// Neighbours often have one voucher, whose certificate is then checked once.
fn verify(encodings: Vec<Bytes>, query: &Query, known: &Committees) -> Result<Vec<Excerpt>, Error> {
    let mut checked = None::<(Header, Certificate)>;
    let verify = |encoding| {
        let excerpt = Excerpt::from_bytes(encoding)?;
        let (certified, header) = (&excerpt.certified, excerpt.header());
        if header.height < query.from
            || !(query.since_ms..query.until_ms).contains(&header.log_time_ms)
        {
            return Err(Error::UNRELATED_PROOF);
        }
        let committee = known.of(header)?;
        let signed = (certified.signed_header(committee)?.clone(), certified.certificate.clone());
        if checked.as_ref() != Some(&signed) {
            certified.check_clock(now_ms())?;
            signed.1.verify(committee, CertificateKind::Final, &signed.0)?;
            checked = Some(signed);
        }
        excerpt.verify_entries(&query.senders, committee)?;
        Ok(excerpt)
    };
    encodings.into_iter().map(verify).collect()
}
