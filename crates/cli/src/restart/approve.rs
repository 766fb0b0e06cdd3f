//! Approving a restart's plan (Z1), from key files, as no member runs.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use larkspur_member::{check_copies, protocol, restart::Stopped};
use larkspur_proof::{Committee, Digest, Height, PlanError, Side, restart::Approval};

use super::{DropArg, Own, PlanArg, invalid, plan::Summary, refused, survivors::LeftOut, write};
use crate::{
    common::{Advise, Output, Result},
    epoch::now_ms,
    user::OutArgs,
};

/// Step 3, for every operator: show the plan, and with --digest approve it
///
/// Your old member must be stopped, and your new one set up and not started. It gives up nothing:
/// until you run `sign`, your old member can simply start again.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  larkspur restart approve restart.lkrp --config old/member.toml \
    --new-config new/member.toml --digest 5f0c…"
)]
#[command(mut_arg("out", |it| it.help("Write the approval to this file [default: NAME.lkra, after your member]")))]
pub struct Args {
    #[command(flatten)]
    plan: PlanArg,
    /// The configuration file of your member in the current committee, if you have one
    #[arg(long, value_name = "FILE", required_unless_present = "new_config")]
    config: Option<PathBuf>,
    /// That of your member in the next committee, if you have one
    #[arg(long, value_name = "FILE")]
    new_config: Option<PathBuf>,
    /// The digest that this printed, once you have compared it with the other operators'
    #[arg(long, value_name = "HEX")]
    digest: Option<Digest>,
    #[command(flatten)]
    drop: DropArg,
    #[command(flatten)]
    out: OutArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let plan = args.plan.read()?;
    let old = args.config.as_deref().map(Own::load).transpose()?;
    let new = args.new_config.as_deref().map(Own::load).transpose()?;
    let ledger = old.as_ref().or(new.as_ref()).context("no member was named")?.ledger().await?;
    let current = ledger.committee();
    let (summary, next) = (Summary::of(&plan, &current)?, plan.next(&current).map_err(invalid)?);
    if let Some(ago_ms) = now_ms().checked_sub(plan.terms.expiry_ms) {
        return Err(invalid(PlanError::Expired { ago_ms }).advise("have a new plan made"));
    }
    output.print(&summary, &summary)?;

    let posted = ledger.status().await?.1;
    let (mut approval, mut name) = (Approval::of(&plan.terms), None);
    if let Some(new) = &new {
        name = Some(sign(&mut approval, new, Side::Next, &next)?);
        require_ready(new, &next, posted)?;
    }
    if let Some(old) = &old {
        // A quorum's approvals then show that the committee has stopped, so the notice is not void (Z2).
        let stopped = old.stopped()?;
        require_unbound(&stopped, posted)?;
        let left_out = LeftOut::of(&plan, &current, (old, &stopped), posted)?;
        if let count @ 1.. = left_out.transactions {
            let reason = format!(
                "your member has {count} transactions that neither the ledger nor the plan has"
            );
            let advice = "run `larkspur restart gather --overwrite`, and have the plan made again with \
                that file. Only if that cannot be done, pass --drop-confirmations";
            args.drop.refuse_or_warn((reason, advice.into()), output)?;
        }
        if let count @ 1.. = left_out.stranded.len() {
            let reason = format!(
                "your member has {count} transactions in blocks after a lost one, which no plan can keep"
            );
            let advice = "look for a copy of the lost block. If there is none, tell your users to present \
                their newest pre-confirmations in the window, and pass --drop-confirmations";
            args.drop.refuse_or_warn((reason, advice.into()), output)?;
        }
        let own = sign(&mut approval, old, Side::Current, &current)?;
        if name != Some(own) && next.file().members.iter().any(|it| it.name == own) {
            return Err(invalid(anyhow!(
                "the plan gives your name, {own}, to keys that you have not shown"
            ))
            .advise("pass --new-config. If those keys are not yours, do not approve"));
        }
        name = Some(own);
    }
    match args.digest {
        Some(digest) if digest == approval.plan => {}
        Some(_) => {
            return Err(invalid(anyhow!("this is not the plan with that digest"))
                .advise("find out why the operators have different plans"));
        }
        None => {
            return Err(refused(anyhow!("nothing was approved")).advise(format!(
                "if you agree, and the other operators see the same digest, add --digest {}",
                approval.plan
            )));
        }
    }
    let path = write(args.out, (name.unwrap_or_default(), "lkra"), &approval)?;
    let text = format!("Approved. Send {} to whoever announces the plan.", path.display());
    output.print(&serde_json::json!({ "file": path }), text)
}

/// Returns the member's name.
fn sign<'a>(
    approval: &mut Approval,
    own: &Own,
    side: Side,
    committee: &'a Committee,
) -> Result<&'a str> {
    let seat = own.keys.seat_in(committee).ok_or(PlanError::NotAMember(side)).map_err(invalid);
    let seat = seat.advise("--config is for your old member, and --new-config for your new one")?;
    approval.sign(side, committee, &seat.keys.identity())?;
    Ok(&committee.file().members[seat.me.index()].name)
}

/// A member could not sign this plan while it is sealed for a restart that can still settle (Z6). So no
/// window opens once a quorum is no longer free to honour it.
fn require_unbound(stopped: &Stopped, posted: Height) -> Result {
    let seals = stopped.seals().advise("leave out --config, as this member cannot sign")?;
    match seals.iter().find(|seal| posted < seal.first_height()) {
        None => Ok(()),
        Some(seal) => Err(refused(anyhow!(
            "your member has signed the closing header {}, which can still settle",
            seal.closing.digest()
        ))
        .advise("finish that restart. If a quorum have not signed it, they can go on: leave out --config")),
    }
}

/// A closed epoch cannot be opened again, so each new member must be able to vote at once (N14).
fn require_ready(new: &Own, next: &Committee, posted: Height) -> Result {
    let wanted = next.file().protocol.unwrap_or_default();
    if wanted != protocol() {
        let error =
            anyhow!("the plan names protocol {wanted}, and this binary speaks {}", protocol());
        return Err(refused(error)
            .advise("have the plan made with the release that the new members will run"));
    }
    check_copies(&new.config, next).map_err(refused).advise("see docs/operate/copies.md")?;
    let stopped = new.stopped()?;
    if !new.config.joins_later || !stopped.has_safety_state() {
        return Err(refused(anyhow!("your new member has no founding disk")).advise(
            "make new keys, and run `larkspur setup join --standby` without --empty-disk",
        ));
    }
    // The bridge replaces those batches even if the plan has them, and the member would halt (C5).
    if stopped.log_height() > posted {
        let error =
            anyhow!("your new member has batch {}, which the ledger lacks", stopped.log_height());
        return Err(refused(error).advise(
            "run `larkspur restart gather` on it, and have the plan made again with that file. If it \
             is still refused, that plan needs new keys and directories in its place",
        ));
    }
    Ok(())
}
