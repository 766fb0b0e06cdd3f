use std::{io, path::Path};

/// Why the harness could not do its work. A broken promise is not an error: it is in the report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The local Ethereum chain's program cannot be run.
    #[error(
        "anvil is missing ({0}). `contracts/install.sh` installs it, with npm. Outside the \
         repository's root, name it with --anvil"
    )]
    NoAnvil(String),
    /// The committee file cannot have the scheme that was asked for.
    #[error(transparent)]
    Scheme(larkspur_proof::Error),
    /// Real packets cannot be played here.
    #[error("real packets need root (or `unshare --map-root-user`), /dev/net/tun and `ip`: {0}")]
    NoNamespace(String),
    /// The operating system refused.
    #[error("could not {doing}: {cause}")]
    Io {
        /// What was being done.
        doing: String,
        /// What the system said.
        cause: io::Error,
    },
    /// A trace, a fault file, a topology, a history or an option cannot be used.
    #[error("{0}")]
    Input(String),
    /// A process of the cluster did not do what it was asked.
    #[error("{0}")]
    Cluster(String),
    /// The ledger's settled log could not be read.
    #[error("could not read the ledger: {0}")]
    Ledger(String),
    /// The run was stopped before it filled the disk.
    #[error(
        "only {free_mib} MiB of disk are left; use fewer members, a lower rate or shorter rounds"
    )]
    DiskNearlyFull {
        /// What was left.
        free_mib: u64,
    },
}

/// Keeps the whole chain of causes, whichever crate it comes from.
pub(crate) fn failed(error: impl std::error::Error) -> Error {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    Error::Input(causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}")))
}

/// Adds what was being done to an I/O error.
pub(crate) trait Doing<T> {
    fn doing(self, what: &str) -> Result<T, Error>;
    fn doing_to(self, what: &str, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, what: &str) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { doing: what.to_owned(), cause: cause.into() })
    }

    fn doing_to(self, what: &str, path: &Path) -> Result<T, Error> {
        let doing = || format!("{what} {}", path.display());
        self.map_err(|cause| Error::Io { doing: doing(), cause: cause.into() })
    }
}
