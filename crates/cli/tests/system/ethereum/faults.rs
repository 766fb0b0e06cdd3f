//! Faults of the chain, its nodes and the posters, under load. None may move a pre-confirmation.

use std::{
    path::Path,
    process::Stdio,
    time::{Duration, UNIX_EPOCH},
};

use larkspur_client::{Code, Error, EthereumNode, Inclusion, Key, MemberStatus, Route};
use larkspur_ethereum::{Account, Ethereum};
use larkspur_harness::{
    cluster::Anvil,
    faults::{Action, Target},
};
use larkspur_proof::{
    Error::NotOnChain, Height, MemberId, Round, Transaction, TransactionDraft, Via, codec::Codec,
};
use serde_json::{Value, json};
use tokio::process::Command;

use super::{
    ANVIL,
    node::{Miner, Node, quantity},
    on_ethereum,
};
use crate::{
    disks::outages::{OLD, assert_that_they_catch_up, assert_that_they_wait},
    stage::{BINARY, Stage, metric, until, within},
};

pub fn chain(stage: &Stage) -> &Anvil {
    stage.cluster.anvil().unwrap()
}

async fn call(stage: &Stage, method: &str, parameters: Value) -> Value {
    chain(stage).call(method, parameters).await.unwrap()
}

fn poster(stage: &Stage) -> Account {
    Account::load(&stage.cluster.layout().ledger_key()).unwrap()
}

fn forcer(stage: &Stage) -> Account {
    Account::load(&stage.cluster.layout().ethereum_key()).unwrap()
}

/// How many of the account's transactions are in the chain.
async fn included(stage: &Stage, account: &Account) -> u64 {
    quantity(&call(stage, "eth_getTransactionCount", json!([account.address(), "latest"])).await)
}

/// The hash of the account's transaction that waits for a block.
async fn waiting(stage: &Stage, account: &Account) -> Option<Value> {
    let pool = call(stage, "txpool_content", json!([])).await;
    let own =
        pool["pending"].as_object()?.iter().find(|it| it.0.parse() == Ok(account.address()))?;
    Some(own.1.as_object()?.values().next()?["hash"].clone())
}

pub async fn final_round(stage: &Stage) -> Round {
    stage.cluster.ethereum().unwrap().newest().await.unwrap().map_or(Round(0), |it| it.round)
}

async fn absorbed(stage: &Stage) -> Round {
    stage.till.confirm(1).await[0].position().round
}

async fn watcher_metric(stage: &Stage, name: &str) -> Option<u64> {
    metric(stage.cluster.ledger_admin().unwrap(), &format!("larkspur_watcher_{name}")).await
}

