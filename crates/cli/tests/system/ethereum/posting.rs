//! What must not stop a poster, and what must.

use std::{fs, process::Stdio, sync::Arc, time::SystemTime};

use larkspur_client::{EthereumNode, Key};
use larkspur_ethereum::{Account, Ethereum};
use larkspur_member::Keys;
use larkspur_proof::{
    Batch, CertifiedHeader, Digest, Header, Preconfirmation, Round, Voucher,
    codec::Codec,
    fixtures::Fixture,
    merkle::{Tree, header_leaf},
};
use larkspur_provider::{GWEI, Pool};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use super::{
    bare::Bare,
    faults::{chain, false_chain, final_round, settle_a_payment},
    node::{Node, http, quantity},
    on_ethereum,
};
use crate::stage::{BINARY, Stage, larkspur, metric, until, within};

/// Anyone who has the log can rewrite it like this, so one faulty source could.
#[tokio::test]
async fn a_log_in_which_every_header_comes_with_a_voucher_is_posted() {
    let bare = Bare::deploy().await;
    let mut log = bare.first.log();
    let batches = Vec::from_iter((1..=8).map(|time_ms| log.append(time_ms, Vec::new())));
    let tree_of = |count: usize| {
        Tree::new(batches[..count].iter().map(|it| header_leaf(&it.header().digest())).collect())
    };
    let vouched = (0..5).map(|index| {
        let CertifiedHeader { header, certificate, .. } = (*batches[index + 3].certified).clone();
        let voucher = Some(Voucher { header, path: tree_of(index + 3).path(index) });
        let header = batches[index].header().clone();
        let certified = Arc::new(CertifiedHeader { header, voucher, certificate });
        Batch { certified, ..batches[index].clone() }
    });
    let vouched = vouched.inspect(|it| it.certified.verify(&bare.first.committee).unwrap());
    bare.post(vouched, tree_of(5).root()).await;
}

#[tokio::test]
async fn a_sender_outbids_what_an_earlier_run_left_in_the_pool_whatever_the_nodes_words() {
    const GWEI: u64 = 1_000_000_000;
    let Bare { chain, first, account, .. } = &Bare::deploy().await;
    let call = async |method, parameters| chain.call(method, parameters).await.unwrap();
    call("evm_setIntervalMining", json!([0])).await;
    // No block has room for what the earlier run sent, so it is stuck until it is replaced.
    let (from, hex) = (account.address(), |number: u64| format!("{number:#x}"));
    let stuck = json!({
        "from": from, "to": from, "gas": hex(9_000_000),
        "maxFeePerGas": hex(4 * GWEI), "maxPriorityFeePerGas": hex(2 * GWEI),
    });
    call("anvil_impersonateAccount", json!([from])).await;
    let stuck = call("eth_sendTransaction", json!([stuck])).await;
    call("anvil_stopImpersonatingAccount", json!([from])).await;
    call("evm_setBlockGasLimit", json!([hex(2_000_000)])).await;

    let proxy = Node::of(chain).await;
    let node = Ethereum::new(&proxy.url, first.committee.clone()).unwrap();
    let node = node.paying_from(account.clone());
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut included = Vec::new();
    let mining = async {
        loop {
            let asked = proxy.calls();
            until("the sender looks again", async || proxy.calls() > asked).await;
            for _ in 0..3 {
                proxy.mine(chain).await;
                let block = call("eth_getBlockByNumber", json!(["latest", true])).await;
                included.extend_from_slice(block["transactions"].as_array().unwrap());
            }
        }
    };
    let forcing = within("it is forced", node.force(first.transaction(0, now_ms + 280_000)));
    tokio::select! { slot = forcing => assert_eq!(slot.unwrap().offset, 0), () = mining => {} }

    assert!(proxy.refused_transactions() >= 3, "the first offer was high enough");
    let [replacement] = &included[..] else { panic!("it paid for {included:?}") };
    assert_ne!(replacement["hash"], stuck);
    assert!((4 * GWEI..8 * GWEI).contains(&quantity(&replacement["maxFeePerGas"])));
}

