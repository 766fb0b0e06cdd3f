//! The state of every member, and of the ledger.

use anyhow::anyhow;
use futures::future::join_all;
use larkspur_client::{Client, Error, LedgerStatus, MemberStatus};
use larkspur_proof::{Committee, MemberEntry, MemberId};
use serde_json::{Value, json};

use super::slowness::Slowness;
use crate::common::{Advise, Output, Result};

const MAX_CAUSE_CHARS: usize = 300;

type Answer<T> = std::result::Result<T, Error>;

/// Fails unless a quorum is taking transactions and the ledger answers.
pub async fn show(client: &Client, output: Output) -> Result {
    let (committee, members, ledger) = loop {
        let committee = client.committees().newest().clone();
        let members = join_all(committee.ids().map(|member| client.member_status(member)));
        let (members, ledger, known) =
            tokio::join!(members, client.ledger_status(), client.refresh_committees());
        if let Err(error @ Error::Contradiction(_)) = known {
            return Err(crate::user::explain(error));
        }
        if committee.epoch() == client.committees().newest().epoch() {
            break (committee, members, ledger);
        }
    };

    let (network, fingerprint) = (committee.network(), committee.fingerprint());
    let (epoch, size, quorum) = (committee.epoch(), committee.size(), committee.quorum());
    let ready = members.iter().flatten().filter(|status| state(status) == "ready").count();
    let rows = committee.ids().zip(&committee.file().members).zip(&members);
    let (mut member_values, member_lines): (Vec<_>, Vec<_>) = rows
        .map(|((member, entry), status)| describe_member(&committee, member, entry, status))
        .unzip();
    let (answers, mut slow_lines) = (Vec::from_iter(members.iter().flatten()), String::new());
    for ((member, entry), value) in
        committee.ids().zip(&committee.file().members).zip(&mut member_values)
    {
        let slowness = Slowness::of(member, &answers, committee.max_faulty());
        slow_lines.extend(slowness.describe(&entry.name));
        value["speed"] = json!(slowness);
    }
    let (ledger_value, ledger_line) = describe_ledger(&ledger);
    let window = if ledger.is_ok() { client.open_window().await } else { None };
    let (restart, warning) = window.as_ref().map(crate::present::describe).unzip();
    let warning = warning.map(|it| format!("\n\n{it}")).unwrap_or_default();
    output.print(
        &json!({
            "network": network, "epoch": epoch, "fingerprint": fingerprint,
            "quorum": quorum, "ready": ready, "members": member_values, "ledger": ledger_value,
            "restart": restart,
        }),
        format_args!(
            "network {network}, committee {fingerprint} of epoch {epoch}\n\
             {ready} of {size} members are ready, and a certificate needs {quorum}\n\n{}\n\n\
             {slow_lines}ledger: {ledger_line}{warning}",
            member_lines.join("\n")
        ),
    )?;
    if ready < quorum {
        return Err(anyhow!("too few members are ready")).advise(
            "users can go past the committee with `larkspur force`. Operators: see \
             \"The committee has stopped\" in docs/operate/runbook.md",
        );
    }
    ledger.map(drop).advise("confirmations go on without the ledger; settlement waits for it")
}

/// What the member's own `/readyz` says, which other operators cannot ask.
fn state(status: &MemberStatus) -> &'static str {
    match status {
        MemberStatus { is_signer_down: true, .. } => "signer_down",
        MemberStatus { refusing: Some(refusal), .. } => refusal.code.name(),
        MemberStatus { voting: false, .. } => "catching_up",
        MemberStatus { owed_batches: 1.., .. } => "owes_batches",
        MemberStatus { abstaining: true, .. } => "abstaining",
        _ => "ready",
    }
}

fn describe_member(
    committee: &Committee,
    member: MemberId,
    entry: &MemberEntry,
    status: &Answer<MemberStatus>,
) -> (Value, String) {
    let (name, url) = (&entry.name, &entry.url);
    let label = format!("{:>3}  {name:<12}", member.0);
    let status = match status {
        Ok(status) => status,
        Err(error) => {
            let state = error.code().map_or("false_proof", |code| code.name());
            let value = json!({ "member": member, "name": name, "url": url, "state": state, "error": error.to_string() });
            // The member may have chosen these words.
            let why = error.to_string();
            let why = why.strip_prefix(&format!("{state}: ")).unwrap_or(&why);
            let why =
                String::from_iter(why.chars().filter(|it| !it.is_control()).take(MAX_CAUSE_CHARS));
            return (value, format!("{label} {state:<13} {url} ({why})"));
        }
    };
    let state = state(status);
    let header = status.certified.as_ref().map(|certified| &certified.header);
    let height = header.map(|header| header.height).unwrap_or_default();
    let head = header.map(|header| header.end()).unwrap_or_default();
    let (peers, answered_ms) = (status.connected.len(), status.answered_in.as_millis());
    let others = committee.ids().zip(&committee.file().members).filter(|(id, _)| *id != member);
    let down = others.filter(|(id, _)| !status.connected.contains(*id));
    let down = Vec::from_iter(down.map(|(_, peer)| peer.name.as_str()));
    let value = json!({
        "epoch": status.epoch, "release": status.release, "protocol": status.protocol,
        "plan": status.plan, "plan_submitted": status.is_plan_submitted, "peers_down": down,
        "member": member, "name": name, "url": url, "state": state, "voting": status.voting,
        "view": status.view, "leader": status.leader, "height": height, "certified_head": head,
        "connected": peers, "in_flight": status.in_flight, "answered_ms": answered_ms,
    });
    let role = match (status.voting, status.leader == member) {
        (false, _) => ", not voting",
        (true, true) => ", leading",
        (true, false) => "",
    };
    let line =
        format!("{label} {state:<13} batch {height}, certified before {head}, {peers} links{role}");
    (value, line + &describe_details(committee, status, &down))
}

fn describe_details(committee: &Committee, status: &MemberStatus, down: &[&str]) -> String {
    let MemberStatus { epoch, protocol, .. } = *status;
    // The member has chosen this text.
    let release = String::from_iter(status.release.chars().filter(char::is_ascii_graphic).take(32));
    let stage = if status.is_plan_submitted { "submitted" } else { "accepted" };
    let details = [
        (!release.is_empty()).then(|| format!(", release {release} (protocol {protocol})")),
        (![0, committee.epoch()].contains(&epoch)).then(|| format!(", in epoch {epoch}")),
        status.plan.map(|plan| format!(", plan {:.8} {stage}", plan.to_string())),
        (!down.is_empty()).then(|| format!(", no link to {}", down.join(", "))),
    ];
    details.into_iter().flatten().collect()
}

fn describe_ledger(status: &Answer<LedgerStatus>) -> (Value, String) {
    let status = match status {
        Ok(status) => status,
        Err(error) => return (json!({ "error": error.to_string() }), error.to_string()),
    };
    let last = status.final_round.as_ref().map(|round| &round.header);
    let round = last.map(|last| last.round).unwrap_or_default();
    let head = last.map(|last| last.settled_head).unwrap_or_default();
    let LedgerStatus { posted_height, settled_ahead, round_length, .. } = status;
    let value = json!({
        "round": round, "settled_head": head, "settled_ahead": settled_ahead,
        "posted_height": posted_height, "round_ms": round_length.as_millis(),
    });
    let line = format!(
        "round {round} (one every {round_length:?}), settled before {head}, \
         {settled_ahead} settled ahead, posted through batch {posted_height}"
    );
    (value, line)
}