/// Waits until a finalized block has settled a payment that is made now.
pub async fn settle_a_payment(stage: &Stage) {
    let (paid, node) = (stage.till.confirm(1).await.remove(0), stage.cluster.ethereum().unwrap());
    until("a new payment is settled", async || {
        node.newest().await.unwrap().is_some_and(|it| it.settled_head > paid.position())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_of_old_disks_waits_while_its_ethereum_node_is_behind() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (miner, _mining) = Miner::take_over(chain(&stage)).await;
    let early_block = call(&stage, "eth_blockNumber", json!([])).await;
    let paid = stage.till.confirm(1).await.remove(0);
    settle_a_payment(&stage).await;
    // Anvil keeps the state of only its newest blocks.
    let no_blocks = miner.lock().await;
    stage.hit_all(Action::Kill).await;
    let node = Node::of(chain(&stage)).await;
    node.stay_at(Some(early_block));
    for member in OLD.map(MemberId) {
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
    }
    stage.cluster.apply(Action::RollbackDisk, Target::members(OLD)).await.unwrap();
    assert_that_they_wait(&stage, &OLD).await;
    assert!(node.calls() > 0);
    node.stay_at(None);
    drop(no_blocks);
    assert_that_they_catch_up(&stage, &paid).await;
}

fn ledger_only(stage: &Stage) -> Transaction {
    let draft = stage.client.draft(b"exit", Duration::from_secs(280));
    TransactionDraft { via: Via::Ledger, ..draft }.sign(&stage.till.key)
}

/// Forces a transaction, whose slot the audit will then check.
async fn force(stage: &Stage, transaction: &Transaction) {
    let forced = within("a slot is final", stage.client.force(transaction)).await;
    stage.till.note(forced.unwrap().position(), *transaction.id());
}

#[tokio::test]
async fn forcing_needs_no_member_or_watcher_and_moves_nothing_that_was_certified_and_not_posted() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let paying = stage.till.keep_paying();
    settle_a_payment(&stage).await;
    stage.cluster.kill_ledger().await;
    let certified = stage.till.confirm(1).await.remove(0);
    stage.hit_all(Action::Kill).await;

    let (again, exit) = (certified.transaction.clone().unwrap(), ledger_only(&stage));
    let (slot, ()) = tokio::join!(stage.client.force(&again), force(&stage, &exit));
    let slot = slot.unwrap().position();
    assert!(slot > certified.position());
    for id in [*again.id(), *exit.id()] {
        let accepted = stage.client.ledger_inclusion(Key::Id(id)).await.unwrap().unwrap();
        let closing = stage.cluster.ethereum().unwrap().close(accepted.position().round);
        within("the sender has closed the round", closing).await.unwrap();
        let proof = stage.client.ledger_inclusion(Key::Id(id)).await.unwrap().unwrap();
        assert!(matches!(proof, Inclusion::SettledAhead(_)), "{proof:?}");
        assert!(proof.round().unwrap().header.settled_head <= certified.position());
        assert_eq!(stage.client.verify_inclusion(&proof).await, Ok(accepted.position()));
    }

    stage.cluster.heal_all().await.unwrap();
    let proof = within("it settles", stage.client.wait_honoured(&certified)).await.unwrap();
    assert_eq!(proof.position(), certified.position());
    stage.round_once("its slot is settled", |round| round.settled_head > slot).await;
    let void = stage.client.ledger_inclusion(Key::Position(slot)).await.unwrap_err();
    assert_eq!(void.code(), Some(Code::Void));
    drop(paying);
    stage.finish().await;
}

/// Waits for the next transaction of `account` to be in a block, and then replaces the newest blocks,
/// none of them final.
async fn reorganise_away(stage: &Stage, miner: &Miner, account: &Account) {
    let before = included(stage, account).await;
    until("a block has a new transaction", async || {
        miner.mine().await;
        included(stage, account).await > before
    })
    .await;
    // So that the sender and the members can see it there.
    for _ in 0..5 {
        miner.mine().await;
    }
    call(stage, "anvil_reorg", json!([10, []])).await;
    assert!(included(stage, account).await <= before, "the transaction was not undone");
}

#[tokio::test]
async fn posts_and_forced_transactions_that_are_reorganised_away_are_sent_again() {
    // A block is final under 20 others.
    let stage = Stage::start(on_ethereum(4)).await;
    let (miner, _mining) = Miner::take_over(chain(&stage)).await;
    let paying = stage.till.keep_paying();
    settle_a_payment(&stage).await;
    let (exit, account, miner) = (ledger_only(&stage), forcer(&stage), miner.lock().await);
    reorganise_away(&stage, &miner, &poster(&stage)).await;
    let reorganising = async {
        reorganise_away(&stage, &miner, &account).await;
        drop(miner);
    };
    tokio::join!(reorganising, force(&stage, &exit));
    drop(paying);
    assert_eq!(watcher_metric(&stage, "alarms").await, Some(0));
    stage.finish().await;
}

/// Blocks keep coming, and nobody is given time to see one before it gives way.
#[tokio::test]
async fn no_event_of_a_final_round_is_lost_while_the_chain_keeps_reorganising() {
    // A block is final under 20 others.
    let stage = Stage::start(on_ethereum(4)).await;
    let (miner, _mining) = Miner::take_over(chain(&stage)).await;
    let (paying, miner) = (stage.till.keep_paying(), miner.lock().await);
    let reorganising = async {
        for depth in [1, 3, 2].repeat(4) {
            for _ in 0..5 {
                miner.mine().await;
            }
            call(&stage, "anvil_reorg", json!([depth, []])).await;
        }
        drop(miner);
    };
    let exits = [(); 3].map(|()| ledger_only(&stage));
    let [a, b, c] = exits.each_ref().map(|exit| force(&stage, exit));
    tokio::join!(reorganising, a, b, c);
    settle_a_payment(&stage).await;
    let mut forced = 0;
    for round in (1..=final_round(&stage).await.0).map(Round) {
        let inbox = stage.cluster.ethereum().unwrap().inbox(round).await.unwrap();
        forced += inbox.unwrap().round.header.forced;
    }
    assert_eq!((forced, watcher_metric(&stage, "alarms").await), (3, Some(0)));
    drop(paying);
    stage.finish().await;
}

#[tokio::test]
async fn settlement_outlasts_an_empty_account_a_stuck_post_a_killed_poster_and_a_rival() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (paying, account) = (stage.till.keep_paying(), poster(&stage));
    settle_a_payment(&stage).await;

    let alerts = include_str!("../../../../../deploy/prometheus/alerts.yml");
    let names = alerts.split_whitespace().filter_map(|word| word.strip_prefix("larkspur_watcher_"));
    for name in names.filter(|name| name.starts_with("poster_")) {
        assert!(watcher_metric(&stage, name).await.is_some(), "an alert names {name}");
    }

    // A block that is being mined may overwrite the balance.
    until("the poster reports its empty account", async || {
        chain(&stage).fund(account.address(), 0).await.unwrap();
        watcher_metric(&stage, "poster_failing").await == Some(1)
            && watcher_metric(&stage, "poster_balance_gwei").await == Some(0)
    })
    .await;
    until("the poster sees ether again", async || {
        chain(&stage).fund(account.address(), 1).await.unwrap();
        watcher_metric(&stage, "poster_balance_gwei").await > Some(0)
    })
    .await;
    settle_a_payment(&stage).await;

    // From here on, the test makes the blocks. It stops while a post waits, and drops that.
    call(&stage, "evm_setIntervalMining", json!([0])).await;
    let next_post = async |stage: &Stage| {
        let mut post = None;
        until("a post waits", async || {
            post = waiting(stage, &account).await;
            if post.is_none() {
                call(stage, "evm_mine", json!([])).await;
            }
            post.is_some()
        })
        .await;
        post.unwrap()
    };
    call(&stage, "anvil_dropTransaction", json!([next_post(&stage).await])).await;
    let in_flight = next_post(&stage).await;
    stage.cluster.kill_ledger().await;
    assert!(waiting(&stage, &account).await.is_some(), "{in_flight} is no longer in flight");
    stage.cluster.heal_all().await.unwrap();
    until("the poster is back", async || {
        watcher_metric(&stage, "poster_balance_gwei").await > Some(0)
    })
    .await;
    call(&stage, "evm_setIntervalMining", json!([1])).await;
    settle_a_payment(&stage).await;

    let dir = stage.cluster.layout().dir();
    let rival = Account::generate(&dir.join("rival.key")).unwrap();
    chain(&stage).fund(rival.address(), 1).await.unwrap();
    let flags = "watch --committee committee.json --listen 127.0.0.1:0 --ethereum-key rival.key";
    let mut command = Command::new(BINARY);
    command.args(flags.split(' ')).args(["--ethereum-url", &chain(&stage).url()]).current_dir(dir);
    let mut process = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    until("one block has a post of each", async || {
        let block = call(&stage, "eth_getBlockByNumber", json!(["latest", false])).await;
        block["transactions"].as_array().unwrap().len() == 2
    })
    .await;
    drop(paying);
    settle_a_payment(&stage).await;
    process.kill().await.unwrap();
    stage.finish().await;
}

