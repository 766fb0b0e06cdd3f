//! A header that is intact in neither copy of `headers` is written again from its batch (G19a).

use larkspur_proof::{Committee, Header, Height};

use super::{
    DiskError,
    batches::{HEADER_BYTES, HeaderRecord},
    mirror::Mirror,
    restore::FoundStore,
};

/// Where the run of intact headers from `offset` ends, once those that `stores` have are repaired.
pub(super) fn find_end(
    headers: &Mirror,
    mut offset: u64,
    stores: &[FoundStore; 2],
    committee: &Committee,
) -> Result<u64, DiskError> {
    // Its commit point shows that a store is this ledger's.
    let own = || stores.iter().filter(|it| it.opening.safety_state().is_some());
    loop {
        offset = headers.find_end(offset, 0)?;
        let before = Height(offset / HEADER_BYTES);
        let parent = match before {
            Height(0) => Some(Header::genesis(committee)),
            _ => HeaderRecord::at(headers, before).ok().map(|it| it.header),
        };
        let mut batches = own().filter_map(|it| it.opening.reader().batch(before.next()).ok()?);
        let batch =
            batches.find(|it| Some(it.header().parent) == parent.as_ref().map(Header::digest));
        let Some(batch) = batch else { return Ok(offset) };
        if !headers.rewrite(offset, &HeaderRecord::of(&batch))? {
            return Ok(offset);
        }
        tracing::warn!(height = %before.next(), "wrote a damaged header again from its batch");
        offset += HEADER_BYTES;
    }
}
