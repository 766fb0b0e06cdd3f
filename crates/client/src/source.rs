//! Asking one named member, or the ledger, what its chain has.

use std::{future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use larkspur_api::{
    Channel, ChannelError, Code, Refusal,
    v1::{
        AncestorRequest, FollowRequest, HeaderRequest, LedgerStatusRequest, OpeningRequest,
        TimeoutsRequest, follow_request::From, follow_response::Item,
        forensics_client::ForensicsClient, ledger_client::LedgerClient,
    },
};
use larkspur_proof::{
    Ancestor, Batch, CertificateKind, CertifiedHeader, Claim, Committee, Committees, Digest,
    Evidence, FinalRound, Header, Height, Opening, Rival, Tc, View, codec::Codec,
};
use tokio::time::timeout;

use crate::{ChainSource, blame::voucher_of, name_culprits};

/// The ledger says nothing of a height that it has not settled, so this is how long that takes to tell.
const TIMEOUT: Duration = Duration::from_secs(5);
/// A member sends no more than two headers, a path and a checkpoint.
const MAX_ANSWER_BYTES: usize = 2 * Batch::MAX_CLOSING_CHECKPOINT_BYTES;

/// Somebody who serves certified headers. Feeds hide who answers; here that is the point.
#[derive(Clone, Debug)]
pub enum Source {
    /// A member or a follower, which has recent headers.
    Member(ForensicsClient<Channel>),
    /// The ledger, which has all settled headers.
    Ledger(LedgerClient<Channel>),
}

impl Source {
    /// The ledger and every member. Call it inside a tokio runtime.
    pub fn all(committee: &Committee) -> Result<Vec<Self>, ChannelError> {
        let members = committee.file().members.iter().map(|member| Self::member(&member.url));
        [Self::ledger(committee)].into_iter().chain(members).collect()
    }

    /// The member or follower at `url`.
    pub fn member(url: &str) -> Result<Self, ChannelError> {
        let client = ForensicsClient::new(larkspur_api::channel(url)?);
        Ok(Self::Member(client.max_decoding_message_size(MAX_ANSWER_BYTES)))
    }

    /// The committee's ledger.
    pub fn ledger(committee: &Committee) -> Result<Self, ChannelError> {
        larkspur_api::ledger_client(&committee.file().ledger.url).map(Self::Ledger)
    }

    /// Its header at `height`, verified. A member that has not got that far gives its newest.
    pub async fn certified_at(
        &self,
        height: Height,
        committee: &Committee,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        let certified = self.claimed_at(height).await?;
        certified.verify(committee)?;
        Ok(certified)
    }

    /// The same, for a header of any known epoch. It may lie outside that epoch, as evidence does.
    pub async fn certified_in(
        &self,
        height: Height,
        known: &Committees,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        let certified = self.claimed_at(height).await?;
        certified.verify(known.nearest(certified.header.epoch))?;
        Ok(certified)
    }

    async fn claimed_at(&self, height: Height) -> Result<Arc<CertifiedHeader>, Refusal> {
        let (bytes, lowest) = match self.clone() {
            Self::Member(mut member) => {
                let request = HeaderRequest { height: height.0, with_checkpoint: false };
                (answer(member.header(request)).await?.certified_header, Height(1))
            }
            Self::Ledger(ledger) => (first_in_feed(ledger, height, true).await?, height),
        };
        let certified = Arc::<CertifiedHeader>::from_bytes(bytes)?;
        if !(lowest..=height).contains(&certified.header.height) {
            return Err(Refusal::new(Code::BadData, "the source sent another height"));
        }
        Ok(certified)
    }

    /// What it says is the checkpoint at `height`. Evidence checks that against the header.
    pub async fn checkpoint_at(&self, height: Height) -> Result<Bytes, Refusal> {
        match self.clone() {
            Self::Member(mut member) => {
                let request = HeaderRequest { height: height.0, with_checkpoint: true };
                Ok(answer(member.header(request)).await?.checkpoint)
            }
            Self::Ledger(ledger) => {
                Ok(Batch::from_bytes(first_in_feed(ledger, height, false).await?)?.checkpoint)
            }
        }
    }

    /// `evidence`, completed by the first of `sources` that can name the culprits.
    pub async fn name_culprits(
        sources: &[Self],
        evidence: Evidence,
        committee: &Committee,
    ) -> Evidence {
        let ledger = sources.iter().find(|it| matches!(it, Self::Ledger(_)));
        let chains =
            Vec::from_iter(sources.iter().map(|source| Served { source, ledger, committee }));
        let answers = FuturesUnordered::new();
        for chain in &chains {
            answers.push(name_culprits(evidence.clone(), committee, chain));
        }
        let named = answers.filter(|it| ready(it.lacks_opening().is_none())).next().await;
        named.unwrap_or(evidence)
    }

    /// Evidence against verified `claims`, from what members have that is in no feed: a TC that drops
    /// one of them, or else the ancestor of one at the height of the next below. It may lack an opening.
    pub async fn find_uncertified_rival(
        sources: &[Self],
        claims: &[Claim],
        committee: &Committee,
    ) -> Option<Evidence> {
        let early = claims.iter().filter(|it| it.certified.kind() == CertificateKind::Early);
        let mut tcs = FuturesUnordered::new();
        for claim in early {
            tcs.extend(sources.iter().map(|source| source.tc_against(claim)));
        }
        if let Some(evidence) = first_valid(tcs, committee).await {
            return Some(evidence);
        }
        // A header that is signed last commits to the most.
        let mut signed =
            Vec::from_iter(claims.iter().map(|it| voucher_of(it).unwrap_or(it.clone())));
        // Neighbours are enough: somewhere below the highest claim of one side of a fork, a claim of
        // that side has one of another just below it. Its signers can answer for all their chain.
        signed.sort_by_key(|it| it.certified.header().height);
        let mut ancestors = FuturesUnordered::new();
        for (lower, higher) in signed.iter().zip(signed.iter().skip(1)) {
            if lower.certified.header().height < higher.certified.header().height {
                ancestors.extend(sources.iter().map(|it| it.ancestor_against(lower, higher)));
            }
        }
        first_valid(ancestors, committee).await
    }

    /// Not verified.
    async fn tc_against(&self, early: &Claim) -> Option<Evidence> {
        let Self::Member(mut member) = self.clone() else { return None };
        let Header { view, height, .. } = early.certified.header();
        let request = TimeoutsRequest { view: view.0, height: height.0 };
        let tc = Tc::from_bytes(answer(member.timeouts(request)).await.ok()?.tc).ok()?;
        Some(Evidence { first: early.clone(), second: Rival::Tc(tc), opening: None })
    }

    /// Not verified.
    async fn ancestor_against(&self, lower: &Claim, higher: &Claim) -> Option<Evidence> {
        let Self::Member(mut member) = self.clone() else { return None };
        let (ours, descendant) = (lower.certified.header(), higher.certified.header().digest());
        let request =
            AncestorRequest { height: ours.height.0, descendant: descendant.to_bytes().into() };
        let bytes = answer(member.ancestor(request)).await.ok()?.ancestor;
        let ancestor = Ancestor::from_bytes(bytes).ok().filter(|it| it.digest != ours.digest())?;
        let second = Rival::Descendant(higher.clone(), ancestor);
        Some(Evidence { first: lower.clone(), second, opening: None })
    }

    /// How far the ledger says that it has settled. `None` for a member.
    async fn settled_height(&self) -> Option<Height> {
        let Self::Ledger(mut ledger) = self.clone() else { return None };
        let status = answer(ledger.status(LedgerStatusRequest::default())).await.ok()?;
        Some(FinalRound::from_bytes(status.final_round).ok()?.header.settled_height)
    }
}

async fn first_valid(
    mut offers: FuturesUnordered<impl Future<Output = Option<Evidence>>>,
    committee: &Committee,
) -> Option<Evidence> {
    while let Some(offer) = offers.next().await {
        if let Some(evidence) = offer.filter(|it| it.verify(committee).is_ok()) {
            return Some(evidence);
        }
    }
    None
}

async fn answer<T>(
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T, Refusal> {
    Ok(timeout(TIMEOUT, call).await.map_err(|_| Code::Unreachable)??.into_inner())
}

/// The first header or batch of a feed from `height`.
async fn first_in_feed(
    mut ledger: LedgerClient<Channel>,
    height: Height,
    headers_only: bool,
) -> Result<Bytes, Refusal> {
    let request = FollowRequest::of(Some(From::Height(height.0)), headers_only);
    let read = async {
        let mut feed = ledger.follow(request).await?.into_inner();
        loop {
            let response = feed.message().await?.ok_or(Code::Unreachable)?;
            if let Some(Item::CertifiedHeader(bytes) | Item::Batch(bytes)) = response.item {
                return Ok(bytes);
            }
        }
    };
    timeout(TIMEOUT, read).await.map_err(|_| Code::Unreachable)?
}

/// The chain that a source serves, and the ledger's where that has been pruned.
struct Served<'a> {
    source: &'a Source,
    ledger: Option<&'a Source>,
    committee: &'a Committee,
}

impl ChainSource for Served<'_> {
    async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        // Unlike a member, the ledger does not answer with its newest by itself.
        let height = self.source.settled_height().await.map_or(height, |it| it.min(height));
        let claimed = match self.source.claimed_at(height).await {
            Err(refusal) if refusal.code == Code::Pruned => self.ledger?.claimed_at(height).await,
            answer => answer,
        };
        // A header of an earlier epoch can only be an opening's parent, whose digest evidence checks.
        claimed.ok().filter(|it| {
            it.header.epoch < self.committee.epoch() || it.verify(self.committee).is_ok()
        })
    }

    async fn checkpoint(&self, height: Height) -> Option<Bytes> {
        match self.source.checkpoint_at(height).await {
            Err(refusal) if refusal.code == Code::Pruned => {
                self.ledger?.checkpoint_at(height).await.ok()
            }
            answer => answer.ok(),
        }
    }

    async fn uncertified_opening(&self, view: View, rival: Digest) -> Option<Opening> {
        let Source::Member(mut member) = self.source.clone() else { return None };
        let request = OpeningRequest { view: view.0, rival: rival.to_bytes().into() };
        Opening::from_bytes(answer(member.opening(request)).await.ok()?.opening).ok()
    }
}
