//! A follower in the ledger's place, for the commands that only read.

use std::{fs, process::Stdio};

use larkspur_client::{Client, Options};
use larkspur_proof::codec::Codec;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpSocket,
    process::{Child, Command},
};

use crate::stage::{BINARY, Stage, committee_of, larkspur, within};

/// Starts a follower in the cluster's directory, and gives the URL of its ledger API.
pub async fn start_follower(stage: &Stage, arguments: &str) -> (Child, String) {
    let (follower, urls) = start_follower_with_urls(stage, arguments).await;
    (follower, urls["ledger_url"].as_str().unwrap().to_owned())
}

pub async fn start_follower_with_urls(stage: &Stage, arguments: &str) -> (Child, Value) {
    let fixed = "--json follower --committee committee.json --max-connections 99 \
                 --listen 127.0.0.1:0 --ledger-listen 127.0.0.1:0";
    let mut command = Command::new(BINARY);
    command.args(fixed.split_whitespace()).args(arguments.split_whitespace());
    command.current_dir(stage.cluster.layout().dir()).stdin(Stdio::null()).stdout(Stdio::piped());
    let mut follower = command.kill_on_drop(true).spawn().unwrap();
    let urls = urls_of(&mut follower).await;
    (follower, urls)
}

async fn urls_of(follower: &mut Child) -> Value {
    let line = BufReader::new(follower.stdout.as_mut().unwrap()).lines().next_line().await;
    serde_json::from_str(&line.unwrap().expect("it starts")).unwrap()
}

#[tokio::test]
async fn check_and_settle_pass_against_a_follower() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let (_whole, url) = start_follower(&stage, "--data whole").await;
    let load = larkspur(dir, "load --rate 300 --seconds 2 --history run.history").await;
    assert_eq!(load.0, 0, "{load:?}");
    let (code, report) = larkspur(dir, &format!("check run.history --ledger {url}")).await;
    assert_eq!(code, 0, "{report:?}");

    // One that begins midway takes the earlier history from a checkpoint.
    let (_recent, url) = start_follower(&stage, "--data recent --skip-history").await;
    let options = Options { ledger_url: Some(url.clone()), ..Options::default() };
    let client = Client::new(stage.cluster.committee().clone(), options).unwrap();
    crate::stage::until("it has a round", async || {
        client.ledger_status().await.is_ok_and(|it| it.final_round.is_some())
    })
    .await;
    stage.hit_all(larkspur_harness::faults::Action::LedgerStall).await;
    fs::create_dir(dir.join("paid")).unwrap();
    let held = stage.till.confirm(50).await;
    for (number, held) in held.iter().enumerate() {
        fs::write(dir.join(format!("paid/{number}.lkpc")), held.to_bytes()).unwrap();
    }
    let settle =
        async |more: &str| larkspur(dir, &format!("settle paid --ledger {url} {more}")).await;
    let (code, lines) = settle("").await;
    assert_eq!((code, &lines[0]["settled"]), (5, &json!(0)));
    stage.hit_all(larkspur_harness::faults::Action::LedgerResume).await;
    let all = (0, vec![json!({ "settled": 50, "unsettled": [] })]);
    assert_eq!(within("they settle", settle("--wait")).await, all);
    let (code, lines) = larkspur(dir, "verify paid/7.lksp").await;
    assert_eq!((code, &lines[0]["position"]), (0, &json!(held[7].position())));
    // The ledger's proofs may be by a later round, and the files are as good.
    assert_eq!(larkspur(dir, "settle paid").await, all);
    fs::write(dir.join("paid/7.lksp"), "notes").unwrap();
    assert_eq!((settle("").await.0, settle("committee.json").await.0), (1, 3));
    assert_eq!(fs::read(dir.join("paid/7.lksp")).unwrap(), b"notes");
    stage.finish().await;
}

/// The limit on open files is the least that the manual allows.
#[tokio::test]
async fn idle_connections_at_both_ports_leave_a_follower_the_descriptors_for_its_disk() {
    const CONNECTIONS: usize = 2_304;
    let stage = Stage::start(committee_of(4)).await;
    let script = format!(
        "ulimit -n {} && exec \"$0\" --json follower --committee committee.json --data crowded \
         --max-connections {CONNECTIONS} --listen 127.0.0.1:0 --ledger-listen 127.0.0.1:0",
        CONNECTIONS + 1_792
    );
    let mut command = Command::new("sh");
    command.args(["-c", &script, BINARY]).current_dir(stage.cluster.layout().dir());
    let mut follower = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let urls = urls_of(&mut follower).await;
    let urls = ["url", "ledger_url"].map(|name| urls[name].as_str().unwrap().to_owned());
    // Binding is slow at an address that has used many ports lately, so each run has its own.
    let [.., high, low] = std::process::id().to_be_bytes();
    let (stranger, mut idle) = ([127, 54, high, low], Vec::new());
    for url in urls.iter().cycle().take(2 * CONNECTIONS) {
        let address = url.trim_start_matches("http://").parse().unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((stranger, 0).into()).unwrap();
        idle.push(within("it connects", socket.connect(address)).await.unwrap());
    }

    // It must store a new round to prove this.
    let held = stage.till.confirm(1).await;
    let options = Options { ledger_url: Some(urls[1].clone()), ..Options::default() };
    let client = Client::new(stage.cluster.committee().clone(), options).unwrap();
    crate::stage::until("it proves a new payment", async || {
        assert_eq!(follower.try_wait().unwrap(), None, "the follower has stopped");
        client.settle(&held).await.is_ok_and(|proofs| proofs[0].is_some())
    })
    .await;
}
