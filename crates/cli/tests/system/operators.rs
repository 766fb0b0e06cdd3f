//! The commands of docs/operate/changes.md, as operators run them.

use std::{
    fs::{self, File},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::Stdio,
};

use larkspur_client::{Client, MemberStatus, Options, Route};
use larkspur_harness::{
    cluster,
    faults::{Action, Target},
};
use larkspur_member::{Config, operator, protocol};
use larkspur_proof::{Height, MemberId, Plan, codec::Codec};
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpSocket,
    process::{Child, Command},
};
use tokio_util::sync::CancellationToken;

use crate::{
    epochs::pay_without_fail,
    stage::{BINARY, POLL, Stage, committee_of, http_get, larkspur, metric, until},
};

const FOUNDERS: [&str; 4] = ["member-0", "member-1", "member-2", "member-3"];

async fn run(dir: &Path, arguments: &str) -> Value {
    let (code, mut printed) = larkspur(dir, arguments).await;
    assert_eq!(code, 0, "{arguments}: {printed:?}");
    printed.remove(0)
}

async fn assert_refused(dir: &Path, arguments: &str, exit_code: i32, why: &str) {
    let (code, printed) = larkspur(dir, arguments).await;
    let error = printed[0]["error"].as_str().unwrap_or_default();
    assert!(code == exit_code && error.contains(why), "{arguments}: {code}, {printed:?}");
}

/// Writes plan.lkpl, and returns its digest.
async fn plan(dir: &Path, changes: &str) -> String {
    let plan = run(dir, &format!("epoch plan --overwrite {changes}")).await;
    plan["digest"].as_str().unwrap().to_owned()
}

fn signing(operator: &str, digest: &str) -> String {
    format!("epoch sign plan.lkpl --config {operator}/member.toml --digest {digest}")
}

/// A plan is refused until joiners that have restarted have caught up and linked again.
async fn submit_until_taken(dir: &Path, file: &str) {
    let is_taken = async || larkspur(dir, &format!("epoch submit {file}")).await.0 == 0;
    until("the plan is taken", is_taken).await;
}

async fn sign(dir: &Path, operators: &[&str], digest: &str) {
    for operator in operators {
        run(dir, &signing(operator, digest)).await;
    }
}

/// Its entry is in a file that is named by its number.
async fn print_new_secret(dir: &Path, member: MemberId) -> Vec<u8> {
    let arguments = format!(
        "epoch new-keys --config member-{member}/member.toml --out {member}.json --print-secret"
    );
    Command::new(BINARY).args(arguments.split(' ')).current_dir(dir).output().await.unwrap().stdout
}

async fn until_readyz_says(config: &Config, word: &str) {
    let says = |text: String| text.trim_end().ends_with(word);
    until(word, async || http_get(config.admin_listen, "/readyz").await.is_some_and(says)).await;
}

/// A member that is set up by the commands, in a folder of its name.
struct Joiner {
    name: &'static str,
    config: Config,
    dir: PathBuf,
    _ports: [TcpSocket; 3],
}

impl Joiner {
    async fn set_up(stage: &Stage, name: &'static str) -> Self {
        let ports = [(); 3].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        });
        let [peer, api, admin] = ports.each_ref().map(|it| it.local_addr().unwrap());
        let (dir, first) = (stage.cluster.layout().dir(), stage.cluster.committee().fingerprint());
        let entry = format!("--name {name} --peer-address {peer} --url http://{api}");
        run(dir, &format!("setup member --dir {name} {entry}")).await;
        let join = format!(
            "setup join --dir {name} --committee committee.json --fingerprint {first} \
             --peer-listen {peer} --api-listen {api} --admin-listen {admin}"
        );
        assert_refused(dir, &join, 1, "no member's").await;
        run(dir, &format!("{join} --standby")).await;
        let config = Config::load(&dir.join(name).join("member.toml")).unwrap();
        Self { name, config, dir: dir.into(), _ports: ports }
    }

    fn configure(&mut self, change: impl FnOnce(&mut Config)) {
        change(&mut self.config);
        let path = self.dir.join(self.name).join("member.toml");
        fs::write(path, self.config.to_toml().unwrap()).unwrap();
    }

    fn start(&self) -> Child {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.dir.join(format!("logs/{}.log", self.name)));
        let mut command = Command::new(BINARY);
        command
            .args(["member", "--config", &format!("{}/member.toml", self.name)])
            .current_dir(&self.dir);
        command.stderr(log.unwrap()).kill_on_drop(true).spawn().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_joins_a_pruned_log_and_another_leaves_once_its_last_batch_has_settled() {
    let mut options = committee_of(4);
    options.parameters.max_lifetime_ms = 4_000;
    options.settings.push("retention_seconds=1".parse().unwrap());
    let mut stage = Stage::start(options).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    for member in stage.everyone().iter() {
        until("the members have pruned", async || {
            stage.till.confirm_by(50, 60_000, Route::Nearest).await;
            stage.status(member).await.oldest_height > Height(1)
        })
        .await;
    }
    let (joiner, _paying) = (Joiner::set_up(&stage, "joiner").await, stage.till.keep_paying());
    let mut process = joiner.start();
    for is_wiped in [false, true] {
        until_readyz_says(&joiner.config, "standby").await;
        process.kill().await.unwrap();
        if is_wiped {
            fs::remove_dir_all(&joiner.config.data).unwrap();
        }
        process = joiner.start();
    }
    until_readyz_says(&joiner.config, "standby").await;
    assert!(metric(joiner.config.admin_listen, "larkspur_oldest_height").await > Some(1));

    // Every member that stays gets another number.
    let changes = "--remove member-0 --add joiner/entry.json --max-payload-bytes 70000 --max-lifetime-ms 60000";
    let digest = plan(dir, changes).await;
    sign(dir, &FOUNDERS, &digest).await;
    assert_refused(dir, "epoch submit plan.lkpl", 3, "have not accepted the plan: joiner").await;
    run(dir, &format!("{} --out joiner.lkpl", signing("joiner", &digest))).await;
    assert_eq!(run(dir, "status").await["members"][1]["plan"], *digest);
    stage.hit_all(Action::LedgerStall).await;
    assert_eq!(run(dir, "epoch submit plan.lkpl joiner.lkpl").await["epoch"], 2);
    let leaver = stage.config(MemberId(0));
    until_readyz_says(&leaver, "leaving").await;
    stage.hit_all(Action::LedgerResume).await;
    until_readyz_says(&leaver, "standby").await;
    let status = http_get(leaver.api_listen, "/v1/status").await.unwrap();
    assert!(status.contains("no_seat"), "a leaver gives a false reason: {status}");

    // The ledger starts only once a quorum of its present committee has vouched for it.
    stage.hit(Action::Kill, MemberId(0)).await;
    until_readyz_says(&joiner.config, "ok").await;
    stage.cluster.kill_ledger().await;
    stage.cluster.heal_all().await.unwrap();
    stage.hit(Action::Kill, MemberId(1)).await;
    stage.client.refresh_committees().await.unwrap();
    let large = stage.till.confirm_by(1, 70_000, Route::Nearest).await.remove(0);
    assert!(large.certified.certificate().signers.contains(MemberId(3)));
    let metrics = http_get(joiner.config.admin_listen, "/metrics").await.unwrap();
    for line in ["larkspur_epoch 2", "larkspur_peer_up{peer=\"member-1\"} 0"] {
        assert!(metrics.lines().any(|it| it == line), "{line} is not in {metrics}");
    }
    stage.till.audit().await;
    process.kill().await.unwrap();
}

