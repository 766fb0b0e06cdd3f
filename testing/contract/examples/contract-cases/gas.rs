//! The calls of the gas report: 31 members, at the heights of a network that is seven years old.

use larkspur_proof::{
    CertifiedHeader, Digest, Entries, Header, Round, RoundHeader, Transaction, TransactionDraft,
    Via,
    codec::Codec,
    fixtures::Fixture,
    merkle::{History, Path},
};
use serde_json::{Value, json};

use crate::arguments::{self, hex, join};

const ROUND_SECONDS: u64 = 720;
/// At 45 batches a second.
const BATCHES_PER_ROUND: u64 = 32_400;
/// The first post's history has this many headers, and so 33 peaks, the most for its size.
const FIRST_HISTORY: u64 = (1 << 33) - 1;

const MAX_POST_GAS: u64 = 450_000;
const MAX_FORCE_GAS: u64 = 350_000;
/// Ethereum's cap on one transaction (EIP-7825).
const MAX_GAS: u64 = 1 << 24;

pub fn cases() -> Vec<Value> {
    let mut run = Run::new();
    run.add("", MAX_GAS, arguments::deploy(&run.fixture.committee, ROUND_SECONDS));
    run.force("force 382 bytes, the first ever", MAX_FORCE_GAS, 382);
    run.now += ROUND_SECONDS;
    run.post("post and close, the first ever", MAX_POST_GAS, None);
    run.force("force 382 bytes, the first of a round", MAX_FORCE_GAS, 382);
    run.now += ROUND_SECONDS;
    run.post("post and close, the second ever", MAX_POST_GAS, None);
    run.now += ROUND_SECONDS;
    run.post("post and close", MAX_POST_GAS, None);
    (0..127).for_each(|_| run.force("", MAX_FORCE_GAS, 382));
    run.force("force 382 bytes, the 128th of a round", MAX_FORCE_GAS, 382);
    (128..255).for_each(|_| run.force("", MAX_FORCE_GAS, 382));
    run.now += ROUND_SECONDS;
    run.post("post and close, with 255 forced", MAX_POST_GAS, None);
    run.post("post without closing", MAX_POST_GAS, None);
    run.force("force a payload of 64 KiB", MAX_GAS, Transaction::OVERHEAD_BYTES + (64 << 10));
    run.now += ROUND_SECONDS;
    run.close_if(false);
    run.add("close", MAX_GAS, json!({ "call": "close" }));
    run.now += ROUND_SECONDS;
    run.force("force 382 bytes and close", MAX_GAS, 382);
    for members in [31, 100] {
        let next = run.fixture.successor(100..100 + members, |_| ());
        run.post(&format!("close an epoch, to {members} members"), MAX_GAS, Some(next));
    }
    run.now += ROUND_SECONDS;
    run.post("post and close, 100 members", MAX_GAS, None);
    run.cases
}

struct Run {
    fixture: Fixture,
    now: u64,
    /// The last header that was posted, and the history before it.
    last: Header,
    history: History,
    /// The open round's transactions, when it opened, and the round before it.
    forced: Vec<Transaction>,
    open_since: u64,
    round: Option<RoundHeader>,
    cases: Vec<Value>,
}

impl Run {
    fn new() -> Self {
        let fixture = Fixture::new(31);
        let peaks = (0..FIRST_HISTORY.count_ones()).flat_map(|peak| made_up(peak.into()).0);
        let history =
            History::from_bytes(Vec::from_iter(FIRST_HISTORY.to_bytes().into_iter().chain(peaks)));
        let last = Header::genesis(&fixture.committee);
        let (now, history, (forced, round, cases)) =
            (1_800_000_000, history.unwrap(), Default::default());
        Self { fixture, now, last, history, forced, open_since: now, round, cases }
    }

    fn close_if(&mut self, is_closing: bool) {
        if !is_closing && self.now < self.open_since + ROUND_SECONDS {
            return;
        }
        let mut log = self.fixture.log();
        (log.last, log.history) = (self.last.clone(), self.history.clone());
        log.history.push(&self.last.digest());
        let (number, closed_ms, parent) = match &self.round {
            Some(last) => (last.round.next(), last.closed_ms + 1, last.digest()),
            None => (Round(1), 0, Digest::ZERO),
        };
        let (closed_ms, forced) =
            (closed_ms.max(self.now * 1_000), std::mem::take(&mut self.forced));
        self.round = Some(log.round(number, closed_ms, parent, forced).round.header);
        self.open_since = self.now;
    }

    /// A call with no name is left out of the report.
    fn add(&mut self, name: &str, max_gas: u64, call: Value) {
        let round = hex(self.round.as_ref().map(Codec::to_bytes).unwrap_or_default());
        let expected = json!({ "name": name, "maxGas": max_gas, "time": self.now, "error": "", "round": round });
        self.cases.push(join(call, expected));
    }

    /// No byte of the payload is zero, as zeros are cheaper.
    fn force(&mut self, name: &str, max_gas: u64, bytes: usize) {
        let draft = TransactionDraft {
            network: self.fixture.committee.network(),
            via: Via::Either,
            expiry_ms: self.now * 1_000 + 60_000,
            salt: self.cases.len() as u64,
            payload: &vec![7; bytes - Transaction::OVERHEAD_BYTES],
        };
        let transaction = draft.sign(&self.fixture.sender);
        self.close_if(false);
        self.add(name, max_gas, json!({ "call": "force", "data": hex(transaction.bytes()) }));
        self.forced.push(transaction);
    }

    /// The headers between two posts are made up, as the contract sees only their digests. The
    /// last post must be settled.
    fn post(&mut self, name: &str, max_gas: u64, next: Option<Fixture>) {
        let mut path = Path::default();
        if self.last.height.0 > 0 {
            let (before, mut digests) = (self.history.clone(), vec![self.last.digest()]);
            digests.extend((1..BATCHES_PER_ROUND).map(made_up));
            digests.iter().for_each(|digest| self.history.push(digest));
            path = before.path_of_next(&digests[1..]);
        }
        let mut log = self.fixture.log();
        (log.last, log.history) = (self.last.clone(), self.history.clone());
        let edit = |header: &mut Header| {
            (header.height.0, header.parent) = (self.history.count() + 1, made_up(0));
            header.log_time_ms = (self.now * 1_000).max(self.last.log_time_ms + BATCHES_PER_ROUND);
            header.entries_root = made_up(1);
            if let Some(round) = &self.round {
                (header.first.round, header.inbox) = (round.round, round.digest());
            }
            header.next = next.as_ref().map_or(Digest::ZERO, |it| it.committee.fingerprint());
        };
        let batch = log.append_with(0, Entries::new(Vec::new(), Vec::new()), edit);
        let certified: &CertifiedHeader = &batch.certified;
        let mut call = arguments::post(certified, &self.history, &path);
        let closes_epoch = next.is_some();
        if let Some(next) = next {
            call = join(
                call,
                json!({ "call": "postClosing", "next": arguments::committee(next.committee.file()) }),
            );
            self.fixture = next;
        }
        self.last = certified.header.clone();
        self.close_if(closes_epoch);
        self.add(name, max_gas, call);
    }
}

fn made_up(number: u64) -> Digest {
    larkspur_proof::Batch::checkpoint_digest(&number.to_bytes())
}
