//! Lanes, consensus, sequencing and certification: events in, actions out, no I/O.

pub mod batch_check;
mod durable;
mod limits;

pub use durable::{Body, Draft, IdIndex, IndexFailure, Record, Recovered, Source, Write};
pub use limits::Load;
