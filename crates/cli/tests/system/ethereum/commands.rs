//! What users and operators type, on a network that settles on Ethereum.

use std::{
    fs, future,
    num::NonZero,
    os::unix::fs::MetadataExt,
    path::Path,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use larkspur_api::{
    Code, Refusal,
    v1::{LedgerStatusRequest, LookupRequest, lookup_request::By, standing::Proof},
};
use larkspur_client::{Client, Error, EthereumNode, Key, Options, Slot};
use larkspur_ethereum::{Account, Ethereum, contract_for};
use larkspur_harness::cluster::Anvil;
use larkspur_proof::{
    ClosingProof, Digest, Inbox, Position, Round, RoundHeader, SettlementProof, Transaction,
    TransactionDraft, TxId, Via, codec::Codec, fixtures::Fixture,
};
use prost::Message;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::{TcpListener, TcpStream},
    process::Command,
};

use super::{ANVIL, bare::Bare, denials::answer_with, faults::chain, on_ethereum};
use crate::stage::{BINARY, Stage, larkspur, seats, until, within};

/// What a command printed last. It must exit with `code`.
async fn run(dir: &Path, code: i32, arguments: &str) -> Value {
    let (exit, mut lines) = within(arguments, larkspur(dir, arguments)).await;
    assert_eq!(exit, code, "{arguments}: {lines:?}");
    lines.pop().unwrap()
}

#[track_caller]
fn assert_says(output: &Value, words: &str) {
    assert!(output.to_string().contains(words), "{output}");
}

#[tokio::test]
async fn dev_takes_a_payment_to_its_settlement_proof_and_a_forced_transaction_to_its_forced_proof()
{
    let (_seats, scratch) = (seats(4).await, tempfile::tempdir().unwrap());
    let (dir, mut dev) = (&scratch.path().join("dev"), Command::new(BINARY));
    dev.args("--json dev --ledger ethereum --base-port 0 --round-seconds 1 --anvil".split(' '));
    dev.arg(ANVIL).arg("--dir").arg(dir).stdout(Stdio::piped()).kill_on_drop(true);
    let mut dev = dev.spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    let started = within("dev starts", lines.next_line()).await.unwrap().expect("dev has ended");
    let started: Value = serde_json::from_str(&started).unwrap();
    let [url, follower] = ["ethereum_url", "ledger"].map(|key| started[key].as_str().unwrap());
    let with_node =
        async |code, line: &str| run(dir, code, &format!("{line} --ethereum-url {url}")).await;

    // `check` waits by this, also before the first round is final.
    let status =
        larkspur_api::ledger_client(follower).unwrap().status(LedgerStatusRequest {}).await;
    assert_eq!(status.unwrap().into_inner().round_ms, 1_000);

    // A merchant needs no node.
    let paid = run(dir, 0, "submit hello --out paid.lkpc --timeout 100").await;
    assert_eq!(run(dir, 0, "verify paid.lkpc").await["standing"], "certified");
    let follow = format!("follow --from {} --limit 1", paid["position"].as_str().unwrap());
    assert_eq!(run(dir, 0, &follow).await["id"], paid["id"]);
    run(dir, 0, "submit never --sign-only --lifetime 1 --out never.lktx").await;
    for needs_node in
        ["status paid.lkpc", "fate never.lktx", "force x", &format!("{follow} --settled")]
    {
        assert_says(&run(dir, 1, needs_node).await, "--ethereum-url");
    }

    let settled = with_node(0, "status paid.lkpc --wait --out first.lksp").await;
    assert_eq!(
        (&settled["standing"], &settled["position"]),
        (&json!("settled"), &paid["position"])
    );
    assert_eq!(with_node(0, "verify first.lksp").await["id"], paid["id"]);
    assert_eq!(with_node(0, "settle paid.lkpc").await["settled"], 1);
    assert_eq!(with_node(0, &format!("{follow} --settled")).await["id"], paid["id"]);
    assert_says(&run(dir, 1, "verify paid.lksp").await, "--ethereum-url");
    let mut proof = SettlementProof::from_bytes(fs::read(dir.join("paid.lksp")).unwrap()).unwrap();
    let offline = format!("--round-digest 0x{}", proof.round.header.digest());
    run(dir, 0, &format!("verify paid.lksp {offline}")).await;
    assert_eq!(with_node(0, "receipt paid.lkpc --out paid.json").await["payload_text"], "hello");
    with_node(0, "verify paid.json paid.lksp").await;
    run(dir, 0, &format!("verify paid.json {offline}")).await;
    assert_says(&run(dir, 1, "verify paid.json").await, "--ethereum-url");
    proof.round.header.closed_ms += 1;
    fs::write(dir.join("forged.lksp"), proof.to_bytes()).unwrap();
    with_node(3, "verify forged.lksp").await;
    run(dir, 3, &format!("verify forged.lksp {offline}")).await;

    assert_says(&with_node(1, "force exit").await, "--ethereum-key");
    let force = "force --ethereum-key ethereum.key";
    let forced = with_node(0, &format!("{force} exit --ledger-only --wait --out exit.proof")).await;
    assert!(forced["standing"].as_str().unwrap().starts_with("settled"), "{forced}");
    assert_eq!(with_node(0, "verify exit.proof").await["position"], forced["position"]);
    assert_eq!(with_node(0, "fate exit.proof").await["fate"], "settled");

    with_node(7, &format!("fate never.lktx --wait --own-follower {follower}")).await;
    with_node(5, "fate never.lktx").await;
    assert_says(&with_node(4, &format!("{force} --again never.lktx")).await, "expired");
    with_node(0, "status").await;
    until("the archive has a settled batch", async || {
        let (exit, lines) =
            larkspur(dir, &format!("archive verify ledger/archive --ethereum-url {url}")).await;
        exit == 0 && !lines[0]["settled_height"].is_null()
    })
    .await;
    assert_says(&run(dir, 1, "archive verify ledger/archive").await, "--ethereum-url");

    kill_process(Pid::from_raw(dev.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert!(within("dev ends", dev.wait()).await.unwrap().success() && !dir.exists());
    until("anvil has ended", async || TcpStream::connect(&url["http://".len()..]).await.is_err())
        .await;
}

#[tokio::test]
async fn a_command_asks_a_follower_that_is_catching_up_again() {
    let (bare, dir) = (Bare::deploy().await, tempfile::tempdir().unwrap());
    let asked = Arc::new(AtomicUsize::new(0));
    let router = axum::Router::new().fallback(async move |uri: axum::http::Uri| {
        let is_behind = uri.path().ends_with("/Lookup") && asked.fetch_add(1, Relaxed) < 2;
        let refusal = Refusal::from(if is_behind { Code::CatchingUp } else { Code::NotFound });
        tonic::Status::from(refusal).into_http::<axum::body::Body>()
    });
    let (follower, mut file) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), bare.first.committee.file().clone());
    file.ledger.url = format!("http://{}", follower.local_addr().unwrap());
    file.members.iter_mut().for_each(|member| member.url = "http://127.0.0.1:0".into());
    fs::write(dir.path().join("committee.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    tokio::spawn(larkspur_api::server::serve(
        follower,
        router,
        Default::default(),
        future::pending(),
    ));
    let id = *bare.first.transaction(0, 1).id();
    run(dir.path(), 5, &format!("fate {id} --ethereum-url {}", bare.chain.url())).await;
}

