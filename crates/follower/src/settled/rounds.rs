//! Final rounds, each with the digests of the headers that it settles. The follower keeps its own in
//! an archive's format, and finds older ones in its archives.

use std::sync::Arc;

use larkspur_api::{Code, Refusal};
use larkspur_archive::{Archive, Archives, Fault, SettlingRound};
use larkspur_proof::{
    Digest, Height, Round, RoundHeader,
    merkle::{Path, Suffix},
};

use super::{
    cache::Cache,
    earlier::listing_from,
    first_where,
    gaps::SparseTree,
    rebuild::Rebuilder,
    search::{Found, first_among, first_around_gaps, gave_up},
    unless_pruned,
};
use crate::error::Error;

/// A round of twelve minutes takes about 2 MB, and its forced transactions up to 9 MB more.
const CACHED_ROUNDS_BYTES: usize = 128 << 20;
/// Enough for the upper levels of every binary search.
const CACHED_HEADERS_BYTES: usize = 1 << 20;

/// A round, ready to give the paths of the headers that it adds to the settled log.
pub struct Proving {
    pub round: SettlingRound,
    tree: Suffix,
    /// For the headers that it does not list, because a chunk after them is lost.
    before_gap: Option<SparseTree>,
}

impl Proving {
    pub fn digest_at(&self, height: Height) -> Option<Digest> {
        self.round.digest_at(height).or_else(|| Some(self.before_gap.as_ref()?.prove(height)?.0))
    }

    pub fn path(&self, height: Height) -> Option<Path> {
        match self.round.digest_at(height) {
            Some(_) => Some(self.tree.path(height.0 - 1)),
            None => Some(self.before_gap.as_ref()?.prove(height)?.1),
        }
    }

    /// About its memory: a digest, a leaf and a node for each header, and as much for each forced entry.
    fn bytes(&self) -> usize {
        let forced = &self.round.inbox.entries;
        let hashes = 3 * (self.round.digests.len() + forced.count() as usize);
        let before_gap = self.before_gap.as_ref().map_or(0, SparseTree::bytes);
        (8 << 10) + hashes * size_of::<Digest>() + forced.bytes() + before_gap
    }
}

pub struct Rounds {
    writer: Archive,
    archives: Archives,
    pub rebuilder: Option<Rebuilder>,
    rounds: Cache<Round, Arc<Proving>>,
    headers: Cache<Round, RoundHeader>,
    /// A round whose digests are being read from an archive. That may take longer than a client waits.
    listing: tokio::sync::Mutex<Option<SettlingRound>>,
}

impl Rounds {
    pub fn new(own: Archive, archives: Archives) -> Self {
        let (rounds, headers) = (Cache::new(CACHED_ROUNDS_BYTES), Cache::new(CACHED_HEADERS_BYTES));
        Self {
            writer: own,
            rebuilder: None,
            archives,
            rounds,
            headers,
            listing: Default::default(),
        }
    }

    /// A round that this follower has checked, unless its copy is pruned or damaged.
    pub async fn kept(&self, number: Round) -> Option<SettlingRound> {
        self.writer.private_round(number).await.ok()
    }

    /// It replaces any round of that number, which the ledger has then disowned (G22c).
    pub async fn keep(&self, round: &SettlingRound) -> Result<(), Error> {
        self.writer.replace_round(round).await?;
        self.rounds.remove(round.header().round);
        self.headers.insert(round.header().round, round.header().clone(), 0);
        Ok(())
    }

    /// Deletes the run of its own rounds that ends just before `first_needed`.
    pub async fn prune(&self, first_needed: Round) {
        for number in (1..first_needed.0).rev().map(Round) {
            if self.writer.remove_round(number).await.is_err() {
                return;
            }
        }
    }

    pub async fn get(&self, number: Round) -> Result<Arc<Proving>, Refusal> {
        if let Some(cached) = self.rounds.get(number) {
            return Ok(cached);
        }
        self.cache(self.read(number).await?).await
    }

    async fn cache(&self, round: SettlingRound) -> Result<Arc<Proving>, Refusal> {
        self.cache_with(round, None).await
    }

    async fn cache_with(
        &self,
        round: SettlingRound,
        before_gap: Option<SparseTree>,
    ) -> Result<Arc<Proving>, Refusal> {
        let number = round.header().round;
        let build =
            || Proving { tree: Suffix::new(&round.before, &round.digests), round, before_gap };
        let proving = Arc::new(tokio::task::spawn_blocking(build).await.map_err(Error::from)?);
        self.rounds.insert(number, proving.clone(), proving.bytes());
        Ok(proving)
    }

    pub async fn header(&self, number: Round) -> Result<RoundHeader, Refusal> {
        if let Some(cached) = self.headers.get(number) {
            return Ok(cached);
        }
        let header = self.read(number).await?.inbox.round.header;
        self.headers.insert(number, header.clone(), 0);
        Ok(header)
    }

