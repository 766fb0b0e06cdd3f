//! Members and followers as sources of batches, at their public URLs.

use std::{collections::BTreeSet, future::ready, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use larkspur_api::{
    Channel, Code, MAX_MESSAGE_BYTES, Refusal, STANDBY_HEADER,
    v1::{FollowRequest, follow_request, follow_response::Item, member_client::MemberClient},
};
use larkspur_proof::{Committee, Committees, Height};
use tokio::task::spawn_blocking;

/// A connection that is closed when it is dropped.
pub async fn dial(url: String) -> Result<Channel, Refusal> {
    // For `https`, this reads the system's roots from the disk.
    let channel = spawn_blocking(move || larkspur_api::channel(&url)).await;
    let channel = channel.map_err(|_| Code::ShuttingDown)?;
    channel.map_err(|error| Refusal::new(Code::Unreachable, error.to_string()))
}

/// The committee of a batch's epoch, as far as that is known, and then each later one.
pub fn committees_from(known: &Committees, height: Height) -> &[Arc<Committee>] {
    &known.all()[known.closings_from(0).partition_point(|it| it.header().height < height)..]
}

/// The URLs of the members that may hold a batch: those of its epoch and of each later one. A leaver
/// stays up for as long as it may have the last copy (X13).
pub fn holders(known: &Committees, height: Height) -> BTreeSet<String> {
    let members = committees_from(known, height).iter().flat_map(|it| &it.file().members);
    members.map(|member| member.url.clone()).collect()
}

/// A peer's encoded batches from `from` on, or from its newest, even while it is not in sync.
pub async fn feed(
    peer: Channel,
    from: Option<Height>,
) -> Result<impl Stream<Item = Result<Bytes, Refusal>>, Refusal> {
    let from = from.map(|height| follow_request::From::Height(height.0));
    let mut request = tonic::Request::new(FollowRequest::of(from, false));
    request.metadata_mut().insert(STANDBY_HEADER, 1.into());
    let mut peer = MemberClient::new(peer).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let responses = peer.follow(request).await?.into_inner().map_err(Refusal::from);
    Ok(responses.try_filter_map(|response| match response.item {
        Some(Item::Batch(bytes)) => ready(Ok(Some(bytes))),
        _ => ready(Ok(None)),
    }))
}
