//! The SDK against scripted members and a scripted ledger, over real sockets.

mod contradictions;
mod early;
mod epochs;
mod excerpts;
mod feed;
mod known_issues;
mod ledger;
mod link;
mod member;
mod providers;
mod reading;
mod restarts;
mod search;
mod stage;
mod submitting;
mod wallet;
mod wallet_vectors;