#[tokio::test]
async fn closing_a_round_outlasts_an_estimate_that_finds_it_closed_already() {
    let Bare { chain, first, account, .. } = &Bare::deploy().await;
    let proxy = Node::of(chain).await;
    proxy.revert_next_estimate("NotDue()");
    let node = Ethereum::new(&proxy.url, first.committee.clone()).unwrap();
    let node = node.paying_from(account.clone());
    assert_eq!(within("the round is final", node.close(Round(1))).await, Ok(()));
    assert!(proxy.has_reverted() && node.digest(Round(1)).await.unwrap().is_some());
}

/// A watcher in place of the cluster's own, and the URL of its API.
async fn replace_watcher(stage: &mut Stage, node_url: &str) -> (Child, String) {
    stage.cluster.kill_ledger().await;
    let flags = "--json watch --committee committee.json --listen 127.0.0.1:0 --data other";
    let mut command = Command::new(BINARY);
    command.args(flags.split(' ')).args(["--ethereum-url", node_url, "--ethereum-key"]);
    command.arg(stage.cluster.layout().ledger_key()).current_dir(stage.cluster.layout().dir());
    let ledger_url = &stage.cluster.committee().file().ledger.url;
    command.args(["--ledger-listen", ledger_url.trim_start_matches("http://")]);
    let mut watcher = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(watcher.stdout.as_mut().unwrap()).lines().next_line().await;
    let urls: Value = serde_json::from_str(&line.unwrap().expect("it starts")).unwrap();
    (watcher, urls["url"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn a_watcher_posts_again_when_its_node_is_back_and_after_it_is_shown_a_fork() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (paying, node) = (stage.till.keep_paying(), Node::of(chain(&stage)).await);
    let (mut watcher, url) = replace_watcher(&mut stage, &node.url).await;
    let address = url["http://".len()..].parse().unwrap();
    let shows = async |name| metric(address, &format!("larkspur_watcher_{name}")).await;
    settle_a_payment(&stage).await;
    node.go_down();
    until("the poster reports its node", async || shows("poster_failing").await == Some(1)).await;
    let paid = stage.till.confirm(1).await.remove(0);

    // It cannot tell whether that has settled, which must not end a client's wait.
    let dir = stage.cluster.layout().dir();
    fs::write(dir.join("paid.lkpc"), paid.to_bytes()).unwrap();
    let status = format!(
        "status paid.lkpc --committee committee.json --ethereum-url {}",
        chain(&stage).url()
    );
    until("it says that it is stalled", async || {
        let (_, lines) = larkspur(dir, &status).await;
        lines[0]["error"].as_str().is_some_and(|error| error.starts_with("stalled"))
    })
    .await;
    let mut waiting = Command::new(BINARY);
    waiting.args(status.split(' ')).arg("--wait").current_dir(dir);
    let mut waiting = waiting.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(waiting.stdout.take().unwrap()).lines();
    within("the client has asked", lines.next_line()).await.unwrap().expect("it has given up");
    node.show(chain(&stage));
    assert!(within("the client has its proof", waiting.wait()).await.unwrap().success());
    settle_a_payment(&stage).await;

    let key_of = |member| Keys::load(&stage.config(member).key).unwrap().certifying().unwrap();
    let certifiers = stage.everyone().iter().map(key_of).collect();
    let header = Header { checkpoint: Digest([7; 32]), ..paid.header().clone() };
    let certificate = Fixture { certifiers, ..Fixture::new(4) }.certificate(&header, 0..4);
    let certified = Arc::new(CertifiedHeader { header, voucher: None, certificate }).into();
    let forged = Preconfirmation { certified, ..paid }.to_bytes();
    let answer = http().post(format!("{url}/v1/preconfirmations")).body(forged).send().await;
    assert_eq!((answer.unwrap().status().as_u16(), shows("alarms").await), (409, Some(1)));
    settle_a_payment(&stage).await;

    // The cluster's own watcher returns with an empty disk, and so begins at the settled head. The
    // audit needs it to fill the gap in its archive, which only members can supply.
    drop(paying);
    watcher.kill().await.unwrap();
    let data = stage.cluster.layout().ledger_data();
    fs::remove_dir_all(&data).and_then(|()| fs::create_dir(data)).unwrap();
    stage.finish().await;
}

#[tokio::test]
async fn a_watcher_whose_own_log_broke_a_rule_posts_nothing() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let alarms = stage.cluster.layout().dir().join("other/alarms");
    let alarm = json!({ "kind": "bad_slot", "summary": "", "culprits": [], "files": [] });
    fs::create_dir_all(&alarms).unwrap();
    fs::write(alarms.join("001.json"), alarm.to_string()).unwrap();
    let node = Node::of(chain(&stage)).await;
    let (_watcher, url) = replace_watcher(&mut stage, &node.url).await;

    // Each of these rounds is due, and stays open until this test closes it.
    let (address, first) = (url["http://".len()..].parse().unwrap(), final_round(&stage).await);
    until("the watcher has seen four more rounds", async || {
        let open = final_round(&stage).await.next();
        stage.cluster.ethereum().unwrap().close(open).await.unwrap();
        metric(address, "larkspur_watcher_checked_round").await >= Some(first.0 + 4)
    })
    .await;
    assert_eq!(node.sent_transactions(), 0);
}

#[tokio::test]
async fn a_post_that_has_waited_for_a_round_is_reported_and_lands_once_gas_is_cheap() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (node, key) = (Node::of(chain(&stage)).await, stage.cluster.layout().ledger_key());
    let account = Account::load(&key).unwrap().address().to_string();
    node.faults().pool = Some(Pool { account, base_fee: 500 * GWEI, ..Pool::default() });
    node.faults().lag_blocks = 4;
    let (_watcher, url) = replace_watcher(&mut stage, &node.url).await;
    let address = url["http://".len()..].parse().unwrap();
    let is_failing = async || metric(address, "larkspur_watcher_poster_failing").await;
    // The alert takes a failure that lasts.
    let mut healthy_at = 0;
    until("it has failed in twenty polls running", async || {
        if is_failing().await != Some(1) {
            healthy_at = node.heads();
        }
        node.heads() > healthy_at + 20
    })
    .await;
    node.pool().base_fee = GWEI;
    settle_a_payment(&stage).await;
    assert!(node.pool().paid[0] <= 4 * GWEI);
    until("it no longer fails", async || is_failing().await == Some(0)).await;
}

