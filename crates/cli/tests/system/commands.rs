//! What users and operators type, against a committee that is running.

use std::{collections::BTreeSet, fs, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_api::token::Claims;
use larkspur_client::{Client, Code, Outcome, Route, Token};
use larkspur_harness::{faults::Action, layout::issuer_beside};
use larkspur_member::Keys;
use larkspur_proof::{MemberId, NetworkId, SecretKey, TransactionDraft, TxId, Via};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::stage::{Stage, committee_of, http_get, larkspur, seats, until, within};

/// What a command printed last. It must exit with `code`.
async fn run(stage: &Stage, code: i32, arguments: &str) -> Value {
    let (exit, mut lines) =
        within(arguments, larkspur(stage.cluster.layout().dir(), arguments)).await;
    assert_eq!(exit, code, "{arguments}: {lines:?}");
    lines.pop().unwrap()
}

/// The status and the body of a member's answer to one POST. It asks again while the member says
/// that it cannot serve, as it may on a busy machine.
async fn post(stage: &Stage, transaction: &[u8]) -> (u16, Value) {
    let body = json!({ "transaction": BASE64_STANDARD.encode(transaction) }).to_string();
    let request =
        format!("POST /v1/transactions HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let mut answer = String::new();
    until("the member serves", async || {
        let mut socket = TcpStream::connect(stage.config(MemberId(1)).api_listen).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        answer.clear();
        socket.read_to_string(&mut answer).await.unwrap();
        !["503", "504"].contains(&&answer[9..12])
    })
    .await;
    let (_, body) = answer.split_once("\r\n\r\n").unwrap();
    (answer[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
}

#[tokio::test]
async fn status_follows_a_payment_from_certified_to_settled() {
    let mut stage = Stage::start(committee_of(4)).await;
    run(&stage, 0, "status").await;
    stage.cluster.kill_ledger().await;
    let paid = run(&stage, 0, "submit hello --out paid.lkpc --timeout 100").await;
    let (id, position) = (paid["id"].as_str().unwrap(), paid["position"].as_str().unwrap());
    let stands = async |stage: &Stage, arguments: &str| {
        let shown = run(stage, 0, arguments).await;
        assert_eq!((&shown["id"], &shown["position"]), (&paid["id"], &paid["position"]));
        shown["standing"].as_str().unwrap().to_owned()
    };
    assert_eq!(stands(&stage, "verify paid.lkpc").await, "certified");
    assert_eq!(stands(&stage, &format!("status {id}")).await, "certified");
    assert_eq!(stands(&stage, "submit --again paid.lkpc --timeout 100").await, "certified");
    let followed = run(&stage, 0, &format!("follow --from {position} --limit 1")).await;
    assert_eq!(followed["id"], id);

    // With the ledger down and every member's URL wrong, only `--source` can have served it.
    let mut file = stage.client.committee().file().clone();
    let source = file.members[0].url.clone();
    file.members.iter_mut().for_each(|member| member.url = "http://127.0.0.1:1".into());
    let path = stage.cluster.layout().dir().join("no-members.json");
    fs::write(path, serde_json::to_vec(&file).unwrap()).unwrap();
    let follow = format!("follow --from {position} --limit 1 --committee no-members.json");
    assert_eq!(run(&stage, 0, &format!("{follow} --source {source}")).await["id"], id);

    stage.cluster.heal_all().await.unwrap();
    assert_eq!(stands(&stage, &format!("status {id} --wait --out paid.lksp")).await, "settled");
    for arguments in ["verify paid.lksp", "status paid.lkpc", "force --again paid.lkpc"] {
        assert_eq!(stands(&stage, arguments).await, "settled", "{arguments}");
    }
    stage.finish().await;
}

#[tokio::test]
async fn a_cancellation_that_is_signed_after_its_order_cannot_pass_it() {
    let stage = Stage::start(committee_of(4)).await;
    let sign = "submit --sign-only --lifetime 250";
    let order = run(&stage, 0, &format!("{sign} buy --out buy.lktx")).await;
    run(&stage, 0, &format!("{sign} cancel --after buy.lktx --out cancel.lktx")).await;
    let cancel = fs::read(stage.cluster.layout().dir().join("cancel.lktx")).unwrap();
    let (status, body) = post(&stage, &cancel).await;
    assert_eq!((status, &body["code"]), (409, &json!("out_of_order")));
    let forced = run(&stage, 4, "force --again cancel.lktx").await;
    assert!(forced["error"].as_str().unwrap().starts_with("committee_only"), "{forced}");
    run(&stage, 1, "submit x --after 1234").await;

    let height = |shown: &Value| shown["height"].as_u64().unwrap();
    let bought = run(&stage, 0, "submit --again buy.lktx --timeout 100").await;
    let cancelled = run(&stage, 0, "submit --again cancel.lktx --timeout 100").await;
    assert!(height(&bought) < height(&cancelled));
    assert_eq!(cancelled["payload_base64"], BASE64_STANDARD.encode("cancel"));
    let id = order["id"].as_str().unwrap();
    run(&stage, 0, &format!("submit amend --after {id} --timeout 100")).await;
    stage.finish().await;
}

#[tokio::test]
async fn force_works_with_every_member_dead_and_the_committee_then_agrees() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.hit_all(Action::Kill).await;
    run(&stage, 1, "status").await;
    let forced = run(&stage, 0, "force exit --ledger-only --wait --out exit.lkfp").await;
    assert_eq!((&forced["standing"], &forced["exact"]), (&json!("settled_ahead"), &json!(true)));
    assert_eq!(run(&stage, 0, "verify exit.lkfp").await["position"], forced["position"]);

    let [position, id] = ["position", "id"].map(|key| forced[key].as_str().unwrap());
    stage.till.note(position.parse().unwrap(), id.parse().unwrap());
    stage.finish().await;
}

/// A client that signs again on `expired` pays twice: somebody has forced the first payment.
#[tokio::test]
async fn a_transaction_that_members_call_expired_is_dead_only_if_nobody_forced_it() {
    let mut stage = Stage::start(committee_of(4)).await;
    stage.hit_all(Action::LedgerStall).await;
    run(&stage, 0, "submit lost --sign-only --lifetime 1 --out lost.lktx").await;
    let mut forced = Value::Null;
    // A busy machine may miss so short a lifetime.
    until("a payment is forced in time", async || {
        run(&stage, 0, "submit paid --sign-only --lifetime 2 --out paid.lktx --overwrite").await;
        let (exit, lines) = larkspur(stage.cluster.layout().dir(), "force --again paid.lktx").await;
        forced = lines[0].clone();
        exit == 0
    })
    .await;
    let id: TxId = forced["id"].as_str().unwrap().parse().unwrap();
    for member in stage.everyone().iter() {
        let is_past = |status: &larkspur_client::MemberStatus| {
            status.certified.as_ref().is_some_and(|it| it.header.log_time_ms > id.expiry_ms())
        };
        stage.status_once(member, "passes the expiry", is_past).await;
    }
    for file in ["paid.lktx", "lost.lktx"] {
        until("members call it expired", async || {
            let again = format!("submit --again {file}");
            let (exit, lines) = larkspur(stage.cluster.layout().dir(), &again).await;
            let said = |key: &str| lines[0][key].as_str().unwrap().to_owned();
            assert!(
                [4, 5].contains(&exit) && said("advice").contains("larkspur fate"),
                "{lines:?}"
            );
            said("error").starts_with("expired")
        })
        .await;
        run(&stage, 5, &format!("fate {file}")).await;
    }

    stage.cluster.heal_all().await.unwrap();
    assert_eq!(run(&stage, 0, "fate paid.lktx --wait").await["fate"], "settled");
    for dead in [
        "fate lost.lktx --wait --out lost.lkap",
        "verify --kind absence lost.lkap",
        "status lost.lktx --wait",
    ] {
        run(&stage, 7, dead).await;
    }
    run(&stage, 4, "force --again lost.lktx").await;
    stage.till.note(forced["position"].as_str().unwrap().parse().unwrap(), id);
    stage.finish().await;
}

/// Nothing has a mistyped id, and the ledger would once prove that.
#[tokio::test]
async fn one_wrong_digit_in_the_id_of_a_settled_payment_allows_no_replacement() {
    let stage = Stage::start(committee_of(4)).await;
    let paid = run(&stage, 0, "submit hello --timeout 100").await;
    let id: TxId = paid["id"].as_str().unwrap().parse().unwrap();
    assert_eq!(run(&stage, 0, &format!("fate {id} --wait")).await["fate"], "settled");
    // A digit of the expiry, so that the wrong id has long expired.
    let mut mistyped = id;
    mistyped.0[2] = 0;
    for command in ["fate", "fate --wait", "status --wait"] {
        run(&stage, 5, &format!("{command} {mistyped}")).await;
    }
    stage.till.note(paid["position"].as_str().unwrap().parse().unwrap(), id);
    stage.finish().await;
}

#[tokio::test]
async fn one_post_is_confirmed_and_each_bad_transaction_gets_its_own_code() {
    let stage = Stage::start(committee_of(4)).await;
    let _load = stage.till.keep_paying();
    stage.till.confirm(1).await;
    let good = stage.client.draft(b"pay 5 to Bo", Duration::from_secs(200));
    let sign = |draft: TransactionDraft| draft.sign(&stage.till.key).bytes().to_vec();
    let forged = good.sign_with(stage.till.key.public(), |hash| {
        SecretKey::from_seed(&[2; 32]).sign(larkspur_proof::Transaction::DOMAIN, &hash.0)
    });
    let expiring = |expiry_ms| sign(TransactionDraft { expiry_ms, ..good });
    for (transaction, status, code) in [
        (b"junk".to_vec(), 400, "malformed"),
        (sign(TransactionDraft { payload: &[0; (64 << 10) + 1], ..good }), 413, "oversized"),
        (forged.bytes().to_vec(), 400, "bad_signature"),
        (sign(TransactionDraft { network: NetworkId([9; 8]), ..good }), 400, "wrong_network"),
        (expiring(good.expiry_ms - 400_000), 410, "expired"),
        (expiring(good.expiry_ms + 400_000), 400, "lifetime_too_long"),
        (sign(TransactionDraft { via: Via::Ledger, ..good }), 400, "ledger_only"),
    ] {
        let (answered, body) = post(&stage, &transaction).await;
        assert_eq!((answered, &body["code"]), (status, &json!(code)));
    }

    // It has the id of the forged one, which must not have displaced it.
    let (status, body) = post(&stage, &sign(good)).await;
    assert_eq!((status, &body["id"]), (200, &json!(forged.id())));
    let file = BASE64_STANDARD.decode(body["preconfirmation"].as_str().unwrap()).unwrap();
    fs::write(stage.cluster.layout().dir().join("posted.lkpc"), file).unwrap();
    assert_eq!(run(&stage, 0, "verify posted.lkpc").await["position"], body["position"]);
    stage.finish().await;
}

#[tokio::test]
async fn no_metric_is_declared_twice_which_a_scraper_would_reject() {
    let stage = Stage::start(committee_of(4)).await;
    let mut socket = TcpStream::connect(stage.config(MemberId(0)).admin_listen).await.unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let (mut metrics, mut names) = (String::new(), BTreeSet::new());
    socket.read_to_string(&mut metrics).await.unwrap();
    for declared in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
        assert!(names.insert(declared.split(' ').next().unwrap()), "{declared}");
    }
    assert!(names.contains("larkspur_view"));
}

/// Alone, a member cannot learn which views had begun before its start, so it abstains in all (R12).
#[tokio::test]
async fn the_metrics_show_that_a_restarted_member_abstains() {
    let (mut stage, member) = (Stage::start(committee_of(4)).await, MemberId(0));
    let admin = stage.config(member).admin_listen;
    let shows = async |line: &str| {
        let mut metrics = String::new();
        let Ok(mut socket) = TcpStream::connect(admin).await else { return false };
        _ = socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await;
        _ = socket.read_to_string(&mut metrics).await;
        metrics.lines().any(|it| it == line)
    };
    stage.till.confirm(1).await;
    stage.hit_all(Action::Kill).await;
    stage.hit(Action::Restart, member).await;
    until("it abstains", async || shows("larkspur_abstaining 1").await).await;
    for peer in [1, 2].map(MemberId) {
        stage.hit(Action::Restart, peer).await;
    }
    until("it votes", async || shows("larkspur_abstaining 0").await).await;
}

#[tokio::test]
async fn a_member_that_is_set_up_wrongly_says_why_and_harms_nothing() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (member, _load) = (MemberId(2), stage.till.keep_paying());
    let (dir, config) = (stage.cluster.layout().dir().to_owned(), stage.config(member));
    let fails = async |stage: &Stage, text: String, words: &str| {
        fs::write(dir.join("wrong.toml"), text).unwrap();
        let failure = run(stage, 1, "member --config wrong.toml").await;
        assert!(failure["error"].as_str().unwrap().contains(words), "{failure}");
        assert!(failure["advice"].is_string());
    };
    let right = config.to_toml().unwrap();
    fails(&stage, right.clone(), "in use").await;

    stage.hit(Action::Kill, member).await;
    fails(&stage, right.replace("retention_seconds", "retention"), "`retention`").await;
    Keys::generate().save(&dir.join("stranger.key")).unwrap();
    let with_key = |key| larkspur_member::Config { key, ..config.clone() }.to_toml().unwrap();
    fails(&stage, with_key(dir.join("stranger.key")), "belong to no member").await;
    fails(&stage, with_key(dir.join("absent.key")), "absent.key").await;
    fails(&stage, with_key(stage.config(MemberId(0)).key), "member 2").await;

    stage.hit(Action::Restart, member).await;
    stage.prove_that_it_signs(member).await;
    stage.finish().await;
}

#[tokio::test]
async fn submit_says_why_members_refuse_its_token() {
    let stage = Stage::start(committee_of(4)).await;
    stage.till.confirm(1).await;
    let issuer = issuer_beside(&stage.cluster.layout().committee()).unwrap().unwrap();
    let token = issuer.issue(NetworkId([9; 8]), &Claims::new("acme", Duration::from_secs(600)));
    let failure = run(&stage, 4, &format!("submit hello --timeout 100 --token {token}")).await;
    assert_eq!(failure["error"], "token_invalid: The token is for another network.");
}

#[tokio::test]
async fn the_sdk_renews_a_token_on_a_stream_that_stays_open() {
    let stage = Stage::start(committee_of(4)).await;
    let committee = stage.cluster.committee().clone();
    let issuer = issuer_beside(&stage.cluster.layout().committee()).unwrap().unwrap();
    let issue = |seconds| {
        issuer.issue(committee.network(), &Claims::new("acme", Duration::from_secs(seconds)))
    };
    let token = Token::new(issue(2));
    let options = larkspur_client::Options { token: Some(token.clone()), ..Default::default() };
    let client = Client::new(committee.clone(), options).unwrap();
    let submit = async || {
        let transaction = client.sign(b"hello", &SecretKey::from_seed(&[7; 32]));
        client.submit_by(transaction, Route::Pinned(MemberId(1))).await
    };
    let is_expired = |it| matches!(it, Outcome::Refused(it) if it.code == Code::TokenExpired);
    until("the token expires", async || is_expired(submit().await)).await;
    token.renew(issue(600));
    assert!(!is_expired(submit().await));
    until("the new token is served", async || matches!(submit().await, Outcome::Confirmed(_)))
        .await;
}

#[tokio::test]
async fn status_does_not_count_an_abstaining_member_as_ready() {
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

#[tokio::test]
async fn bench_passes_if_the_payload_limit_is_small() {
    let (_seats, dir) = (seats(4).await, tempfile::tempdir().unwrap());
    let bench =
        "bench --members 4 --rate 200 --seconds 2 --round-seconds 1 --max-payload-bytes 200";
    let (code, report) = larkspur(dir.path(), bench).await;
    let blames_members = format!("{report:?}").contains("falsely refused as oversized");
    assert!(!blames_members, "a true refusal is reported as a broken promise");
    assert_eq!(code, 0, "{report:?}");
}
