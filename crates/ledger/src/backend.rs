//! The stand-in behind the traits that members and followers use.

use std::{convert::Infallible, path::Path, sync::Arc};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::BoxStream};
use larkspur_api::{ChannelError, Refusal};
use larkspur_base::{Backend, Base, BaseLedger, Batches, Monitor, Node, Role, WholeBatches};
use larkspur_proof::{Batch, Committee, FinalRound, Height, Inbox, MemberId, Round, SecretKey};
use larkspur_store::Error as StoreError;

use crate::{
    StandIn, poster,
    seats::Seat,
    witness::{Memory, Witness},
};

/// Connects a member or follower to the stand-in ledger.
pub struct StandInBackend;

impl Backend for StandInBackend {
    fn create(&self, dir: &Path, committee: &Committee) {
        if committee.file().ledger.key().is_some() {
            Memory::create(dir, committee);
        }
    }

    fn distrust(&self, dir: &Path, committee: &Committee) -> Result<(), StoreError> {
        Memory::distrust(dir, committee)
    }

    fn connect(&self, node: Node<'_>) -> Result<Base, ChannelError> {
        let mut ledger = StandIn::new(node.url, node.committee.clone())?.remembering(node.dir);
        ledger.budget = node.budget;
        if let Some((member, identity)) = node.member {
            ledger = ledger.authenticated(member, identity);
        }
        let ledger = Arc::new(ledger);
        Ok(Base { ledger: ledger.clone(), batches: ledger })
    }
}

impl BaseLedger for StandIn {
    fn rounds(&self, from: Round) -> BoxStream<'static, Inbox> {
        StandIn::rounds(self, from).boxed()
    }

    fn newest_round(&self) -> BoxFuture<'_, Result<Option<FinalRound>, Refusal>> {
        async { Ok(self.status().await?.final_round) }.boxed()
    }

    fn keep(&self, round: FinalRound) -> Result<(), StoreError> {
        self.memory().keep_round(round)
    }

    fn kept_round(&self) -> Option<FinalRound> {
        self.memory().round()
    }

    fn kept_round_other_than(
        &self,
        known: Option<FinalRound>,
    ) -> BoxFuture<'_, Option<FinalRound>> {
        self.memory().round_other_than(known).boxed()
    }

    fn run_monitor(&self, monitor: Monitor) -> BoxFuture<'static, Infallible> {
        let Monitor { log, peers, pause, finding, posted } = monitor;
        Witness { ledger: self.clone(), log, peers, pause, finding, posted }.run().boxed()
    }

    fn add_epoch(&self, committee: Arc<Committee>, member: Option<(MemberId, SecretKey)>) {
        let member = member.map(|(number, identity)| (number, Arc::new(identity)));
        self.seats().push(Seat { committee, member });
    }

    fn run_poster(&self, log: WholeBatches, role: Role) -> BoxFuture<'static, Infallible> {
        poster::run(self.clone(), log, role).boxed()
    }
}

impl Batches for StandIn {
    fn read(&self, from: Height, count: u32) -> BoxStream<'static, Result<Batch, Refusal>> {
        self.unverified_batches(from, count).boxed()
    }
}
