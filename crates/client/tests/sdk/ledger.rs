//! A ledger with a log of its own, all of it settled, so that a test can make it disagree.

use std::sync::{Arc, Mutex, OnceLock};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use larkspur_api::v1::{self, follow_response::Item, force_response::Outcome, standing::Proof};
use larkspur_proof::{codec::Codec, fixtures::Fixture, merkle::Tree, *};
use tonic::{Request, Response, Result, Status};

use crate::stage::Chain;

#[derive(Clone)]
pub struct Ledger {
    pub chain: Arc<Chain>,
    /// What its feeds give in place of its own batches, and in place of its headers if that is true.
    pub rival: Arc<OnceLock<(Arc<Chain>, bool)>>,
    /// Round r settles this many batches times r. Without it, every round settles all.
    pub batches_per_round: Arc<OnceLock<u64>>,
    /// The height from which each feed of whole batches was asked for.
    pub batch_feeds: Arc<Mutex<Vec<u64>>>,
    /// Once set, it finds a transaction only by its position.
    pub has_pruned_ids: Arc<OnceLock<()>>,
    /// While it is set, a feed gives one item and ends. Every header but the newest is the first.
    pub misleads: Arc<Mutex<bool>>,
    /// A feed cannot begin below this height.
    pub oldest: Arc<OnceLock<u64>>,
    /// What it was asked to prove absent.
    pub shown: Arc<Mutex<Vec<Transaction>>>,
    /// Once set, it signs its rounds in place of the first key.
    pub key: Arc<OnceLock<LedgerSecret>>,
    fixture: Arc<Fixture>,
}

impl Ledger {
    /// A transaction with this expiry gets proofs that a sender has signed.
    pub const FORGES_AT_EXPIRY: u64 = 666;
    /// A transaction with this expiry gets the absence proof of another.
    pub const SWAPS_AT_EXPIRY: u64 = 667;

    pub fn new(fixture: &Fixture) -> Self {
        let (rival, batches_per_round, batch_feeds, has_pruned_ids, misleads, oldest, shown) =
            Default::default();
        let (chain, fixture) = (Chain::new(fixture), Arc::new(fixture.clone()));
        Self {
            chain,
            rival,
            batches_per_round,
            batch_feeds,
            has_pruned_ids,
            misleads,
            oldest,
            shown,
            key: Arc::default(),
            fixture,
        }
    }

    /// The first round that settles the whole log.
    pub fn round(&self) -> FinalRound {
        let length = self.chain.batches.borrow().len() as u64;
        self.settle(self.batches_per_round.get().map_or(1, |each| length.div_ceil(*each))).0
    }

    /// A round, and the tree of the headers that it settles.
    fn settle(&self, round: u64) -> (FinalRound, Tree) {
        let all = self.chain.batches.borrow();
        let most = self.batches_per_round.get().map_or(usize::MAX, |each| (each * round) as usize);
        let batches = &all[..most.min(all.len())];
        let leaves = batches.iter().map(|batch| merkle::header_leaf(&batch.header().digest()));
        let (tree, nothing) = (Tree::new(leaves.collect()), Entries::new(Vec::new(), Vec::new()));
        let header = RoundHeader {
            network: self.fixture.committee.network(),
            round: Round(round),
            closed_ms: Chain::START_MS + 1_000_000,
            parent: Digest::ZERO,
            forced: 0,
            forced_root: nothing.tree().root(),
            forced_signatures: nothing.signatures(0),
            settled_height: Height(batches.len() as u64),
            settled_head: batches.last().map(|last| last.header().end()).unwrap_or_default(),
            settled_root: tree.root(),
            settled_digest: batches.last().map(|last| last.header().digest()).unwrap_or_default(),
            settled_log_time_ms: batches.last().map_or(0, |last| last.header().log_time_ms),
        };
        match self.key.get() {
            Some(key) => (header.sign(key), tree),
            None => (self.fixture.finalize(header), tree),
        }
    }
}

#[tonic::async_trait]
impl v1::ledger_server::Ledger for Ledger {
    type RoundsStream = BoxStream<'static, Result<v1::RoundsResponse>>;
    type FollowStream = BoxStream<'static, Result<v1::FollowResponse>>;
    type ReadStream = BoxStream<'static, Result<v1::ReadResponse>>;

    async fn post(&self, _: Request<v1::PostRequest>) -> Result<Response<v1::PostResponse>> {
        Err(Status::unimplemented("clients do not post"))
    }

    /// Gives only the first batch.
    async fn read(&self, request: Request<v1::ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let at = request.into_inner().from_height as usize - 1;
        let batch = self.chain.batches.borrow()[at].to_bytes().into();
        Ok(Response::new(stream::iter([Ok(v1::ReadResponse { batch })]).boxed()))
    }