#[tokio::test]
async fn a_watcher_whose_node_has_lied_posts_and_proves_again_once_its_node_is_honest() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let node = Node::of(chain(&stage)).await;
    let (_watcher, url) = replace_watcher(&mut stage, &node.url).await;
    let address = url["http://".len()..].parse().unwrap();
    let alarms = async || metric(address, "larkspur_watcher_alarms").await;
    settle_a_payment(&stage).await;

    let logs = tempfile::tempdir().unwrap();
    let (other, forged) = false_chain(&stage, logs.path()).await;
    node.show(&other);
    let mut round = Round(0);
    until("the watcher raises an alarm", async || {
        round = round.next();
        forged.close(round).await.unwrap();
        // It compares a round with the log once that has absorbed the true one.
        stage.cluster.ethereum().unwrap().close(round).await.unwrap();
        alarms().await > Some(0)
    })
    .await;
    let asked = node.calls();
    until("it has asked again and again", async || node.calls() > asked + 50).await;
    let withdrawn = stage.cluster.layout().dir().join("other/alarms/withdrawn/001.json");
    assert!(alarms().await > Some(0) && !withdrawn.exists());

    node.show(chain(&stage));
    until("the alarm is withdrawn", async || alarms().await == Some(0)).await;
    let paid = Key::Id(stage.till.confirm(1).await[0].id);
    until("it proves a new payment", async || {
        stage.client.ledger_inclusion(paid).await.is_ok_and(|proof| proof.is_some())
    })
    .await;
    assert!(withdrawn.exists());
}

#[tokio::test]
async fn with_no_watcher_force_closes_its_round_without_waiting_for_finality() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    stage.cluster.kill_ledger().await;
    let node = Node::of(chain(&stage)).await;
    node.stop_finalizing(chain(&stage)).await;
    let force =
        format!("force exit --wait --ethereum-key ethereum.key --ethereum-url {}", node.url);
    let is_closed = async || {
        let newest = stage.cluster.ethereum().unwrap().newest().await.unwrap();
        newest.is_some_and(|round| round.forced == 1)
    };
    tokio::select! {
        ended = larkspur(stage.cluster.layout().dir(), &force) => panic!("{ended:?}"),
        () = until("its round has closed", is_closed) => {}
    }
}
