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

use crate::{Archive, Archives, Chunk, read::CHUNKS_AHEAD};

/// How many chunks a walk has in memory at once.
const CHECKS_AT_ONCE: usize = 2 * CHUNKS_AHEAD;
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

    /// For a caller that lets go of nothing below `height`: checks read no batch before that one.
    pub fn begin_at(&mut self, height: Height) {
        let before = Height(height.0.saturating_sub(1));
        self.kept = match self.kept {
            Kept::Unknown => Kept::UpTo(before),
            Kept::UpTo(last) => Kept::UpTo(last.max(before)),
            Kept::Settled => Kept::Settled,
        };
    }

    /// Asks the other members of `committee` where their logs begin, and follows the archives from
    /// there to the first chunk that they lack intact. If all that is settled is kept, it asks nobody.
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
        let next = last.unwrap_or_default().next();
        let first = Chunk::of(next);
        let check = |chunk: Chunk| async move {
            let is_archived = timeout(self.patience(), self.is_archived(next.max(chunk.first())));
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
        timeout(self.patience(), self.is_archived(last)).await.ok()?.then_some(last)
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

    /// Waits until a leaver of `committee` may give up its copy of these settled batches. It goes by
    /// its archives with the stand-in as well, which is restored from them. It tells `report` the last
    /// height of the chunk that it waits for, and 0 once that is there, so that its writer repairs it (X12).
    pub async fn until_kept(
        &mut self,
        committee: &Committee,
        heights: RangeInclusive<Height>,
        report: impl Fn(Height),
    ) {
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
        self.until_archived(first..=last, &report).await;
        sleep(SECOND_LOOK).await;
        self.until_archived(first..=last, &report).await;
    }

    /// Finds each chunk of these heights in turn, and waits for any that is not archived.
    async fn until_archived(&self, heights: RangeInclusive<Height>, report: &impl Fn(Height)) {
        let ((mut from, last), mut warned) = (heights.into_inner(), Instant::now());
        while let Some(lacked) = self.first_unarchived(from, last).await {
            report(Chunk::of(lacked).last());
            sleep(PAUSE).await;
            while !self.is_archived(lacked).await {
                if is_warning_due(&mut warned) {
                    let height = Chunk::of(lacked).first().0;
                    tracing::warn!(height, "this member must stay up: its archives lack a chunk");
                }
                sleep(PAUSE).await;
            }
            report(Height(0));
            from = Chunk::of(lacked).next().first();
        }
    }

    /// Where the first chunk from `from` to `last` that is not archived begins, or `from` if that is later.
    async fn first_unarchived(&self, from: Height, last: Height) -> Option<Height> {
        let starts = (Chunk::of(from).0..=Chunk::of(last).0).map(|it| from.max(Chunk(it).first()));
        let check = |start| async move { (!self.is_archived(start).await).then_some(start) };
        stream::iter(starts).map(check).buffered(CHUNKS_AHEAD).filter_map(ready).next().await
    }

    /// The test by which members prune (X10), from `from` to the end of its chunk.
    /// A certificate stands in for the node's own header.
    async fn is_archived(&self, from: Height) -> bool {
        let headers = FuturesUnordered::new();
        for archive in self.archives.all.iter() {
            headers.push(archive.verified_header(Chunk::of(from).last()));
        }
        match headers.filter_map(ready).next().await {
            Some(last) => self.archives.have(self.copies, from, &last).await,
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