/// Restarts each member with a node of its own.
async fn own_nodes(stage: &mut Stage) -> Vec<Node> {
    let mut nodes = Vec::new();
    for member in stage.everyone().iter() {
        let node = Node::of(chain(stage)).await;
        stage.configure(member, |config| config.ethereum_url = Some(node.url.clone()));
        nodes.push(node);
    }
    stage.hit_all(Action::Kill).await;
    stage.hit_all(Action::Restart).await;
    stage.cluster.wait_until_ready().await.unwrap();
    nodes
}

#[tokio::test]
async fn one_node_that_is_down_holds_up_nothing_and_stalled_finality_holds_up_only_rounds() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (nodes, paying) = (own_nodes(&mut stage).await, stage.till.keep_paying());

    nodes[0].go_down();
    force(&stage, &ledger_only(&stage)).await;
    let unseen = final_round(&stage).await.next();
    until("the member without a node confirms in a later segment", async || {
        let paid = stage.till.confirm_by(1, 100, Route::Pinned(MemberId(0))).await;
        paid[0].position().round >= unseen
    })
    .await;

    // Two nodes are too few for a quorum.
    nodes[1].stop_finalizing(chain(&stage)).await;
    let last = final_round(&stage).await;
    force(&stage, &ledger_only(&stage)).await;
    until("the chain is far ahead", async || final_round(&stage).await >= last.plus(5)).await;
    assert!(absorbed(&stage).await <= last);

    for node in &nodes[2..] {
        node.stop_finalizing(chain(&stage)).await;
    }
    stage.till.confirm(100).await;
    nodes.iter().for_each(|node| node.show(chain(&stage)));
    until("rounds are absorbed again", async || absorbed(&stage).await > last.plus(5)).await;
    drop(paying);
    stage.finish().await;
}

