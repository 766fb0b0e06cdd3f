//! Open bugs of forcing, posting and the named follower. `docs/known-issues.md` describes each.

use std::{process::Stdio, sync::Arc, time::Duration};

use larkspur_api::{ledger_client, v1};
use larkspur_client::{Client, EthereumNode, Fate, Key};
use larkspur_ethereum::Ethereum;
use larkspur_follower::{Config, Follower};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
    layout::Setting,
};
use larkspur_proof::{Committee, TransactionDraft, Via};
use tokio::{net::TcpListener, process::Command};

use super::{
    bare::Bare,
    faults::{chain, settle_a_payment},
    node::Node,
    on_ethereum,
    providers::living,
};
use crate::stage::{BINARY, Stage, until, within};

/// A watcher posts the last batch of a committee that falls silent before the follower has that.
#[tokio::test]
async fn a_follower_one_batch_behind_a_silent_committee_gives_a_forced_proof() {
    let bare @ Bare { first, node, .. } = &Bare::deploy().await;
    let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (silent, api, settled) = (listen().await, listen().await, listen().await);
    let url = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
    let (mut file, dir) = (first.committee.file().clone(), tempfile::tempdir().unwrap());
    file.members.iter_mut().for_each(|member| member.url = url(&silent));
    file.ledger.url = url(&settled);
    let proofs = ledger_client(&file.ledger.url).unwrap();
    let mut config = Config::new(Committee::new(file).unwrap().into(), dir.path().into());
    config.ethereum = Some(Arc::new(node.clone()));
    let follower = Follower::open(config, node).unwrap();

    let force = async || {
        let transaction = living(bare, 200_000);
        let slot = within("it has a slot", node.force(transaction.clone())).await.unwrap();
        within("its round is final", node.close(slot.round)).await.unwrap();
        v1::LookupRequest::from(Key::Id(*transaction.id()))
    };
    let until_proved = async |request: v1::LookupRequest| {
        until("it is proved", async || proofs.clone().lookup(request.clone()).await.is_ok()).await;
    };
    let story = async {
        until_proved(force().await).await;
        let mut log = first.log();
        bare.post([log.append(1, Vec::new())], log.history.root()).await;
        until_proved(force().await).await;
    };
    tokio::select! {
        Err(error) = follower.serve_ledger(settled) => panic!("{error}"),
        Err(error) = follower.run(api) => panic!("{error}"),
        () = story => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_named_follower_that_misses_a_change_finds_the_committee() {
    let mut options = Options { replacements: 1, ..on_ethereum(1) };
    options.settings.push(Setting::new("archives", vec!["../second"]));
    let mut stage = Stage::start(options).await;
    stage.cluster.kill_ledger().await;
    // Another watcher settles and archives meanwhile.
    let (layout, mut watch) = (stage.cluster.layout(), Command::new(BINARY));
    watch.args("watch --committee committee.json --data other --listen 127.0.0.1:0".split(' '));
    watch.args(["--ethereum-url", &chain(&stage).url(), "--ethereum-key"]).arg(layout.ledger_key());
    larkspur_archive::mark(&layout.dir().join("second")).unwrap();
    watch.args(["--archive", "second"]).current_dir(layout.dir());
    let mut other = watch.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let _paying = stage.till.keep_paying();
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.finish_change().await.unwrap();
    let closing = stage.cluster.committees().last_closing().unwrap().clone();
    stage.client.learn(closing).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    settle_a_payment(&stage).await;
    other.kill().await.unwrap();

    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    let newcomer = stage.cluster.client().unwrap();
    let epoch = async || Some(newcomer.refresh_committees().await.ok()?.newest().epoch());
    until("the follower answers", async || epoch().await.is_some()).await;
    let finds = until("a new client finds the committee", async || epoch().await == Some(2));
    finds.await;
}

#[tokio::test]
async fn a_client_learns_a_fate_whose_events_its_node_has_dropped() {
    let stage = Stage::start(on_ethereum(1)).await;
    let draft = stage.client.draft(b"exit", Duration::from_secs(280));
    let exit = TransactionDraft { via: Via::Ledger, ..draft }.sign(&stage.till.key);
    within("it has a slot", stage.client.force(&exit)).await.unwrap();
    let proved = stage.client.wait_settled(Key::Id(*exit.id()));
    within("the follower proves it", proved).await.unwrap();

    let (node, committee) = (Node::of(chain(&stage)).await, stage.cluster.committee().clone());
    node.drop_events_before(u64::MAX);
    let ethereum = Some(Arc::new(Ethereum::new(&node.url, committee.clone()).unwrap()) as _);
    let client =
        Client::new(committee, larkspur_client::Options { ethereum, ..Default::default() });
    assert!(matches!(client.unwrap().fate(&exit).await.unwrap(), Fate::Settled(_)));
}
