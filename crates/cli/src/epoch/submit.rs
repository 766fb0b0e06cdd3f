//! Giving a signed plan to the members, and waiting until they have carried it out.

use std::{path::PathBuf, time::Duration};

use anyhow::anyhow;
use larkspur_client::{Client, Code, Error};
use larkspur_member::operator;
use larkspur_proof::{Committee, Committees, Plan};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::{ask_network, invalid, now_ms, read_plan, show::Summary};
use crate::{
    common::{Exit, Failure, Output, Result, TrustArgs},
    user,
};

const POLL: Duration = Duration::from_millis(500);
/// How long the next committee's links have to come up.
const LINKING_TIME: Duration = Duration::from_secs(5);

/// Step 4, for anyone: give a signed plan to the members, and wait until its epoch has closed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur epoch submit signed/*.lkpl")]
pub struct Args {
    /// The signed copies of the plan
    #[arg(value_name = "PLAN", required = true)]
    copies: Vec<PathBuf>,
    /// Go ahead with the acceptances of a quorum of the next committee, instead of all of it
    // There is no gain to measure. Off because a member that has not accepted may not be ready, and then
    // uses up one of the f faults from the start. Use it when a member is known to be down (journal 841).
    #[arg(long)]
    quorum: bool,
    /// Stop waiting after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let plan = read_plan(&args.copies)?;
    let (client, known) = ask_network(&args.committee).await?;
    let next = plan
        .verify(known.newest(), now_ms())
        .map_err(|error| invalid(error).advise("nothing was submitted"))?;
    let lacking = Summary::of(&plan, known.newest())?.lacks_acceptances.join(", ");
    if !lacking.is_empty() && !args.quorum {
        let error =
            anyhow!("these members of the next committee have not accepted the plan: {lacking}");
        return Err(
            invalid(error).advise("get their signatures, or go on without them with --quorum")
        );
    }
    operator::check_ledger(known.newest(), &next, None).await.map_err(|error| {
        Failure::new(Exit::Refused, error)
            .advise("nothing was submitted: put that right first, or have a new plan made")
    })?;
    let known = match require_a_ready_quorum(&plan, &next, output).await {
        Ok(()) => {
            let closing = carry_out(&client, known.newest(), &plan);
            timeout(Duration::from_secs(args.timeout.into()), closing).await.map_err(|_| {
                Failure::new(
                    Exit::Unknown,
                    anyhow!("no server has shown that the epoch has closed"),
                )
                .advise("the plan holds until it expires; `larkspur status` shows who has it")
            })??
        }
        // Somebody else may have submitted it meanwhile.
        Err(unready) => {
            let known = client.refresh_committees().await.ok();
            known.filter(|it| it.newest().epoch() > plan.epoch).ok_or(unready)?
        }
    };
    let (epoch, height) = (next.epoch(), known.closings_from(plan.epoch)[0].header().height);
    if known.nearest(epoch).file() != next.file() {
        let error = anyhow!("another plan has closed epoch {}", plan.epoch);
        return Err(
            Failure::new(Exit::Refused, error).advise("see `larkspur status`, and plan again")
        );
    }
    let fingerprint = next.fingerprint();
    output.print(
        &json!({ "epoch": epoch, "fingerprint": fingerprint, "closed_at_height": height }),
        format_args!("Batch {height} has handed over to committee {fingerprint} of epoch {epoch}."),
    )
}

async fn require_a_ready_quorum(plan: &Plan, next: &Committee, output: Output) -> Result {
    let deadline = Instant::now() + LINKING_TIME;
    loop {
        let unready = operator::unready_members(plan, next).await;
        if next.size() - unready.len() >= next.quorum() {
            unready.iter().for_each(|it| output.progress(format!("{it}, and will count toward f")));
            return Ok(());
        }
        if Instant::now() >= deadline {
            let error = anyhow!("the next committee would lack a quorum: {}", unready.join("; "));
            return Err(Failure::new(Exit::Refused, error).advise(
                "nothing was submitted: see \"If something fails\" in docs/operate/changes.md",
            ));
        }
        sleep(POLL).await;
    }
}

/// A member that restarts forgets the plan, so it is submitted until the epoch has closed.
async fn carry_out(client: &Client, current: &Committee, plan: &Plan) -> Result<Committees> {
    loop {
        let answers = operator::submit(plan, &current.file().members).await;
        sleep(POLL).await;
        let known = match client.refresh_committees().await {
            // The plan may have been carried out, or still be.
            Err(Error::Refused(_)) => continue,
            known => known.map_err(user::explain)?,
        };
        if known.newest().epoch() > plan.epoch {
            return Ok(known);
        }
        if answers.iter().all(|answer| answer.is_err()) {
            let mut refusals = answers.into_iter().filter_map(|answer| answer.err());
            if let Some(refusal) = refusals.find(|it| it.code != Code::Unreachable) {
                return Err(
                    Failure::new(Exit::Refused, refusal).context("no member took the plan".into())
                );
            }
        }
    }
}
