//! A member that attacks striped posting (G15a), and posts nothing new.

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture, stream::BoxStream};
use larkspur_api::{ChannelError, Refusal};
use larkspur_base::{Backend, Base, BaseLedger, Monitor, Node, Role, WholeBatches};
use larkspur_ledger::{StandIn, StandInBackend};
use larkspur_proof::{
    CertifiedHeader, Committee, FinalRound, Height, Inbox, MemberId, Round, SecretKey, codec::Codec,
};
use larkspur_store::{Error as StoreError, Reader};
use tokio::time::{interval, sleep};

/// One post of this size in each interval is 64 MB/s, which starts striping.
const PADDED_BYTES: usize = 8_000_000;
const POST_INTERVAL: Duration = Duration::from_millis(125);
/// Far shorter than an honest member's pause, so that it gets a late assignment first.
const ASK_PAUSE: Duration = Duration::from_millis(1);

/// What an attacker does in place of posting batches.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum PosterAttack {
    /// Keeps striped posting on with 64 MB a second of repeats, and delivers none of its assignments
    HoardAssignments,
    /// The same, with a tiny post after each large one, so that the ledger misjudges batches' sizes
    TinyPosts,
}

impl Backend for PosterAttack {
    fn create(&self, dir: &Path, committee: &Committee) {
        StandInBackend.create(dir, committee);
    }

    fn distrust(&self, dir: &Path, committee: &Committee) -> Result<(), StoreError> {
        StandInBackend.distrust(dir, committee)
    }

    fn connect(&self, node: Node<'_>) -> Result<Base, ChannelError> {
        let (member, identity) = node.member.expect("only members attack");
        let ledger = StandIn::new(node.url, node.committee.clone())?.remembering(node.dir);
        let ledger = ledger.authenticated(member, identity);
        let batches = Arc::new(ledger.clone());
        Ok(Base { ledger: Arc::new(FaultyPoster { ledger, attack: *self }), batches })
    }
}

/// The stand-in's client, but for its poster.
#[derive(Clone)]
struct FaultyPoster {
    ledger: StandIn,
    attack: PosterAttack,
}

impl FaultyPoster {
    /// It claims to have every height, also those that nobody has yet.
    async fn take_assignments(&self) -> Infallible {
        loop {
            _ = self.ledger.ask_for_assignment(Height(u64::MAX), None).await;
            sleep(ASK_PAUSE).await;
        }
    }

    /// The ledger reads only the header of a batch that it has, so the rest can be anything.
    async fn post_repeats(&self, log: Reader) -> Infallible {
        let mut ticks = interval(POST_INTERVAL);
        loop {
            ticks.tick().await;
            let Ok(Some(mut batch)) = log.batch_bytes(Height(1)) else { continue };
            let header = CertifiedHeader::read(&mut batch).expect("it is a batch").to_bytes();
            let mut padded = header.clone();
            padded.resize(PADDED_BYTES, 0);
            _ = self.ledger.post(vec![padded.into()]).await;
            if self.attack == PosterAttack::TinyPosts {
                _ = self.ledger.post(vec![header.into()]).await;
            }
        }
    }
}

impl BaseLedger for FaultyPoster {
    fn rounds(&self, from: Round) -> BoxStream<'static, Inbox> {
        BaseLedger::rounds(&self.ledger, from)
    }

    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>> {
        self.ledger.newest_round()
    }

    fn keep(&self, round: FinalRound) -> Result<(), StoreError> {
        self.ledger.keep(round)
    }

    fn kept_round(&self) -> Option<FinalRound> {
        self.ledger.kept_round()
    }

    fn kept_round_other_than(
        &self,
        known: Option<FinalRound>,
    ) -> BoxFuture<'_, Option<FinalRound>> {
        self.ledger.kept_round_other_than(known)
    }

    fn run_monitor(&self, monitor: Monitor) -> BoxFuture<'static, Infallible> {
        self.ledger.run_monitor(monitor)
    }

    fn add_epoch(&self, committee: Arc<Committee>, member: Option<(MemberId, SecretKey)>) {
        self.ledger.add_epoch(committee, member);
    }

    fn run_poster(&self, log: WholeBatches, _: Role) -> BoxFuture<'static, Infallible> {
        let (poster, log) = (self.clone(), log.log().clone());
        async move { tokio::join!(poster.take_assignments(), poster.post_repeats(log)).0 }.boxed()
    }
}
