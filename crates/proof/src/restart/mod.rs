//! The formats of a *restart*, in which a quorum of operators close an epoch by hand after a disaster.
//! The rules (Z1 to Z10) are in `docs/spec/restart.md`.
//!
//! A verifier needs none of this: a restart ends in an ordinary [closing proof](crate::ClosingProof).

mod attestation;
mod plan;
mod presentation;
mod shares;
mod window;

pub use attestation::Attestation;
pub use plan::{Approval, Notice, RestartPlan, Survivors, Terms};
pub use presentation::{Presentation, Presentations};
pub use shares::{MemberShares, Seal};
pub use window::{Window, Windows};
