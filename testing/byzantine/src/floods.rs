//! Floods that cost CPU, memory and bandwidth, which the simulator does not count. Only junk gets
//! its sender blamed. The rest could come from an honest member, but for their amount.

use std::{collections::VecDeque, sync::Arc};

use larkspur_proof::{
    Committee, Digest, Height, MemberId, Transaction, TransactionDraft, Via, codec::Codec,
};
use larkspur_protocol::{
    Acknowledgements, Block, BlockId, Bundle, BundleRef, Cursor, Event, Keys, Lane, LaneClaim,
    LaneSet, Load, Message, Now, Progress, Qc, Rank, Sign, Statement, Status,
};

use crate::{engine::TICK_MS, well_signed};

/// Far more than a peer's token bucket gains in a tick.
const TICK_MESSAGES: u64 = 16 * TICK_MS;
const TICK_BYTES: usize = (32 << 10) * TICK_MS as usize;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Flood {
    /// 16,000 small messages a second, and 160 of the longest acknowledgements, of made-up bundles
    #[value(name = "flood-chatter")]
    Chatter,
    /// 16,000 requests a second, for batches, blocks, bundles and reports, and 160 of the longest by name
    #[value(name = "flood-requests")]
    Requests,
    /// 32 MiB a second of full bundles that no block can ever name
    #[value(name = "flood-bundles")]
    Bundles,
    /// 32 MiB a second of blocks that nobody asked for, in messages of the greatest length
    #[value(name = "flood-junk")]
    Junk,
    /// Keeps its own lane full of copies of one valid transaction, which all must be checked
    #[value(name = "flood-lane")]
    Lane,
}

pub struct Flooder {
    flood: Flood,
    /// In how many ticks out of 100 it floods.
    percent: u64,
    committee: Arc<Committee>,
    me: MemberId,
    keys: Keys,
    ticks: u64,
    proposed: Option<Arc<Block>>,
    /// The newest bundles that it has seen, which others can serve by name.
    seen: VecDeque<BundleRef>,
}

impl Flooder {
    pub fn new(
        flood: Flood,
        percent: u64,
        committee: Arc<Committee>,
        me: MemberId,
        keys: Keys,
    ) -> Self {
        Self {
            flood,
            percent,
            committee,
            me,
            keys,
            ticks: 0,
            proposed: None,
            seen: VecDeque::new(),
        }
    }

    pub fn on_event(&mut self, event: &Event) {
        if let Event::Message(_, Message::Proposal(block, _)) = event {
            self.proposed = Some(block.clone());
        }
        if let Event::Message(_, Message::Bundle(bundle)) = event {
            self.seen.truncate(Acknowledgements::MAX_NAMES - 1);
            self.seen.push_front(*bundle.name());
        }
    }

    /// The messages for everyone, and the transactions for its own lane.
    pub fn on_tick(&mut self, status: Status, now: Now) -> (Vec<Message>, Vec<Transaction>) {
        self.ticks += 1;
        if self.ticks * self.percent % 100 >= self.percent {
            return Default::default();
        }
        let Some(block) = &self.proposed else { return Default::default() };
        let (id, many) = (block.id(), 0..TICK_MESSAGES);
        let messages = match self.flood {
            Flood::Chatter => many.map(|number| self.chatter(number, status, id)).collect(),
            Flood::Requests => many.map(|number| self.request(number, status, block)).collect(),
            Flood::Bundles => self.bundles(now),
            Flood::Junk => self.junk(block).into_iter().collect(),
            Flood::Lane => {
                let room =
                    Load::lane_limit(&self.committee).saturating_sub(status.lane).transactions;
                return (Vec::new(), vec![self.transaction(now); room]);
            }
        };
        (messages, Vec::new())
    }

    fn chatter(&self, number: u64, status: Status, block: BlockId) -> Message {
        let height = block.height.plus(number % 16);
        match number % 5 {
            _ if number.is_multiple_of(100) => {
                let (held, overdue) = (self.made_up_names(), self.made_up_names());
                Message::Acknowledgements(Acknowledgements { held, overdue, manifests: Vec::new() })
            }
            0 => Message::Ping,
            1 => Message::Complaint(Default::default()),
            2 => Message::RecoveryNonce(rand::random()),
            3 => Message::OrderVote(Rank { view: status.view, height }),
            _ => Message::Claim(
                BlockId { height, digest: Digest(rand::random()) },
                LaneClaim::of(LaneSet::both(status.connected)),
            ),
        }
    }

    /// In every lane, and beyond any cursor that a log will pass.
    fn made_up_names(&self) -> Vec<BundleRef> {
        let name = |lane| {
            let cursor = Cursor { incarnation: u64::MAX, sequence: rand::random() };
            BundleRef { lane, cursor, ..BundleRef::default() }
        };
        let lanes = Lane::all(self.committee.size()).cycle();
        lanes.take(Acknowledgements::MAX_NAMES).map(name).collect()
    }

    fn request(&self, number: u64, status: Status, block: &Block) -> Message {
        match number % 4 {
            _ if number.is_multiple_of(100) => {
                let names = self.seen.iter().copied().chain(self.made_up_names());
                Message::ContentsRequest(Some(block.id()), names.collect(), false, false)
            }
            0 => Message::ReportRequest(number.into()),
            1 => Message::BatchesRequest(
                Height(status.certified.0.saturating_sub(64)),
                u8::MAX,
                false,
            ),
            2 => Message::BlocksRequest(block.id(), Height(0)),
            _ => Message::ContentsRequest(Some(block.id()), block.bundles.clone(), true, false),
        }
    }

    fn bundles(&self, now: Now) -> Vec<Message> {
        let transactions = vec![self.transaction(now); Load::BUNDLE_LIMIT.transactions];
        let count = (TICK_BYTES / (transactions.len() * transactions[0].bytes().len())) as u64;
        let bundle = |number| {
            // No lane can start with any sequence but 0.
            let cursor = Cursor { incarnation: u64::MAX, sequence: self.ticks * count + number };
            let sign = |statement: Statement| self.keys.sign(&statement.digest(&self.committee));
            Message::Bundle(Arc::new(Bundle::new(self.me, cursor, &transactions, sign)))
        };
        (0..count).map(bundle).collect()
    }

    /// Empty blocks, as they take the most memory for their length.
    fn junk(&self, block: &Block) -> Option<Message> {
        let is_due = self.ticks.is_multiple_of((Message::MAX_BYTES / TICK_BYTES) as u64);
        let empty =
            Block { round: None, bundles: vec![], recovery_nonces: vec![], ..block.clone() };
        let count = Message::MAX_BYTES / empty.to_bytes().len() - 1;
        let empty = Arc::new(empty);
        is_due.then(|| {
            Message::Blocks(vec![empty; count], Progress { qc: Arc::new(Qc::GENESIS), tc: None })
        })
    }

    fn transaction(&self, now: Now) -> Transaction {
        well_signed(TransactionDraft {
            network: self.committee.network(),
            via: Via::Either,
            expiry_ms: now.unix_ms + 10_000,
            salt: self.ticks,
            payload: &[0; 100],
        })
    }
}
