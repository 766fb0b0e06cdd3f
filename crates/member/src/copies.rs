//! What a member needs before it takes a seat in a committee that has chosen its copies.

use larkspur_proof::Committee;

use crate::Config;

/// Why a member will not take part in a committee.
#[derive(Debug, thiserror::Error)]
pub enum CopiesError {
    /// The file's value is out of range.
    #[error(transparent)]
    OutOfRange(#[from] larkspur_proof::Error),
    /// Nothing would ever count as kept, so the few copies would stay the only ones (N14).
    #[error("with fewer copies on Ethereum, a member needs `archives` in its configuration")]
    NoArchive,
}

/// Checks that the member may take a seat in `committee`, or sign a plan for it.
pub fn check_copies(config: &Config, committee: &Committee) -> Result<(), CopiesError> {
    committee.check_copies()?;
    let lacks_archive = committee.file().ledger.contract().is_some() && config.archives.is_empty();
    if committee.has_fewer_copies() && lacks_archive { Err(CopiesError::NoArchive) } else { Ok(()) }
}
