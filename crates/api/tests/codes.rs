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
**No code says that a transaction is dead.** Whoever has seen its bytes can force it, even after members
call it `expired`. Before you sign a replacement, ask for [its fate](concepts.md#may-i-sign-a-replacement).

| where | the code is in |
|---|---|
| HTTP | the body: `{"code", "message", "retry", "retry_after_ms", "advice"}` |
| a failed gRPC call | the `larkspur-code` trailer, beside `larkspur-retry-after-ms` |
| a `Submit` stream | a `Refusal` message; the stream goes on |

| retry | meaning |
|---|---|
| never | This server finds fault with the request itself. Believe it once f+1 members agree, or you have found the fault. |
| check_fate | Sending it again is unlikely to help, but the transaction may have a position or still get one. |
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

/// Clients read `never` as leave to sign a replacement, and then pay twice.
#[test]
fn no_code_says_never_of_a_transaction_that_can_still_settle() {
    use Code::{AlreadySequenced, CommitteeOnly, Expired, LedgerOnly, LifetimeTooLong};
    for code in [Expired, LifetimeTooLong, LedgerOnly, CommitteeOnly, AlreadySequenced] {
        assert_eq!(code.retry().name(), "check_fate", "{code}");
    }
}