/// Waits until the member's status has this error code.
async fn until_status_says(config: &Config, code: &str) {
    let says = |text: String| text.contains(code);
    until(code, async || http_get(config.api_listen, "/v1/status").await.is_some_and(says)).await;
}

/// Removes the last of five members, and returns its configuration.
async fn remove_the_fifth(stage: &Stage) -> Config {
    let dir = stage.cluster.layout().dir();
    sign(dir, &FOUNDERS, &plan(dir, "--remove member-4").await).await;
    submit_until_taken(dir, "plan.lkpl --quorum").await;
    stage.config(MemberId(4))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_says_no_seat_only_while_it_sees_its_successors_work() {
    let mut stage = Stage::start(committee_of(5)).await;
    let successors = Target::members(0..4);
    stage.hit_all(Action::LedgerStall).await;
    let leaver = remove_the_fifth(&stage).await;
    until_readyz_says(&leaver, "leaving").await;
    until_status_says(&leaver, "no_seat").await;
    stage.cluster.kill_ledger().await;
    stage.cluster.apply(Action::Pause, successors).await.unwrap();
    until_status_says(&leaver, "catching_up").await;
    until_readyz_says(&leaver, "leaving").await;

    stage.hit(Action::Kill, MemberId(4)).await;
    stage.hit(Action::Restart, MemberId(4)).await;
    until_readyz_says(&leaver, "leaving").await;
    stage.cluster.apply(Action::Resume, successors).await.unwrap();
    until_status_says(&leaver, "no_seat").await;
    until_readyz_says(&leaver, "leaving").await;
}

/// A wiped member learns closing proofs one by one. This one is held after the first, as all that
/// could give it the second are down.
#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_member_that_left_and_came_back_is_catching_up_in_its_epoch_without_a_seat() {
    let (mut stage, member) = (Stage::start(committee_of(5)).await, MemberId(4));
    let dir = &stage.cluster.layout().dir().to_owned();
    let config = remove_the_fifth(&stage).await;
    until_readyz_says(&config, "standby").await;
    let first_proof = fs::read(config.data.join("closing-proofs")).unwrap();
    let entry = serde_json::to_vec(stage.cluster.committee().member(member).unwrap());
    fs::write(dir.join("entry.json"), entry.unwrap()).unwrap();
    let digest = plan(dir, "--add entry.json").await;
    for operator in FOUNDERS.into_iter().chain(["member-4"]) {
        until("it signs", async || larkspur(dir, &signing(operator, &digest)).await.0 == 0).await;
    }
    submit_until_taken(dir, "plan.lkpl").await;
    stage.status_once(member, "is back", |it| it.epoch == 3 && it.voting).await;

    let others = Target::members(0..4);
    stage.cluster.kill_ledger().await;
    stage.cluster.apply(Action::Pause, others).await.unwrap();
    stage.hit(Action::Kill, member).await;
    for disk in [&config.data].into_iter().chain(&config.mirror) {
        fs::remove_dir_all(disk).unwrap();
        fs::create_dir(disk).unwrap();
    }
    fs::write(config.data.join("closing-proofs"), first_proof).unwrap();
    let standbys = |stage: &Stage| stage.log(member).matches("standing by").count();
    let before = standbys(&stage);
    stage.hit(Action::Restart, member).await;
    until("it stands by", async || standbys(&stage) > before).await;
    for _ in 0..50 {
        let status = http_get(config.api_listen, "/v1/status").await.unwrap();
        assert!(status.contains("catching_up"), "a member gives a false reason: {status}");
        let readiness = http_get(config.admin_listen, "/readyz").await.unwrap();
        assert!(readiness.ends_with("catching_up\n"), "it is not leaving: {readiness}");
        tokio::time::sleep(POLL).await;
    }

    stage.cluster.apply(Action::Resume, others).await.unwrap();
    stage.status_once(member, "has its seat", |it| it.epoch == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_epoch_is_not_closed_for_a_committee_that_would_lack_a_quorum() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    let (wiped, mut deaf) =
        (Joiner::set_up(&stage, "wiped").await, Joiner::set_up(&stage, "deaf").await);
    fs::remove_dir_all(&wiped.config.data).unwrap();
    let listed = deaf.config.peer_listen;
    deaf.configure(|config| config.peer_listen.set_port(0));
    let (_wiped, mut process) = (wiped.start(), deaf.start());
    until_readyz_says(&wiped.config, "standby").await;
    until_readyz_says(&deaf.config, "standby").await;
    let digest =
        plan(dir, "--replace member-2=wiped/entry.json --replace member-3=deaf/entry.json").await;
    sign(dir, &["member-0", "member-1", "member-2", "wiped", "deaf"], &digest).await;
    let flaws =
        "quorum: wiped has lost its safety state; deaf has no link to member-0, member-1, wiped";
    assert_refused(dir, "epoch submit plan.lkpl", 4, flaws).await;
    process.kill().await.unwrap();
    assert_refused(dir, "epoch submit plan.lkpl", 4, "deaf does not answer").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 1);

    deaf.configure(|config| config.peer_listen = listed);
    let _deaf = deaf.start();
    until_readyz_says(&deaf.config, "standby").await;
    run(dir, "epoch submit plan.lkpl").await;
    until_readyz_says(&wiped.config, "ok").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
}

