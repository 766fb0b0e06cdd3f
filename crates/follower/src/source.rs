//! Asking one named member, or the ledger, which header it has at a height.

use std::{sync::Arc, time::Duration};

use larkspur_api::{
    Channel, ChannelError, Code, Refusal,
    v1::{
        FollowRequest, follow_request::From, follow_response::Item, ledger_client::LedgerClient,
        member_client::MemberClient,
    },
};
use larkspur_client::ChainSource;
use larkspur_proof::{Batch, CertifiedHeader, Committee, Height, codec::Codec};
use tokio::time::timeout;

/// A source that does not have the height yet says nothing, so this is how long that takes to tell.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Somebody who serves certified headers. The SDK hides who answers; here that is the point.
#[derive(Clone, Debug)]
pub enum Source {
    /// A member, which has recent headers.
    Member(MemberClient<Channel>),
    /// The ledger, which has all settled headers.
    Ledger(LedgerClient<Channel>),
}

impl Source {
    /// The ledger and every member. Call it inside a tokio runtime.
    pub fn all(committee: &Committee) -> Result<Vec<Self>, ChannelError> {
        let members = committee.file().members.iter();
        let members =
            members.map(|member| larkspur_api::member_client(&member.url).map(Self::Member));
        [Self::ledger(committee)].into_iter().chain(members).collect()
    }

    pub(crate) fn ledger(committee: &Committee) -> Result<Self, ChannelError> {
        larkspur_api::ledger_client(&committee.file().ledger.url).map(Self::Ledger)
    }

    /// Its header at `height`, verified.
    pub async fn certified_at(
        &self,
        height: Height,
        committee: &Committee,
    ) -> Result<Arc<CertifiedHeader>, Refusal> {
        let Item::CertifiedHeader(bytes) = self.item_at(height, true).await? else {
            return Err(Code::BadData.into());
        };
        let certified = Arc::<CertifiedHeader>::from_bytes(bytes)?;
        check(&certified, height, committee).map(|()| certified)
    }

    /// Its batch at `height`, verified.
    pub async fn batch_at(&self, height: Height, committee: &Committee) -> Result<Batch, Refusal> {
        let Item::Batch(bytes) = self.item_at(height, false).await? else {
            return Err(Code::BadData.into());
        };
        let batch = Batch::from_bytes(bytes)?;
        check(&batch.certified, height, committee).map(|()| batch)
    }

    /// The chain that it serves.
    pub fn chain<'a>(&'a self, committee: &'a Committee) -> impl ChainSource {
        Served { source: self, committee }
    }

    /// The first header or batch of a feed from `height`.
    async fn item_at(&self, height: Height, headers_only: bool) -> Result<Item, Refusal> {
        let request = FollowRequest::of(Some(From::Height(height.0)), headers_only);
        let read = async {
            let mut feed = match self.clone() {
                Self::Member(mut member) => member.follow(request).await?.into_inner(),
                Self::Ledger(mut ledger) => ledger.follow(request).await?.into_inner(),
            };
            loop {
                let response = feed.message().await?.ok_or(Code::Unreachable)?;
                if let Some(item @ (Item::CertifiedHeader(_) | Item::Batch(_))) = response.item {
                    return Ok(item);
                }
            }
        };
        timeout(TIMEOUT, read).await.map_err(|_| Code::Unreachable)?
    }
}

fn check(
    certified: &CertifiedHeader,
    height: Height,
    committee: &Committee,
) -> Result<(), Refusal> {
    if certified.header.height != height {
        return Err(Refusal::new(Code::BadData, "the source sent another height"));
    }
    Ok(certified.verify(committee)?)
}

struct Served<'a> {
    source: &'a Source,
    committee: &'a Committee,
}

impl ChainSource for Served<'_> {
    async fn header(&self, height: Height) -> Option<Arc<CertifiedHeader>> {
        self.source.certified_at(height, self.committee).await.ok()
    }

    async fn batch(&self, height: Height) -> Option<Batch> {
        self.source.batch_at(height, self.committee).await.ok()
    }
}