#[tokio::test]
async fn bench_checks_confirmed_and_forced_transactions_against_the_contract() {
    let (_seats, dir) = (seats(4).await, tempfile::tempdir().unwrap());
    let kind = |row| if row % 50 == 7 { "forced" } else { "submit" };
    let rows = (0..200).map(|row| format!("{},{row},100,{},\n", row * 1_000, kind(row)));
    let trace = format!("at_us,account,payload_bytes,kind,ref\n{}", String::from_iter(rows));
    fs::write(dir.path().join("trace.csv"), trace).unwrap();
    std::os::unix::fs::symlink(ANVIL, dir.path().join("anvil")).unwrap();
    let bench = "bench --ledger ethereum --members 4 --round-seconds 1 --trace trace.csv --set warm_memory_mib=0";
    let report = run(dir.path(), 0, &format!("{bench} --anvil ./anvil")).await;
    assert_eq!(report["forced_settled"], 4, "{report}");
    assert_says(
        &run(dir.path(), 1, &format!("{bench} --anvil ./missing")).await,
        "contracts/install.sh",
    );
}

#[tokio::test]
async fn the_committee_file_fixes_the_contract_before_anyone_deploys_it() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let chain = Anvil::start(ANVIL.as_ref(), 0, Duration::from_secs(1), dir).await.unwrap();
    for name in ["a", "b", "c", "d"] {
        let places = "--peer-address 127.0.0.1:0 --url http://127.0.0.1:0";
        run(dir, 0, &format!("setup member --dir {name} --name {name} {places}")).await;
    }
    let assemble = "setup committee a/entry.json b/entry.json c/entry.json d/entry.json \
                    --ledger-url http://127.0.0.1:0 --chain-id";
    run(dir, 0, &format!("{assemble} {}", Anvil::CHAIN_ID)).await;
    run(dir, 0, &format!("{assemble} 31338 --out elsewhere.json")).await;
    let checked = run(dir, 0, "setup check --dir a --committee committee.json").await;
    // A node's URL may hold a provider's key.
    let flags = format!(
        "--fingerprint {} --ethereum-url {}",
        checked["fingerprint"].as_str().unwrap(),
        chain.url()
    );
    run(dir, 0, &format!("setup join --dir a --committee committee.json {flags}")).await;
    assert_eq!(fs::metadata(dir.join("a/member.toml")).unwrap().mode() & 0o077, 0);

    let account = run(dir, 0, "ethereum key gas.key").await;
    let deploy = format!("ethereum deploy --ethereum-key gas.key --ethereum-url {}", chain.url());
    let address = account["address"].as_str().unwrap();
    assert_says(&run(dir, 1, &deploy).await, address);
    chain.fund(address.parse().unwrap(), 1).await.unwrap();
    assert_says(&run(dir, 1, &format!("{deploy} --committee elsewhere.json")).await, "chain 31338");
    assert_eq!(run(dir, 0, &deploy).await["deployed"], true);
    assert_eq!(run(dir, 0, &deploy).await["deployed"], false);

    // A deployed contract, under a file with other limits than it was made with.
    let mut file: Value =
        serde_json::from_slice(&fs::read(dir.join("committee.json")).unwrap()).unwrap();
    file["parameters"]["max_lifetime_ms"] = 1_000.into();
    fs::write(dir.join("committee.json"), file.to_string()).unwrap();
    assert_says(
        &run(dir, 3, "setup check --dir a --committee committee.json").await,
        "has the address",
    );
    assert_says(&run(dir, 1, &deploy).await, "has the address");
}

