//! Posting a restart's batches (Z7).

use std::path::PathBuf;

use anyhow::anyhow;
use larkspur_chain::UncertifiedBatch;
use larkspur_proof::{
    Batch, CertifiedHeader, Height, MemberSet,
    restart::{MemberShares, RestartPlan},
};
use serde_json::json;

use super::{Ledger, PlanArg, closing::Closing, invalid, names, refused, sign::read_shares};
use crate::common::{Output, Result, TrustArgs};

/// Step 6, for anyone: add up a quorum's shares, post the result, and wait until it has settled
///
/// This carries out what the operators have signed. It is safe to run again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur restart submit restart.lkrp *.lkrs")]
pub struct Args {
    #[command(flatten)]
    plan: PlanArg,
    /// The files of `larkspur restart sign`
    #[arg(value_name = "SHARES", required = true)]
    shares: Vec<PathBuf>,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let (plan, ledger) = (args.plan.read()?, Ledger::of(&args.committee).await?);
    let height = match posted_before(&plan, &ledger) {
        Some(height) => height,
        None => post(&plan, &args.shares, &ledger, output).await?,
    };
    output.progress("Waiting for the ledger's next round.");
    ledger.round_once(|it| it.settled_height >= height).await?;
    let epoch = plan.terms.epoch;
    let text = format!("Epoch {epoch} has closed, with batch {height}. Start the new members now.");
    output.print(&json!({ "closed_epoch": epoch, "closing_height": height }), text)
}

/// The height of the closing batch, if an earlier run has posted it.
fn posted_before(plan: &RestartPlan, ledger: &Ledger) -> Option<Height> {
    let known = ledger.client.committees();
    let closing = known.closings_from(plan.terms.epoch).first()?;
    (closing.next_file().ok()? == plan.next_file).then(|| closing.header().height)
}

async fn post(
    plan: &RestartPlan,
    paths: &[PathBuf],
    ledger: &Ledger,
    output: Output,
) -> Result<Height> {
    let Closing { batches, seal, summary, .. } = Closing::of(plan, ledger).await?;
    let current = ledger.committee();
    let all = read_shares(paths, &current, &seal)?;
    if all.len() < current.quorum() {
        let signers: MemberSet = all.iter().map(|it| it.member).collect();
        let others = names(&current, current.ids().filter(|&it| !signers.contains(it)).collect());
        let error = anyhow!("{} members have signed, and it takes {}", all.len(), current.quorum());
        return Err(refused(error).advise(format!("these have not: {others}")));
    }
    let certificates = MemberShares::certificates(&current, &seal, &all).ok_or_else(|| {
        invalid(anyhow!("some files have bad shares, and the others are no quorum"))
            .advise("have every operator run `larkspur restart sign` again, and add more files")
    })?;
    output.print(&summary, &summary)?;
    let certified = |(UncertifiedBatch { header, checkpoint, entries }, certificate)| {
        let certified = CertifiedHeader { header, voucher: None, certificate }.into();
        Batch { certified, checkpoint, entries }
    };
    ledger.post(&Vec::from_iter(batches.into_iter().zip(certificates).map(certified))).await?;
    Ok(seal.closing.height)
}
