//! The ledger is down, or comes back with old copies of all that it stores (G22 to G22f).

use std::{fs, path::PathBuf, process::Stdio, time::Duration};

use futures::StreamExt;
use larkspur_api::{ledger_client, v1};
use larkspur_client::{Code, MemberStatus, Outcome, Route, Start, Update};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_ledger::StandIn;
use larkspur_proof::{FinalRound, MemberId, Round, codec::Codec};
use tokio::{process::Command, time::timeout};

use crate::stage::{BINARY, Stage, committee_of, until, within};

fn place(stage: &Stage, name: &str) -> PathBuf {
    stage.cluster.layout().dir().join(name)
}

/// Kills the ledger, and copies its whole folder.
pub async fn save(stage: &mut Stage, name: &str) {
    stage.cluster.kill_ledger().await;
    let paths = [stage.cluster.layout().ledger(), place(stage, name)];
    assert!(Command::new("cp").arg("-a").args(paths).status().await.unwrap().success());
}

/// Kills the ledger, and deletes its run note (G22j), so that its next start has only witnesses to go by.
async fn power_off(stage: &mut Stage) {
    stage.cluster.kill_ledger().await;
    let key = stage.cluster.committee().file().ledger.key().unwrap();
    let files = fs::read_dir(stage.cluster.layout().dir()).unwrap().map(Result::unwrap);
    let prefix = format!("larkspur-ledger-{key}");
    for note in files.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix)) {
        fs::remove_file(note.path()).unwrap();
    }
}

/// Powers the ledger off, and puts a saved folder in the place of its own, as on a new machine.
pub async fn restore(stage: &mut Stage, name: &str) {
    power_off(stage).await;
    put_back(stage, name);
    for dir in [stage.cluster.layout().ledger_data(), stage.cluster.layout().ledger_mirror()] {
        _ = fs::remove_file(dir.join("noted-on"));
    }
}

fn put_back(stage: &Stage, name: &str) {
    let folder = stage.cluster.layout().ledger();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(place(stage, name), folder).unwrap();
}

pub async fn start_ledger(stage: &mut Stage) {
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    until("the ledger answers", async || stage.client.ledger_status().await.is_ok()).await;
}

/// Runs the ledger outside the cluster, with more flags.
pub fn ledger_with(stage: &Stage, flags: &[&str]) -> Command {
    ledger_with_rounds(stage, "1", flags)
}

