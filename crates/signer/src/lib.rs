//! The remote signer keeps a member's certifying key, or the ledger's key, off that node's host.
//! `docs/spec/signer.md` has the protocol, which is two calls in JSON over mutual TLS.
//!
//! A signer does not know the protocol's rules, and signs whatever its client asks for. The client
//! does not trust the signer either, and verifies every signature before it uses one.

mod client;
mod remote_key;
mod server;
mod tls;
mod wire;

pub use remote_key::{Certifier, RemoteKey, Stop, is_ledger_waiting};
pub use server::{HeldKey, Server};
pub use tls::create_certificates;

/// Why a signer cannot be used, or cannot start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file of certificates or keys cannot be read or written.
    #[error("cannot use {0}: {1}")]
    File(std::path::PathBuf, String),
    /// It did not answer, or said that it cannot sign at present.
    #[error("the signer at {0} is unavailable: {1}")]
    Unavailable(String, String),
    /// It answered that it will not do this.
    #[error("the signer at {0} refused: {1}")]
    Refused(String, String),
    /// The key is not what the signer has, or not of a scheme that fits its use.
    #[error("{0}")]
    Key(String),
}

impl Error {
    fn of_file(path: &std::path::Path, error: &dyn std::error::Error) -> Self {
        Self::File(path.into(), causes(error))
    }
}

/// The error and all that led to it, as TLS gives the useful one last.
fn causes(error: &dyn std::error::Error) -> String {
    let sources = std::iter::successors(error.source(), |cause| cause.source());
    sources.fold(error.to_string(), |text, cause| format!("{text}: {cause}"))
}
