//! Forcing a restart's notice (Z2), which opens the window.

use std::{path::PathBuf, time::Duration};

use anyhow::anyhow;
use larkspur_chain::rules::LOG_TIME_AHEAD_MS;
use larkspur_commands::present::describe;
use larkspur_proof::{
    PlanError, SecretKey,
    codec::Codec,
    restart::{Approval, Window},
};

use super::{Ledger, PlanArg, invalid, read, refused, survivors::survivors};
use crate::{
    common::{Advise, Output, Result, TrustArgs},
    user::explain,
};

/// Step 4, for anyone: announce the plan on the ledger, which opens the window
///
/// It needs the approvals of a quorum of both committees. It gives up nothing. Run it again to see
/// when the window ends.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur restart announce restart.lkrp *.lkra")]
pub struct Args {
    #[command(flatten)]
    plan: PlanArg,
    /// The files of `larkspur restart approve`
    #[arg(value_name = "APPROVAL", required = true)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let plan = args.plan.read()?;
    let approvals = args.approvals.iter().map(|path| read::<Approval>(path, "lkra"));
    let approvals = approvals.collect::<Result<Vec<_>>>()?;
    if let Some(other) = approvals.iter().position(|it| it.plan != plan.terms.digest()) {
        let error = anyhow!("{} approves another plan", args.approvals[other].display());
        return Err(invalid(error).advise("give only the approvals of this plan"));
    }
    let ledger = Ledger::of(&args.committee).await?;
    let current = ledger.committee();
    let notice = plan.notice(&current, &approvals).map_err(invalid)?;
    let window = async || {
        let all = ledger.client.restart_windows().await.map_err(explain)?;
        Result::<Option<Window>>::Ok(all.into_iter().find(|it| it.terms == plan.terms))
    };
    if window().await?.is_none() {
        output
            .progress("Waiting until the ledger's time is past all that the committee has signed.");
        let survivors = survivors(&plan, &current)?;
        let latest_ms = survivors.iter().map(|it| it.header().log_time_ms).max().unwrap_or(0);
        tokio::time::sleep(Duration::from_millis(LOG_TIME_AHEAD_MS)).await;
        let round = ledger.round_once(|it| it.closed_ms > latest_ms.max(it.settled_log_time_ms));
        if let Some(ago_ms) = round.await?.closed_ms.checked_sub(plan.terms.expiry_ms) {
            return Err(invalid(PlanError::Expired { ago_ms }).advise("make a new plan"));
        }
        let (payload, key) = (notice.to_bytes(), SecretKey::from_seed(&rand::random()));
        let forced_in = ledger.client.force_payload(&payload, &key).await.map_err(explain)?;
        ledger.round_once(|it| it.round >= forced_in).await?;
    }
    let Some(window) = window().await? else {
        return Err(refused(anyhow!(
            "the notice does not count: the plan has expired, or the committee still works"
        )))
        .advise("see whether it needs a restart at all, with `larkspur status`");
    };
    let (value, text) = describe(&window);
    let next = match window.is_open() {
        true => {
            "Tell every holder now. Once the window has ended, each operator runs `larkspur restart sign`."
        }
        false => "Each operator now runs `larkspur restart sign`.",
    };
    output.print(&value, format_args!("{text}\n{next}"))
}
