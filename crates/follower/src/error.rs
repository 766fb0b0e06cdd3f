//! The failures that stop a follower.

use std::{io, path::PathBuf};

use larkspur_api::{ChannelError, Refusal};
use larkspur_store::OpenError;

/// Why a follower cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A source's URL cannot be dialled.
    #[error(transparent)]
    Url(#[from] ChannelError),
    /// Its log cannot be opened.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// Its log cannot be read or written.
    #[error(transparent)]
    Log(#[from] larkspur_store::Error),
    /// What it has published cannot be read back.
    #[error("cannot read the log")]
    Read(#[source] Refusal),
    /// Its index of ids cannot be read.
    #[error(transparent)]
    Ids(#[from] larkspur_chain::IndexFailure),
    /// An alarm or a held pre-confirmation cannot be read or written.
    #[error("cannot use {0}")]
    File(PathBuf, #[source] io::Error),
    /// The directory for its copy of the ledger's rounds cannot be made.
    #[error(transparent)]
    RoundsDirectory(#[from] larkspur_archive::LocationError),
    /// That copy cannot be written.
    #[error("cannot keep the ledger's rounds")]
    Rounds(#[from] larkspur_archive::Error),
    /// Work off the runtime's threads was lost.
    #[error(transparent)]
    Thread(#[from] tokio::task::JoinError),
}
