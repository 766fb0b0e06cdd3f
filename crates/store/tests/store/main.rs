//! The store from outside: what it returns after restarts, crashes and damage.

mod crashes;
mod damage;
mod directory;
mod failed_reads;
mod ids;
mod import;
mod known_issues;
mod log;
mod mirror;
mod misplaced;
mod model;
mod openings;
mod outline;
mod parts;
mod presence;
mod pruning;
mod safety;
mod safety_faults;
mod space;
mod support;
mod trees;
mod version_7;
