//! What a connection carries after the greeting: frames, in pieces, and signals between them.
//!
//! Each item begins with a word of 32 bits, whose top two give its kind.

use larkspur_proof::Error;
use larkspur_protocol::Message;

/// Every piece but a frame's last has this many bytes, which is what a TLS record holds.
pub const PIECE_BYTES: usize = 16 << 10;
const VALUE_BITS: u32 = 30;
const VALUE_MASK: u32 = (1 << VALUE_BITS) - 1;

/// Frames of one class keep their order on a connection. Those of the other pass between their pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What a vote may wait for.
    Urgent = 0,
    /// What can take long, such as a whole batch.
    Bulk = 1,
}

impl Class {
    /// The class of a message whose encoding is this long.
    pub fn of(message: &Message, bytes: usize) -> Self {
        let is_bulk = matches!(message, Message::Batch(_) | Message::Part(..))
            || bytes > Message::MAX_CONTROL_BYTES;
        if is_bulk { Self::Bulk } else { Self::Urgent }
    }
}

/// What the two ends of a link tell each other. The replica never sees these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// Shows that a quiet connection is alive.
    Heartbeat,
    /// "I have read this many pieces from the payload connection." Make it by [`Signal::read_count`].
    ReadCount(u32),
    /// Asks for an echo, to measure the round trip.
    Probe,
    /// The answer.
    Echo,
}

/// How many of the pieces that were sent a [`Signal::ReadCount`] leaves out.
pub fn unread(sent: u64, read_count: u32) -> u64 {
    ((sent as u32).wrapping_sub(read_count) & VALUE_MASK).into()
}

impl Signal {
    /// Only the lowest bits of the count are sent.
    pub fn read_count(pieces: u64) -> Self {
        Self::ReadCount(pieces as u32 & VALUE_MASK)
    }
}

/// The word that begins an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    /// A piece follows. Its frame has `left` bytes from here on, so the first piece gives the frame's
    /// length, and the last is the one with at most [`PIECE_BYTES`] left.
    Piece {
        class: Class,
        left: usize,
    },
    Signal(Signal),
}

impl Header {
    pub fn encode(self) -> [u8; 4] {
        let (kind, value) = match self {
            Self::Piece { class, left } => (class as u32, left as u32),
            Self::Signal(Signal::Heartbeat) => (0, 0),
            Self::Signal(Signal::ReadCount(pieces)) => (2, pieces),
            Self::Signal(Signal::Probe) => (3, 0),
            Self::Signal(Signal::Echo) => (3, 1),
        };
        (kind << VALUE_BITS | value).to_be_bytes()
    }

    pub fn decode(word: u32) -> Result<Self, Error> {
        Ok(match (word >> VALUE_BITS, word & VALUE_MASK) {
            (0, 0) => Self::Signal(Signal::Heartbeat),
            (0, left) => Self::Piece { class: Class::Urgent, left: left as usize },
            (1, left @ 1..) => Self::Piece { class: Class::Bulk, left: left as usize },
            (2, pieces) => Self::Signal(Signal::ReadCount(pieces)),
            (3, 0) => Self::Signal(Signal::Probe),
            (3, 1) => Self::Signal(Signal::Echo),
            _ => return Err(Error::Malformed("neither a piece nor a signal")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_have_the_words_of_the_specification() {
        for (header, word) in [
            (Header::Signal(Signal::Heartbeat), 0),
            (Header::Piece { class: Class::Urgent, left: 7 }, 7),
            (Header::Piece { class: Class::Bulk, left: 1 << 24 }, 0x4100_0000),
            (Header::Signal(Signal::read_count((1 << 30) + 5)), 0x8000_0005),
            (Header::Signal(Signal::Probe), 0xc000_0000),
            (Header::Signal(Signal::Echo), 0xc000_0001),
        ] {
            assert_eq!(header.encode(), u32::to_be_bytes(word));
            assert_eq!(Header::decode(word).unwrap(), header);
        }
        assert!(Header::decode(0x4000_0000).is_err() && Header::decode(0xc000_0002).is_err());
    }
}
