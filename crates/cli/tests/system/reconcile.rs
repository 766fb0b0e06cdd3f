//! `larkspur reconcile`, and `larkspur follow` by sender and time.

use std::{fs, time::Duration};

use larkspur_client::{Fate, Key};
use larkspur_harness::faults::Action;
use larkspur_proof::{Preconfirmation, SecretKey, codec::Codec};
use serde_json::{Value, json};

use crate::{
    followers::start_follower_with_urls,
    stage::{Stage, committee_of, larkspur, within},
};

fn log_time_ms(held: &[Preconfirmation]) -> u64 {
    held.iter().map(|it| it.header().log_time_ms).min().unwrap()
}

#[tokio::test]
async fn a_report_says_what_became_of_each_listed_transaction_and_what_the_list_lacks() {
    let mut stage = Stage::start(committee_of(4)).await;
    let (dir, till) = (&stage.cluster.layout().dir().to_owned(), stage.till.clone());
    let (_follower, urls) = start_follower_with_urls(&stage, "--data follower").await;
    let never_sent = till.with_lifetime(Duration::from_secs(1)).sign(2, 3);
    let mut stranger = till.clone();
    stranger.key = SecretKey::from_seed(&[2; 32]).into();
    let (before, mut day) = (till.confirm(2).await, till.confirm(30).await);
    let (others, after) = (stranger.confirm(2).await, till.confirm(2).await);
    day.sort_by_key(Preconfirmation::position);
    within("all settle", till.client.wait_settled(Key::Id(after[0].id))).await.unwrap();
    let fate = within("it is dead", till.client.wait_fate(&never_sent[0])).await.unwrap();
    assert!(matches!(fate, Fate::Dead(_)));

    // The index is searched for neither `before` nor `others`, so those are looked up.
    let listed = [&day[..20], &before[..1], &others[..1]].concat();
    let rows = String::from_iter(listed.iter().map(|it| format!("1,50;\"{}\"\r\n", it.id)));
    fs::write(dir.join("orders.csv"), format!("\u{feff}Orders\r\nprice;id\r\n{rows}")).unwrap();
    fs::create_dir(dir.join("saved")).unwrap();
    fs::write(dir.join("saved/a.lkpc"), day[20].to_bytes()).unwrap();
    fs::write(dir.join("saved/b.lktx"), never_sent[0].bytes()).unwrap();
    let (source, sender) = (urls["url"].as_str().unwrap(), till.key.public());
    let span =
        format!("--source {source} --since {} --until {}", log_time_ms(&day), log_time_ms(&after));
    let search = format!("--sender {sender} {span}");
    let reconcile = async |more: &str| {
        let (code, _) =
            larkspur(dir, &format!("reconcile {more} --format json --out day.json --overwrite"))
                .await;
        let report = fs::read_to_string(dir.join("day.json")).unwrap();
        let row = |it: Value| json!([it["id"], it["status"], it["position"], it["listed_in"]]);
        (code, Vec::from_iter(report.lines().map(|line| row(serde_json::from_str(line).unwrap()))))
    };
    let settled =
        |it: &Preconfirmation, places: Value| json!([it.id, "settled", it.position(), places]);
    let mut expected = Vec::from_iter(
        listed.iter().zip(3..).map(|(it, line)| settled(it, json!([format!("orders.csv:{line}")]))),
    );
    expected.push(settled(&day[20], json!(["saved/a.lkpc"])));
    expected.push(json!([never_sent[0].id(), "dead", null, ["saved/b.lktx"]]));
    expected.extend(day[21..].iter().map(|it| settled(it, json!([]))));

    // It waits at the follower for the last batch of the span, which the report then has.
    let (code, lines) = larkspur(dir, &format!("follow {search}")).await;
    let ids = |lines: Vec<Value>| {
        Vec::from_iter(
            lines.iter().filter(|it| it["type"] == "transaction").map(|it| it["id"].clone()),
        )
    };
    assert_eq!((code, ids(lines)), (0, day.iter().map(|it| json!(it.id)).collect()));
    assert_eq!(
        ids(larkspur(dir, &format!("follow {span}")).await.1).len(),
        day.len() + others.len()
    );
    assert_eq!(reconcile(&format!("orders.csv saved {search}")).await, (0, expected.clone()));
    assert!(!dir.join("day.json.progress").exists());

    // A run that cannot write its report leaves its progress, from which the next needs no ledger.
    fs::create_dir(dir.join("late.json")).unwrap();
    let late = format!("reconcile orders.csv {search} --out late.json --overwrite");
    assert_eq!(larkspur(dir, &late).await.0, 1);
    fs::remove_dir(dir.join("late.json")).unwrap();
    let (code, lines) = larkspur(dir, &format!("{late} --ledger {source}")).await;
    assert_eq!((code, &lines[0]["settled"], &lines[0]["unlisted"]), (0, &json!(32), &json!(10)));

    // A mere id is never dead, as it may be mistyped. What no round has settled is pending.
    stage.hit_all(Action::LedgerStall).await;
    let pending = till.confirm(1).await.remove(0);
    fs::write(dir.join("open.txt"), format!("{}\n{}\n", never_sent[1].id(), pending.id)).unwrap();
    let open = vec![
        json!([never_sent[1].id(), "unknown", null, ["open.txt:1"]]),
        json!([pending.id, "pending", pending.position(), ["open.txt:2"]]),
    ];
    assert_eq!(reconcile("open.txt").await, (5, open));
    stage.hit_all(Action::LedgerResume).await;
    stage.finish().await;
}