/// A process forgets its plan when it restarts, or accepts another.
#[tokio::test(flavor = "multi_thread")]
async fn members_that_have_forgotten_the_plan_are_checked_all_the_same() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    let mut joiners = [Joiner::set_up(&stage, "one").await, Joiner::set_up(&stage, "two").await];
    let (listed, mut processes) = (joiners.each_ref().map(|it| it.config.clone()), Vec::new());
    let mut restart_with = async |change: fn(&mut Config)| {
        for mut process in std::mem::take(&mut processes) {
            Child::kill(&mut process).await.unwrap();
        }
        for (joiner, listed) in joiners.iter_mut().zip(&listed) {
            joiner.config = listed.clone();
            joiner.configure(change);
            processes.push(joiner.start());
            until_readyz_says(&joiner.config, "standby").await;
        }
    };
    let assert_not_ready =
        async |why| assert_refused(dir, "epoch submit signed.lkpl", 4, why).await;
    restart_with(|config| config.peer_listen.set_port(0)).await;
    let digest =
        plan(dir, "--replace member-2=one/entry.json --replace member-3=two/entry.json").await;
    sign(dir, &["member-0", "member-1", "member-2", "one", "two"], &digest).await;
    fs::rename(dir.join("plan.lkpl"), dir.join("signed.lkpl")).unwrap();

    restart_with(|config| config.peer_listen.set_port(0)).await;
    assert_not_ready("one has no link to member-0, member-1").await;
    sign(dir, &FOUNDERS[..2], &plan(dir, "").await).await;
    assert_not_ready("two has no link to member-0, member-1").await;
    // As when their volumes are mounted late.
    restart_with(|config| {
        config.data.set_file_name("unmounted");
        config.mirror = None;
    })
    .await;
    assert_not_ready("two is not ready (it has lost its safety state)").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 1);

    restart_with(|_| {}).await;
    run(dir, "epoch submit signed.lkpl").await;
    until_readyz_says(&listed[0], "ok").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
}

/// The lower number dials the higher, so only member-0 lacks a link to the joiner.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_down_does_not_make_up_for_a_missing_link() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let mut deaf = Joiner::set_up(&stage, "deaf").await;
    deaf.configure(|config| config.peer_listen.set_port(0));
    let _deaf = deaf.start();
    until_readyz_says(&deaf.config, "standby").await;
    let digest = plan(dir, "--replace member-1=deaf/entry.json").await;
    sign(dir, &["member-0", "member-1", "member-2", "deaf"], &digest).await;
    stage.hit(Action::Kill, MemberId(3)).await;
    let flaws = "deaf has no link to member-0; member-3 does not answer";
    assert_refused(dir, "epoch submit plan.lkpl --quorum", 4, flaws).await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 1);
}

