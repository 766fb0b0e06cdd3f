//! Turns one client's rows into signed transactions, ahead of the clock.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        mpsc::{self, Receiver, SyncSender, TrySendError},
    },
    thread,
};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography_curve25519::signing::SigningKey;
use larkspur_client::Route;
use larkspur_proof::{
    Committee, MemberId, PublicKey, Signature, Transaction, TransactionDraft, Via,
};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use super::{
    Kind, Share, Trace,
    trace::{Origin, Row, Rows},
};
use crate::{Error, error::Doing, history::Run};

/// Rows are signed and queued in chunks of about this much memory.
const CHUNK_MIB: usize = 2;
/// A light client's chunk ends after this many rows of the trace, so that its first rows do not
/// wait until minutes of a heavy client's have been read.
const MAX_ROWS_READ_FOR_CHUNK: usize = 1 << 17;
/// The least that a client may sign ahead, however small its part of the trace is.
const MIN_AHEAD_MIB: usize = 64;
/// For all clients together.
const MAX_THREADS: usize = 16;
/// Signing gives way to the members when they share a machine.
const NICENESS: i32 = 10;
/// Keys that each thread keeps. That is enough for the busy accounts, and the rest seldom return.
const KEYS_KEPT: usize = 8191;

thread_local! {
    /// Account `a` has place `a % KEYS_KEPT`. A thread signs for one run only.
    static KEYS: RefCell<Vec<Option<(u64, SigningKey)>>> = RefCell::new(vec![None; KEYS_KEPT]);
}

/// A row that is ready to send.
pub(super) struct Signed {
    pub number: u64,
    pub due_us: u64,
    pub kind: Kind,
    pub origin: Kind,
    pub client: u8,
    /// Which of the load's shares it is in.
    pub share: usize,
    pub route: Route,
    pub transaction: Transaction,
}

type Chunk = Result<Vec<Signed>, Error>;

/// The signed rows, in order. Dropping it stops the signer.
pub(super) struct Ahead {
    chunks: std::sync::Mutex<Receiver<Chunk>>,
    /// Fires once the queue is full, or holds the whole trace.
    pub filled: CancellationToken,
}

impl Ahead {
    pub(super) fn into_chunks(self) -> impl Iterator<Item = Chunk> {
        self.chunks.into_inner().expect("it is never locked").into_iter()
    }
}

pub(super) struct Signer {
    pub committee: Arc<Committee>,
    pub run: Run,
    pub regions: u32,
    pub shares: Vec<Share>,
    pub client: u8,
}

impl Signer {
    /// The client gets threads, and a part of `ahead_mib`, in proportion to its rows.
    pub(super) fn start(self, trace: &Trace, ahead_mib: usize) -> Result<Ahead, Error> {
        let (rows, fraction) = (trace.rows()?, trace.clients[&self.client]);
        let part_of = |all: usize| (all as f64 * fraction).ceil() as usize;
        let threads =
            part_of(thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS));
        let ahead_mib = part_of(ahead_mib).max(MIN_AHEAD_MIB.min(ahead_mib));
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(|_| "signer".into())
            .start_handler(|_| _ = rustix::process::setpriority_process(None, NICENESS))
            .build();
        let pool = pool.map_err(std::io::Error::other).doing("start the signer")?;
        let (queue, chunks) = mpsc::sync_channel(ahead_mib.div_ceil(CHUNK_MIB));
        let filled = CancellationToken::new();
        let ahead = Ahead { chunks: chunks.into(), filled: filled.clone() };
        let work = move || pool.install(|| self.fill(rows, &queue, &filled));
        thread::Builder::new().name("signer".into()).spawn(work).doing("start the signer")?;
        Ok(ahead)
    }

    fn fill(&self, mut rows: Rows, queue: &SyncSender<Chunk>, filled: &CancellationToken) {
        let _filled_at_the_end = filled.clone().drop_guard();
        let mut next = self.take_chunk(&mut rows);
        while !next.as_ref().is_ok_and(Vec::is_empty) {
            let sign = |(share, row)| self.sign_row(share, row);
            let chunk;
            (chunk, next) = rayon::join(
                || next.map(|taken| taken.into_par_iter().map(sign).collect()),
                || self.take_chunk(&mut rows),
            );
            let queued = match queue.try_send(chunk) {
                Err(TrySendError::Full(chunk)) => {
                    filled.cancel();
                    queue.send(chunk).is_ok()
                }
                result => result.is_ok(),
            };
            if !queued {
                return;
            }
        }
    }

    /// The next rows that are ours, each with the number of its share.
    fn take_chunk(&self, rows: &mut Rows) -> Result<Vec<(usize, Row)>, Error> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        for (read, row) in (1..).zip(rows) {
            let row = row?;
            // A repeat goes with its origin, which knows the member that it must avoid.
            let Origin { account, number, .. } = row.origin;
            let has_it = |share: &Share| {
                account % u64::from(self.regions) == u64::from(share.region)
                    && number % u64::from(share.parts) == u64::from(share.part)
            };
            if row.client == self.client
                && let Some(share) = self.shares.iter().position(has_it)
            {
                bytes += size_of::<Signed>() + Transaction::OVERHEAD_BYTES;
                bytes += self.payload_bytes(&row.origin);
                taken.push((share, row));
            }
            if bytes >= CHUNK_MIB << 20 || (read >= MAX_ROWS_READ_FOR_CHUNK && !taken.is_empty()) {
                break;
            }
        }
        Ok(taken)
    }

    fn sign_row(&self, share: usize, row: Row) -> Signed {
        let Row { number, at_us: due_us, kind, origin, client, .. } = row;
        let (route, transaction) = (self.route(&row), self.transaction(&origin));
        Signed { number, due_us, kind, origin: origin.kind, client, share, route, transaction }
    }

    /// The SDK chooses, except where two rows must go through different members.
    fn route(&self, row: &Row) -> Route {
        let (members, regions) = (self.committee.size() as u64, u64::from(self.regions));
        let region = row.origin.account % regions % members;
        let first = region + row.origin.number % (members - region).div_ceil(regions) * regions;
        let member = match row.kind {
            Kind::Resubmit => (first + 1 + row.number % (members - 1)) % members,
            _ if row.repeated => first,
            _ => return Route::Nearest,
        };
        Route::First(MemberId(member as u8))
    }

    fn payload_bytes(&self, origin: &Origin) -> usize {
        let over_limit = self.committee.parameters().max_payload_bytes + 1;
        let least = if origin.kind == Kind::Oversized { over_limit } else { 0 };
        origin.payload_bytes.max(least) as usize
    }

    /// Depends on nothing but the origin and the run, so a repeat makes the same bytes again.
    fn transaction(&self, origin: &Origin) -> Transaction {
        let mut payload = vec![0; self.payload_bytes(origin)];
        Xoshiro256PlusPlus::seed_from_u64(self.run.seed ^ origin.number).fill_bytes(&mut payload);
        let lifetime_ms = super::lifetime(&self.committee).as_millis() as u64;
        let draft = TransactionDraft {
            network: self.committee.network(),
            via: Via::Either,
            expiry_ms: self.run.start_unix_us.saturating_add(origin.at_us) / 1000 + lifetime_ms,
            salt: origin.number,
            payload: &payload,
        };
        self.with_key(origin.account, |key| {
            let sender = PublicKey(array(&key.verifying_key()));
            draft.sign_with(sender, |mut hash| {
                // A true signature over something else passes every check but the last.
                hash.0[0] ^= u8::from(origin.kind == Kind::BadSignature);
                Signature(array(&key.sign(Transaction::DOMAIN.name(), &hash.0)))
            })
        })
    }

    fn with_key<T>(&self, account: u64, work: impl FnOnce(&SigningKey) -> T) -> T {
        KEYS.with_borrow_mut(|keys| {
            let kept = &mut keys[(account % KEYS_KEPT as u64) as usize];
            kept.take_if(|(owner, _)| *owner != account);
            let (_, key) = kept.get_or_insert_with(|| {
                let secret = [self.run.seed, account, 0, 0].map(u64::to_be_bytes);
                let key = SigningKey::decode(Copying(secret.as_flattened()));
                (account, key.expect("32 bytes are a key"))
            });
            work(key)
        })
    }
}

fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("Ed25519 fixes the lengths")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use larkspur_proof::{Error::*, fixtures::Fixture};

    use super::*;
    use crate::load::Traffic;

    fn sign(trace: Trace, shares: Vec<Share>) -> Vec<Signed> {
        let committee = Fixture::new(7).committee;
        let run =
            Run { fingerprint: committee.fingerprint(), start_unix_us: 0, duration_us: 1, seed: 5 };
        let signer = Signer { committee, run, regions: 4, shares, client: 0 };
        let ahead = signer.start(&trace, 1).unwrap();
        ahead.into_chunks().flat_map(Result::unwrap).collect()
    }

    #[test]
    fn each_kind_of_row_sends_what_it_says() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let rows = "0,1,100,submit\n1,1,100,bad_signature\n2,1,5,oversized\n3,1,70000,oversized\n\
                    9000000,1,100,resubmit,0\n";
        file.write_all(rows.as_bytes()).unwrap();
        let signed = sign(Trace::open(file.path()).unwrap(), vec![Share::all_of(1)]);
        let committee = Fixture::new(7).committee;
        let verdicts: Vec<_> = signed.iter().map(|it| it.transaction.verify(&committee)).collect();
        let oversized = |bytes| Err(Oversized { bytes, limit: 65_536 });
        let forged = Err(BadSignature("transaction"));
        assert_eq!(verdicts, [Ok(()), forged, oversized(65_537), oversized(70_000), Ok(())]);
        assert_eq!(signed[4].transaction, signed[0].transaction);
    }

    #[test]
    fn the_shares_play_every_row_once_and_a_repeat_goes_through_another_member() {
        let trace = || Trace::generated(Traffic { rate: 5000, seconds: 2, burst: None }, 1);
        let halves = |region| [0, 1].map(|part| Share { region, part, parts: 2 });
        let shares = (0..4).flat_map(halves);
        let mut signed: Vec<_> = shares.flat_map(|share| sign(trace(), vec![share])).collect();
        signed.sort_by_key(|row| row.number);
        assert!(signed.iter().map(|row| row.number).eq(0..trace().rows().unwrap().count() as u64));

        let repeats: Vec<_> = signed.windows(2).filter(|it| it[1].kind == Kind::Resubmit).collect();
        assert!(!repeats.is_empty());
        for pair in repeats {
            assert_eq!(pair[0].transaction, pair[1].transaction);
            assert!(
                matches!((pair[0].route, pair[1].route), (Route::First(a), Route::First(b)) if a != b)
            );
        }
    }
}
