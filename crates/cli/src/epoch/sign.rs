//! Signing a plan, on the machine of one's own member.

use std::{path::PathBuf, time::Duration};

use anyhow::anyhow;
use larkspur_client::Code;
use larkspur_member::{
    check_staged,
    operator::{self, SignError},
    protocol,
};
use larkspur_proof::{Digest, PlanError, codec::Codec};
use tokio::time::{Instant, sleep};

use super::{MemberArgs, invalid, now_ms, read_plan, show::Summary};
use crate::{
    common::{Exit, Failure, Output, Result},
    user::OutArgs,
};

const POLL: Duration = Duration::from_millis(500);
/// A member in standby counts as behind whenever the log has stood still for a few seconds.
const CATCH_UP_TIME: Duration = Duration::from_secs(30);

/// Step 3, for every operator: sign a plan with your member's keys
///
/// A current member approves the plan. A member of the next committee accepts it, once its running
/// process has the keys, has caught up, and can speak the protocol.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  larkspur epoch sign plan.lkpl --config member.toml --digest 5f0c… --out acme.lkpl"
)]
#[command(mut_arg("out", |it| it.help("Write the signed copy to this file [default: add to PLAN]")))]
pub struct Args {
    /// The plan
    plan: PathBuf,
    /// The digest that `larkspur epoch show` printed for the plan that you agree to
    #[arg(long, value_name = "HEX")]
    digest: Digest,
    /// Sign even though the plan gives your member's name to keys that it does not have
    // There is no gain to measure. Off because a plan's author could otherwise pass its own keys off as
    // your new ones. Use it to hand your seat to another machine of yours (journal 841).
    #[arg(long)]
    give_up_seat: bool,
    #[command(flatten)]
    member: MemberArgs,
    #[command(flatten)]
    out: OutArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let plan = read_plan(std::slice::from_ref(&args.plan))?;
    if plan.digest() != args.digest {
        let error = anyhow!("{} is not the plan with that digest", args.plan.display());
        return Err(invalid(error).advise("see what it changes with `larkspur epoch show`"));
    }
    if let Some(ago_ms) = now_ms().checked_sub(plan.expiry_ms) {
        return Err(invalid(PlanError::Expired { ago_ms }).advise("have a new plan made"));
    }
    let out = args.out.or_replacing(args.plan);
    out.check()?;
    let (config, keys, known) = args.member.load().await?;
    Summary::of(&plan, known.newest())?;
    let next = plan.next(known.newest()).map_err(invalid)?;
    // If every member's next binary refused its file, the committee would stop at the switch.
    if config.next_binary.is_some() && next.file().protocol > Some(protocol()) {
        check_staged(&config, Some(&args.member.config), &next).map_err(not_ready)?;
    }
    let (deadline, mut has_waited) = (Instant::now() + CATCH_UP_TIME, false);
    let signed = loop {
        match operator::sign((&config, &keys), &known, plan.clone(), args.give_up_seat).await {
            Err(SignError::Member(refusal))
                if refusal.code == Code::CatchingUp && Instant::now() < deadline => {}
            signed => break signed.map_err(explain)?,
        }
        if !std::mem::replace(&mut has_waited, true) {
            output.progress("Waiting for your member to catch up.");
        }
        sleep(POLL).await;
    };
    let path = out.write(None, "lkpl", &signed.to_bytes())?;
    let summary = Summary::of(&signed, known.newest())?;
    let next = format!("Signed. Send {} to whoever submits the plan.", path.display());
    output.print(&summary, format_args!("{summary}\n{next}"))
}

fn not_ready(error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(Exit::Refused, error).advise("nothing was signed: fix that, and sign again")
}

fn explain(error: SignError) -> Failure {
    match error {
SignError::Signer(_) => Failure::from(error).advise("start its signer, and sign again: see docs/operate/signer.md"),
        SignError::Member(_) | SignError::Ledger(_) => not_ready(error),
        SignError::OtherKeys(_) => invalid(error).advise(
            "have the plan made again with your entry. If those keys are another machine's of yours, pass --give-up-seat",
        ),
        SignError::Plan(_) | SignError::NoSeat => invalid(error),
    }
}
