//! The state on disk, in fjall, a log-structured merge tree. A commit is one atomic, synced write.
//!
//! A commit is atomic only on a sound disk. Fjall flushes each keyspace on its own, and silently cuts
//! a journal short at a bad block, so each keyspace may lose a different run of commits. To notice,
//! every commit replaces a numbered marker in every keyspace. One that lost its last commits has an
//! old marker, and one that lost earlier commits has two, as the first of them was to remove one.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    fs, io, iter,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use fjall::{
    Keyspace, KeyspaceCreateOptions, PersistMode, Readable,
    compaction::filter::{
        CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
    },
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use larkspur_application::{
    BoxError, Cursor,
    client::proof::{Digest, Height, Position, PublicKey, TxId, codec::Codec},
};
use rustix::io::Errno;
use tokio::sync::SetOnce;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    command::Outcome,
    summary::{Reference, Summary},
};

/// Two million balances take about 100 MB.
const CACHE_BYTES: u64 = 256 << 20;
/// A small memtable stays in the processor's cache, and a short journal is replayed quickly.
const MEMTABLE_BYTES: u64 = 16 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;
/// A receipt may be dropped this long after its transaction expires. Receipts are not state.
const RECEIPT_RETENTION: Duration = Duration::from_secs(3_600);
/// A marker's key is this and the commit's number. It sorts after every receipt that may be dropped.
const MARKER_PREFIX: &[u8] = b"\xffcommit";
/// No other key has this length.
const MARKER_BYTES: usize = MARKER_PREFIX.len() + size_of::<u64>();

/// The key of a batch's digest is this and its height.
const DIGEST_PREFIX: &[u8] = b"digest";

const UNPOISONED: &str = "nothing panics under this lock";

/// What became of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub position: Position,
    pub outcome: Outcome,
}

/// What has been executed and not yet committed.
#[derive(Default)]
pub struct Changes {
    /// In order of key, in which they are inserted faster.
    pub balances: BTreeMap<PublicKey, u64>,
    pub references: BTreeSet<Reference>,
    pub receipts: Vec<(TxId, Receipt)>,
    pub state_hashes: Vec<(Height, Digest)>,
    pub digests: Vec<(Height, Digest)>,
    /// No transaction that expires before this is still to be executed.
    pub complete_before_ms: u64,
}

/// Clones share the database.
#[derive(Clone)]
pub struct Database {
    inner: fjall::Database,
    /// It also has the used references, whose keys are a byte longer.
    balances: Keyspace,
    receipts: Keyspace,
    state_hashes: Keyspace,
    /// The cursor, the summary, `complete_before_ms`, and the digests of unsettled batches.
    meta: Keyspace,
    /// The number of the last commit.
    commits: Arc<AtomicU64>,
    /// The greatest [`Changes::complete_before_ms`] that has been committed.
    complete_before_ms: Arc<AtomicU64>,
    /// The first damage that a read has met.
    damage: Arc<SetOnce<String>>,
    /// What readers see while a commit is under way. Fjall's own snapshots would show a part of that commit
    /// once a flush or a compaction has ended, as that publishes a later sequence number.
    before_commit: Arc<Mutex<Option<fjall::Snapshot>>>,
}

