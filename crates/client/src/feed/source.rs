//! Opening a source's feed, and verifying its batches while later ones arrive.

use larkspur_api::{
    ChannelError, Code, Refusal, ledger_client, member_client,
    stripes::Stripes,
    v1::{FollowRequest, follow_request::From},
};
use tokio_util::task::AbortOnDropHandle;

use super::reader::Item;
use crate::{
    Client, Error,
    certificates::{joined, off_thread},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A member or a follower, by its index among the feed sources.
    Server(usize),
    Ledger,
}

/// A batch that has arrived. Waiting for its check is not held against its source.
pub struct Verifying<T>(AbortOnDropHandle<Result<Verified<T>, Error>>);

/// A batch with a valid certificate, and with the data that its header names.
pub struct Verified<T> {
    pub item: T,
    /// The length of its encoding.
    pub bytes: usize,
}

impl<T> Verifying<T> {
    pub async fn finish(self) -> Result<Verified<T>, Error> {
        joined(self.0.await).await
    }
}

/// One connection is the client's own. Several are made for this feed, and close with it.
pub async fn open<T: Item>(
    client: Client,
    source: Source,
    from: Option<From>,
    connections: usize,
) -> Result<Stripes<Verifying<T>>, Refusal> {
    let (network, is_striped) = (&client.network, connections > 1);
    let roster = &*network.roster();
    // The committee may have changed since the source was chosen.
    let server = |it: usize| roster.feed_sources().get(it).ok_or(Refusal::from(Code::Unreachable));
    let call = |request| async move {
        let opened = match (source, is_striped) {
            (Source::Server(it), false) => server(it)?.client()?.follow(request).await,
            (Source::Ledger, false) => network.ledger().follow(request).await,
            (Source::Server(it), true) => {
                member_client(&server(it)?.url).map_err(unreachable)?.follow(request).await
            }
            (Source::Ledger, true) => {
                ledger_client(&network.roster().ledger_url)
                    .map_err(unreachable)?
                    .follow(request)
                    .await
            }
        };
        Ok(opened?)
    };
    let verifier = client.clone();
    let on_arrival = move |encoding| {
        let task = tokio::spawn(verify(verifier.clone(), encoding, is_striped));
        Verifying(AbortOnDropHandle::new(task))
    };
    Stripes::open(FollowRequest::of(from, T::HEADERS_ONLY), connections, call, on_arrival).await
}

async fn verify<T: Item>(
    client: Client,
    encoding: bytes::Bytes,
    is_striped: bool,
) -> Result<Verified<T>, Error> {
    let bytes = encoding.len();
    let mut item = off_thread(|| T::from_bytes(encoding)).await?;
    let (claimed, certificates) = (item.certified().clone(), &client.network.certificates);
    if let Some(proof) = item.closing_proof() {
        certificates.learn(proof).await?;
    }
    if is_striped {
        // The client's cache checks one certificate at a time, and a backlog has none that it knows.
        let committee = certificates.committee_of(&claimed.header)?;
        off_thread(move || claimed.verify(&committee)).await?;
    } else {
        *item.certified() = certificates.adopt_final(claimed).await?;
    }
    Ok(Verified { item, bytes })
}

fn unreachable(error: ChannelError) -> Refusal {
    Refusal::new(Code::Unreachable, error.to_string())
}
