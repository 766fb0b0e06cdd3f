//! Open bugs that only real members show. `docs/known-issues.md` describes each.

use std::time::Duration;

use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_proof::MemberId;
use tokio::time::timeout;

use crate::stage::{Stage, committee_of, http_get, larkspur, seats, until};

/// How long a test waits for what its bug prevents.
pub const PATIENCE: Duration = Duration::from_secs(15);

#[tokio::test]
#[should_panic(expected = "a member that abstains is called ready")]
async fn known_issue_status_counts_an_abstaining_member_as_ready() {
    let mut options = committee_of(4);
    options.settings.push("tuning.term_ms=60000".parse().unwrap());
    let mut stage = Stage::start(options).await;
    stage.till.confirm(1).await;
    // Only a restart whose abstention outlasts the command shows anything.
    until("a member abstains for as long as the command runs", async || {
        let leader = stage.cluster.leader().await.unwrap_or(MemberId(0));
        let member = MemberId((leader.0 + 1) % 4);
        stage.hit(Action::Kill, member).await;
        stage.hit(Action::Restart, member).await;
        stage.until_refusing(member, None).await;
        let admin = stage.config(member).admin_listen;
        let abstains =
            async || http_get(admin, "/readyz").await.is_some_and(|it| it.contains("abstaining"));
        let abstained = abstains().await;
        let (_, printed) = larkspur(stage.cluster.layout().dir(), "status").await;
        let state = &printed[0]["members"][member.index()]["state"];
        let is_false = abstained && state == "ready" && abstains().await;
        assert!(!is_false, "a member that abstains is called ready");
        state == "abstaining"
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it does not learn its epoch from its peers")]
async fn known_issue_once_the_founders_have_left_a_wiped_member_needs_the_ledger() {
    let mut stage = Stage::start(Options { replacements: 1, ..committee_of(4) }).await;
    stage.cluster.apply(Action::Replace, Target::All).await.unwrap();
    stage.cluster.switch_off_leavers().await.unwrap();
    assert_eq!(stage.till.confirm(1).await[0].header().epoch, 2);
    stage.cluster.kill_ledger().await;
    let wiped = MemberId(0);
    stage.hit(Action::Wipe, wiped).await;
    stage.status(wiped).await;
    let learns = stage.status_once(wiped, "is in the newest epoch", |it| it.epoch == 2);
    timeout(PATIENCE, learns).await.expect("it does not learn its epoch from its peers");
    stage.prove_that_it_signs(wiped).await;
    stage.finish().await;
}

#[tokio::test]
#[should_panic(expected = "a true refusal is reported as a broken promise")]
async fn known_issue_bench_reports_a_broken_promise_if_the_payload_limit_is_small() {
    let (_seats, dir) = (seats(4).await, tempfile::tempdir().unwrap());
    let bench =
        "bench --members 4 --rate 200 --seconds 2 --round-seconds 1 --max-payload-bytes 200";
    let (code, report) = larkspur(dir.path(), bench).await;
    let blames_members = format!("{report:?}").contains("falsely refused as oversized");
    assert!(!blames_members, "a true refusal is reported as a broken promise");
    assert_eq!(code, 0, "{report:?}");
}