impl Database {
    /// Fails if part of a commit is missing. [`is_damage`] tells that from the machine's failures.
    pub fn open(dir: &Path) -> Result<Self, BoxError> {
        check_manifests(dir)?;
        let complete_before_ms = Arc::<AtomicU64>::default();
        let filter = Arc::new(DropOldReceipts { complete_before_ms: complete_before_ms.clone() });
        let inner = fjall::Database::builder(dir)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .with_compaction_filter_factories(Arc::new(move |keyspace| {
                (keyspace == "receipts").then(|| filter.clone() as _)
            }))
            .open()?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
        // A table's filter is too large for a shard of the cache, so each look-up would read it again.
        let pinned = || {
            options()
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
                .data_block_compression_policy(CompressionPolicy::disabled())
        };
        // Receipts are too many to pin, so their filters are split into pieces that the cache takes.
        let partitioned = || {
            options()
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        let keyspace = |name| inner.keyspace(name, options);
        let database = Self {
            balances: inner.keyspace("balances", pinned)?,
            receipts: inner.keyspace("receipts", partitioned)?,
            state_hashes: keyspace("state_hashes")?,
            meta: keyspace("meta")?,
            inner,
            commits: Arc::default(),
            complete_before_ms,
            damage: Arc::default(),
            before_commit: Arc::default(),
        };
        database.commits.store(database.last_commit()?, Ordering::Relaxed);
        let complete_before_ms = database.snapshot().complete_before_ms()?;
        database.complete_before_ms.store(complete_before_ms, Ordering::SeqCst);
        // Some damage shows only at the first write.
        database.write(database.inner.batch())?;
        Ok(database)
    }

    fn keyspaces(&self) -> [&Keyspace; 4] {
        [&self.balances, &self.receipts, &self.state_hashes, &self.meta]
    }

    /// The number of the last commit, if every keyspace has that commit and all before it.
    fn last_commit(&self) -> Result<u64, BoxError> {
        let mut markers = Vec::new();
        for keyspace in self.keyspaces() {
            let mut numbers = Vec::new();
            for item in keyspace.prefix(MARKER_PREFIX) {
                let key = item.key()?;
                if key.len() == MARKER_BYTES {
                    numbers.push(u64::from_be_bytes(key[MARKER_PREFIX.len()..].try_into()?));
                }
            }
            if numbers.is_empty() && keyspace.is_empty()? {
                numbers.push(0);
            }
            markers.push(numbers);
        }
        match markers[0][..] {
            [last] if markers.iter().all(|it| it == &[last]) => Ok(last),
            _ => Err(format!("commits were lost: the keyspaces' markers are {markers:?}").into()),
        }
    }

    /// Commits `batch` with the next markers. Only one thread may write.
    fn write(&self, mut batch: fjall::OwnedWriteBatch) -> fjall::Result<()> {
        let last = self.commits.fetch_add(1, Ordering::Relaxed);
        let marker = |number: u64| [MARKER_PREFIX, &number.to_be_bytes()].concat();
        for keyspace in self.keyspaces() {
            batch.remove(keyspace, marker(last));
            batch.insert(keyspace, marker(last + 1), []);
        }
        *self.before_commit.lock().expect(UNPOISONED) = Some(self.inner.snapshot());
        batch.durability(Some(PersistMode::SyncData)).commit()?;
        *self.before_commit.lock().expect(UNPOISONED) = None;
        Ok(())
    }

    /// Waits until a read has met damage, and describes it.
    pub async fn damage(&self) -> &str {
        self.damage.wait().await
    }

    /// Looks for damage after a failure. A compaction that meets a bad block only makes the next
    /// commit fail, as a full disk does, so this reads every block that a compaction could.
    pub fn find_damage(&self) -> Option<&str> {
        if !self.damage.initialized() {
            let mut items = self.keyspaces().into_iter().flat_map(Keyspace::iter);
            _ = self.noting_damage(items.try_for_each(|item| item.key().map(drop)));
        }
        self.damage.get().map(String::as_str)
    }

    fn noting_damage<T>(&self, read: fjall::Result<T>) -> fjall::Result<T> {
        read.inspect_err(|error| {
            if is_damage(error) {
                _ = self.damage.set(error.to_string());
            }
        })
    }

    pub fn commit(
        &self,
        changes: Changes,
        summary: &Summary,
        cursor: &Cursor,
    ) -> Result<(), BoxError> {
        let mut batch = self.inner.batch();
        for (account, cents) in changes.balances {
            match cents {
                0 => batch.remove(&self.balances, account.0),
                _ => batch.insert(&self.balances, account.0, cents.to_be_bytes()),
            }
        }
        for reference in changes.references {
            batch.insert(&self.balances, reference, []);
        }
        for (id, Receipt { position, outcome }) in changes.receipts {
            let mut value = vec![outcome as u8];
            position.write(&mut value);
            batch.insert(&self.receipts, id.0, value);
        }
        for (height, hash) in changes.state_hashes {
            batch.insert(&self.state_hashes, height.0.to_be_bytes(), hash.0);
        }
        self.replace_digests(&mut batch, changes.digests, cursor)?;
        batch.insert(&self.meta, "summary", summary.to_bytes());
        batch.insert(&self.meta, "cursor", cursor.to_bytes());
        let complete_before_ms =
            changes.complete_before_ms.max(self.complete_before_ms.load(Ordering::SeqCst));
        batch.insert(&self.meta, "complete_before_ms", complete_before_ms.to_be_bytes());
        self.write(batch)?;
        self.complete_before_ms.store(complete_before_ms, Ordering::SeqCst);
        Ok(())
    }

    /// Adds the new digests that `cursor` needs, and removes those that only the stored cursor did.
    fn replace_digests(
        &self,
        batch: &mut fjall::OwnedWriteBatch,
        digests: Vec<(Height, Digest)>,
        cursor: &Cursor,
    ) -> Result<(), BoxError> {
        let oldest = cursor.oldest_digest_needed();
        if let Some(stored) = self.snapshot().cursor()? {
            let end = oldest.min(stored.executed().height.next());
            for height in stored.oldest_digest_needed().0..end.0 {
                batch.remove(&self.meta, digest_key(Height(height)));
            }
        }
        for (height, digest) in digests.into_iter().filter(|(height, _)| *height >= oldest) {
            batch.insert(&self.meta, digest_key(height), digest.0);
        }
        Ok(())
    }

    /// Whether the receipt of `id` may have been dropped. If so, it will not be executed from now on.
    pub fn may_have_dropped(&self, id: &TxId) -> bool {
        id.expiry_ms() < receipts_kept_from_ms(self.complete_before_ms.load(Ordering::SeqCst))
    }

    /// The state as of the last commit. It stays the same while later commits go on.
    pub fn snapshot(&self) -> Snapshot<'_> {
        let before_commit = self.before_commit.lock().expect(UNPOISONED);
        Snapshot {
            database: self,
            inner: before_commit.clone().unwrap_or_else(|| self.inner.snapshot()),
        }
    }
}

