//! What the links, the disk and the background work hand to the replica.

use larkspur_protocol::Event;
use tokio::sync::OwnedSemaphorePermit;

/// An event, and the room that it takes from its sender's bound until the replica has seen it.
pub struct Input {
    pub event: Event,
    pub _room: Option<OwnedSemaphorePermit>,
}

impl From<Event> for Input {
    fn from(event: Event) -> Self {
        Self { event, _room: None }
    }
}
