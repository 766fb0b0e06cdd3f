//! Gives few sizes to the buffers that a client can keep alive.
//!
//! The allocator has separate pages for each size of short buffer. A client that can choose the size
//! fills many pages, frees all but one buffer in each, and does the same with the next size. The
//! empty space is charged to nobody, so the memory that it can waste grows with the number of sizes.

use super::{FRAME_BYTES, frames::HEADER_BYTES};

/// The one size of a buffer for an unfinished frame or header block. It has room for the next
/// frame's header too, so that a run of the longest frames is never moved.
pub(super) const UNFINISHED_BYTES: usize = FRAME_BYTES as usize + 2 * HEADER_BYTES;

/// Appends `bytes`, and keeps the capacity a power of two.
pub(super) fn extend_rounded(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.reserve_exact((buffer.len() + bytes.len()).next_power_of_two() - buffer.len());
    buffer.extend_from_slice(bytes);
}
