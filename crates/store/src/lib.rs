//! The durable log and its indexes.
