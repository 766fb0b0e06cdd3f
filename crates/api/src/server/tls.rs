//! A server's certificate and key.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLock;
use rustls::{
    ServerConfig,
    pki_types::{
        CertificateDer, PrivateKeyDer,
        pem::{self, PemObject},
    },
};
use tokio_rustls::TlsAcceptor;
use x509_parser::{certificate::Validity, parse_x509_certificate, time::ASN1Time};

const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(3_600);

/// What a server needs to speak TLS. A reload reaches all clones, and leaves open connections alone.
#[derive(Clone, Debug)]
pub struct Tls(Arc<RwLock<Loaded>>);

#[derive(Clone, Debug)]
struct Loaded {
    config: Arc<ServerConfig>,
    certificate: PathBuf,
    key: PathBuf,
    /// That of the server's own certificate.
    validity: Validity,
}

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

/// The PEM reader passes over a section that has lost its first line, so the last lines are counted too.
fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    let text = fs::read(path).map_err(pem::Error::Io)?;
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
    let chain = CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
    let is_last_line = |line: &&[u8]| line.trim_ascii().starts_with(b"-----END CERTIFICATE-");
    if text.split(|&byte| byte == b'\n').filter(is_last_line).count() > chain.len() {
        return Err(pem::Error::Io(io::Error::other("a certificate lacks its BEGIN line")));
    }
    Ok(chain)
}

/// Clients parse every certificate of a chain, and the TLS library only the first. So all are parsed here.
fn own_validity(chain: &[CertificateDer<'_>]) -> io::Result<Validity> {
    let validity = |(number, der): (usize, &CertificateDer<'_>)| match parse_x509_certificate(der) {
        Ok(([], certificate)) => Ok(certificate.validity().clone()),
        _ => Err(io::Error::other(format!("its certificate {number} is damaged"))),
    };
    let all = (1..).zip(chain).map(validity).collect::<io::Result<Vec<_>>>()?;
    let none = "it has no certificate, or is in UTF-16";
    all.into_iter().next().ok_or_else(|| io::Error::other(none))
}

impl Tls {
    /// Reads a chain of certificates, the server's own first, and its private key.
    pub fn from_pem_files(certificate: &Path, key: &Path) -> Result<Self, TlsError> {
        let chain =
            read_chain(certificate).map_err(|error| TlsError::of_file(certificate, error))?;
        let validity = own_validity(&chain).map_err(|it| TlsError::File(certificate.into(), it))?;
        let secret =
            PrivateKeyDer::from_pem_file(key).map_err(|error| TlsError::of_file(key, error))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, secret)?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let (config, certificate, key) = (Arc::new(config), certificate.into(), key.into());
        Ok(Self(Arc::new(RwLock::new(Loaded { config, certificate, key, validity }))))
    }

    /// Reads the same files again. If that fails, nothing has changed.
    pub fn reload(&self) -> Result<(), TlsError> {
        let Loaded { certificate, key, .. } = self.0.read().clone();
        Self::from_pem_files(&certificate, &key).map(|new| self.replace(&new))
    }

    /// Gives new connections the certificate of `new`.
    pub fn replace(&self, new: &Self) {
        let new = new.0.read().clone();
        *self.0.write() = new;
        self.check_expiry();
    }

    /// Never ends. A bad date only logs, as a member that refused to start would also stop voting.
    pub(super) async fn watch_expiry(self) {
        loop {
            self.check_expiry();
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
        }
    }

    fn check_expiry(&self) {
        let Loaded { certificate, validity, .. } = self.0.read().clone();
        let (file, Validity { not_before, not_after }) = (certificate.display(), validity);
        let [from, now, until] = [not_before, ASN1Time::now(), not_after].map(|it| it.timestamp());
        if now > until {
            tracing::error!(%file, %not_after, "the TLS certificate has expired");
        } else if now < from {
            tracing::error!(%file, %not_before, "the TLS certificate is not valid yet");
        } else if until - now < (until - from) / 10 {
            tracing::warn!(%file, %not_after, "the TLS certificate expires soon");
        }
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.0.read().config.clone().into()
    }
}
