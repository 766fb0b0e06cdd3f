//! The follower at the ledger's URL is not trusted, and may be slow on purpose (U8).

use std::{convert::Infallible, future::pending, path::Path, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use larkspur_api::{
    ChannelError, Refusal,
    v1::{HeaderRequest, forensics_client::ForensicsClient},
};
use larkspur_base::{Backend, Base, BaseLedger, Batches, Monitor, Node, Role, WholeBatches};
use larkspur_follower::{Begin, Config, Follower};
use larkspur_proof::{
    Batch, CertifiedHeader, Committee, FinalRound, Height, Inbox, Round, codec::Codec,
};
use larkspur_store::Error as StoreError;
use tokio::{net::TcpListener, time::sleep};

use crate::{
    archive::grow,
    stage::{Stage, eventually},
};

/// A ledger that has settled nothing, and whose follower gives these batches, one a second.
#[derive(Clone)]
struct Trickling(Vec<Batch>);

impl Batches for Trickling {
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        let batches = stream::iter(self.0.clone()).skip(from.0 as usize - 1).take(count as usize);
        batches.then(|batch| sleep(Duration::from_secs(1)).map(|()| Ok(batch))).boxed()
    }
}

impl Backend for Trickling {
    fn create(&self, _: &Path, _: &Committee) {}

    fn distrust(&self, _: &Path, _: &Committee) -> Result<(), StoreError> {
        Ok(())
    }

    fn connect(&self, _: Node<'_>) -> Result<Base, ChannelError> {
        Ok(Base { ledger: Arc::new(self.clone()), batches: Arc::new(Self(Vec::new())) })
    }
}

impl BaseLedger for Trickling {
    fn certified_batches(&self) -> Option<Arc<dyn Batches>> {
        Some(Arc::new(self.clone()))
    }

    fn rounds(&self, _: Round) -> BoxStream<'static, Inbox> {
        stream::pending().boxed()
    }

    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>> {
        async { Ok(None) }.boxed()
    }

    fn keep(&self, _: FinalRound) -> Result<(), StoreError> {
        Ok(())
    }

    fn kept_round(&self) -> Option<FinalRound> {
        None
    }

    fn kept_round_other_than(&self, _: Option<FinalRound>) -> BoxFuture<'_, Option<FinalRound>> {
        pending().boxed()
    }

    fn run_monitor(&self, _: Monitor) -> BoxFuture<'static, Infallible> {
        pending().boxed()
    }

    fn run_poster(&self, _: WholeBatches, _: Role) -> BoxFuture<'static, Infallible> {
        pending().boxed()
    }
}

#[tokio::test]
async fn a_watcher_goes_back_to_the_members_while_the_follower_trickles_batches() {
    const LAST: u64 = 150;
    let (stage, mut chain) = Stage::new().await;
    let backend = Trickling(grow(&mut chain, LAST).batches.clone());
    let poll_interval = Duration::from_millis(50);
    let config = Config { begin: Begin::First, poll_interval, ..stage.config.clone() };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let channel = larkspur_api::channel(&format!("http://{}", listener.local_addr().unwrap()));
    let forensics = ForensicsClient::new(channel.unwrap());
    let has = async |height| {
        let request = HeaderRequest { height, with_checkpoint: false };
        let shown = forensics.clone().header(request).await.ok()?.into_inner().certified_header;
        (CertifiedHeader::from_bytes(shown).ok()?.header.height.0 == height).then_some(())
    };
    let story = async {
        eventually("the follower's first batch", async || has(1).await).await;
        stage.serve(0..4, &chain);
        eventually("the members' last batch", async || has(LAST).await).await;
    };
    tokio::select! {
        Err(error) = Follower::open(config, &backend).unwrap().run(listener) => panic!("{error}"),
        () = story => {}
    }
}