    /// The first round from `first` on that is not pruned and of which `holds` is true, or else `last`.
    pub async fn first_where(
        &self,
        (first, last): (Round, Round),
        holds: impl Fn(RoundHeader) -> bool + Copy,
    ) -> Result<Round, Refusal> {
        let holds = |number| async move {
            Ok(unless_pruned(self.header(Round(number)).await)?.is_some_and(holds))
        };
        // It goes back in doubling steps, so that a recent round is found without any archive.
        let (mut high, mut step) = (last.0, 1);
        loop {
            let probe = high.saturating_sub(step);
            if probe < first.0 || !holds(probe).await? {
                return first_where((first.0.max(probe + 1), high), holds).await.map(Round);
            }
            (high, step) = (probe, step * 2);
        }
    }

    /// The first round that settles `height`, as `newest` does.
    pub async fn settling(&self, height: Height, newest: Round) -> Result<Arc<Proving>, Refusal> {
        let settles = |round: RoundHeader| round.settled_height >= height;
        let mut number = self.first_where((Round(1), newest), settles).await?;
        // That search ends at a round that is missing, and an archive may have earlier ones.
        if !self.archives.is_empty()
            && number > Round(1)
            && self.get(number).await?.round.digest_at(height).is_none()
            && self.header(Round(number.0 - 1)).await.is_err()
        {
            let holds = |number| async move { self.header(Round(number)).await.map(settles) };
            let Found { first, gap } = first_around_gaps(1..number.0, 1, holds).await;
            number = match gap {
                Some(gap) if gap == gave_up() => self.first_listed(height, Round(first)).await?,
                gap => unless_pruned(gap.map_or(Ok(()), Err)).map(|_| Round(first))?,
            };
        }
        let own = self.get(number).await?;
        if own.digest_at(height).is_some() {
            return Ok(own);
        }
        // A follower that began midway lists only the later headers of its first round.
        let read = |archive: Archive| async move { archive.unverified_round(number).await };
        // An archive's copy may have another signature, as when the ledger has replaced its key.
        let as_own = |mut theirs: SettlingRound| {
            theirs.inbox.round.signature.clone_from(&own.round.inbox.round.signature);
            theirs
        };
        match unless_pruned(self.archives.read(read).await)?.map(as_own) {
            Some(whole) if whole.inbox == own.round.inbox && whole.digest_at(height).is_some() => {
                self.cache(whole).await
            }
            Some(long) if long.inbox == own.round.inbox && long.before.count() < height.0 => {
                self.list_digests(long, height).await
            }
            None if let Some(Rebuilder { shared, .. }) = &self.rebuilder => {
                match unless_pruned(listing_from(shared, &self.archives, &own.round, height).await)?
                {
                    Some(listed) => self.cache(listed).await,
                    None => self.across_gaps(own, height).await,
                }
            }
            _ => self.across_gaps(own, height).await,
        }
    }

    /// `own` with what can still be proved from `height` on, though some later headers are lost.
    async fn across_gaps(
        &self,
        own: Arc<Proving>,
        height: Height,
    ) -> Result<Arc<Proving>, Refusal> {
        if own.before_gap.as_ref().is_some_and(|it| it.reaches(height)) {
            return Ok(own);
        }
        match unless_pruned(SparseTree::read(&self.archives, &own.round, height).await)? {
            None => Ok(own),
            tree => self.cache_with(own.round.clone(), tree).await,
        }
    }

    /// The first round that settles `height`, as `last` does, among those that the archives list. It
    /// finds the directory first, so that it lists only a few.
    async fn first_listed(&self, height: Height, last: Round) -> Result<Round, Refusal> {
        let list = |near| async move {
            Ok::<_, Refusal>(Vec::from_iter(
                self.archives.list_rounds(near).await?.range(..last).copied(),
            ))
        };
        let first_near = |near| async move {
            let settles = |round| async move {
                Ok((self.header(round).await?.settled_height >= height).then_some(round))
            };
            first_among(&list(Some(near)).await?, settles).await
        };
        Ok(unless_pruned(first_among(&list(None).await?, first_near).await)?
            .flatten()
            .unwrap_or(last))
    }

    /// For a round of an archive that settles `height`, and too many other headers to list them.
    async fn list_digests(
        &self,
        long: SettlingRound,
        height: Height,
    ) -> Result<Arc<Proving>, Refusal> {
        let mut listing = self.listing.lock().await;
        loop {
            let cached = self.rounds.get(long.header().round);
            if let Some(listed) = cached.filter(|it| it.round.digest_at(height).is_some()) {
                return Ok(listed);
            }
            // Another round that was begun is finished first, or two clients could undo each other's work.
            let begun = listing.get_or_insert_with(|| long.clone());
            let is_ours = begun.inbox == long.inbox;
            match self.archives.list_digests(begun).await {
                Err(refusal) if is_ours => return Err(refusal),
                _ => {}
            }
            let round = listing.take().expect("it was begun");
            let check = || Some(round).filter(|it| it.is_consistent());
            match tokio::task::spawn_blocking(check).await.map_err(Error::from)? {
                Some(round) if is_ours => return self.cache(round).await,
                None if is_ours => return Err(Code::Internal.into()),
                Some(other) => drop(self.cache(other).await?),
                None => {}
            }
        }
    }

