//! The feed of chosen senders. It is the feed of headers, with an excerpt in the place of each.
//!
//! A batch in memory is searched there. For older ones, one search of the index serves many batches, so a
//! reader that is behind takes a turn at the disk only for its own entries.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use larkspur_api::{
    Code, Refusal,
    server::Connection,
    v1::{self, follow_response::Item},
};
use larkspur_client::{Excerpt, Senders};
use larkspur_logserver::grpc;
use larkspur_proof::{CertifiedHeader, Height, codec::Codec};
use tonic::Request;

use super::excerpt_of;
use crate::shared::Shared;

/// An excerpt of a batch in memory is made on the network's thread, unless it has more than this.
const INLINE_ENTRIES: usize = 16;
const INLINE_BYTES: usize = 32 << 10;

/// Rounds, and what `encode` makes of each batch's excerpt.
pub async fn open(
    shared: Arc<Shared>,
    connection: Connection,
    request: v1::FollowRequest,
    senders: Senders,
    encode: fn(&Excerpt) -> Vec<u8>,
) -> Result<impl Stream<Item = Result<Item, Refusal>>, Refusal> {
    let mut headers = Request::new(v1::FollowRequest { headers_only: true, ..request });
    headers.extensions_mut().insert(connection.clone());
    let headers = grpc::follow(shared.clone(), headers).await?.into_inner();
    let (matches, searched) = Default::default();
    let reader = Reader { shared, connection, senders, encode, matches, searched };
    Ok(stream::try_unfold((headers, reader), async |(mut headers, mut reader)| {
        let Some(response) = headers.next().await else { return Ok(None) };
        let item = match response?.item.ok_or(Code::Internal)? {
            Item::CertifiedHeader(bytes) => {
                Item::Batch(reader.excerpt(Codec::from_bytes(bytes)?).await?)
            }
            round => round,
        };
        Ok(Some((item, (headers, reader))))
    }))
}

struct Reader {
    shared: Arc<Shared>,
    connection: Connection,
    senders: Senders,
    encode: fn(&Excerpt) -> Vec<u8>,
    /// What the last search of the index found, that has not been sent yet.
    matches: VecDeque<u64>,
    /// The last height that this search covered.
    searched: Height,
}

impl Reader {
    async fn excerpt(&mut self, certified: Arc<CertifiedHeader>) -> Result<Bytes, Refusal> {
        let (header, senders) = (&certified.header, self.senders.clone());
        if let Some((batch, slots)) =
            self.shared.log.recent_of_senders(header.height, senders.keys())
        {
            let sizes =
                slots.iter().filter_map(|&it| batch.entries.slot(it)).map(|it| it.bytes().len());
            if slots.len() <= INLINE_ENTRIES && sizes.sum::<usize>() <= INLINE_BYTES {
                return Ok(self.encoded(&Excerpt::of_slots(&batch, slots)));
            }
            return self.off_thread(move |_| Ok(Excerpt::of_slots(&batch, slots))).await;
        }
        if header.count > 0 && header.height > self.searched {
            self.search(certified.clone()).await?;
        }
        let height = header.height;
        if header.count > 0 && height > self.searched {
            // The index is being built.
            return self
                .off_thread(move |it| Ok(Excerpt::of(&it.log.batch(height)?, &senders)))
                .await;
        }
        let own = self.matches.drain(..self.matches.partition_point(|&it| it < header.end_index()));
        let own = Vec::from_iter(own.filter(|&index| index >= header.first_index));
        let empty = Excerpt::new(certified, Vec::new());
        if own.is_empty() {
            return Ok(self.encoded(&empty));
        }
        self.off_thread(move |shared| {
            let entries = shared.log.entries(own).collect::<Result<_, _>>()?;
            Ok(excerpt_of(entries, &senders).unwrap_or(empty))
        })
        .await
    }

    async fn search(&mut self, from: Arc<CertifiedHeader>) -> Result<(), Refusal> {
        let (shared, senders) = (self.shared.clone(), self.senders.clone());
        let find = move || Ok(shared.senders.find(&senders, &from.header));
        if let Some(found) = self.connection.work(find).await? {
            (self.matches, self.searched) = (found.indexes.into(), found.through);
        }
        Ok(())
    }

    fn encoded(&self, excerpt: &Excerpt) -> Bytes {
        self.connection.hold((self.encode)(excerpt).into())
    }

    async fn off_thread(
        &self,
        make: impl FnOnce(&Shared) -> Result<Excerpt, Refusal> + Send + 'static,
    ) -> Result<Bytes, Refusal> {
        let (shared, connection, encode) =
            (self.shared.clone(), self.connection.clone(), self.encode);
        self.connection.work(move || Ok(connection.hold(encode(&make(&shared)?).into()))).await
    }
}
