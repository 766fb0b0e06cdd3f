//! Comparing what the committee signed, whoever brings it, with the chain.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_api::{Code, Refusal};
use larkspur_client::{ChainSource, Source, name_culprits};
use larkspur_proof::{
    CertifiedHeader, Claim, Committee, Evidence, FinalRound, Height, MemberSet, Verdict,
};
use tokio::time::{sleep, timeout};

use crate::{
    epochs::Sources,
    error::Error,
    held::{Offered, signed_height},
    shared::Shared,
};

/// A fresh claim is usually a moment ahead of the chain. This is how long it waits for it.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

const UNSETTLED_AFTER_FORK: &str =
    "This follower has seen a conflict, and does not know that the ledger settled this batch.";

/// How a claim compares with the chain.
pub enum Finding {
    /// The chain has the very same headers. For a client after a fork: the ledger has settled it.
    Consistent,
    /// The chain has not got that far, and nothing contradicts it yet.
    Ahead,
    /// The alarm has been raised.
    Conflict(Box<Evidence>, Verdict),
    /// It cannot be judged now.
    Refused(Refusal),
}

impl Shared {
    /// Compares a verified claim with the chain as it is now.
    pub(crate) async fn compare(self: &Arc<Self>, claim: Claim) -> Result<Finding, Error> {
        // First, since evidence names culprits only if both claims are of one epoch.
        let known = self.known();
        if let Some(closing) = known.closing_against(&claim) {
            return self.report_conflict_off_thread(closing, claim).await;
        }
        let (tip, mut finding) = (self.tip.borrow().height, Finding::Consistent);
        if tip == Height(0) {
            return Ok(Finding::Ahead);
        }
        let heights: Vec<_> = claim.headers().map(|header| header.height).collect();
        for height in heights {
            let ours = match self.certified_at(height.min(tip)).await? {
                Ok(ours) => Claim::from(ours),
                Err(refusal) => return Ok(Finding::Refused(refusal)),
            };
            if ours.conflict_with(&claim).is_some() {
                return self.report_conflict_off_thread(ours, claim).await;
            }
            if height > tip {
                finding = Finding::Ahead;
            }
        }
        Ok(finding)
    }

    /// [`Self::compare`], once the chain has had a moment to get there. If it does not, the claim is
    /// compared with what the sources have shown, as the two sides of a fork may both be stalled.
    pub(crate) async fn compare_when_reached(
        self: &Arc<Self>,
        claim: Claim,
    ) -> Result<Finding, Error> {
        let height = signed_height(&claim);
        _ = timeout(CATCH_UP_TIMEOUT, self.tip_when(|tip| tip.height >= height)).await;
        let finding = self.compare(claim.clone()).await?;
        let Finding::Ahead = finding else { return Ok(finding) };
        let rival =
            self.shown.lock().values().find(|it| it.conflict_with(&claim).is_some()).cloned();
        match rival {
            Some(rival) => self.report_conflict_off_thread(rival, claim).await,
            None => Ok(finding),
        }
    }

    /// A client may bring its claim only once, so one that is ahead of the chain is kept.
    pub(crate) async fn check_submitted(self: &Arc<Self>, claim: Claim) -> Result<Finding, Error> {
        let mut finding = self.compare_when_reached(claim.clone()).await?;
        if matches!(finding, Finding::Consistent | Finding::Ahead) && self.doubts(&claim) {
            finding = match (self.compare_with_settled(&claim).await?, finding) {
                (Some(settled), _) => settled,
                (None, Finding::Ahead) => Finding::Ahead,
                (None, _) => Finding::Refused(Refusal::new(Code::Fork, UNSETTLED_AFTER_FORK)),
            };
        }
        let Finding::Ahead = finding else { return Ok(finding) };
        let offered = claim.clone();
        let offer = move |shared: &Self| {
            shared.save_closing_proofs(offered.certified.header().epoch)?;
            shared.held.offer(&offered)
        };
        match self.off_thread(offer).await? {
            Offered::Held => Ok(Finding::Ahead),
            Offered::Rival(rival) => self.report_conflict_off_thread(rival, claim).await,
            Offered::Full => Ok(Finding::Refused(Code::Overloaded.into())),
        }
    }

    /// Whether the chain may be the losing side of a fork, so that agreeing with it shows nothing.
    fn doubts(&self, claim: &Claim) -> bool {
        let rules_out = |round: &FinalRound| {
            round.header.rules_out(claim.certified.header())
                || round.header.rules_out(&self.tip.borrow())
        };
        self.alarms.cast_doubt() || self.final_round.read().as_ref().is_some_and(rules_out)
    }

