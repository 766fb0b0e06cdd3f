//! TLS 1.3 between members, with raw public keys (RFC 7250) pinned in the committee file. There
//! is no certificate authority, and no name: a peer is whoever holds a member's identity key.

use std::sync::Arc;

use larkspur_proof::{Committee, MemberId};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, SupportedKxGroup, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Keys;

/// What RFC 8410 puts before an Ed25519 public key, and before a seed.
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Both ends of the handshake, for one member.
pub fn endpoints(committee: &Arc<Committee>, keys: &Keys) -> (TlsConnector, TlsAcceptor) {
    // With this hybrid, recorded traffic stays secret unless both X25519 and ML-KEM are broken.
    endpoints_with(&[aws_lc_rs::kx_group::X25519MLKEM768], committee, keys)
}

fn endpoints_with(
    key_exchanges: &[&'static dyn SupportedKxGroup],
    committee: &Arc<Committee>,
    keys: &Keys,
) -> (TlsConnector, TlsAcceptor) {
    const SUPPORTED: &str = "the provider has TLS 1.3 and Ed25519";
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    provider.kx_groups = key_exchanges.to_vec();
    let provider = Arc::new(provider);
    let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, keys.identity_seed()].concat());
    let secret = aws_lc_rs::sign::any_eddsa_type(&secret).expect(SUPPORTED);
    let public = CertificateDer::from([PUBLIC_PREFIX, &keys.identity().public().0].concat());
    let identity = Arc::new(CertifiedKey::new(vec![public], secret));
    let pinned = Arc::new(Pinned { committee: committee.clone(), provider: provider.clone() });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(pinned.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            identity.clone(),
        )));
    client.resumption = Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(pinned)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    (Arc::new(client).into(), Arc::new(server).into())
}

/// The member whose identity key this is.
pub fn member_of(committee: &Committee, key: &CertificateDer<'_>) -> Option<MemberId> {
    let key = key.strip_prefix(PUBLIC_PREFIX)?;
    committee
        .ids()
        .find(|&id| committee.member(id).is_some_and(|entry| entry.identity_key.0 == key))
}

/// Accepts any member. The caller then checks that it is the one expected.
#[derive(Debug)]
struct Pinned {
    committee: Arc<Committee>,
    provider: Arc<CryptoProvider>,
}

impl Pinned {
    fn check(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        member_of(&self.committee, key).map(drop).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The part that rustls asks of both ends in the same words.
macro_rules! ed25519_with_tls13_only {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("members speak only TLS 1.3".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }

    ed25519_with_tls13_only!();
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }

    ed25519_with_tls13_only!();
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::{DEFAULT_KX_GROUPS, kx_group};
    use larkspur_proof::fixtures::Fixture;
    use rustls::NamedGroup;

    use super::*;

    /// The key exchange that results when a member calls a peer with these groups, and when it is called.
    async fn agreed_with(groups: &[&'static dyn SupportedKxGroup]) -> [Option<NamedGroup>; 2] {
        let committee = Fixture::new(4).committee;
        let keys = |seed| Keys::from_seeds(Fixture::seed(seed), Fixture::seed(seed));
        let (member, peer) =
            (endpoints(&committee, &keys(0)), endpoints_with(groups, &committee, &keys(1)));
        let meet = async |caller: TlsConnector, called: TlsAcceptor| {
            let (near, far) = tokio::io::duplex(1 << 16);
            let call = caller.connect("member".try_into().unwrap(), near);
            let (stream, _) = tokio::try_join!(call, called.accept(far)).ok()?;
            Some(stream.get_ref().1.negotiated_key_exchange_group()?.name())
        };
        [meet(member.0, peer.1).await, meet(peer.0, member.1).await]
    }

    #[tokio::test]
    async fn a_peer_with_only_classical_key_exchange_is_refused() {
        let classical = [kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        assert_eq!(agreed_with(&classical).await, [None; 2]);
    }

    /// Members of 0.2.0 offer the library's default groups.
    #[tokio::test]
    async fn a_peer_that_also_offers_classical_key_exchange_gets_the_hybrid() {
        for groups in [DEFAULT_KX_GROUPS, &[kx_group::X25519, kx_group::X25519MLKEM768]] {
            assert_eq!(agreed_with(groups).await, [Some(NamedGroup::X25519MLKEM768); 2]);
        }
    }
}
