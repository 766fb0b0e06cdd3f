pub(crate) mod lines;

use std::time::Duration;

use anyhow::anyhow;
use larkspur_client::{Code, Inclusion, Options, Outcome, Route, Token};
use larkspur_proof::{CertificateKind, MemberId, Transaction, Via};
use serde_json::json;

use crate::{
    common::{Advise, Output, Result, TrustArgs},
    user::{self, OutArgs, Summary, TransactionArgs},
};

/// Sign a transaction, submit it, and save its verified pre-confirmation
///
/// Without --out, the file is named after the transaction. The signed transaction is saved beside
/// it before it is sent, as a .lktx file. That is removed once the pre-confirmation holds it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur submit 'pay 5 to Bo' --out payment.lkpc")]
pub struct Args {
    #[command(flatten)]
    transaction: TransactionArgs,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    lines: lines::Args,
    /// Send nothing, and write the signed transaction instead: for --again, or for the HTTP API
    // Gains signed bytes to send later or by other means; there is no gain to measure. Off because
    // nothing is then submitted. Use it to sign offline, or to try the HTTP API (journal 044).
    #[arg(long, conflicts_with_all = ["again", "member", "timeout"])]
    sign_only: bool,
    /// Sign it so that nobody can force it. Its expiry is then a deadline
    // Makes the expiry a deadline: without it, a deposit that lived 1 s was executed 13.8 s late
    // with rounds of 15 s. Off because the transaction then cannot be forced past a committee that
    // censors it. Turn it on for quotes and whatever else is harmful when late (journal 149).
    #[arg(long, conflicts_with = "again")]
    committee_only: bool,
    /// Sign it to get a position only after this transaction has one, and before that expires.
    /// It is then committee-only
    #[arg(long, value_name = "ID|FILE", conflicts_with = "again")]
    after: Option<String>,
    /// The kind of certificate to wait for. With `early`, it takes whichever comes first
    // `final` gains evidence that names the culprits of any fork, even a whole quorum. Off because
    // it added 13 to 49 ms. Turn it on where blame matters more than that (journals 177 and 209).
    #[arg(long, value_name = "early|final", default_value_t, conflicts_with = "sign_only")]
    certificate: CertificateKind,
    /// Try this member first
    #[arg(long, value_name = "NUMBER")]
    member: Option<u8>,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    /// The client's credential, if the network wants one. Prefer the variable, which `ps` cannot see
    #[arg(long, env = "LARKSPUR_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args, output: Output) -> Result {
    args.out.check()?;
    let options = Options {
        deadline: Duration::from_secs(args.timeout.into()),
        certificate: args.certificate,
        token: args.token.filter(|text| !text.trim().is_empty()).map(Token::new),
        max_in_flight: 10_000,
        ..Options::default()
    };
    let client = user::connect(&args.committee, options)?;
    let size = client.committees().newest().size();
    let route = match args.member.map(MemberId) {
        Some(member) if member.index() >= size => {
            return Err(anyhow!("there is no member {member}"))
                .advise(format!("choose one from 0 to {}", size - 1));
        }
        member => member.map_or(Route::Nearest, Route::First),
    };
    let via = match &args.after {
        Some(predecessor) => Via::After(user::predecessor(predecessor, client.committee())?),
        None if args.committee_only => Via::Committee,
        None => Via::Either,
    };
    if let Some(paths) = args.lines.given() {
        return lines::submit(&client, paths, &args.transaction, (via, route), output).await;
    }
    if args.sign_only {
        return save_unsent(
            &args.transaction.transaction(&client, via, output).await?,
            &args.out,
            output,
        );
    }
    let saved = args.transaction.saved(&client, via, &args.out, output).await?;
    match client.submit_by(saved.transaction.clone(), route).await {
        Outcome::Confirmed(preconfirmation) => {
            let inclusion = Inclusion::Certified(preconfirmation);
            saved.promise.check(&inclusion)?;
            let (id, position) = (inclusion.id(), inclusion.position());
            let summary = Summary::of(&inclusion).abridged(&saved.transaction);
            let summary = (summary.saved(&inclusion, &args.out))
                .map_err(|failure| failure.context(format!("{id} is certified at {position}")))
                .advise(format!("fetch it again with `larkspur status {position} --out FILE`"))?;
            output.print(&summary, &summary)?;
            if let Some(proof) = &summary.file {
                saved.replace_with(proof);
            }
            Ok(())
        }
        Outcome::Refused(refusal) => Err(saved.refused(refusal)),
        Outcome::Unknown { last_refusal: Some(Code::AlreadySequenced) } => {
            let why = "members say that it has a position, and cannot supply the proof";
            Err(saved.unknown("submit", why))
        }
        Outcome::Unknown { .. } => Err(saved.unknown("submit", "no confirmation came in time")),
    }
}

fn save_unsent(transaction: &Transaction, out: &OutArgs, output: Output) -> Result {
    let path = out.write(Some(transaction.id()), "lktx", transaction.bytes())?;
    let (id, file) = (transaction.id(), path.display().to_string());
    output.print(
        &json!({ "id": id, "file": file }),
        format_args!("signed, and not sent\n  id      {id}\n  file    {file}"),
    )
}
