//! The two TCP connections of a link.

use larkspur_protocol::Message;

use super::wire::Class;

/// One of a link's connections. Each has its own socket buffers, congestion window and loss
/// recovery, so nothing that holds up transactions holds up a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Proposals, votes, requests, and all else that carries no transactions.
    Control = 0,
    /// The messages that carry transactions.
    Payload = 1,
}

impl Channel {
    pub const ALL: [Self; 2] = [Self::Control, Self::Payload];

    pub fn of(message: &Message) -> Self {
        if message.is_bulk() { Self::Payload } else { Self::Control }
    }

    pub fn index(self) -> usize {
        self as usize
    }

    /// The longest frame of this class that a peer may send on this channel.
    pub fn max_frame_bytes(self, class: Class) -> usize {
        match (self, class) {
            (_, Class::Urgent) => Message::MAX_CONTROL_BYTES,
            (Self::Control, Class::Bulk) => 0,
            (Self::Payload, Class::Bulk) => Message::MAX_BYTES,
        }
    }
}
