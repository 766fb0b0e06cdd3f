//! Each end has a directory with its certificate, its key, and the authority that it trusts for the other.

use std::{fs, path::Path, sync::Arc, time::Duration};

use larkspur_store::key_file;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::{
    RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};
use tokio_rustls::TlsAcceptor;

use crate::Error;

const CERTIFICATE_FILE: &str = "tls.crt";
const KEY_FILE: &str = "tls.key";
const AUTHORITY_FILE: &str = "ca.crt";

type Cause = Box<dyn std::error::Error>;

/// Writes the directories `signer` and `client` in `dir`, for a signer that is reached at `hosts`.
/// Their authority's key is thrown away, so each end trusts only the other.
pub fn create_certificates(dir: &Path, hosts: Vec<String>) -> Result<(), Error> {
    let create = || -> Result<(), Cause> {
        let mut authority = named("Larkspur signer's authority", Vec::new())?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
        let ends = [
            ("signer", named("Larkspur signer", hosts)?, ExtendedKeyUsagePurpose::ServerAuth),
            ("client", named("Larkspur node", Vec::new())?, ExtendedKeyUsagePurpose::ClientAuth),
        ];
        fs::create_dir_all(dir)?;
        for (end, mut fields, purpose) in ends {
            (fields.extended_key_usages, fields.use_authority_key_identifier_extension) =
                (vec![purpose], true);
            let (dir, key) = (dir.join(end), KeyPair::generate()?);
            let certificate = fields.signed_by(&key, &authority)?;
            fs::create_dir(&dir)?;
            key_file::create(&dir.join(KEY_FILE), &key.serialize_pem())?;
            key_file::create(&dir.join(CERTIFICATE_FILE), &certificate.pem())?;
            key_file::create(&dir.join(AUTHORITY_FILE), &authority.pem())?;
        }
        Ok(())
    };
    create().map_err(|error| Error::of_file(dir, &*error))
}

fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut fields = CertificateParams::new(hosts)?;
    fields.distinguished_name.push(DnType::CommonName, name);
    Ok(fields)
}

struct Files {
    certificate: Vec<u8>,
    key: Vec<u8>,
    authority: Vec<u8>,
}

impl Files {
    fn read(dir: &Path) -> Result<Self, Error> {
        let public = |name| {
            let path = dir.join(name);
            fs::read(&path).map_err(|error| Error::of_file(&path, &error))
        };
        let key = key_file::read(&dir.join(KEY_FILE)).map_err(|it| Error::of_file(dir, &it))?;
        Ok(Self { certificate: public(CERTIFICATE_FILE)?, key, authority: public(AUTHORITY_FILE)? })
    }
}

pub(crate) fn acceptor(dir: &Path) -> Result<TlsAcceptor, Error> {
    let files = Files::read(dir)?;
    let configure = || -> Result<ServerConfig, Cause> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(&files.authority) {
            roots.add(authority?)?;
        }
        let clients = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let chain = CertificateDer::pem_slice_iter(&files.certificate).collect::<Result<_, _>>()?;
        // The parser's own error could quote the secret.
        let key = PrivateKeyDer::from_pem_slice(&files.key).map_err(|_| "tls.key has no key")?;
        Ok(ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(clients.build()?)
            .with_single_cert(chain, key)?)
    };
    Ok(Arc::new(configure().map_err(|error| Error::of_file(dir, &*error))?).into())
}

pub(crate) fn client(dir: &Path, timeout: Duration) -> Result<larkspur_http::Client, Error> {
    let Files { certificate, key, authority } = Files::read(dir)?;
    let identity = [certificate, key].join(&b'\n');
    larkspur_http::mutual_client(&authority, &identity, timeout)
        .map_err(|error| Error::of_file(dir, &error))
}
