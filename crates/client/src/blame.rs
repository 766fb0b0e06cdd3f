//! Completing evidence against an early certificate, so that it names the culprits.

use std::sync::Arc;

use larkspur_proof::{Batch, CertifiedHeader, Claim, Committee, Evidence, Height, Opening, View};

/// Somebody who serves one certified chain: the ledger, a member or a follower.
pub trait ChainSource: Sync {
    /// The header at `height`, verified. `None` if it cannot be had.
    fn header(&self, height: Height) -> impl Future<Output = Option<Arc<CertifiedHeader>>> + Send;
    /// The batch at `height`, verified. `None` if it cannot be had.
    fn batch(&self, height: Height) -> impl Future<Output = Option<Batch>> + Send;
}

/// If `evidence` [lacks an opening](Evidence::lacks_opening), evidence against the same early claim
/// that names the culprits. It comes back unchanged if `chain` does not supply what that takes.
pub async fn name_culprits(
    evidence: Evidence,
    committee: &Committee,
    chain: &impl ChainSource,
) -> Evidence {
    let Some((early, rival)) = evidence.lacks_opening() else { return evidence };
    // The chain may not reach the early header's height. If it does, that height settles the matter.
    let ours = early.certified.header().height;
    let lower = rival.headers().map(|header| header.height).max().filter(|&it| it < ours);
    for height in lower.into_iter().chain([ours]) {
        // A faulty source can serve headers of several chains.
        if let Some(named) = complete(early, rival, height, chain).await
            && named.verify(committee).is_ok_and(|verdict| !verdict.culprits.is_empty())
        {
            return named;
        }
    }
    evidence
}

/// Compares `early` with the chain's header at `height`, which is no higher than its own.
async fn complete(
    early: &Claim,
    rival: &Claim,
    height: Height,
    chain: &impl ChainSource,
) -> Option<Evidence> {
    let (ours, theirs) = (early.certified.header(), chain.header(height).await?);
    if theirs.header == *ours {
        // The early header has a final certificate too, which needs no opening.
        let upgraded = Claim { certified: theirs.into(), entry: early.entry.clone() };
        return Some(Evidence::new(upgraded, rival.clone()));
    }
    if theirs.header.view <= ours.view {
        return Some(Evidence::new(early.clone(), theirs.into()));
    }
    let (parent, height) = first_past(ours.view, theirs.header.height, chain).await?;
    let batch = chain.batch(height).await?;
    let opening = Some(Opening::of(&batch, parent.map(|parent| parent.header.clone())));
    // This header is of a later view than the early one and is no higher, so the two conflict.
    Some(Evidence { first: early.clone(), second: batch.certified.into(), opening })
}

/// The first height of a view after `view`, which is at most `past`, and the header before it. The
/// search starts near `past`, as a member may have pruned what is much older.
async fn first_past(
    view: View,
    mut past: Height,
    chain: &impl ChainSource,
) -> Option<(Option<Arc<CertifiedHeader>>, Height)> {
    let (mut before, mut parent, mut stride) = (0, None, 1u64);
    while past.0 - before > 1 {
        let height = Height(past.0 - stride.min((past.0 - before) / 2));
        let certified = chain.header(height).await?;
        if certified.header.view > view {
            (past, stride) = (height, stride.saturating_mul(2));
        } else {
            (before, parent) = (height.0, Some(certified));
        }
    }
    Some((parent, past))
}