pub struct Snapshot<'a> {
    database: &'a Database,
    inner: fjall::Snapshot,
}

impl Snapshot<'_> {
    fn get(
        &self,
        keyspace: &Keyspace,
        key: impl AsRef<[u8]>,
    ) -> fjall::Result<Option<fjall::Slice>> {
        self.database.noting_damage(self.inner.get(keyspace, key))
    }

    pub fn cursor(&self) -> Result<Option<Cursor>, BoxError> {
        let bytes = self.get(&self.database.meta, "cursor")?;
        Ok(bytes.map(|bytes| Cursor::from_bytes(&bytes)).transpose()?)
    }

    /// Builds that did not store it dropped receipts by log time.
    fn complete_before_ms(&self) -> Result<u64, BoxError> {
        match self.get(&self.database.meta, "complete_before_ms")? {
            Some(bytes) => Ok(u64::from_be_bytes(bytes[..].try_into()?)),
            None => Ok(self.cursor()?.map_or(0, |cursor| cursor.log_time_ms())),
        }
    }

    pub fn summary(&self) -> Result<Option<Summary>, BoxError> {
        let bytes = self.get(&self.database.meta, "summary")?;
        bytes.map(|bytes| Summary::from_bytes(&bytes)).transpose()
    }

    pub fn balance(&self, account: &PublicKey) -> Result<u64, BoxError> {
        let bytes = self.get(&self.database.balances, account.0)?;
        bytes.map_or(Ok(0), |bytes| Ok(u64::from_be_bytes(bytes[..].try_into()?)))
    }

    /// Every balance that is not zero.
    pub fn balances(&self) -> impl Iterator<Item = Result<(PublicKey, u64), BoxError>> {
        let items = self.inner.iter(&self.database.balances).map(|item| item.into_inner());
        items.filter(|item| !matches!(item, Ok((key, _)) if [MARKER_BYTES, size_of::<Reference>()].contains(&key.len()))).map(
            |item| {
                let (account, cents) = item?;
                Ok((PublicKey(account[..].try_into()?), u64::from_be_bytes(cents[..].try_into()?)))
            },
        )
    }

    pub fn has_reference(&self, reference: &Reference) -> Result<bool, BoxError> {
        Ok(self.get(&self.database.balances, reference)?.is_some())
    }

    pub fn references(&self) -> impl Iterator<Item = fjall::Result<Reference>> {
        let keys = self.inner.iter(&self.database.balances).map(|item| item.key());
        keys.filter_map(|key| key.map(|key| key[..].try_into().ok()).transpose())
    }

    pub fn receipt(&self, id: &TxId) -> Result<Option<Receipt>, BoxError> {
        let Some(bytes) = self.get(&self.database.receipts, id.0)? else { return Ok(None) };
        let input = &mut bytes.to_vec().into();
        let outcome = Outcome::from_number(u8::read(input)?).ok_or("unknown outcome")?;
        Ok(Some(Receipt { outcome, position: Position::read(input)? }))
    }

    /// The digest of the batch at `height`, while that is not settled.
    pub fn digest(&self, height: Height) -> Result<Option<Digest>, BoxError> {
        let bytes = self.get(&self.database.meta, digest_key(height))?;
        bytes.map(|bytes| Ok(Digest(bytes[..].try_into()?))).transpose()
    }

    /// The state hash after the batch at `height`.
    pub fn state_hash(&self, height: Height) -> Result<Option<Digest>, BoxError> {
        let bytes = self.get(&self.database.state_hashes, height.0.to_be_bytes())?;
        bytes.map(|bytes| Ok(Digest(bytes[..].try_into()?))).transpose()
    }
}

