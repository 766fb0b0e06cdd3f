//! Keys move to remote signers by the steps of docs/operate/signer.md, while the network runs.

use std::{fs, path::Path, process::Stdio};

use larkspur_client::{Key, Route};
use larkspur_harness::faults::Action;
use larkspur_proof::MemberId;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpSocket,
    process::{Child, Command},
};
use tokio_util::sync::CancellationToken;

use crate::{
    epochs::pay_without_fail,
    keys::{fail, restart_with, retire_earlier_keys, sign_as, succeed},
    stage::{BINARY, Stage, committee_of, http_get, metric, until, within},
};

struct Signer {
    process: Child,
    /// It stays bound, so that no other test is given it while the signer is down.
    port: TcpSocket,
}

impl Signer {
    /// Holds a key of each scheme, with the scheme's name for its id.
    async fn set_up(dir: &Path) -> Self {
        succeed(dir, "signer certificates tls --host 127.0.0.1").await;
        for scheme in ["bls", "ed25519", "ml-dsa-65"] {
            succeed(dir, &format!("signer new-key {scheme}.key --scheme {scheme}")).await;
        }
        let port = TcpSocket::new_v4().unwrap();
        port.set_reuseaddr(true).and_then(|()| port.bind(([127, 0, 0, 1], 0).into())).unwrap();
        Self::start(dir, port, "").await
    }

    async fn start(dir: &Path, port: TcpSocket, flags: &str) -> Self {
        let address = port.local_addr().unwrap();
        let keys = "--key bls.key --key ed25519.key --key ml-dsa-65.key";
        let arguments = format!("--json signer {keys} --tls tls/signer --listen {address} {flags}");
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).current_dir(dir).stdout(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().unwrap();
        let line = BufReader::new(process.stdout.as_mut().unwrap()).lines().next_line().await;
        let started: Value = serde_json::from_str(&line.unwrap().expect("it starts")).unwrap();
        assert_eq!(started["address"], address.to_string());
        Self { process, port }
    }

    fn flags(&self, id: &str) -> String {
        let address = self.port.local_addr().unwrap();
        format!("--signer https://{address} --signer-tls tls/client --signer-key {id}")
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_certifies_through_a_signer_and_counts_as_one_fault_while_that_is_down() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, stop) = (&stage.cluster.layout().dir().to_owned(), CancellationToken::new());
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), Route::Nearest, stop.clone()));
    let (mut signer, remote) = (Signer::set_up(dir).await, MemberId(0));
    let new_keys = "epoch new-keys --config member-0/member.toml";
    fail(dir, &format!("{new_keys} {}", signer.flags("ed25519")), "bls or ml-dsa-65").await;
    succeed(dir, &format!("{new_keys} {}", signer.flags("bls"))).await;
    let file = fs::read_to_string(dir.join("member-0/member.key.next")).unwrap();
    assert!(!file.contains("certifying_seed"));
    let plan = succeed(dir, "epoch plan --rotate next-entry.json").await;
    let digest = plan["digest"].as_str().unwrap();

    signer.process.kill().await.unwrap();
    fail(dir, &sign_as(0, digest), "could not certify in the next committee").await;
    signer = Signer::start(dir, signer.port, "").await;
    for member in 0..4 {
        succeed(dir, &sign_as(member, digest)).await;
    }
    succeed(dir, "epoch submit plan.lkpl").await;
    stage.client.refresh_committees().await.unwrap();
    stage.status_once(remote, "has its new seat", |it| it.epoch == 2 && it.voting).await;

    signer.process.kill().await.unwrap();
    stage.status_once(remote, "misses its signer", |it| it.is_signer_down).await;
    let admin = stage.config(remote).admin_listen;
    assert!(http_get(admin, "/readyz").await.unwrap().ends_with("signer_down\n"));
    assert_eq!(metric(admin, "larkspur_signer_down").await, Some(1));
    assert_eq!(succeed(dir, "status").await["members"][0]["state"], "signer_down");
    let served = stage.till.confirm_by(1, 100, Route::Pinned(remote)).await.remove(0);
    assert!(!served.certified.certificate().signers.contains(remote));

    // With a second fault there is no quorum of shares, until the signer is back.
    stage.hit(Action::Kill, MemberId(3)).await;
    let _signer = Signer::start(dir, signer.port, "").await;
    assert!(stage.till.confirm(1).await[0].certified.certificate().signers.contains(remote));
    stage.status_once(remote, "has its signer again", |it| !it.is_signer_down).await;
    stage.hit(Action::Restart, MemberId(3)).await;
    stop.cancel();
    paying.await.unwrap();
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_signs_through_a_signer_and_waits_while_that_restarts() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let (mut signer, _paying) = (Signer::set_up(dir).await, stage.till.keep_paying());
    for (number, scheme) in [(1, "ed25519"), (2, "ml-dsa-65")] {
        let new_key =
            format!("ledger new-key --key ledger/ledger.key --out next {}", signer.flags(scheme));
        if number == 2 {
            fail(dir, &new_key, "--may-appoint").await;
            signer.process.kill().await.unwrap();
            let admin = stage.cluster.ledger_admin().unwrap();
            let says = async || http_get(admin, "/readyz").await.unwrap_or_default();
            until("the ledger says why it waits", async || says().await.contains("its signer"))
                .await;
            signer = Signer::start(dir, signer.port, "--may-appoint").await;
        }
        let made = succeed(dir, &new_key).await;
        restart_with(&mut stage, "next").await;
        fs::remove_file(dir.join("next")).unwrap();
        let forced = stage.till.sign(1, 100).remove(0);
        until("it is forced", async || stage.client.force(&forced).await.is_ok()).await;
        let settled = within("it settles", stage.client.wait_settled(Key::Id(*forced.id()))).await;
        assert_eq!(settled.unwrap().round.signature.key_number(), number);
        retire_earlier_keys(dir, made["key"].as_str().unwrap()).await;
    }
    stage.finish().await;
}
