//! The archive's writer and readers, on a store that misbehaves.

mod cold;
mod custody;
mod epochs;
mod known_issues;
mod layout;
mod location;
mod pruning;
mod reading;
mod schemes;
mod stage;
mod writing;
