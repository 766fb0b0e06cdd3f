//! How far a member is between its start and its halt. None of this is on disk.
//!
//! | in this phase | `Join` | `LateFirstCertificate` | `Halt` |
//! |---|---|---|---|
//! | `FirstStart` | `Joined` | | `Halted` |
//! | `Joining` | `Joined` | | `Halted` |
//! | `Joined` | | `Joining` | `Halted` |
//! | `Halted` | | | |
//!
//! An empty cell changes nothing. Only in `Joined` does a member vote, time out or derive, and then
//! only as far as its [`crate::Signer`] allows.

use larkspur_chain::Halt;

pub enum Phase {
    /// As `Joining`, with keys that are known never to have run in this epoch (R12, N8).
    FirstStart,
    /// It has yet to hear from a quorum and catch up, and so may not have noticed an old disk (R5).
    Joining,
    /// It takes part.
    Joined,
    /// A step has failed, which can leave the log, the index of ids and the signer at odds with each
    /// other. So every later step fails too, and nothing more is released (C5).
    Halted(Halt),
}

pub enum Transition {
    Join,
    /// The first certificate of all is shown to a member that has lost its log (R4).
    LateFirstCertificate,
    Halt(Halt),
}

impl Phase {
    pub fn take(&mut self, transition: Transition) {
        *self = match (&*self, transition) {
            (Self::Halted(_), _) => return,
            (_, Transition::Halt(halt)) => Self::Halted(halt),
            (_, Transition::Join) => Self::Joined,
            (Self::Joined, Transition::LateFirstCertificate) => Self::Joining,
            (Self::FirstStart | Self::Joining, Transition::LateFirstCertificate) => return,
        };
    }

    pub fn is_joining(&self) -> bool {
        matches!(self, Self::FirstStart | Self::Joining)
    }

    pub fn halt(&self) -> Option<&Halt> {
        if let Self::Halted(halt) = self { Some(halt) } else { None }
    }
}