    /// Whoever gets an archive's round from here verifies it, as it does any other.
    async fn read(&self, number: Round) -> Result<SettlingRound, Refusal> {
        let read = |archive: Archive| async move { archive.unverified_round(number).await };
        let own = match self.writer.private_round(number).await {
            Ok(round) => return Ok(round),
            Err(error) => error,
        };
        let refusal = match self.archives.read(read).await {
            Ok(round) => return Ok(round),
            Err(refusal) if matches!(own.fault, Fault::Missing) => refusal,
            Err(_) => Code::Internal.into(),
        };
        let Some(rebuilder) = &self.rebuilder else { return Err(refusal) };
        let round = rebuilder.round(number).await?.ok_or(refusal)?;
        tracing::warn!(error = %own, "a stored round is lost: writing it again");
        self.keep(&round).await?;
        Ok(round)
    }
}

#[cfg(test)]
mod tests {
    use larkspur_archive::{
        Access, Location,
        fixtures::{FaultyStore, write_uncertified_headers},
    };
    use larkspur_proof::{fixtures::Fixture, merkle::History};

    use super::*;

    #[tokio::test]
    async fn a_round_with_too_many_headers_for_its_object_still_gives_the_path_of_each() {
        let fixture = Fixture::new(4);
        let empty = || Archive::new(FaultyStore::new(), fixture.committee.clone());
        let (archive, mut log) = (empty(), fixture.log());
        let (like, count) = (log.append(1, Vec::new()).certified, SettlingRound::MAX_DIGESTS + 32);
        let digests = write_uncertified_headers(&archive, &like, count).await;
        (log.last.height, log.history) = (Height(count), History::default());
        digests.iter().for_each(|digest| log.history.push(digest));
        let inbox = log.round(Round(1), 2, Digest::ZERO, Vec::new());
        archive.write_round(inbox.clone(), History::default()).await.unwrap();
        let whole = SettlingRound { inbox, before: History::default(), digests };
        let path = Suffix::new(&whole.before, &whole.digests).path(0);

        let kept = Rounds::new(empty(), Archives::from_iter([]));
        kept.keep(&whole).await.unwrap();
        let pruned = Rounds::new(empty(), Archives::from_iter([archive]));
        for rounds in [pruned, kept] {
            let proving = rounds.settling(Height(1), Round(1)).await.unwrap();
            assert_eq!(proving.round.digest_at(Height(1)), Some(whole.digests[0]));
            assert_eq!(proving.tree.path(0), path);
        }
    }

    #[tokio::test]
    async fn a_round_amid_hundreds_of_lost_ones_counts_as_pruned() {
        let fixture = Fixture::new(4);
        let empty = || Archive::new(FaultyStore::new(), fixture.committee.clone());
        let (archive, mut log) = (empty(), fixture.log());
        for number in [601, 2_000] {
            let (before, certified) =
                (log.history.clone(), log.append(number, Vec::new()).certified);
            let inbox = log.round(Round(number), number, Digest::ZERO, Vec::new());
            let round = SettlingRound { inbox, before, digests: vec![certified.header.digest()] };
            archive.replace_round(&round).await.unwrap();
            archive
                .write_head(&larkspur_archive::Head { certified, round: Round(0) })
                .await
                .unwrap();
        }
        let rounds = || Rounds::new(empty(), Archives::from_iter([archive.clone()]));
        assert!(rounds().get(Round(601)).await.unwrap().round.digest_at(Height(1)).is_some());
        let found = rounds().settling(Height(1), Round(2_000)).await.unwrap();
        assert!(found.round.digest_at(Height(1)).is_some(), "an intact round counts as pruned");
    }

    #[tokio::test]
    async fn scattered_rounds_are_found_in_any_directory_of_any_archive() {
        let (fixture, dir) = (Fixture::new(4), tempfile::tempdir().unwrap());
        let open = |name| {
            let store = Location::Directory(dir.path().join(name)).open(Access::Write, |_| None);
            Archive::new(store.unwrap(), fixture.committee.clone())
        };
        let (archives, mut log) = (["first", "second", "new"].map(open), fixture.log());
        let numbers = [7, 601, 9_999, 10_000, 31_234, 31_777, 58_001, 77_777, 90_000];
        for (&number, archive) in numbers.iter().zip(archives[..2].iter().cycle()) {
            let (before, batch) = (log.history.clone(), log.append(number, Vec::new()));
            let inbox = log.round(Round(number), number, Digest::ZERO, Vec::new());
            let round = SettlingRound { inbox, before, digests: vec![batch.header().digest()] };
            archive.replace_round(&round).await.unwrap();
        }
        for archive in &archives {
            archive.mark_bucket().await.unwrap();
        }
        std::fs::create_dir(dir.path().join("first/rounds/00000004")).unwrap();
        let rounds = Rounds::new(open("own"), Archives::from_iter(archives));
        for (height, number) in (1..).zip(numbers) {
            let found = rounds.settling(Height(height), Round(90_000)).await.unwrap();
            assert_eq!(found.round.header().round, Round(number));
        }
    }
}
