//! What the links, the disk and the background work hand to the replica.

use std::time::Instant;

use larkspur_protocol::Event;
use tokio::sync::OwnedSemaphorePermit;

/// An event, and the room that it takes from its sender's bound until the replica has seen it.
pub struct Input {
    pub event: Event,
    pub queued: Instant,
    _room: Option<OwnedSemaphorePermit>,
}

impl Input {
    pub fn holding(room: OwnedSemaphorePermit, event: Event) -> Self {
        Self { _room: Some(room), ..event.into() }
    }
}

impl From<Event> for Input {
    fn from(event: Event) -> Self {
        Self { event, queued: Instant::now(), _room: None }
    }
}