/// Another chain with the same id and contract, for a node that lies.
pub async fn false_chain(stage: &Stage, logs: &Path) -> (Anvil, Ethereum) {
    let other = Anvil::start(ANVIL.as_ref(), 0, Duration::from_secs(1), logs).await.unwrap();
    other.fund(forcer(stage).address(), 1).await.unwrap();
    let forged = Ethereum::new(&other.url(), stage.cluster.committee().clone()).unwrap();
    let forged = forged.paying_from(forcer(stage));
    forged.deploy().await.unwrap();
    (other, forged)
}

#[tokio::test]
async fn a_member_whose_node_lies_fools_no_client_and_stops_serving_until_its_node_is_honest() {
    let mut stage = Stage::start(on_ethereum(1)).await;
    let (nodes, paying) = (own_nodes(&mut stage).await, stage.till.keep_paying());
    settle_a_payment(&stage).await;
    // The member compares only the last round of its log with its node. If that were round 1, it
    // would find the lie below at once, and show no false round to a client.
    let is_past_round_1 = |it: &MemberStatus| {
        it.certified.as_ref().is_some_and(|certified| certified.header.round() > Round(1))
    };
    stage.status_once(MemberId(3), "absorbs a second round", is_past_round_1).await;
    // True rounds stop, so that false ones can overtake them.
    stage.cluster.kill_ledger().await;

    let logs = tempfile::tempdir().unwrap();
    let (other, forged) = false_chain(&stage, logs.path()).await;
    within("a false round closes", forged.close(Round(1))).await.unwrap();
    nodes[3].show(&other);
    until("a client refuses the member's false round", async || {
        stage.client.member_status(MemberId(3)).await == Err(Error::FalseProof(NotOnChain))
    })
    .await;

    let mut round = Round(1);
    until("the member finds that its node contradicts the log", async || {
        round = round.next();
        forged.close(round).await.unwrap();
        let refusing = stage.cluster.status(MemberId(3)).await.and_then(|status| status.refusing);
        refusing.map(larkspur_api::Refusal::from).is_some_and(|it| it.code == Code::LedgerMismatch)
    })
    .await;
    stage.cluster.heal_all().await.unwrap();
    settle_a_payment(&stage).await;
    nodes[3].show(chain(&stage));
    drop(paying);
    stage.finish().await;
}

