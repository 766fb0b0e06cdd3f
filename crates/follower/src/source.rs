//! Asking one named member, or the ledger, which header it has at a height.

use std::{sync::Arc, time::Duration};

use larkspur_api::{
    Channel, ChannelError, Code, Refusal,
    v1::{
        FollowRequest, follow_request::From, follow_response::Item, ledger_client::LedgerClient,
        member_client::MemberClient,
    },
};
use larkspur_proof::{CertifiedHeader, Committee, Height, codec::Codec};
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
        let asked = timeout(TIMEOUT, self.clone().first_header_from(height)).await;
        let certified = asked.map_err(|_| Code::Unreachable)??;
        if certified.header.height != height {
            return Err(Refusal::new(Code::BadData, "the source sent another height"));
        }
        certified.verify(committee)?;
        Ok(Arc::new(certified))
    }

    async fn first_header_from(self, height: Height) -> Result<CertifiedHeader, Refusal> {
        let request = FollowRequest::of(Some(From::Height(height.0)), true);
        let mut feed = match self {
            Self::Member(mut member) => member.follow(request).await?.into_inner(),
            Self::Ledger(mut ledger) => ledger.follow(request).await?.into_inner(),
        };
        loop {
            let response = feed.message().await?.ok_or(Code::Unreachable)?;
            if let Some(Item::CertifiedHeader(bytes)) = response.item {
                return Ok(CertifiedHeader::from_bytes(bytes)?);
            }
        }
    }
}
