//! Open bugs of the calls to a signer. `docs/known-issues.md` describes each.

use std::cell::Cell;

use larkspur_proof::{CertificateKind, Scheme, fixtures::Fixture};
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    task::{JoinHandle, spawn_blocking},
    time::sleep,
};

use super::*;
use crate::{HeldKey, Server, create_certificates};

/// Repeats a call, as a busy machine may not make it within the client's limit.
async fn until_ok<T>(call: impl AsyncFn() -> Result<T, Error>) -> T {
    for _ in 0..30 {
        if let Ok(answer) = call().await {
            return answer;
        }
    }
    call().await.unwrap()
}

/// A real signer on loopback, with one key.
async fn start(scheme: Scheme) -> (RemoteKey, JoinHandle<()>, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    create_certificates(dir.path(), vec!["127.0.0.1".into()]).unwrap();
    let key = HeldKey::generate(&dir.path().join("only.key"), scheme).unwrap();
    let server = Server::new(vec![key], &dir.path().join("signer"), false).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let serving = tokio::spawn(server.serve(listener));
    let find = async || {
        let (url, tls) = (url.clone(), dir.path().join("client"));
        spawn_blocking(move || RemoteKey::find(&url, &tls, None)).await.unwrap()
    };
    (until_ok(find).await, serving, dir)
}

/// The calls of all members wake together when there is a new draft.
#[tokio::test]
#[should_panic(expected = "the signer was asked for one message several times")]
async fn known_issue_callers_of_one_message_each_ask_the_signer() {
    let (remote, _serving, _dir) = start(Scheme::Ed25519).await;
    let (signer, draft, calls) = (Signer::new(&remote), TRIAL_DOMAIN.tag(b"draft"), Cell::new(0));
    let sign = async || {
        let count_answer = |signature| {
            calls.update(|it| it + 1);
            ready(Some(signature))
        };
        if let Err(error) = signer.sign(&draft, count_answer).await {
            assert!(matches!(error, Error::Unavailable(..)), "{error}");
            calls.update(|it| it + 1);
        }
    };
    tokio::join!(sign(), sign(), sign(), sign());
    assert_eq!(calls.get(), 1, "the signer was asked for one message several times");
}

/// Each member's call repeats the ledger's start number, which the cache answers.
#[tokio::test]
#[should_panic(expected = "the ledger says that it has its signer")]
async fn known_issue_a_cached_signature_makes_the_ledger_ready_while_its_signer_is_dead() {
    let (remote, serving, _dir) = start(Scheme::Ed25519).await;
    let (signer, key) = (Signer::new(&remote), remote.ledger_key().unwrap());
    let sign = async |message: &[u8]| {
        let message = TRIAL_DOMAIN.tag(message);
        insist(&signer.last_signed, || signer.as_ledger(&key, &message)).await
    };
    sign(b"start number").await.unwrap();
    serving.abort();
    _ = serving.await;
    let is_waiting = async {
        while !is_ledger_waiting() {
            sleep(Duration::from_millis(5)).await;
        }
        sign(b"start number").await.unwrap();
        is_ledger_waiting()
    };
    tokio::select! {
        signed = sign(b"round") => panic!("the call to a dead signer has ended: {signed:?}"),
        is_waiting = is_waiting => assert!(is_waiting, "the ledger says that it has its signer"),
    }
}

#[tokio::test]
#[should_panic(expected = "the signer has signed two headers of one height")]
async fn known_issue_a_signer_signs_two_rival_headers() {
    let ((remote, _serving, _dir), fixture) = (start(Scheme::Bls).await, Fixture::new(4));
    let certifier = remote.certifier().unwrap();
    let share = async |salt| {
        let batch = fixture.log().append(1_000, vec![fixture.transaction(salt, 9_000)]);
        match certifier.share(&CertificateKind::Final.message(&batch.header().digest())).await {
            Err(Error::Refused(..)) => Ok(None),
            share => share.map(Some),
        }
    };
    assert!(until_ok(async || share(0).await).await.is_some());
    let rival = until_ok(async || share(1).await).await;
    assert!(rival.is_none(), "the signer has signed two headers of one height");
}
