//! A real signer on loopback, and the clients that it must and must not serve.

use std::{fs, path::Path, sync::Arc, time::Duration};

use larkspur_proof::{
    Digest, LedgerSecret, MemberSet, MultiSignature, Round, Scheme, fixtures::Fixture,
};
use larkspur_signer::{Error, HeldKey, RemoteKey, Server, create_certificates};
use tempfile::TempDir;
use tokio::{net::TcpListener, task::JoinHandle};

const KEYS: [(&str, Scheme); 3] =
    [("bls", Scheme::Bls), ("ed", Scheme::Ed25519), ("ml", Scheme::MlDsa65)];

struct Stage {
    dir: TempDir,
    url: String,
    serving: JoinHandle<()>,
}

impl Stage {
    async fn start(may_appoint: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        create_certificates(dir.path(), vec!["127.0.0.1".into()]).unwrap();
        let paths = KEYS.map(|(id, _)| dir.path().join(format!("{id}.key")));
        paths.iter().zip(KEYS).for_each(|(path, it)| _ = HeldKey::generate(path, it.1).unwrap());
        let keys = paths.map(|path| HeldKey::load(&path).unwrap()).into();
        let server = Server::new(keys, &dir.path().join("signer"), may_appoint).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        Self { dir, url, serving: tokio::spawn(server.serve(listener)) }
    }

    fn find(&self, id: &str) -> RemoteKey {
        RemoteKey::find(&self.url, &self.dir.path().join("client"), Some(id)).unwrap()
    }

    fn ledger(&self, id: &str) -> LedgerSecret {
        self.find(id)
            .ledger_secret([0; 32], Vec::new(), Arc::new(|error| panic!("{error}")))
            .unwrap()
    }

    /// The status of a request that no client of ours would make.
    async fn post(&self, body: String) -> u16 {
        let read = |name| fs::read(self.dir.path().join("client").join(name)).unwrap();
        let (identity, time) =
            ([read("tls.crt"), read("tls.key")].concat(), Duration::from_secs(60));
        let client = larkspur_http::mutual_client(&read("ca.crt"), &identity, time).unwrap();
        let request = client.post(format!("{}/v1/sign", self.url)).body(body);
        request.send().await.unwrap().status().as_u16()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_share_from_a_signer_counts_in_a_certificate_of_either_scheme() {
    let stage = Stage::start(false).await;
    for (id, fixture) in [("bls", Fixture::new(4)), ("ml", Fixture::new(4).with_ml_dsa())] {
        let (certifier, message) = (stage.find(id).certifier().unwrap(), Digest([7; 32]));
        let mut file = fixture.committee.file().clone();
        file.members[0].certifying_key = certifier.key().clone();
        file.members[0].possession = certifier.possession();
        let committee = larkspur_proof::Committee::new(file).unwrap();
        let shares =
            [certifier.share(&message).await.unwrap(), fixture.certifiers[1].share(&message)];
        assert!(committee.signed(
            MemberSet(0b11),
            &message,
            &MultiSignature::sum(&shares).unwrap()
        ));
    }
    assert!(matches!(stage.find("ed").certifier(), Err(Error::Key(_))));
    assert!(matches!(stage.find("bls").try_as_ledger(), Err(Error::Key(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_signs_and_hands_over_through_a_signer_that_may_appoint() {
    let (stage, fixture) = (Stage::start(true).await, Fixture::new(4));
    let (first, mut file) = (stage.ledger("ed"), fixture.committee.file().clone());
    file.ledger.id = larkspur_proof::LedgerId::Key(first.public());
    let committee = larkspur_proof::Committee::new(file).unwrap();
    let second = first.appoint(committee.network(), stage.ledger("ml")).unwrap();
    let header = fixture.log().round(Round(1), 1, Digest::ZERO, Vec::new()).round.header;
    for (key, is_long) in [(first, false), (second, true)] {
        let round = header.clone().sign(&key);
        assert_eq!((round.verify(&committee), round.signature.is_long()), (Ok(()), is_long));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic = "only while it runs with --may-appoint"]
async fn by_default_the_ledgers_host_cannot_have_a_successor_appointed() {
    let (stage, network) = (Stage::start(false).await, Fixture::new(4).committee.network());
    _ = stage.ledger("ed").successor(network, Scheme::Ed25519, &[1; 32]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_end_refuses_a_certificate_of_another_authority() {
    let (stage, other) = (Stage::start(false).await, tempfile::tempdir().unwrap());
    create_certificates(other.path(), vec!["127.0.0.1".into()]).unwrap();
    let (ours, theirs) = (stage.dir.path(), other.path().join("client"));
    let is_refused = |tls: &Path| {
        matches!(RemoteKey::find(&stage.url, tls, Some("bls")), Err(Error::Unavailable(..)))
    };
    fs::copy(theirs.join("ca.crt"), other.path().join("ca.crt")).unwrap();
    fs::copy(ours.join("client/ca.crt"), theirs.join("ca.crt")).unwrap();
    assert!(is_refused(&theirs), "a stranger that trusts the signer was served");
    assert!(is_refused(&ours.join("signer")), "the signer's own certificate passed for a client's");
    assert!(!is_refused(&ours.join("client")));
    fs::copy(other.path().join("ca.crt"), ours.join("client/ca.crt")).unwrap();
    assert!(is_refused(&ours.join("client")), "the client took a signer that it does not trust");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_requests_are_refused() {
    let stage = Stage::start(false).await;
    let request = |id, message: &[u8]| {
        serde_json::json!({ "id": id, "message": hex::encode(message) }).to_string()
    };
    for (body, status) in [
        (request("ml", b"\x11larkspur/share/v1"), 200),
        (request("ml", b"a message of somebody else's"), 403),
        (request("ed", b""), 403),
        (request("bls", &[0; 33]), 403),
        (request("none", &[0; 32]), 404),
        ("{".into(), 400),
    ] {
        assert_eq!(stage.post(body.clone()).await, status, "{body}");
    }
    let unnamed = RemoteKey::find(&stage.url, &stage.dir.path().join("client"), None);
    assert!(unnamed.unwrap_err().to_string().contains("\"ml\" (ml-dsa-65)"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signature_by_another_key_is_never_used_and_a_signer_that_is_gone_is_an_error() {
    let (stage, other) = (Stage::start(false).await, Stage::start(false).await);
    for id in ["bls", "ml"] {
        let [mut remote, theirs] = [&stage, &other].map(|it| serde_json::json!(it.find(id)));
        remote["public_key"] = theirs["public_key"].clone();
        let certifier = serde_json::from_value::<RemoteKey>(remote).unwrap().certifier().unwrap();
        assert!(certifier.try_out().await.unwrap_err().to_string().contains("not by the key"));
    }
    let certifier = stage.find("bls").certifier().unwrap();
    certifier.try_out().await.unwrap();
    stage.serving.abort();
    _ = stage.serving.await;
    assert!(matches!(certifier.try_out().await, Err(Error::Unavailable(..))));
}