    /// How the ledger judges a claim. `None` if it cannot yet, or does not answer.
    async fn compare_with_settled(
        self: &Arc<Self>,
        claim: &Claim,
    ) -> Result<Option<Finding>, Error> {
        let round = self.ledger.newest_round().await.ok().flatten();
        let settled_height = round.map_or(Height(0), |round| round.header.settled_height);
        let height = claim.certified.header().height.min(settled_height);
        if height == Height(0) {
            return Ok(None);
        }
        let Ok(settled) = self.archive.certified_in(height, &self.known()).await else {
            return Ok(None);
        };
        if settled.header == *claim.certified.header() {
            return Ok(Some(Finding::Consistent));
        }
        let settled = Claim::from(settled);
        if settled.conflict_with(claim).is_none() {
            return Ok(None);
        }
        self.report_conflict_off_thread(settled, claim.clone()).await.map(Some)
    }

    /// Judges each held claim once the chain has reached it. It also retries the writing of alarms,
    /// and keeps every claim until they are on disk.
    pub(crate) async fn release_held(self: &Arc<Self>) -> Result<Infallible, Error> {
        let are_alarms_saved = || self.off_thread(|shared| shared.alarms.save());
        loop {
            if are_alarms_saved().await.is_ok()
                && let Some(claim) = self.off_thread(|shared| Ok(shared.held.lowest())).await?
                && let Finding::Consistent | Finding::Conflict(..) =
                    self.compare(claim.clone()).await?
                && are_alarms_saved().await.is_ok()
            {
                self.off_thread(move |shared| shared.held.release(&claim)).await?;
            } else {
                sleep(self.config.poll_interval).await;
            }
        }
    }

    /// Writes again the alarms and held claims whose files have been deleted.
    pub(crate) async fn keep_files(self: &Arc<Self>) -> Result<Infallible, Error> {
        loop {
            sleep(self.config.poll_interval).await;
            let write = |it: &Self| it.alarms.write_missing().and(it.held.write_missing());
            if let Err(error) = self.off_thread(write).await {
                tracing::error!(?error, "cannot write a deleted file again");
            }
        }
    }

    /// While the chain stands still, asks the members about each held claim in turn, as neither side
    /// of a fork may have a final certificate. If each claim descends from the one below, all are on one chain.
    pub(crate) async fn examine_held(self: &Arc<Self>) -> Result<Infallible, Error> {
        let (mut examined, mut questions) = (None, FuturesUnordered::new());
        loop {
            let tip = self.tip.borrow().height;
            let mut pause = pin!(sleep(self.config.poll_interval));
            loop {
                let found = tokio::select! {
                    () = &mut pause => break,
                    Some(found) = questions.next() => found,
                };
                if let Some(evidence) = found {
                    self.complete_and_report(evidence).await?;
                }
            }
            if self.tip.borrow().height != tip {
                continue;
            }
            let last = examined.take();
            examined = self.off_thread(move |shared| Ok(shared.held.above(last.as_ref()))).await?;
            let Some(claim) = examined.clone() else { continue };
            let held = claim.clone();
            let mut below = self.off_thread(move |shared| Ok(shared.held.below(&held))).await?;
            if below.is_none() && tip > Height(0) {
                below = self.certified_at(tip).await?.ok().map(Claim::from);
            }
            let (committee, sources) = (self.committee_of(&claim), self.sources.read().all());
            let claims = Vec::from_iter(below.into_iter().chain([claim]));
            // The next question does not wait for this one, which lasts until every member has
            // answered or timed out. Those timeouts bound how many are open.
            questions.push(async move {
                Source::find_uncertified_rival(&sources, &claims, &committee).await
            });
        }
    }

