//! The wire contract between clients, members and the ledger.