/// Without the three that are to leave, the current committee cannot carry the plan out.
#[tokio::test(flavor = "multi_thread")]
async fn an_outage_does_not_make_a_submitted_plan_a_failure() {
    let mut stage = Stage::start(committee_of(7)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let digest = plan(dir, "--remove member-4 --remove member-5 --remove member-6").await;
    sign(dir, &[&FOUNDERS[..], &["member-4"]].concat(), &digest).await;
    for leaver in 4..7 {
        stage.hit(Action::Kill, MemberId(leaver)).await;
    }
    let outage = async {
        let is_submitted = async || stage.log(MemberId(0)).contains("is_submitted=true");
        until("the plan is submitted", is_submitted).await;
        stage.hit_all(Action::Kill).await;
        stage.cluster.kill_ledger().await;
    };
    let submitting = "epoch submit plan.lkpl --timeout 8";
    tokio::join!(assert_refused(dir, submitting, 5, "no server has shown"), outage);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_another_has_submitted_meanwhile_is_not_called_refused() {
    let mut stage = Stage::start(committee_of(5)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let joiner = Joiner::set_up(&stage, "joiner").await;
    let mut process = joiner.start();
    until_readyz_says(&joiner.config, "standby").await;
    let digest = plan(dir, "--replace member-2=joiner/entry.json --remove member-4").await;
    sign(dir, &[&FOUNDERS[..], &["joiner"]].concat(), &digest).await;
    fs::rename(dir.join("plan.lkpl"), dir.join("signed.lkpl")).unwrap();
    // The command goes on asking for these two, and member-0 shows when it has begun.
    process.kill().await.unwrap();
    stage.hit(Action::Kill, MemberId(3)).await;
    sign(dir, &FOUNDERS[..1], &plan(dir, "").await).await;
    stage.till.confirm(1).await;
    let mut command = Command::new(BINARY);
    command.args(["epoch", "submit", "signed.lkpl", "--json"]).current_dir(dir);
    command.env("LARKSPUR_COMMITTEE", "committee.json");
    let first = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let pid = rustix::process::Pid::from_raw(first.id().unwrap() as i32).unwrap();
    let holds_it = |it: &MemberStatus| it.plan.is_some_and(|it| it.to_string() == digest);
    stage.status_once(MemberId(0), "is shown the plan", holds_it).await;
    // So it never sees the next committee ready.
    kill_process(pid, Signal::STOP).unwrap();
    let _process = joiner.start();
    until_readyz_says(&joiner.config, "standby").await;
    submit_until_taken(dir, "signed.lkpl").await;
    kill_process(pid, Signal::CONT).unwrap();
    let ended = first.wait_with_output().await.unwrap();
    assert!(ended.status.success(), "{ended:?}");
    assert_eq!(serde_json::from_slice::<Value>(&ended.stdout).unwrap()["epoch"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn retiring_keys_never_puts_a_stale_file_in_their_place() {
    let (stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let (dir, key) = (stage.cluster.layout().dir(), stage.config(member).key);
    run(dir, "epoch new-keys --config member-0/member.toml --out abandoned.json").await;
    let secret = String::from_utf8(print_new_secret(dir, member).await).unwrap();
    stage.configure(member, |it| it.next_key_command = vec!["printf".into(), "%s".into(), secret]);
    kill_process(stage.pid(member), Signal::HUP).unwrap();
    until("it has reloaded", async || stage.log(member).contains("reloaded")).await;
    sign(dir, &FOUNDERS, &plan(dir, "--rotate 0.json").await).await;
    run(dir, "epoch submit plan.lkpl").await;
    let (old, retiring) =
        (fs::read(&key).unwrap(), "epoch retire-keys --config member-0/member.toml");
    until("the keys retire", async || larkspur(dir, retiring).await.0 == 0).await;
    assert!(fs::read(&key).unwrap() == old, "keys that have no seat were called the new ones");
    assert_eq!(run(dir, retiring).await["erased"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn retiring_keys_erases_the_file_that_a_link_leads_to() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    let vault = dir.join("vault");
    fs::create_dir(&vault).unwrap();
    let link = |path: &Path, name: &str| {
        fs::rename(path, vault.join(name)).unwrap();
        symlink(format!("../vault/{name}"), path).unwrap();
    };
    let mut rotated = Vec::new();
    for name in &FOUNDERS[..2] {
        let [key, next] = ["member.key", "member.key.next"].map(|it| dir.join(name).join(it));
        link(&key, name);
        run(dir, &format!("epoch new-keys --config {name}/member.toml --out {name}.json")).await;
        rotated.push((name, fs::read(&next).unwrap(), key, next));
    }
    link(&dir.join("member-1/member.key.next"), "next");
    sign(dir, &FOUNDERS, &plan(dir, "--rotate member-0.json --rotate member-1.json").await).await;
    run(dir, "epoch submit plan.lkpl").await;
    for (name, new, key, next) in rotated {
        let retiring = format!("epoch retire-keys --config {name}/member.toml");
        until("the keys retire", async || larkspur(dir, &retiring).await.0 == 0).await;
        assert!(fs::read(vault.join(name)).unwrap() == new, "the old secret is left");
        assert!(key.is_symlink() && fs::symlink_metadata(next).is_err());
        assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(fs::read_dir(vault).unwrap().count(), 2, "the next rotation would miss a copy");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_founder_and_no_ledger_a_change_goes_through_as_the_error_advises() {
    let mut stage = Stage::start(cluster::Options { replacements: 1, ..committee_of(4) }).await;
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    stage.cluster.wait_until_ready().await.unwrap();
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
    stage.cluster.kill_ledger().await;
    let dir = stage.cluster.layout().dir();
    let (code, said) = larkspur(dir, "epoch plan").await;
    let advice = said[0]["advice"].as_str().unwrap();
    assert!(code == 1 && advice.contains("--closing-proofs"), "{said:?}");

    let proofs = "--closing-proofs member-0-1/data/closing-proofs";
    let operators = ["member-0-1", "member-1-1", "member-2-1", "member-3-1"];
    sign(dir, &operators, &plan(dir, proofs).await).await;
    run(dir, &format!("epoch show plan.lkpl {proofs}")).await;
    run(dir, &format!("epoch submit plan.lkpl {proofs}")).await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_is_malformed_expired_short_of_signatures_or_replayed_changes_nothing() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    for (changes, code, why) in [
        ("--remove nobody", 1, "no member called \"nobody\""),
        ("--max-lifetime-ms 1000", 3, "max_lifetime_ms may not fall"),
        ("--url member-1=ftp://x", 3, "a URL is http"),
        ("--add committee.json", 1, "is not a member's entry"),
    ] {
        assert_refused(dir, &format!("epoch plan {changes}"), code, why).await;
    }
    assert_refused(dir, "epoch submit committee.json", 3, "is not a plan").await;
    let expired = plan(dir, "--expires-in 1").await;
    until("the plan expires", async || {
        larkspur(dir, "epoch submit plan.lkpl").await.1[0].to_string().contains("expired")
    })
    .await;
    assert_refused(dir, &signing("member-0", &expired), 3, "expired").await;

    let digest = plan(dir, "").await;
    assert_refused(dir, &signing("member-0", &expired), 3, "not the plan with that digest").await;
    sign(dir, &FOUNDERS[..2], &digest).await;
    assert_refused(dir, "epoch submit plan.lkpl --quorum", 3, "have not: member-2, member-3").await;
    // The members check for themselves.
    let assert_members_refuse = async |why: &str| {
        let plan =
            larkspur_proof::codec::Codec::from_bytes(fs::read(dir.join("plan.lkpl")).unwrap());
        let members = &stage.cluster.committee().file().members;
        for answer in larkspur_member::operator::submit(&plan.unwrap(), members).await {
            assert!(answer.as_ref().is_err_and(|it| it.message.contains(why)), "{answer:?}");
        }
    };
    assert_members_refuse("it needs 3").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 1);

    sign(dir, &FOUNDERS[2..3], &digest).await;
    run(dir, "epoch submit plan.lkpl --quorum").await;
    assert_refused(dir, "epoch submit plan.lkpl --quorum", 3, "has closed already").await;
    for member in stage.everyone().iter() {
        stage.status_once(member, "is in the next epoch", |it| it.epoch == 2).await;
    }
    assert_members_refuse("has closed already").await;
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_rotated_in_files_and_into_a_secrets_manager() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, [in_file, managed]) =
        (&stage.cluster.layout().dir().to_owned(), [0, 1].map(MemberId));
    let old = fs::read(stage.config(in_file).key).unwrap();
    run(dir, "epoch new-keys --config member-0/member.toml --out 0.json").await;
    let secret = String::from_utf8(print_new_secret(dir, managed).await);
    let command = vec!["printf".into(), "%s".into(), secret.unwrap()];

    let digest = plan(dir, "--rotate 0.json --rotate 1.json").await;
    assert_refused(dir, &signing("member-1", &digest), 3, "but not with your keys").await;
    stage.configure(managed, |config| config.next_key_command = command.clone());
    assert_refused(dir, &signing("member-1", &digest), 4, "does not have the keys").await;
    kill_process(stage.pid(managed), Signal::HUP).unwrap();
    until("it has reloaded", async || stage.log(managed).contains("reloaded")).await;
    sign(dir, &FOUNDERS, &digest).await;
    let retiring = "epoch retire-keys --config member-0/member.toml";
    assert_refused(dir, retiring, 1, "no new keys of this member's have a seat").await;
    stage.hit_all(Action::LedgerStall).await;
    run(dir, "epoch submit plan.lkpl").await;
    stage.status_once(in_file, "is in the next epoch", |it| it.epoch == 2).await;
    assert_refused(dir, retiring, 1, "has not settled yet").await;
    stage.hit_all(Action::LedgerResume).await;
    until("the keys retire", async || larkspur(dir, retiring).await.0 == 0).await;
    assert_ne!(fs::read(stage.config(in_file).key).unwrap(), old);

    fs::remove_file(stage.config(managed).key).unwrap();
    stage.configure(managed, |it| it.key_command = std::mem::take(&mut it.next_key_command));
    stage.hit_all(Action::Kill).await;
    stage.hit_all(Action::Restart).await;
    stage.prove_that_it_signs(in_file).await;
    stage.prove_that_it_signs(managed).await;
    stage.finish().await;
}

/// As systemd does at each start: a fresh directory that nobody may write to, with files that only
/// their owner and group may read.
fn load_credentials(dir: &Path, credentials: &[(&str, &[u8])]) {
    let set_mode = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode));
    _ = set_mode(dir, 0o700).and_then(|()| fs::remove_dir_all(dir));
    fs::create_dir(dir).unwrap();
    for (name, secret) in credentials {
        fs::write(dir.join(name), secret).and_then(|()| set_mode(&dir.join(name), 0o440)).unwrap();
    }
    set_mode(dir, 0o550).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_a_credential_is_used_and_rotated_and_never_written() {
    let (mut stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let dir = &stage.cluster.layout().dir().to_owned();
    let (credentials, file) = (&dir.join("credentials"), stage.config(member).key);
    let old = fs::read(&file).unwrap();
    fs::remove_file(&file).unwrap();
    stage.configure(member, |config| config.key = credentials.join("member.key"));
    let restart_with = async |stage: &mut Stage, loaded: &[(&str, &[u8])]| {
        stage.hit(Action::Kill, member).await;
        load_credentials(credentials, loaded);
        stage.hit(Action::Restart, member).await;
        stage.cluster.wait_until_ready().await.unwrap();
    };
    restart_with(&mut stage, &[("member.key", &old)]).await;
    let new = print_new_secret(dir, member).await;
    assert_eq!(fs::read_dir(credentials).unwrap().count(), 1);
    restart_with(&mut stage, &[("member.key", &old), ("member.key.next", &new)]).await;
    sign(dir, &FOUNDERS, &plan(dir, "--rotate 0.json").await).await;
    run(dir, "epoch submit plan.lkpl").await;
    restart_with(&mut stage, &[("member.key", &new)]).await;
    stage.prove_that_it_signs(member).await;
    assert!(!file.exists() && fs::read_dir(credentials).unwrap().count() == 1);
    fs::set_permissions(credentials, fs::Permissions::from_mode(0o700)).unwrap();
    stage.finish().await;
}

/// Writes a copy of the binary that speaks `version`, and links to no other.
fn write_release(path: &Path, version: u32) {
    let (label, mut binary) = (b"larkspur/protocol=", fs::read(BINARY).unwrap());
    let at = binary.windows(label.len()).position(|it| it == label).unwrap() + label.len();
    assert_eq!(std::mem::replace(&mut binary[at], version as u8), protocol() as u8);
    fs::write(path, binary).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

/// Gives every member a `next_binary`, and returns the protocol that it speaks.
async fn stage_the_next_release(stage: &mut Stage) -> u32 {
    let (dir, next) = (&stage.cluster.layout().dir().to_owned(), protocol() + 1);
    write_release(&dir.join("next"), next);
    for member in stage.everyone().iter() {
        stage.configure(member, |config| config.next_binary = Some(dir.join("next")));
        kill_process(stage.pid(member), Signal::HUP).unwrap();
        until("it has reloaded", async || stage.log(member).contains("reloaded")).await;
    }
    next
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_all_become_their_next_binary_at_once_need_no_ledger() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let next = stage_the_next_release(&mut stage).await;
    sign(dir, &FOUNDERS, &plan(dir, &format!("--protocol {next}")).await).await;
    stage.cluster.kill_ledger().await;
    run(dir, "epoch submit plan.lkpl").await;
    for member in stage.everyone().iter() {
        stage.status_once(member, "votes again", |it| it.protocol == next && it.voting).await;
    }
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn at_the_end_of_an_epoch_each_member_becomes_the_binary_that_speaks_the_next_protocol() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, next) = (&stage.cluster.layout().dir().to_owned(), protocol() + 1);
    let older = plan(dir, &format!("--protocol {}", protocol() - 1)).await;
    assert_refused(dir, &signing("member-0", &older), 4, "is older than this binary's").await;
    let digest = plan(dir, &format!("--protocol {next}")).await;
    assert_refused(dir, &signing("member-0", &digest), 4, "stage one as `next_binary`").await;
    for member in stage.everyone().iter() {
        stage.configure(member, |config| config.next_binary = Some(dir.join("next")));
        kill_process(stage.pid(member), Signal::HUP).unwrap();
        until("it has reloaded", async || stage.log(member).contains("reloaded")).await;
    }
    write_release(&dir.join("next"), protocol());
    assert_refused(dir, &signing("member-0", &digest), 4, "is not ready for protocol").await;
    let choosy =
        format!("#!/bin/sh\n[ -f \"$4\" ] && echo unknown field >&2 && exit 1\necho {next}\n");
    fs::write(dir.join("next"), choosy).unwrap();
    assert_refused(dir, &signing("member-0", &digest), 4, "unknown field").await;
    assert_refused(dir, "epoch protocol --config committee.json", 1, "committee.json").await;
    write_release(&dir.join("next"), next);
    sign(dir, &FOUNDERS, &digest).await;

    let mut spare = Joiner::set_up(&stage, "spare").await;
    spare.configure(|config| config.next_binary = Some(dir.join("next")));
    let _spare = spare.start();
    until_readyz_says(&spare.config, "standby").await;
    // By default, what no member takes for a second is refused.
    let patient = Options { refuse_after: Options::default().deadline, ..Options::default() };
    stage.till.client = Client::new(stage.cluster.committee().clone(), patient).unwrap();
    let (sleeper, stop) = (MemberId(3), CancellationToken::new());
    stage.hit(Action::Kill, sleeper).await;
    let paying = tokio::spawn(pay_without_fail(stage.till.clone(), Route::Nearest, stop.clone()));
    stage.till.confirm(1).await;
    run(dir, "epoch submit plan.lkpl").await;
    // It starts with the old binary, which learns that its epoch is over.
    stage.hit(Action::Restart, sleeper).await;
    for member in stage.everyone().iter() {
        stage.status_once(member, "votes again", |it| it.protocol == next && it.voting).await;
    }
    stage.till.confirm(1).await;
    stop.cancel();
    assert!(paying.await.unwrap().iter().any(|it| it.header().epoch == 2));
    until("the spare is upgraded", async || {
        let metrics = http_get(spare.config.admin_listen, "/metrics").await;
        metrics.is_some_and(|it| it.contains(&format!("protocol=\"{next}\"")))
    })
    .await;
    until_readyz_says(&spare.config, "standby").await;
    // No process has ended: each became the new binary.
    assert!(stage.cluster.unexpected_exits().is_empty());
    stage.prove_that_it_signs(sleeper).await;
    stage.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_with_a_ledger_url_at_which_nothing_answers_is_refused() {
    let stage = Stage::start(committee_of(4)).await;
    let (dir, nobody) = (stage.cluster.layout().dir(), TcpSocket::new_v4().unwrap());
    nobody.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let digest = plan(dir, &format!("--ledger-url http://{}", nobody.local_addr().unwrap())).await;
    for operator in FOUNDERS {
        larkspur(dir, &signing(operator, &digest)).await;
    }
    assert_ne!(larkspur(dir, "epoch submit plan.lkpl").await.0, 0, "the plan was carried out");

    let (_follower, url) = crate::followers::start_follower(&stage, "--data follower").await;
    let digest = plan(dir, &format!("--ledger-url {url}")).await;
    for operator in FOUNDERS {
        larkspur(dir, &signing(operator, &digest)).await;
    }
    assert_ne!(larkspur(dir, "epoch submit plan.lkpl").await.0, 0, "a follower takes no posts");

    let same_ledger = stage.cluster.committee().file().ledger.url.replace("127.0.0.1", "localhost");
    sign(dir, &FOUNDERS, &plan(dir, &format!("--ledger-url {same_ledger}")).await).await;
    run(dir, "epoch submit plan.lkpl").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_have_had_a_seat_are_not_offered_as_new() {
    let stage = Stage::start(committee_of(4)).await;
    let (dir, key) = (stage.cluster.layout().dir(), stage.config(MemberId(0)).key);
    fs::copy(&key, key.with_added_extension("next")).unwrap();
    assert_refused(dir, "epoch new-keys --config member-0/member.toml", 1, "had a seat").await;
}

/// The command hangs from its second call on, which comes when the member finds that it has no seat.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_with_no_seat_stands_by_and_stops_while_its_key_command_hangs() {
    let stage = Stage::start(committee_of(4)).await;
    let mut spare = Joiner::set_up(&stage, "spare").await;
    let script = r#"mkdir "$0.read" && exec cat "$0"; while [ -e "$0" ]; do sleep 1; done"#;
    spare.configure(|it| {
        it.key_command = ["sh", "-c", script, it.key.to_str().unwrap()].map(String::from).into();
    });
    for is_at_start in [false, true] {
        let mut process = spare.start();
        let log = spare.dir.join("logs/spare.log");
        let calls = || fs::read_to_string(&log).unwrap().matches("mkdir:").count();
        until("the command hangs", async || calls() > is_at_start.into()).await;
        if !is_at_start {
            until_readyz_says(&spare.config, "standby").await;
        }
        let pid = rustix::process::Pid::from_raw(process.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        until("it stops", async || process.try_wait().unwrap().is_some_and(|it| it.success()))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_that_is_short_of_disk_says_so_and_accepts_no_plan() {
    let stage = Stage::start(committee_of(4)).await;
    let mut spare = Joiner::set_up(&stage, "spare").await;
    spare.configure(|config| config.min_free_disk_mib = 1 << 30);
    let _spare = spare.start();
    until("it says that its disk is full", async || {
        let answer = http_get(spare.config.admin_listen, "/readyz").await.unwrap_or_default();
        assert!(!answer.contains("standby"), "a spare that is short of disk says standby");
        answer.contains("disk_full")
    })
    .await;
    let dir = stage.cluster.layout().dir();
    let digest = plan(dir, "--add spare/entry.json").await;
    assert_refused(dir, &signing("spare", &digest), 4, "min_free_disk_mib").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_signs_though_the_log_stands_still_for_a_moment() {
    let mut stage = Stage::start(committee_of(4)).await;
    let joiner = Joiner::set_up(&stage, "joiner").await;
    let _process = joiner.start();
    until_readyz_says(&joiner.config, "standby").await;
    let digest = plan(&joiner.dir, "--add joiner/entry.json").await;
    stage.hit_all(Action::Pause).await;
    // So that no batch which was on its way makes the joiner level again.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let readyz = async || http_get(joiner.config.admin_listen, "/readyz").await.unwrap_or_default();
    until("it counts as behind", async || readyz().await.contains("catching_up")).await;

    let mut command = Command::new(BINARY);
    command.args(signing("joiner", &digest).split(' ')).current_dir(&joiner.dir);
    command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "Waiting for your member to catch up.");
    stage.hit_all(Action::Resume).await;
    assert!(process.wait().await.unwrap().success(), "{:?}", lines.next_line().await);
}

/// Three spares that have caught up.
async fn spares(stage: &Stage, next_binary: Option<PathBuf>) -> Vec<(Joiner, Child)> {
    let mut joiners = Vec::new();
    for name in ["a", "b", "c"] {
        let mut joiner = Joiner::set_up(stage, name).await;
        joiner.configure(|config| config.next_binary = next_binary.clone());
        let process = joiner.start();
        until_readyz_says(&joiner.config, "standby").await;
        joiners.push((joiner, process));
    }
    joiners
}

/// All sign a plan in which the spares replace three founders.
async fn sign_them_in(dir: &Path, mut changes: Vec<String>) {
    for (name, leaver) in ["a", "b", "c"].into_iter().zip(FOUNDERS) {
        changes.push(format!("--replace {leaver}={name}/entry.json"));
    }
    let digest = plan(dir, &changes.join(" ")).await;
    sign(dir, &[&FOUNDERS[..], &["a", "b", "c"]].concat(), &digest).await;
}

/// Three joiners that have signed a plan to replace three founders.
async fn joiners_with_a_plan(stage: &Stage) -> Vec<(Joiner, Child)> {
    let joiners = spares(stage, None).await;
    sign_them_in(stage.cluster.layout().dir(), Vec::new()).await;
    joiners
}

async fn until_they_are_in_sync(joiners: &[(Joiner, Child)]) {
    for (joiner, _) in joiners {
        let is_voting =
            |text: String| ["ok", "abstaining"].iter().any(|it| text.trim_end().ends_with(it));
        let readyz = async || http_get(joiner.config.admin_listen, "/readyz").await;
        until("a joiner is in sync", async || readyz().await.is_some_and(is_voting)).await;
    }
}

/// Restarts the joiners, waits until each has heard from the ledger, kills that, and submits the plan.
async fn take_over_after_restarts(stage: &mut Stage, mut joiners: Vec<(Joiner, Child)>) {
    let dir = &stage.cluster.layout().dir().to_owned();
    for (joiner, process) in &mut joiners {
        process.kill().await.unwrap();
        let log = dir.join(format!("logs/{}.log", joiner.name));
        fs::remove_file(&log).unwrap();
        *process = joiner.start();
        let heard = "the ledger has answered";
        until(heard, async || fs::read_to_string(&log).is_ok_and(|it| it.contains(heard))).await;
    }
    stage.cluster.kill_ledger().await;
    submit_until_taken(dir, "plan.lkpl").await;
    until_they_are_in_sync(&joiners).await;
}

/// Their restarts lose the nonces in the plan (N8), so only what they heard in standby informs them (R19).
#[tokio::test(flavor = "multi_thread")]
async fn joiners_that_restarted_after_signing_take_over_while_the_ledger_is_down() {
    let mut stage = Stage::start(committee_of(4)).await;
    let joiners = joiners_with_a_plan(&stage).await;
    take_over_after_restarts(&mut stage, joiners).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn joiners_that_heard_from_the_ledger_in_standby_stay_informed_in_their_next_binary() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let next = stage_the_next_release(&mut stage).await;
    let joiners = spares(&stage, Some(dir.join("next"))).await;
    sign_them_in(dir, vec![format!("--protocol {next}")]).await;
    take_over_after_restarts(&mut stage, joiners).await;
}

/// These processes never hear from the ledger, so only their nonces in the plan inform them (N8).
#[tokio::test(flavor = "multi_thread")]
async fn joiners_that_accepted_the_plan_stay_informed_in_their_next_binary() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let next = stage_the_next_release(&mut stage).await;
    let mut joiners = spares(&stage, Some(dir.join("next"))).await;
    stage.cluster.kill_ledger().await;
    for (joiner, process) in &mut joiners {
        process.kill().await.unwrap();
        *process = joiner.start();
        until_readyz_says(&joiner.config, "standby").await;
    }
    sign_them_in(dir, vec![format!("--protocol {next}")]).await;
    submit_until_taken(dir, "plan.lkpl").await;
    until_they_are_in_sync(&joiners).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_waits_for_joiners_that_restarted_while_the_ledger_was_down() {
    let mut stage = Stage::start(committee_of(4)).await;
    let dir = &stage.cluster.layout().dir().to_owned();
    let mut joiners = joiners_with_a_plan(&stage).await;
    stage.cluster.kill_ledger().await;
    for (joiner, process) in &mut joiners {
        process.kill().await.unwrap();
        *process = joiner.start();
        until_readyz_says(&joiner.config, "standby").await;
    }
    let why = "would wait for the ledger";
    assert_refused(dir, "epoch submit plan.lkpl", 4, why).await;

    // Anyone who has the signed plan can leave out the command's check.
    let plan = Plan::from_bytes(fs::read(dir.join("plan.lkpl")).unwrap()).unwrap();
    let answers = operator::submit(&plan, &stage.cluster.committee().file().members).await;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    for founder in FOUNDERS {
        let log = dir.join(format!("logs/{founder}.log"));
        until("a member says why", async || fs::read_to_string(&log).unwrap().contains(why)).await;
    }
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 1);

    stage.cluster.heal_all().await.unwrap();
    until_they_are_in_sync(&joiners).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the later plan was refused")]
async fn known_issue_a_plan_that_waits_blocks_every_other_plan() {
    let stage = Stage::start(committee_of(4)).await;
    let dir = stage.cluster.layout().dir();
    for (_, mut process) in joiners_with_a_plan(&stage).await {
        process.kill().await.unwrap();
    }
    let waiting = Plan::from_bytes(fs::read(dir.join("plan.lkpl")).unwrap()).unwrap();
    let answers = operator::submit(&waiting, &stage.cluster.committee().file().members).await;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");

    sign(dir, &FOUNDERS, &plan(dir, "").await).await;
    let (exit_code, lines) = larkspur(dir, "epoch submit plan.lkpl").await;
    assert!(exit_code != 4, "the later plan was refused: {lines:?}");
    assert_eq!(exit_code, 0, "{lines:?}");
}
