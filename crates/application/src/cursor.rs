//! How far an application has executed.

use larkspur_client::{
    History,
    proof::{self, Header, Height, Position, codec::Codec},
};

/// The end of a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// The last batch in it, or 0 if it is empty.
    pub height: Height,
    /// The position after that batch. Every position below this one is in the prefix.
    pub position: Position,
}

impl Head {
    pub(crate) fn of(header: &Header) -> Self {
        Self { height: header.height, position: header.end() }
    }
}

/// What an application saves with its state, so that the runner can resume after it.
///
/// It holds the last header in full, so that a restart cannot continue onto another chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) last: Header,
    pub(crate) settled: Head,
}

impl Cursor {
    /// How far the state that goes with this cursor has executed.
    pub fn executed(&self) -> Head {
        Head::of(&self.last)
    }

    /// The runner will not ask for [a digest](crate::Application::digest_at) below this height, which
    /// never falls. It is the first that is not settled, or about a million below the last if that is
    /// higher.
    pub fn oldest_digest_needed(&self) -> Height {
        let kept = Height(self.last.height.0.saturating_sub(History::MAX_DIGESTS as u64));
        self.settled.height.max(kept).next()
    }

    /// The log time of the last batch that it has executed.
    pub fn log_time_ms(&self) -> u64 {
        self.last.log_time_ms
    }

    /// About 300 bytes, to store as they are.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.last.to_bytes();
        self.settled.height.write(&mut bytes);
        self.settled.position.write(&mut bytes);
        bytes
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, proof::Error> {
        match Self::split_from(bytes)? {
            (cursor, []) => Ok(cursor),
            _ => Err(proof::Error::Malformed("the cursor has bytes left over")),
        }
    }

    /// Reads what [`Self::to_bytes`] wrote at the start of `bytes`, and returns the rest too.
    pub fn split_from(bytes: &[u8]) -> Result<(Self, &[u8]), proof::Error> {
        let input = &mut bytes.to_vec().into();
        let last = Header::read(input)?;
        let settled = Head { height: Height::read(input)?, position: Position::read(input)? };
        Ok((Self { last, settled }, &bytes[bytes.len() - input.len()..]))
    }
}
