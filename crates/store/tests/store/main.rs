//! The store from outside: what it returns after restarts, crashes and damage.

mod crashes;
mod directory;
mod ids;
mod log;
mod pruning;
mod support;
