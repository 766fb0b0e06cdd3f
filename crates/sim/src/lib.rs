//! The protocol under seeded faults and liars.
