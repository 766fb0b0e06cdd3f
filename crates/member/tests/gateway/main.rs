//! The gateway over real sockets and a real store, in front of a replica that each test plays by
//! hand.

mod abuse;
mod bare;
mod credentials;
mod early;
mod epochs;
mod heartbeats;
mod http;
mod known_issues;
mod paused;
mod predecessors;
mod read;
mod rig;
mod slow_disk;
mod submit;