/// The watcher dies before a round is due. The test closes the only ones, on two chains of its own.
#[tokio::test]
async fn a_member_whose_node_lies_about_the_round_of_its_log_stops_serving_and_never_shows_that() {
    let mut stage = Stage::start(on_ethereum(120)).await;
    stage.cluster.kill_ledger().await;
    let (nodes, logs) = (own_nodes(&mut stage).await, tempfile::tempdir().unwrap());
    let with_round_1 = async |seconds_ago: u64| {
        let chain =
            Anvil::start(ANVIL.as_ref(), 0, Duration::from_secs(1), logs.path()).await.unwrap();
        let (miner, mining) = Miner::take_over(&chain).await;
        let set_back = async |seconds: u64| {
            let (miner, now) = (miner.lock().await, UNIX_EPOCH.elapsed().unwrap().as_secs());
            miner.mine().await;
            chain.call("evm_setTime", json!([now - seconds])).await.unwrap();
            chain.fund(forcer(&stage).address(), 1).await.unwrap();
        };
        let node = Ethereum::new(&chain.url(), stage.cluster.committee().clone()).unwrap();
        let node = node.paying_from(forcer(&stage));
        set_back(9_000).await;
        node.deploy().await.unwrap();
        set_back(seconds_ago).await;
        within("round 1 is final", node.close(Round(1))).await.unwrap();
        (chain, mining, node.newest().await.unwrap().unwrap().unsigned().to_bytes())
    };
    let (honest, lying) = (with_round_1(0).await, with_round_1(1_000).await);
    nodes.iter().for_each(|node| node.show(&honest.0));
    until("the log absorbs it", async || absorbed(&stage).await == Round(1)).await;
    let is_in_round_1 = |it: &MemberStatus| {
        it.certified.as_ref().is_some_and(|certified| certified.header.round() == Round(1))
    };
    stage.status_once(MemberId(3), "absorbs it", is_in_round_1).await;

    nodes[3].show(&lying.0);
    let refuses_with = async |code| {
        let Some(status) = stage.cluster.status(MemberId(3)).await else { return false };
        assert_ne!(status.final_round, lying.2);
        status.refusing.map(|it| larkspur_api::Refusal::from(it).code) == code
    };
    until("it finds the lie", async || refuses_with(Some(Code::LedgerMismatch)).await).await;
    stage.till.confirm(1).await;
    nodes[3].show(&honest.0);
    until("it serves again", async || refuses_with(None).await).await;
}

#[tokio::test]
async fn only_members_with_an_archive_prune_and_one_that_loses_its_disk_needs_no_watcher() {
    let mut options = on_ethereum(1);
    options.parameters.max_lifetime_ms = 4_000;
    options.settings.push("retention_seconds=1".parse().unwrap());
    let (mut stage, keeper) = (Stage::start(options).await, MemberId(0));
    stage.configure(keeper, |config| config.archives.clear());
    stage.hit(Action::Kill, keeper).await;
    stage.hit(Action::Restart, keeper).await;
    stage.cluster.wait_until_ready().await.unwrap();
    let kept_from =
        stage.status_once(keeper, "has a batch", |it| it.certified.is_some()).await.oldest_height;

    // Twice, so that the member without an archive has had as long as the others needed.
    let mut pruned_below = kept_from.max(Height(1));
    for _ in 0..2 {
        let before = pruned_below;
        until("a member with an archive prunes", async || {
            stage.till.confirm_by(50, 60_000, Route::Nearest).await;
            pruned_below = stage.status(MemberId(1)).await.oldest_height;
            pruned_below > before
        })
        .await;
    }
    assert_eq!(stage.status(keeper).await.oldest_height, kept_from);

    let paying = stage.till.keep_paying();
    stage.cluster.kill_ledger().await;
    stage.hit(Action::Wipe, MemberId(2)).await;
    stage.prove_that_it_signs(MemberId(2)).await;
    drop(paying);
    stage.finish().await;
}
