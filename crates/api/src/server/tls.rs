//! A server's certificate and key.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    ServerConfig,
    pki_types::{
        CertificateDer, PrivateKeyDer,
        pem::{self, PemObject},
    },
};
use tokio_rustls::TlsAcceptor;

/// What a server needs to speak TLS.
#[derive(Clone, Debug)]
pub struct Tls(Arc<ServerConfig>);

/// Why a certificate and key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing, or is not PEM. The parser's own error is left out, as it can quote the key.
    #[error("cannot read {0} as PEM")]
    File(PathBuf, #[source] io::Error),
    /// The key is of an unknown kind, or is not the certificate's.
    #[error("the TLS certificate and key cannot be used together")]
    Unusable(#[from] rustls::Error),
}

impl TlsError {
    fn of_file(path: &Path, error: pem::Error) -> Self {
        let cause = match error {
            pem::Error::Io(error) => error,
            pem::Error::NoItemsFound => io::Error::other("it has no section of the right kind"),
            _ => io::Error::other("it is malformed, or has lost its line breaks"),
        };
        Self::File(path.to_owned(), cause)
    }
}

impl Tls {
    /// Reads a chain of certificates, the server's own first, and its private key.
    pub fn from_pem_files(certificate: &Path, key: &Path) -> Result<Self, TlsError> {
        let chain = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect)
            .map_err(|error| TlsError::of_file(certificate, error))?;
        let key =
            PrivateKeyDer::from_pem_file(key).map_err(|error| TlsError::of_file(key, error))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Arc::new(config)))
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.0.clone().into()
    }
}