fn digest_key(height: Height) -> Vec<u8> {
    [DIGEST_PREFIX, &height.0.to_be_bytes()].concat()
}

/// Whether an error of the database is the fault of what is on the disk. If it is the machine's, as
/// when the disk is full or a permission is missing, an empty database would do no better.
pub fn is_damage(error: &(dyn Error + 'static)) -> bool {
    // What a missing, left-over, misdirected or unreadable file causes. File systems report a
    // failed checksum with one of the last three.
    const DAMAGE: [Errno; 6] =
        [Errno::NOENT, Errno::EXIST, Errno::INVAL, Errno::IO, Errno::BADMSG, Errno::UCLEAN];
    if let Some(fjall::Error::Locked | fjall::Error::Poisoned) = error.downcast_ref() {
        return false;
    }
    iter::successors(Some(error), |&error| error.source())
        .find_map(|error| Errno::from_io_error(error.downcast_ref::<io::Error>()?))
        .is_none_or(|errno| DAMAGE.contains(&errno))
}

/// A keyspace's manifest lists its tables. Fjall keeps the manifest's number and checksum in the file
/// `current`, and never verifies it, so one bad bit could silently drop a table.
fn check_manifests(dir: &Path) -> Result<(), BoxError> {
    let keyspaces = dir.join("keyspaces");
    if !keyspaces.try_exists()? {
        return Ok(());
    }
    for keyspace in fs::read_dir(keyspaces)? {
        let keyspace = keyspace?.path();
        let current = fs::read(keyspace.join("current"))?;
        let (number, checksum) = current.split_first_chunk().ok_or("`current` is too short")?;
        let manifest = keyspace.join(format!("v{}", u64::from_le_bytes(*number)));
        if !checksum.starts_with(&xxh3_128(&fs::read(&manifest)?).to_le_bytes()) {
            return Err(format!("{} does not match its checksum", manifest.display()).into());
        }
    }
    Ok(())
}

/// The receipt of a transaction that expired before this may have been dropped. A copy that is behind,
/// or whose committee or ledger is down, may have older ones still to execute, so its log counts too.
fn receipts_kept_from_ms(complete_before_ms: u64) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    now.min(Duration::from_millis(complete_before_ms)).saturating_sub(RECEIPT_RETENTION).as_millis()
        as u64
}

