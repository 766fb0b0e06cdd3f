//! Whether a node may let a batch go: prune it, leave with it, or begin its log after it (X13).

use std::{future::ready, ops::RangeInclusive, time::Duration};

use futures::{StreamExt, future::join_all, stream, stream::FuturesUnordered};
use larkspur_api::{member_client, v1::StatusRequest};
use larkspur_chain::Kept;
use larkspur_proof::{Committee, Header, Height, MemberId};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{Archive, Archives, Chunk, pruning::Depth, read::CHUNKS_AHEAD};

/// How many chunks are checked at once, without their data.
const CHECKS_AT_ONCE: usize = 32;
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// With the stand-in, which has every batch too, a member's vote waits less for an archive that hangs.
const STAND_IN_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(3);
const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
/// Between two looks for a chunk that a leaver waits for.
const PAUSE: Duration = Duration::from_secs(1);
/// A store may show a chunk for a moment and then lose it. So a leaver must find it twice, this far apart.
const SECOND_LOOK: Duration = Duration::from_secs(1);
/// A node that waits says why, this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// What a node has proved of how far the log is kept outside the committee.
#[derive(Clone)]
pub struct Custody {
    archives: Archives,
    copies: usize,
    has_stand_in: bool,
    kept: Kept,
    warned: Instant,
}

impl Custody {
    /// How many chunks are checked one by one, before it looks for a shorter way to the archives' end.
    pub const CHUNKS_A_WALK: u64 = 64;

    /// A follower's. On Ethereum, a batch is kept once `copies` of `archives` have it.
    pub fn new(committee: &Committee, archives: Archives, copies: usize) -> Self {
        let kept = Kept::at_start(committee);
        Self { archives, copies, has_stand_in: kept == Kept::Settled, kept, warned: Instant::now() }
    }

    /// A member that has archives goes by them with the stand-in too, which is restored from them.
    pub fn of_member(committee: &Committee, archives: Archives, copies: usize) -> Self {
        let new = Self::new(committee, archives, copies);
        Self { kept: if new.archives.is_empty() { new.kept } else { Kept::Unknown }, ..new }
    }

    /// What the last check found, or what is known without one.
    pub fn kept(&self) -> Kept {
        self.kept
    }

    /// Asks the other members of `committee` where their logs begin, and follows the archives from
    /// there to the first chunk that they lack. If all that is settled is kept, it asks nobody.
    pub async fn check(&mut self, committee: &Committee, me: Option<MemberId>) -> Kept {
        if self.kept == Kept::Settled {
            return Kept::Settled;
        }
        let last = self.last_kept(|| self.let_go_by_members(committee, me)).await;
        if last.is_none() && is_warning_due(&mut self.warned) {
            tracing::warn!(
                "cannot tell which batches are archived, so none is skipped or pruned: no archive \
                 has the first, and too few members answer at their URLs"
            );
        }
        self.kept = last.map_or(Kept::Unknown, Kept::UpTo);
        self.kept
    }

    /// The last batch that is kept, if that can be told. `ask_members` gives the last that they have let go.
    pub async fn last_kept<F: Future<Output = Option<Height>>>(
        &self,
        mut ask_members: impl FnMut() -> F,
    ) -> Option<Height> {
        let mut last = if let Kept::UpTo(height) = self.kept { Some(height) } else { None };
        let (mut let_go, mut may_go_by_heads) = (None, self.has_stand_in);
        loop {
            if let_go.is_none() {
                let_go = ask_members().await;
                last = last.max(let_go);
            }
            let has_met_gap = self.walk(&mut last).await;
            // Without the members' word, they may have pruned what the gap lacks long ago.
            let may_be_old = let_go.is_none() && last.is_some();
            if has_met_gap && !(may_be_old && may_go_by_heads) {
                return last;
            }
            // The stand-in checks every chunk itself before it prunes.
            if std::mem::take(&mut may_go_by_heads) {
                last = last.max(self.last_by_heads().await);
            }
        }
    }

    /// Moves `last` over the next chunks that are archived. Returns whether it has met one that is not.
    async fn walk(&self, last: &mut Option<Height>) -> bool {
        let first = Chunk::of(last.unwrap_or_default().next());
        let check = |chunk: Chunk| async move {
            let is_archived = timeout(self.patience(), self.is_archived(chunk.first(), false));
            is_archived.await.ok()?.then_some(chunk)
        };
        // One chunk alone at first, as most checks find nothing new.
        let later = stream::iter(first.next().0..first.0 + Self::CHUNKS_A_WALK).map(Chunk);
        let later = later.map(check).buffered(CHECKS_AT_ONCE);
        let mut chunks = stream::once(check(first)).chain(later).boxed();
        while let Some(archived) = chunks.next().await {
            let Some(chunk) = archived else { return true };
            *last = Some(chunk.last());
        }
        false
    }

    /// How far the heads of enough archives say that all is written, if they do have that chunk.
    async fn last_by_heads(&self) -> Option<Height> {
        let heads = self.archives.all.iter().map(|it| timeout(self.patience(), it.head()));
        let heads = join_all(Vec::from_iter(heads)).await.into_iter().flatten().flatten();
        let mut heights = Vec::from_iter(heads.map(|head| head.certified.header.height));
        heights.sort_unstable_by(|a, b| b.cmp(a));
        let last = *heights.get(self.copies - 1)?;
        timeout(self.patience(), self.is_archived(last, false)).await.ok()?.then_some(last)
    }

