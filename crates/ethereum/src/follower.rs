//! The follower at the ledger's URL. The contract has no batches, and a node may drop old rounds.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::BoxStream};
use larkspur_api::{
    Channel, ChannelError, Code, Refusal, UNSETTLED_HEADER, ledger_client,
    v1::{self, ledger_client::LedgerClient},
};
use larkspur_base::Batches;
use larkspur_proof::{
    Batch, CertifiedHeader, Digest, FinalRound, Height, Inbox, Round, codec::Codec,
};
use tokio::{task::spawn_blocking, time::timeout};

/// The Ethereum node is not asked again meanwhile, so a follower that hangs must cost little.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A round has up to 9 MB, which the follower may have to read from an archive first.
const ROUND_TIMEOUT: Duration = Duration::from_secs(20);

/// It is not trusted.
#[derive(Clone)]
pub struct Follower {
    client: LedgerClient<Channel>,
    reads_unsettled: bool,
}

impl Follower {
    pub fn at(url: &str) -> Result<Self, ChannelError> {
        Ok(Self { client: ledger_client(url)?, reads_unsettled: false })
    }

    /// The same follower, as a source of certified batches that need not be settled (U8).
    pub fn with_unsettled(&self) -> Self {
        Self { client: self.client.clone(), reads_unsettled: true }
    }

    /// **It is not verified.**
    pub async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        Some(timeout(SHORT_TIMEOUT, self.read(height, 1).next()).await.ok()??.ok()?.certified)
    }

    /// The round that has this digest in the contract, if the follower gives it.
    pub async fn inbox(&self, round: Round, digest: Digest) -> Option<Inbox> {
        let mut client = self.client.clone();
        // Its feed would wait for a round that it does not have yet.
        let status = timeout(SHORT_TIMEOUT, client.status(v1::LedgerStatusRequest {})).await;
        let newest = FinalRound::from_bytes(status.ok()?.ok()?.into_inner().final_round).ok()?;
        if newest.header.round < round {
            return None;
        }
        let read = async {
            let feed = client.rounds(v1::RoundsRequest { from_round: round.0 }).await;
            feed.ok()?.into_inner().message().await.ok()?
        };
        let bytes = timeout(ROUND_TIMEOUT, read).await.ok()??.inbox;
        // Decoding checks the transactions against the header.
        let Inbox { round, entries } =
            spawn_blocking(|| Inbox::from_bytes(bytes)).await.ok()?.ok()?;
        (round.header.digest() == digest).then(|| Inbox { round: round.header.unsigned(), entries })
    }
}

impl Batches for Follower {
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        let mut request = tonic::Request::new(v1::ReadRequest { from_height: from.0, count });
        if self.reads_unsettled {
            request.metadata_mut().insert(UNSETTLED_HEADER, 1.into());
        }
        let mut client = self.client.clone();
        let call =
            async move { Ok(client.read(request).await?.into_inner().map_err(Refusal::from)) };
        let decode = |read: v1::ReadResponse| async {
            let batch = spawn_blocking(|| Batch::from_bytes(read.batch)).await;
            Ok(batch.map_err(|_| Code::ShuttingDown)??)
        };
        call.try_flatten_stream().and_then(decode).take(count as usize).boxed()
    }
}