/// Runs inside fjall's compactions, so that old receipts need no deletes.
struct DropOldReceipts {
    complete_before_ms: Arc<AtomicU64>,
}

impl Factory for DropOldReceipts {
    fn name(&self) -> &str {
        "drop-old-receipts"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        let complete_before_ms = self.complete_before_ms.load(Ordering::SeqCst);
        Box::new(KeepFrom(receipts_kept_from_ms(complete_before_ms).to_be_bytes()))
    }
}

/// An id begins with its expiry, in big-endian.
struct KeepFrom([u8; 8]);

impl CompactionFilter for KeepFrom {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        Ok(if item.key()[..] < self.0[..] { Verdict::Destroy } else { Verdict::Keep })
    }
}

#[cfg(test)]
impl Database {
    /// Writes one keyspace's memtable to a table, as fjall does whenever one is full.
    pub fn flush(&self, name: &str) {
        let keyspace = self.inner.keyspace(name, KeyspaceCreateOptions::default).unwrap();
        keyspace.rotate_memtable_and_wait().unwrap();
    }
}

#[cfg(test)]
mod tests {
    use larkspur_application::client::proof::fixtures::Fixture;

    use super::*;

    #[test]
    fn a_snapshot_has_all_of_a_commit_or_none_although_a_compaction_ends_meanwhile() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let database = Database::open(dir.path()).unwrap();
        let header = fixture.log().append(1, Vec::new()).header().to_bytes();
        let cursor = Cursor::from_bytes(&[header, vec![0; 20]].concat()).unwrap();
        let account =
            |number: u16| PublicKey(std::array::from_fn(|at| number.to_be_bytes()[at % 2]));
        let commit = |cents| {
            let balances = (0..50_000).map(|number| (account(number), cents)).collect();
            let summary = Summary { supply: cents, ..Summary::genesis(fixture.sender.public()) };
            database.commit(Changes { balances, ..Changes::default() }, &summary, &cursor).unwrap();
        };
        commit(1);
        database.flush("state_hashes");
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (2..20).for_each(commit));
            while !writer.is_finished() {
                database.state_hashes.major_compact().unwrap();
                let state = database.snapshot();
                assert_eq!(
                    state.balance(&account(0)).unwrap(),
                    state.summary().unwrap().unwrap().supply
                );
            }
        });
    }

    #[test]
    fn a_receipt_is_dropped_only_once_the_executed_log_is_an_hour_past_its_expiry() {
        let (dir, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(4));
        let (database, id) = (Database::open(dir.path()).unwrap(), *fixture.transaction(0, 9).id());
        for (log_time_ms, is_dropped) in [(3_600_009, false), (3_600_010, true)] {
            let header = fixture.log().append(log_time_ms, Vec::new()).header().to_bytes();
            let settled = [Height(0).to_bytes(), Position::default().to_bytes()].concat();
            let cursor = Cursor::from_bytes(&[header, settled].concat()).unwrap();
            let receipt = Receipt { position: Position::default(), outcome: Outcome::Succeeded };
            let changes = Changes {
                receipts: vec![(id, receipt)],
                complete_before_ms: log_time_ms,
                ..Changes::default()
            };
            database.commit(changes, &Summary::genesis(fixture.sender.public()), &cursor).unwrap();
            database.flush("receipts");
            database.receipts.major_compact().unwrap();
            assert_eq!(database.snapshot().receipt(&id).unwrap().is_none(), is_dropped);
            assert_eq!(database.may_have_dropped(&id), is_dropped);
        }
    }
}