    /// An honest source never leaves its chain, so asking now and then misses no fork that it is on.
    pub(crate) async fn poll_source(
        self: &Arc<Self>,
        sources: &Sources,
        source: usize,
    ) -> Result<Infallible, Error> {
        let (url, mut has_warned) = (&sources.urls[source], false);
        let mut asked = source;
        loop {
            match self.client.source_status(source).await {
                Ok(status) => {
                    self.answering.lock().insert(source);
                    has_warned = false;
                    if let Some(newest) = status.certified {
                        self.check_shown(sources, source, newest.into(), &mut asked).await?;
                    }
                    if let Some(round) = status.final_round {
                        self.compare_round(round).await?;
                    }
                }
                Err(error) => {
                    self.answering.lock().remove(&source);
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(url, %error, "a source gives no usable status");
                    }
                    // A member that a fork has halted serves only `Forensics`.
                    if let Some(newest) = self.shown_by(sources, source, Height(u64::MAX)).await {
                        self.check_shown(sources, source, newest, &mut asked).await?;
                    }
                }
            }
            sleep(self.config.poll_interval).await;
        }
    }

    /// Compares a source's newest header with the chain, or else with all else that is ahead of it.
    /// Headers of different heights can hide a fork, so it also asks a source that is further on for
    /// its header at this height. Those take turns after the one last `asked`, as any may be faulty.
    async fn check_shown(
        self: &Arc<Self>,
        sources: &Sources,
        source: usize,
        newest: Claim,
        asked: &mut usize,
    ) -> Result<(), Error> {
        self.shown.lock().insert(source, newest.clone());
        let Finding::Ahead = self.compare_when_reached(newest.clone()).await? else {
            return Ok(());
        };
        let shown = newest.clone();
        let mut rival = self.off_thread(move |shared| Ok(shared.held.rival_of(&shown))).await?;
        let height = newest.certified.header().height;
        if rival.is_none()
            && let Some(further) = self.next_source_above(height, *asked)
        {
            *asked = further;
            let theirs = self.shown_by(sources, further, height).await;
            rival = theirs.filter(|it| it.conflict_with(&newest).is_some());
        }
        if let Some(rival) = rival {
            self.report_conflict_off_thread(rival, newest).await?;
        }
        Ok(())
    }

    /// A source's verified header at `height`, or its newest if that is lower.
    async fn shown_by(&self, sources: &Sources, source: usize, height: Height) -> Option<Claim> {
        let source = sources.forensics[source].as_ref()?;
        source.certified_in(height, &self.known()).await.ok().map(Claim::from)
    }

    fn committee_of(&self, claim: &Claim) -> Arc<Committee> {
        self.known().nearest(claim.certified.header().epoch).clone()
    }

    /// Claims of two epochs make no evidence that names anyone, but can conflict just the same.
    pub(crate) fn judge(&self, evidence: &Evidence) -> Option<Verdict> {
        let (first, epoch) = (&evidence.first, |it: &Claim| it.certified.header().epoch);
        let Some(second) = evidence.second.claim().filter(|it| epoch(it) != epoch(first)) else {
            return evidence.verify(&self.committee_of(first)).ok();
        };
        [first, second].iter().try_for_each(|it| it.verify(&self.committee_of(it))).ok()?;
        Some(Verdict { conflict: first.conflict_with(second)?, culprits: MemberSet::default() })
    }

    /// The next source after `last`, going round, that has shown a header above `height`.
    fn next_source_above(&self, height: Height, last: usize) -> Option<usize> {
        let shown = self.shown.lock();
        let mut in_turn = shown.range(last + 1..).chain(shown.range(..=last));
        in_turn.find(|(_, it)| it.certified.header().height > height).map(|(&source, _)| source)
    }

    /// The chain's header at a height that it has reached. The outer error is the disk's.
    async fn certified_at(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<Result<Arc<CertifiedHeader>, Refusal>, Error> {
        match self.off_thread(move |shared| Ok(shared.reader.certified_header(height))).await? {
            Ok(Some(certified)) => Ok(Ok(certified)),
            Ok(None) => Ok(self.archive.certified_in(height, &self.known()).await),
            // The claim can be judged once it is repaired (W6), or can be read (W15).
            Err(error) if error.is_damaged_or_unread() => Ok(Err(Code::Internal.into())),
            Err(error) => Err(error.into()),
        }
    }

    /// Raises the alarm if this is evidence. It trusts nothing that was checked before.
    pub(crate) fn report_conflict(&self, evidence: Evidence) -> Result<Option<Finding>, Error> {
        let Some(verdict) = self.judge(&evidence) else { return Ok(None) };
        let claims = [&evidence.first].into_iter().chain(evidence.second.claim());
        let epoch = claims.map(|claim| claim.certified.header().epoch).max();
        self.alarms.accuse(&evidence, &verdict, epoch);
        Ok(Some(Finding::Conflict(Box::new(evidence), verdict)))
    }

    async fn report_conflict_off_thread(
        self: &Arc<Self>,
        first: Claim,
        second: Claim,
    ) -> Result<Finding, Error> {
        self.complete_and_report(Evidence::new(first, second)).await
    }

    async fn complete_and_report(self: &Arc<Self>, evidence: Evidence) -> Result<Finding, Error> {
        let committee = &self.committee_of(&evidence.first);
        let mut evidence = name_culprits(evidence, committee, &OwnChain(self)).await;
        if evidence.lacks_opening().is_some() {
            // The alarm does not wait for the sources, and is raised even if the client hangs up.
            let nameless = evidence.clone();
            self.off_thread(|shared| shared.report_conflict(nameless)).await?;
            let sources = [self.sources.read().all(), vec![self.archive.clone()]].concat();
            evidence = Source::name_culprits(&sources, evidence, committee).await;
        }
        let finding = self.off_thread(|shared| shared.report_conflict(evidence)).await?;
        Ok(finding.unwrap_or_else(|| Finding::Refused(Code::Internal.into())))
    }
}

/// The follower's log, and the ledger's where that has been pruned. If the disk fails here, the
/// alarm is still raised, without the culprits.
struct OwnChain<'a>(&'a Arc<Shared>);

impl ChainSource for OwnChain<'_> {
    async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        if height > self.0.tip.borrow().height {
            return None;
        }
        self.0.certified_at(height).await.ok()?.ok()
    }

    async fn checkpoint(&self, height: Height) -> Option<Bytes> {
        match self.0.off_thread(move |shared| Ok(shared.reader.batch(height)?)).await.ok()? {
            Some(batch) => Some(batch.checkpoint),
            None => self.0.archive.checkpoint_at(height).await.ok(),
        }
    }
}