    fn patience(&self) -> Duration {
        if self.has_stand_in { STAND_IN_ARCHIVE_TIMEOUT } else { ARCHIVE_TIMEOUT }
    }

    async fn let_go_by_members(
        &self,
        committee: &Committee,
        me: Option<MemberId>,
    ) -> Option<Height> {
        let peers =
            committee.ids().filter(|&id| Some(id) != me).filter_map(|id| committee.member(id));
        let calls = Vec::from_iter(peers.map(|peer| oldest_height(peer.url.clone())));
        let oldest = join_all(calls).await;
        // Peers that have no log do not show that the stand-in's whole history is needed.
        if self.has_stand_in && oldest.iter().flatten().all(|&it| it == Height(0)) {
            return None;
        }
        let_go(&oldest, committee.max_faulty())
    }

    /// Waits until a leaver of `committee` may give up its copy of these settled batches. No copy
    /// of theirs may be left on a member, so it verifies the archives' data too. That holds with the
    /// stand-in as well, which is restored from them.
    pub async fn until_kept(&mut self, committee: &Committee, heights: RangeInclusive<Height>) {
        let (first, last) = heights.into_inner();
        if self.archives.is_empty() {
            while self.check(committee, None).await.of_settled(last) < last {
                if is_warning_due(&mut self.warned) {
                    tracing::warn!("this member must stay up: list the network's `archives`");
                }
                sleep(PAUSE).await;
            }
            return;
        }
        let this = &*self;
        let wait = |chunk: Chunk| async move {
            let mut warned = Instant::now();
            while !this.is_archived(first.max(chunk.first()), true).await {
                if is_warning_due(&mut warned) {
                    let height = chunk.first().0;
                    tracing::warn!(height, "this member must stay up: its archives lack a chunk");
                }
                sleep(PAUSE).await;
            }
        };
        let chunks = || stream::iter(Chunk::of(first).0..=Chunk::of(last).0).map(Chunk);
        chunks().for_each_concurrent(CHUNKS_AHEAD, wait).await;
        sleep(SECOND_LOOK).await;
        chunks().for_each_concurrent(CHUNKS_AHEAD, wait).await;
    }

    /// The test by which members prune (X10), from `from` to the end of its chunk.
    /// A certificate stands in for the node's own header.
    async fn is_archived(&self, from: Height, reads_whole: bool) -> bool {
        let headers = FuturesUnordered::new();
        for archive in self.archives.all.iter() {
            headers.push(archive.verified_header(Chunk::of(from).last()));
        }
        let depth = Depth { reads_whole, has_pruned: false };
        match headers.filter_map(ready).next().await {
            Some(last) => self.archives.have(self.copies, (from, &last), depth).await,
            None => false,
        }
    }
}

impl Archive {
    async fn verified_header(&self, height: Height) -> Option<Header> {
        let certified = self.header(height).await.ok()?;
        self.learn_committee(certified.header.epoch).await.ok()?;
        let verify = move |archive: &Self| {
            archive.verify_certificate(&certified).ok().map(|()| certified.header.clone())
        };
        self.off_thread(verify).await
    }
}

fn is_warning_due(warned: &mut Instant) -> bool {
    let is_due = warned.elapsed() >= WARNING_INTERVAL;
    if is_due {
        *warned = Instant::now();
    }
    is_due
}

/// Where a member says that its log begins, or 0 if that is empty.
async fn oldest_height(url: String) -> Option<Height> {
    // For `https`, this reads the system's roots from the disk.
    let mut member = spawn_blocking(move || member_client(&url)).await.ok()?.ok()?;
    let status = timeout(MEMBER_TIMEOUT, member.status(StatusRequest {})).await.ok()?.ok()?;
    Some(Height(status.into_inner().oldest_height))
}

/// The last batch that f+1 members have let go, so that an honest one has found it kept, or else that
/// no member has. `None` if too few have answered.
fn let_go(oldest: &[Option<Height>], max_faulty: usize) -> Option<Height> {
    let mut answers = Vec::from_iter(oldest.iter().flatten().map(|height| height.0));
    if answers.len() < oldest.len().min(max_faulty + 1) {
        return None;
    }
    answers.sort_unstable_by(|a, b| b.cmp(a));
    let may_have_logs = oldest.iter().filter(|&&it| it != Some(Height(0))).count();
    let start = answers.get(max_faulty.min(may_have_logs.saturating_sub(1)));
    Some(Height(start.map_or(0, |start| start.saturating_sub(1))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_faulty_member_cannot_have_a_batch_skipped_that_another_may_hold() {
        for row @ (oldest, expected) in [
            ([Some(400), Some(500), Some(u64::MAX)], Some(499)),
            ([Some(400), Some(500), Some(1)], Some(399)),
            ([Some(1), None, Some(u64::MAX)], Some(0)),
            ([Some(0), None, Some(u64::MAX)], Some(0)),
            ([None, None, Some(u64::MAX)], None),
            ([Some(0), Some(0), Some(500)], Some(499)),
            ([Some(0), Some(0), Some(0)], Some(0)),
        ] {
            let oldest = oldest.map(|it| it.map(Height));
            assert_eq!(let_go(&oldest, 1), expected.map(Height), "{row:?}");
        }
    }
}