    async fn force(
        &self,
        request: Request<v1::ForceRequest>,
    ) -> Result<Response<v1::ForceResponse>> {
        let transaction = Transaction::from_bytes(request.into_inner().transaction).unwrap();
        let (id, slot) = (*transaction.id(), Position { round: Round(2), offset: 0 });
        let forges = id.expiry_ms() == Self::FORGES_AT_EXPIRY;
        let key = if forges { &self.fixture.sender } else { &self.fixture.ledger };
        let receipt = ForcedReceipt::sign(transaction.network(), id, slot, key).to_bytes();
        Ok(Response::new(v1::ForceResponse { outcome: Some(Outcome::Receipt(receipt.into())) }))
    }

    /// Hangs up after every round.
    async fn rounds(
        &self,
        request: Request<v1::RoundsRequest>,
    ) -> Result<Response<Self::RoundsStream>> {
        let inbox = self.settle(request.into_inner().from_round).0.to_bytes().into();
        Ok(Response::new(stream::iter([Ok(v1::RoundsResponse { inbox })]).boxed()))
    }

    async fn follow(
        &self,
        request: Request<v1::FollowRequest>,
    ) -> Result<Response<Self::FollowStream>> {
        let (request, round) = (request.into_inner(), self.round());
        let mut items =
            vec![v1::FollowResponse { item: Some(Item::FinalRound(round.to_bytes().into())) }];
        let rival = self.rival.get().filter(|(_, in_headers)| *in_headers || !request.headers_only);
        let chain = rival.map_or(&self.chain, |(rival, _)| rival);
        self.batch_feeds
            .lock()
            .unwrap()
            .extend((!request.headers_only).then(|| chain.start(&request)));
        let newest = chain.batches.borrow().len() as u64;
        if self.oldest.get().is_some_and(|oldest| chain.start(&request) < *oldest) {
            return Err(larkspur_api::Code::Pruned.into());
        }
        if *self.misleads.lock().unwrap() {
            let asked = chain.start(&request);
            let height = if request.headers_only && asked < newest { 1 } else { asked };
            let item = chain.item(height, request.headers_only).await;
            return Ok(Response::new(stream::iter([Ok(item)]).boxed()));
        }
        for height in chain.start(&request)..=newest {
            items.push(chain.item(height, request.headers_only).await);
        }
        Ok(Response::new(stream::iter(items).map(Ok).chain(stream::pending()).boxed()))
    }

    async fn lookup(&self, request: Request<v1::LookupRequest>) -> Result<Response<v1::Standing>> {
        if self.has_pruned_ids.get().is_some()
            && matches!(request.get_ref().by, Some(v1::lookup_request::By::Id(_)))
        {
            return Err(larkspur_api::Code::Pruned.into());
        }
        let Preconfirmation { certified, id, entry, path, .. } =
            self.chain.find(request.into_inner())?;
        let ((round, tree), header) = (self.settle(1), certified.header().clone());
        let header_path = tree.path(header.height.0 as usize - 1);
        let proof = SettlementProof { round, header, header_path, id, entry, path }.to_bytes();
        Ok(Response::new(v1::Standing { proof: Some(Proof::SettlementProof(proof.into())) }))
    }

    /// What it signs depends on the expiry: see the constants.
    async fn witness(
        &self,
        _: Request<v1::WitnessRequest>,
    ) -> Result<Response<v1::WitnessResponse>> {
        Err(tonic::Status::unimplemented("no SDK calls it"))
    }

    /// It gives every height the path of the first.
    async fn settle(
        &self,
        request: Request<v1::SettleRequest>,
    ) -> Result<Response<v1::SettleResponse>> {
        let ((round, tree), heights) = (self.settle(1), request.into_inner().heights);
        let header_paths =
            vec![tree.path(heights[0] as usize - 1).to_bytes().into(); heights.len()];
        Ok(Response::new(v1::SettleResponse { final_round: round.to_bytes().into(), header_paths }))
    }

    async fn prove_absence(
        &self,
        request: Request<v1::AbsenceRequest>,
    ) -> Result<Response<v1::AbsenceResponse>> {
        let asked = Transaction::from_bytes(request.into_inner().transaction).unwrap();
        self.shown.lock().unwrap().push(asked.clone());
        let (ledger, other) = (&self.fixture.ledger, self.fixture.transaction(0, 1));
        let proof = match asked.id().expiry_ms() {
            Self::FORGES_AT_EXPIRY => AbsenceProof::sign(self.round(), asked, &self.fixture.sender),
            Self::SWAPS_AT_EXPIRY => AbsenceProof::sign(self.round(), other, ledger),
            _ => AbsenceProof::sign(self.round(), asked, ledger),
        };
        Ok(Response::new(v1::AbsenceResponse { proof: proof.to_bytes().into() }))
    }

    async fn status(
        &self,
        _: Request<v1::LedgerStatusRequest>,
    ) -> Result<Response<v1::LedgerStatus>> {
        let final_round = self.round().to_bytes().into();
        Ok(Response::new(v1::LedgerStatus { final_round, ..Default::default() }))
    }
}
