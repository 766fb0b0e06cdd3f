//! Completing evidence against an early certificate, so that it names the culprits.

use std::{future::ready, sync::Arc};

use bytes::Bytes;
use larkspur_proof::{
    CertifiedHeader, Claim, Committee, Digest, Evidence, Height, Opening, Rival, View,
};

/// Somebody who serves one certified chain: the ledger, a member or a follower.
pub trait ChainSource: Sync {
    /// The header at `height`, verified. A chain that is shorter may give its newest.
    fn header(&self, height: Height) -> impl Future<Output = Option<Arc<CertifiedHeader>>> + Send;
    /// The batch's checkpoint at `height`. `None` if it cannot be had.
    fn checkpoint(&self, height: Height) -> impl Future<Output = Option<Bytes>> + Send;
    /// Where the chain went past `view` on the way to the header `rival`, if that batch has no final
    /// certificate. Only a member that has signed after it can say.
    fn uncertified_opening(
        &self,
        _view: View,
        _rival: Digest,
    ) -> impl Future<Output = Option<Opening>> + Send {
        ready(None)
    }
}

/// If `evidence` [lacks an opening](Evidence::lacks_opening), evidence against the same early claim
/// that names the culprits. It comes back unchanged if `chain` does not supply what that takes.
pub async fn name_culprits(
    evidence: Evidence,
    committee: &Committee,
    chain: &impl ChainSource,
) -> Evidence {
    let Some((early, rival)) = evidence.lacks_opening() else { return evidence };
    // A faulty source can serve anything, such as headers of several chains.
    let names = |it: &Evidence| it.verify(committee).is_ok_and(|it| !it.culprits.is_empty());
    // It keeps its ancestor, if it has one.
    let second =
        if *early == evidence.first { evidence.second.clone() } else { rival.clone().into() };
    // This comes first, so that an opening which is certified meanwhile is not missed.
    for second in [Some(second.clone()), voucher_of(rival).map(Rival::Claim)].into_iter().flatten()
    {
        let view = early.certified.header().view;
        if let Some(digest) = second.claim().map(|it| it.certified.header().digest())
            && let opening @ Some(_) = chain.uncertified_opening(view, digest).await
            && let opened = (Evidence { first: early.clone(), second, opening })
            && names(&opened)
        {
            return opened;
        }
    }
    // The chain may not reach the early header's height. If it does, that height settles the matter.
    let ours = early.certified.header().height;
    let lower = rival.headers().map(|header| header.height).max().filter(|&it| it < ours);
    for height in lower.into_iter().chain([ours]) {
        if let Some(named) = complete(early, &second, height, chain).await
            && names(&named)
        {
            return named;
        }
    }
    evidence
}

/// The later header that vouches for a claim, as a claim of its own. The opening may lie between the two.
pub(crate) fn voucher_of(claim: &Claim) -> Option<Claim> {
    let header = claim.certified.voucher()?.header.clone();
    let certificate = claim.certified.certificate().clone();
    Some(Arc::new(CertifiedHeader { header, voucher: None, certificate }).into())
}

/// Compares `early` with the chain's header at `height`, which is no higher than its own.
async fn complete(
    early: &Claim,
    rival: &Rival,
    height: Height,
    chain: &impl ChainSource,
) -> Option<Evidence> {
    let (ours, theirs) = (early.certified.header(), chain.header(height).await?);
    if theirs.header == *ours {
        // The early header has a final certificate too, which needs no opening.
        let upgraded = Claim { certified: theirs.into(), entry: early.entry.clone() };
        return Some(Evidence { first: upgraded, second: rival.clone(), opening: None });
    }
    if theirs.header.view <= ours.view {
        return Some(Evidence::new(early.clone(), theirs.into()));
    }
    let (parent, height) = first_past(ours.view, theirs.header.height, chain).await?;
    let certified = chain.header(height).await?;
    let opening = Some(Opening {
        header: certified.header.clone(),
        path: Default::default(),
        parent: parent.map(|parent| parent.header.clone()),
        checkpoint: chain.checkpoint(height).await?,
    });
    // This header is of a later view than the early one and is no higher, so the two conflict.
    Some(Evidence { first: early.clone(), second: certified.into(), opening })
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
