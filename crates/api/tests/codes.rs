//! The table of codes survives the wire, and its page in the docs is made from it.

use std::{env, fs};

use larkspur_api::{Code, Refusal, v1};
use tonic::Status;

const PREFACE: &str = r#"# Error codes

<!-- Made from crates/api/src/code.rs by `UPDATE_DOCS=1 cargo test -p larkspur-api`. -->

Members and the ledger share these codes. A code's name and meaning never change. Messages are for
people, and do change. Treat a code that you do not know as `internal`.

**A refusal means "not taken here", never "not sequenced".** Another member may have the same
transaction, and a faulty member may refuse falsely. Sending the same bytes again is always safe.
Signing a replacement is safe only once the first can no longer get a position. Its expiry is
not enough: whoever had its bytes may have forced it, and it then settles up to a round later. Wait
until the ledger has closed a round after the expiry and has settled a batch whose log time is past
it. If the ledger then says `not_found`, it is dead.

| where | the code is in |
|---|---|
| HTTP | the body: `{"code", "message", "retry", "retry_after_ms", "advice"}` |
| a failed gRPC call | the `larkspur-code` trailer, beside `larkspur-retry-after-ms` |
| a `Submit` stream | a `Refusal` message; the stream goes on |

| retry | meaning |
|---|---|
| never | Every honest server would give the same answer. |
| elsewhere | Another member may well take it now. |
| later | The answer may change with time. |

| code | HTTP | gRPC | retry | what happened | what to do |
|---|---|---|---|---|---|
"#;

#[test]
fn the_page_of_error_codes_is_current() {
    let row = |code: &Code| {
        let (http, grpc) = (code.http_status().as_u16(), code.grpc_code());
        let (retry, meaning, advice) = (code.retry().name(), code.meaning(), code.advice());
        format!("| `{code}` | {http} | {grpc:?} | {retry} | {meaning} | {advice} |\n")
    };
    let page = PREFACE.to_owned() + &Code::ALL.iter().map(row).collect::<String>();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/integrate/errors.md");
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(path, &page).unwrap();
    }
    let committed = fs::read_to_string(path).unwrap();
    assert!(committed == page, "{path} is stale: run this test with UPDATE_DOCS=1");
}

#[test]
fn every_refusal_survives_both_grpc_forms() {
    for refusal in Code::ALL.iter().copied().map(Refusal::from) {
        assert_eq!(Refusal::from(Status::from(refusal.clone())), refusal);
        assert_eq!(Refusal::from(v1::Refusal::from(refusal.clone())), refusal);
    }
}

#[test]
fn a_broken_call_or_an_unknown_code_is_never_taken_for_a_verdict() {
    assert_eq!(Refusal::from(Status::not_found("from a proxy")).code, Code::Unreachable);
    let newer = v1::Refusal { code: "from_the_future".into(), ..v1::Refusal::default() };
    assert_eq!(Refusal::from(newer).code, Code::Internal);
}
