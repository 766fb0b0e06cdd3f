//! What a member's process drives.

use larkspur_protocol::{Action, Departure, Event, Halt, Now, OldLane, PeerSpeed, Replica, Status};

/// The decisions of a member, as [`Replica`] makes them. `larkspur` has no other engine: the seam is
/// for `larkspur-byzantine`, which attacks a committee through the same links, disk and client API.
pub trait Engine: Send + 'static {
    /// See [`Replica::handle`].
    fn handle(&mut self, event: Event, now: Now);
    /// See [`Replica::step`].
    fn step(&mut self, now: Now) -> Result<Vec<Action>, Halt>;
    /// See [`Replica::wake_ms`].
    fn wake_ms(&self) -> u64;
    /// See [`Replica::status`].
    fn status(&self) -> Status;
    /// See [`Replica::peer_speeds`]. Only operators read it, so an attacker need give none.
    fn peer_speeds(&self) -> Vec<PeerSpeed> {
        Vec::new()
    }
    /// See [`Replica::inherit`].
    fn inherit(&mut self, lane: OldLane);
    /// See [`Replica::leave`].
    fn leave(self) -> Departure;
}

impl Engine for Replica {
    fn handle(&mut self, event: Event, now: Now) {
        Replica::handle(self, event, now);
    }

    fn step(&mut self, now: Now) -> Result<Vec<Action>, Halt> {
        Replica::step(self, now).map(Vec::from_iter)
    }

    fn wake_ms(&self) -> u64 {
        Replica::wake_ms(self)
    }

    fn status(&self) -> Status {
        Replica::status(self)
    }

    fn peer_speeds(&self) -> Vec<PeerSpeed> {
        Replica::peer_speeds(self)
    }

    fn inherit(&mut self, lane: OldLane) {
        Replica::inherit(self, lane);
    }

    fn leave(self) -> Departure {
        Replica::leave(self)
    }
}