#[tokio::test]
async fn a_command_with_no_node_refuses_a_first_file_that_names_another_contract() {
    let (scratch, first) = (tempfile::tempdir().unwrap(), Fixture::new(4).on_chain());
    let dir = scratch.path();
    fs::write(dir.join("committee.json"), first.json()).unwrap();
    assert_says(&run(dir, 1, "verify --fingerprint").await, "has the address");

    let contract = contract_for(&first.committee, Anvil::CHAIN_ID, NonZero::<u32>::MIN);
    let first = first.with_contract(contract);
    for file in [first.json(), first.successor(1..5, |_| ()).json()] {
        fs::write(dir.join("committee.json"), file).unwrap();
        run(dir, 0, "verify --fingerprint").await;
    }
}

/// The URL of a follower that refuses every call with `code`, except a look-up by position.
async fn follower_refusing(code: Code, by_position: Option<SettlementProof>) -> String {
    let router = axum::Router::new().fallback(
        async move |uri: axum::http::Uri, frame: axum::body::Bytes| {
            let request =
                uri.path().ends_with("/Lookup").then(|| LookupRequest::decode(&frame[5..]));
            match (request.and_then(|it| it.unwrap().by), by_position) {
                (Some(By::Position(_)), Some(proof)) => {
                    answer_with(Proof::SettlementProof(proof.to_bytes().into()))
                }
                _ => tonic::Status::from(Refusal::from(code)).into_http(),
            }
        },
    );
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(larkspur_api::server::serve(
        listener,
        router,
        Default::default(),
        future::pending(),
    ));
    url
}

#[tokio::test]
async fn receipt_does_not_take_a_followers_refusal_for_an_unsettled_forced_transaction() {
    assert_receipt_after_refusals(Via::Ledger).await;
}

#[tokio::test]
async fn receipt_asks_by_slot_for_a_plainly_forced_transaction_whose_id_is_pruned() {
    assert_receipt_after_refusals(Via::Either).await;
}

