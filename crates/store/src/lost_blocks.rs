//! What the log still shows of a block that a start has dropped as damaged (W10).

use larkspur_proof::Height;

use crate::{
    directory::Kind,
    error::{Error, UnlessDamaged},
    reader::Reader,
    record::RecordRef,
};

/// A block is written shortly before the certificates of the batches below it, so the search for it
/// ends after this many files that have any.
const FILES_WITH_CERTIFICATES: usize = 2;

impl Reader {
    /// Whether the log has a damaged body of this height, or lacks a frame where that body would be.
    /// `height` is above the certified batches. The last frame never counts, as a crash may have torn
    /// it (W3).
    pub fn has_lost_a_body(&self, height: Height) -> Result<bool, Error> {
        let (log, mut is_last, mut files_left) = (&self.0, true, FILES_WITH_CERTIFICATES);
        for file in log.directory.numbers_in_either(Kind::Log)?.into_iter().rev() {
            let (frames, mut has_certificates) = (log.frames(file)?, false);
            for (nth, frame) in frames.iter().enumerate().rev() {
                let (may_be_torn, mut is_past) = (std::mem::take(&mut is_last), false);
                for record in log.records(std::slice::from_ref(frame))? {
                    match record {
                        RecordRef::Body(body) if body.height == height && !may_be_torn => {
                            if log.blob(body.bytes).unless_damaged()?.is_none() {
                                return Ok(true);
                            }
                        }
                        RecordRef::Body(body) => is_past |= body.height < height,
                        RecordRef::Certified(_) => has_certificates = true,
                        RecordRef::Batch(_) | RecordRef::Later(_) => {}
                    }
                }
                let follows_a_gap =
                    nth > 0 && frames[nth - 1].header.end().offset != frame.header.start.offset;
                if is_past || follows_a_gap || (frame.table.is_none() && !may_be_torn) {
                    return Ok(!is_past);
                }
            }
            files_left -= usize::from(has_certificates);
            if files_left == 0 {
                break;
            }
        }
        Ok(false)
    }
}