fn ledger_with_rounds(stage: &Stage, seconds: &str, flags: &[&str]) -> Command {
    let (layout, mut command) = (stage.cluster.layout(), Command::new(BINARY));
    let listen = stage.cluster.committee().file().ledger.url.trim_start_matches("http://");
    command.args(["ledger", "--round-seconds", seconds, "--listen", listen]).args(flags);
    command.arg("--committee").arg(layout.committee()).arg("--key").arg(layout.ledger_key());
    command.arg("--mirror").arg(layout.ledger_mirror());
    command.arg("--data").arg(layout.ledger_data()).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Writes the file that disowns the rounds up to 1,000, and gives its path.
fn choice_to_disown(stage: &Stage) -> String {
    fs::write(place(stage, "disown"), "1000\n").unwrap();
    place(stage, "disown").display().to_string()
}

/// Stalls the ledger once three more rounds are settled, and gives its last, which all have absorbed.
async fn stall_three_rounds_on(stage: &mut Stage) -> Round {
    let now = stage.round().await.round;
    stage.round_once("more rounds settle", |it| it.settled_head.round >= now.plus(3)).await;
    stage.hit_all(Action::LedgerStall).await;
    let last = stage.round().await.round;
    for member in stage.everyone().iter() {
        let has_absorbed =
            |it: &MemberStatus| it.certified.as_ref().is_some_and(|it| it.header.round() == last);
        stage.status_once(member, "absorbs the last round", has_absorbed).await;
    }
    last
}

async fn round_from(stage: &Stage, round: Round) -> FinalRound {
    stage.round_once("the ledger closes rounds", |it| it.round >= round).await;
    stage.client.ledger_status().await.unwrap().final_round.unwrap()
}

#[tokio::test]
async fn members_that_restart_with_an_old_ledger_bring_it_up_to_date() {
    let mut stage = Stage::start(committee_of(4)).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    stage.till.confirm(10).await;
    let forced = stage.till.sign(2, 100);
    stage.client.force(&forced[0]).await.unwrap();
    stall_three_rounds_on(&mut stage).await;
    let (last, receipt) = (stage.round().await, stage.client.force(&forced[1]).await.unwrap());
    stage.hit_all(Action::Kill).await;

    restore(&mut stage, "old").await;
    stage.hit_all(Action::Restart).await;
    stage.go_on_without_ledger().await;
    stage.till.confirm(10).await;
    start_ledger(&mut stage).await;
    let rounds = StandIn::new(
        &stage.cluster.committee().file().ledger.url,
        stage.cluster.committee().clone(),
    );
    let mut rounds = rounds.unwrap().rounds(last.round);
    assert_eq!(within("it has the round", rounds.next()).await.unwrap().round.header, last);
    let open = within("the open round closes", rounds.next()).await.unwrap();
    assert_eq!(open.entries.transactions(), &forced[1..], "{receipt:?}");
    stage.finish().await;
}

#[tokio::test]
async fn members_give_a_receipt_back_to_an_old_ledger_that_lacks_only_that() {
    let round = Duration::from_secs(3_600);
    let mut stage = Stage::start(Options { round, ..committee_of(4) }).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let forced = stage.till.sign(2, 100);
    let receipt = stage.client.force(&forced[0]).await.unwrap();
    restore(&mut stage, "old").await;
    stage.hit_all(Action::Kill).await;
    stage.hit_all(Action::Restart).await;
    start_ledger(&mut stage).await;
    // This one would take the first slot, if that were free.
    stage.client.force(&forced[1]).await.unwrap();
    assert_eq!(stage.client.force(&forced[0]).await.unwrap(), receipt);
}

#[tokio::test]
async fn an_old_copy_on_the_same_machine_waits_for_members_however_late_they_are() {
    let mut stage = Stage::start(committee_of(4)).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let forced = stage.till.sign(2, 100);
    stage.client.force(&forced[0]).await.unwrap();
    stall_three_rounds_on(&mut stage).await;
    stage.hit_all(Action::Kill).await;
    stage.cluster.kill_ledger().await;
    put_back(&stage, "old");
    stage.cluster.apply(Action::Restart, Target::Ledger).await.unwrap();
    let client = stage.client.clone();
    let force = || until("it is forced", async || client.force(&forced[1]).await.is_ok());
    assert!(timeout(Duration::from_secs(5), force()).await.is_err(), "it has signed again");
    stage.hit_all(Action::Restart).await;
    force().await;
}

#[tokio::test]
async fn members_whose_data_is_older_than_their_mirrors_do_not_vouch() {
    let round = Duration::from_secs(3_600);
    let mut stage = Stage::start(Options { round, ..committee_of(4) }).await;
    let old = [MemberId(0), MemberId(1)];
    for member in old {
        stage.configure(member, |config| config.mirror = Some("mirror".into()));
        stage.hit(Action::Kill, member).await;
        stage.hit(Action::Restart, member).await;
    }
    stage.cluster.wait_until_ready().await.unwrap();
    for member in old {
        stage.hit(Action::SnapshotDisk, member).await;
    }
    for member in old.repeat(3) {
        stage.till.confirm_by(1, 100, Route::Pinned(member)).await;
    }
    power_off(&mut stage).await;
    for member in old {
        stage.hit(Action::RollbackDisk, member).await;
    }
    // A quorum that vouches would end the wait after 2 s. Otherwise it lasts for 20 s.
    let started = timeout(Duration::from_secs(8), start_ledger(&mut stage)).await;
    assert!(started.is_err(), "a quorum has vouched");
}

#[tokio::test]
async fn members_confirm_nothing_beside_an_old_ledger_that_they_cannot_stop() {
    let mut stage = Stage::start(committee_of(4)).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let last = stall_three_rounds_on(&mut stage).await;
    stage.hit_all(Action::Kill).await;
    save(&mut stage, "true").await;
    for member in stage.everyone().iter() {
        _ = fs::remove_file(stage.config(member).data.join("ledger-seen"));
    }

    restore(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let stale = round_from(&stage, last.plus(2)).await;
    stage.hit_all(Action::Restart).await;
    for member in stage.everyone().iter() {
        stage.until_refusing(member, Some(Code::LedgerMismatch)).await;
    }
    let outcome = stage.till.submit(&stage.till.sign(1, 100), Route::Pinned(MemberId(0))).await;
    assert!(matches!(&outcome[0], Outcome::Refused(it) if it.code == Code::LedgerMismatch));

    // Neither they nor a stranger can stop the true directory with what the old one signed.
    restore(&mut stage, "true").await;
    start_ledger(&mut stage).await;
    let seen = v1::Signed { final_round: stale.to_bytes().into(), ..Default::default() };
    let mut ledger = ledger_client(&stage.cluster.committee().file().ledger.url).unwrap();
    let shown = ledger.witness(v1::WitnessRequest { seen: Some(seen), ..Default::default() }).await;
    assert!(shown.unwrap().into_inner().disowned);
    stage.finish().await;
}

/// Either copy could carry the log on, so the operator has to choose.
#[tokio::test]
async fn members_drop_the_rounds_of_a_copy_that_the_operator_disowns() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.till.confirm(1).await;
    let last = stall_three_rounds_on(&mut stage).await;
    stage.hit_all(Action::Kill).await;
    save(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    round_from(&stage, last.next()).await;
    save(&mut stage, "true").await;

    // Two members take the copy's rounds, and are too few to absorb them.
    restore(&mut stage, "old").await;
    start_ledger(&mut stage).await;
    let stale = round_from(&stage, last.plus(2)).await.header;
    for member in [0, 1].map(MemberId) {
        stage.hit(Action::Restart, member).await;
        let is_later = |round: &FinalRound| round.header.round > stale.round;
        let has_later = |it: &MemberStatus| it.final_round.iter().any(is_later);
        stage.status_once(member, "follows the copy", has_later).await;
    }

    restore(&mut stage, "true").await;
    let _ledger =
        ledger_with(&stage, &["--disown-once", &choice_to_disown(&stage)]).spawn().unwrap();
    round_from(&stage, last.plus(3)).await;
    stage.hit(Action::Restart, MemberId(2)).await;
    stage.round_once("the log goes on", |it| it.settled_head.round > last.plus(3)).await;
    stage.till.audit().await;
}

/// The operator leaves the flag in the ledger's unit, and the old copy comes back once more.
#[tokio::test]
async fn a_later_start_with_the_same_flags_does_not_disown_what_was_signed_since() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.hit_all(Action::Kill).await;
    save(&mut stage, "old").await;
    let flags = ["--disown-once", &choice_to_disown(&stage)];
    let mut ledger = ledger_with(&stage, &flags).spawn().unwrap();
    let first = round_from(&stage, Round(1)).await.header.round;
    let signed = round_from(&stage, first.plus(2)).await;
    ledger.kill().await.unwrap();

    restore(&mut stage, "old").await;
    // With rounds this long, it signs nothing before it is shown that round.
    let _ledger = ledger_with_rounds(&stage, "3600", &flags).spawn().unwrap();
    let seen = Some(v1::Signed { final_round: signed.to_bytes().into(), ..Default::default() });
    let mut ledger = ledger_client(&stage.cluster.committee().file().ledger.url).unwrap();
    let answer = within("the ledger answers", async {
        loop {
            let request = v1::WitnessRequest { seen: seen.clone(), ..Default::default() };
            if let Ok(answer) = ledger.witness(request).await {
                return answer.into_inner();
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    assert!(!answer.disowned, "it denies a round that it signed after the operator's choice");
    assert!(answer.wanted.is_some());
}

/// First the directories are locked, and then a port is in use.
#[tokio::test]
async fn a_start_that_fails_does_not_use_up_the_choice_to_disown() {
    let mut stage = Stage::start(committee_of(4)).await;
    let choice = choice_to_disown(&stage);
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let flags =
        ["--disown-once", &choice, "--admin-listen", &taken.local_addr().unwrap().to_string()];
    for _ in 0..2 {
        let ended = within("the start fails", ledger_with(&stage, &flags).output()).await.unwrap();
        let error = String::from_utf8_lossy(&ended.stderr);
        assert!(!ended.status.success() && fs::exists(&choice).unwrap(), "{error}");
        stage.cluster.kill_ledger().await;
    }

    let _ledger = ledger_with(&stage, &flags[..2]).spawn().unwrap();
    round_from(&stage, Round(1)).await;
    assert!(!fs::exists(&choice).unwrap());
}

#[tokio::test]
async fn members_that_restart_while_the_ledger_is_down_serve_new_readers() {
    let mut stage = Stage::start(committee_of(4)).await;
    // This one misses the last rounds, and must get the newest from a peer.
    let absent = MemberId(3);
    stage.hit(Action::Kill, absent).await;
    let now = stage.round().await.round;
    stage.round_once("more rounds settle", |it| it.settled_head.round >= now.plus(3)).await;
    stage.cluster.kill_ledger().await;
    stage.hit_all(Action::Kill).await;
    stage.hit_all(Action::Restart).await;
    stage.go_on_without_ledger().await;

    let certified = stage.till.confirm(1).await.remove(0).certified;
    for member in stage.everyone().iter() {
        let is_late = |round: &FinalRound| round.header.round >= certified.header().round();
        stage.status_once(member, "has the round", |it| it.final_round.iter().any(is_late)).await;
    }
    let mut feed = stage.client.follow(Start::Height(certified.header().height));
    within("a reader gets a batch", async {
        while !matches!(feed.next().await.unwrap(), Update::Batch(_)) {}
    })
    .await;
    stage.finish().await;
}