async fn assert_receipt_after_refusals(via: Via) {
    let (stage, scratch) = (Stage::start(on_ethereum(1)).await, tempfile::tempdir().unwrap());
    let (dir, draft) = (scratch.path(), stage.client.draft(b"exit", Duration::from_secs(280)));
    let exit = TransactionDraft { via, ..draft }.sign(&stage.till.key);
    within("it has a slot", stage.client.force(&exit)).await.unwrap();
    let proof = within("it settles", stage.client.wait_settled(Key::Id(*exit.id()))).await.unwrap();
    fs::write(dir.join("exit.lktx"), exit.bytes()).unwrap();

    let receipt = async |follower: String, code, flags: &str| {
        let mut file = stage.cluster.committee().file().clone();
        file.ledger.url = follower;
        file.members.iter_mut().for_each(|member| member.url = "http://127.0.0.1:0".into());
        fs::write(dir.join("committee.json"), serde_json::to_vec(&file).unwrap()).unwrap();
        let node = chain(&stage).url();
        run(dir, code, &format!("receipt exit.lktx --ethereum-url {node} {flags}")).await
    };
    let down = follower_refusing(Code::Unreachable, None).await;
    assert_says(&receipt(down, 1, "").await, "unreachable");
    let without_archive = follower_refusing(Code::Pruned, None).await;
    assert_says(&receipt(without_archive, 4, "--wait").await, "pruned");
    let with_archive = follower_refusing(Code::Pruned, Some(proof)).await;
    for flags in ["--out now.json", "--wait --out waited.json"] {
        assert_eq!(receipt(with_archive.clone(), 0, flags).await["payload_text"], "exit");
    }
}

/// A node that gives the slot `of` one transaction, whichever it is asked for.
#[derive(Debug)]
struct OneSlot {
    node: Ethereum,
    of: TxId,
}

impl EthereumNode for OneSlot {
    fn newest(&self) -> BoxFuture<'_, Result<Option<RoundHeader>, Refusal>> {
        EthereumNode::newest(&self.node)
    }

    fn digest(&self, round: Round) -> BoxFuture<'_, Result<Option<Digest>, Refusal>> {
        EthereumNode::digest(&self.node, round)
    }

    fn inbox(&self, round: Round) -> BoxFuture<'_, Result<Option<Inbox>, Refusal>> {
        EthereumNode::inbox(&self.node, round)
    }

    fn slot(&self, _: TxId) -> BoxFuture<'_, Result<Slot, Refusal>> {
        EthereumNode::slot(&self.node, self.of)
    }

    fn force(&self, transaction: Transaction) -> BoxFuture<'_, Result<Position, Refusal>> {
        EthereumNode::force(&self.node, transaction)
    }
}

#[tokio::test]
async fn a_settlement_proof_found_by_slot_must_be_of_the_id_that_was_asked_for() {
    let stage = Stage::start(on_ethereum(1)).await;
    let sign =
        |payload| stage.client.draft(payload, Duration::from_secs(280)).sign(&stage.till.key);
    let (forced, other) = (sign(b"forced".as_slice()), sign(b"other".as_slice()));
    within("it has a slot", stage.client.force(&forced)).await.unwrap();
    let key = Key::Id(*forced.id());
    let proof = within("it settles", stage.client.wait_settled(key)).await.unwrap();

    let committee = stage.cluster.committee();
    let node = Ethereum::new(&chain(&stage).url(), committee.clone()).unwrap();
    let options = Options {
        ledger_url: Some(follower_refusing(Code::Pruned, Some(proof.clone())).await),
        ethereum: Some(Arc::new(OneSlot { node, of: *forced.id() })),
        ..Options::default()
    };
    let client = Client::new(committee.clone(), options).unwrap();
    assert_eq!(client.settlement_proof(key).await.unwrap(), Some(proof));
    let found = client.settlement_proof(Key::Id(*other.id())).await;
    assert!(matches!(found, Err(Error::FalseProof(_))), "{found:?}");
}

#[tokio::test]
async fn a_plain_force_works_while_the_contract_has_not_seen_a_raised_lifetime() {
    let (Bare { chain, first, .. }, dir) = (&Bare::deploy().await, tempfile::tempdir().unwrap());
    let dir = dir.path();
    let second = first.successor(0..4, |file| file.parameters.max_lifetime_ms *= 3);
    let closing = ClosingProof::of(&first.log().close(1, &second)).unwrap();
    fs::write(dir.join("epochs.lkcp"), closing.to_bytes()).unwrap();
    let mut file = first.committee.file().clone();
    file.ledger.url = "http://127.0.0.1:0".into();
    file.members.iter_mut().for_each(|member| member.url = file.ledger.url.clone());
    fs::write(dir.join("committee.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    chain.fund(Account::generate(&dir.join("gas.key")).unwrap().address(), 1).await.unwrap();
    let force = "force exit --closing-proofs epochs.lkcp --ethereum-key gas.key";
    run(dir, 0, &format!("{force} --ethereum-url {}", chain.url())).await;
}
