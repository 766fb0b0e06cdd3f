//! Bounds on what a member holds, and on how far one stage runs ahead of the next. They do not
//! decide which blocks are valid: those constants are in `larkspur_chain::rules`.

use crate::Load;

/// The room of a light lane (L6): how much its flows may have waiting or unsequenced. That is about
/// 7,000 ordinary transactions a second across a continent.
pub const LIGHT_ROOM: Load = Load { transactions: 1_024, bytes: 384 << 10 };
/// The most unsequenced bundles in one lane. Further transactions wait for a bundle.
pub const LANE_BUNDLES: usize = 256;
/// How far a leader proposes past its highest QC. Voters allow twice as much.
pub const PIPELINE_BLOCKS: u64 = 8;
/// How many blocks the next leader proposes before the QC that starts its view.
pub const EARLY_BLOCKS: usize = 4;
/// How far past the certified log a leader proposes bundles. Voters allow twice as much, and wait
/// beyond that, so that ordering cannot run away from certification.
pub const UNCERTIFIED_BLOCKS: u64 = 24;
