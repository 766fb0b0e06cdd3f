//! Proves that batches are settled before the settled feed gives them.
//!
//! The ledger signs only the last header of a round. Each header names its parent, so the digests of
//! the earlier ones are proved by reading their headers first, up to a signed round.

use std::sync::Arc;

use futures::StreamExt;
use larkspur_api::{
    Channel, UNSIGNED_HEADER,
    v1::{
        FollowRequest, FollowResponse, follow_request::From, follow_response::Item,
        ledger_client::LedgerClient,
    },
};
use larkspur_proof::{CertifiedHeader, Digest, FinalRound, Header, Height, codec::Codec};
use tokio::time::timeout;
use tonic::{Request, Streaming};

use super::settlement::settled_elsewhere;
use crate::{Client, Error, ledger::LEDGER_TIMEOUT};

/// How many batches of a backlog the first proof covers. It is small, so that they come soon.
const FIRST_SPAN: u64 = 256;
/// Each further proof covers four times as many, up to this, as the feed's connections are opened
/// again after each. Their digests take 2 MiB.
const MAX_SPAN: u64 = 1 << 16;

/// The digests of consecutive settled batches, which end with the last that `round` settles.
pub struct Proved {
    round: FinalRound,
    digests: Vec<Digest>,
    span: u64,
}

impl Proved {
    /// Proves the digests from `first` and its parent up to `newest`, which must reach that height.
    /// If that is far, it stops at an earlier round.
    pub async fn read(
        client: &Client,
        first: Arc<CertifiedHeader>,
        newest: FinalRound,
        before: Option<&Self>,
    ) -> Result<Self, Error> {
        let first = client.network.certificates.adopt_final(first).await?;
        let span = before.map_or(FIRST_SPAN, |it| MAX_SPAN.min(4 * it.span));
        let round = round_to_prove_by(client, &first.header, span, newest).await?;
        let (mut digests, mut last) = (vec![first.header.parent, first.header.digest()], first);
        if last.header.height < round.header.settled_height {
            let from = From::Height(last.header.height.next().0);
            let mut headers = Headers::unsigned(client, from).await?;
            while last.header.height < round.header.settled_height {
                let next = timeout(LEDGER_TIMEOUT, headers.next()).await;
                let Next::Header(next) = next.map_err(|_| Error::timed_out())?? else { continue };
                let expected = (last.header.height.next(), digests.last());
                if (next.header.height, Some(&next.header.parent)) != expected {
                    return Err(Error::UNRELATED_PROOF);
                }
                digests.push(next.header.digest());
                last = next;
            }
        }
        if last.header.digest() != round.header.settled_digest {
            if last.certificate.signers.is_empty() {
                last = Headers::certified(client, last.header.height, last.header.digest()).await?;
            }
            let rival = client.network.certificates.adopt_final(last).await?;
            return Err(settled_elsewhere(&rival, &round));
        }
        Ok(Self { round, digests, span })
    }

    pub fn digest_at(&self, height: Height) -> Option<Digest> {
        let later = self.round.header.settled_height.0.checked_sub(height.0)?;
        self.digests.iter().nth_back(later.try_into().ok()?).copied()
    }

    /// Fails unless this verified header is proved to be settled.
    pub fn check(&self, certified: &Arc<CertifiedHeader>) -> Result<(), Error> {
        match self.digest_at(certified.header.height) {
            Some(digest) if digest == certified.header.digest() => Ok(()),
            Some(_) => Err(settled_elsewhere(certified, &self.round)),
            None => Err(Error::UNRELATED_PROOF),
        }
    }
}

/// The first round that settles `span` batches from `first` on, or else `newest`.
async fn round_to_prove_by(
    client: &Client,
    first: &Header,
    span: u64,
    newest: FinalRound,
) -> Result<FinalRound, Error> {
    let far_enough = first.height.plus(span);
    if newest.header.settled_height <= far_enough {
        return Ok(newest);
    }
    // A batch is certified after the round that opens its segment.
    let mut rounds = client.rounds(first.round().next());
    loop {
        let round = rounds.next().await.ok_or_else(Error::stream_ended)?.round;
        if round.header.settled_height >= far_enough {
            return Ok(round);
        }
        if round.header.round >= newest.header.round {
            return Ok(newest);
        }
    }
}

/// The ledger's feed of headers. Nothing in it is verified.
pub struct Headers(Streaming<FollowResponse>);

pub enum Next {
    Round(Box<FinalRound>),
    Header(Arc<CertifiedHeader>),
}

impl Headers {
    pub async fn open(client: &Client, from: Option<From>) -> Result<Self, Error> {
        let request = FollowRequest::of(from, true);
        client
            .call_ledger(request, |mut it, request| async move { it.follow(request).await })
            .await
            .map(Self)
    }

    /// The same without long certificates, as the round covers every header that leads to its own.
    async fn unsigned(client: &Client, from: From) -> Result<Self, Error> {
        let call = |mut ledger: LedgerClient<Channel>, request| async move {
            let mut request = Request::new(request);
            request.metadata_mut().insert(UNSIGNED_HEADER, 1.into());
            ledger.follow(request).await
        };
        client.call_ledger(FollowRequest::of(Some(from), true), call).await.map(Self)
    }

    /// One such header again, with its certificate.
    async fn certified(
        client: &Client,
        height: Height,
        digest: Digest,
    ) -> Result<Arc<CertifiedHeader>, Error> {
        let first = async {
            let mut headers = Self::open(client, Some(From::Height(height.0))).await?;
            loop {
                if let Next::Header(it) = headers.next().await? {
                    return (it.header.digest() == digest)
                        .then_some(it)
                        .ok_or(Error::UNRELATED_PROOF);
                }
            }
        };
        timeout(LEDGER_TIMEOUT, first).await.map_err(|_| Error::timed_out())?
    }

    pub async fn next(&mut self) -> Result<Next, Error> {
        match self.0.message().await?.ok_or_else(Error::stream_ended)?.item {
            Some(Item::FinalRound(bytes)) => Ok(Next::Round(FinalRound::from_bytes(bytes)?.into())),
            Some(Item::CertifiedHeader(bytes)) => Ok(Next::Header(Codec::from_bytes(bytes)?)),
            _ => Err(Error::UNRELATED_PROOF),
        }
    }
}
