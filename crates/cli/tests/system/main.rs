//! The whole system, as real processes with real sockets and disks.
//!
//! These tests wait for conditions, never for times, and assert nothing about speed. Each that
//! uses a `Stage` ends by checking every pre-confirmation it was given against the settled log.

mod abuse;
mod archives;
mod bare_parts;
mod bare_reads;
mod commands;
mod committees;
mod copies;
mod custody;
mod damage;
mod disks;
mod epochs;
mod ethereum;
mod exhausted_disks;
mod files;
mod flood;
mod followers;
mod full_disks;
mod gathering;
mod giving_out;
mod keys;
mod known_issues;
mod old_ledger;
mod operators;
mod owed;
mod ports;
mod reconcile;
mod reconcile_statuses;
mod restart;
mod restores;
mod schedules;
mod schemes;
mod settlement;
mod signers;
mod stage;
mod strangers;
mod streams;
mod surroundings;
mod till;
mod upgrade;
mod upgrade_restarts;
mod wallets;
