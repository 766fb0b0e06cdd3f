//! A follower or a watcher over real sockets, between scripted members and a real ledger.

mod applications;
mod archive;
mod archive_last_copies;
mod archive_losses;
mod archive_recovery;
mod archive_start;
mod committee;
mod epochs;
mod files;
mod handover;
mod known_issues;
mod ledger;
mod member;
mod merchants;
mod mounts;
mod readers;
mod restarts;
mod senders;
mod settled;
mod settled_history;
mod short_searches;
mod silent_calls;
mod sources;
mod space;
mod stage;
mod wallets;
