//! Sending a batch in parts, for a client whose gRPC library shows nothing of a message until all of
//! it has come. Such a client could not tell a slow link from a silent server.

use larkspur_api::v1::{FollowResponse, follow_response::Item};

/// The size of a TLS record, which arrives only whole too.
const PART_BYTES: usize = 16 << 10;

/// The responses that carry `item`. They share its memory.
pub fn responses(item: Item, in_parts: bool) -> impl Iterator<Item = FollowResponse> {
    let mut rest = Some(item);
    std::iter::from_fn(move || {
        let item = match &mut rest {
            Some(Item::Batch(batch)) if in_parts && batch.len() > PART_BYTES => {
                Item::BatchPart(batch.split_to(PART_BYTES))
            }
            _ => rest.take()?,
        };
        Some(FollowResponse { item: Some(item) })
    })
}
