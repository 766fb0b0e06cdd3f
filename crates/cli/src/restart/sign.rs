//! Signing a restart (Z5), which seals the member (Z6). This is the only step that cannot be undone.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use larkspur_member::restart::{Loss, Stopped};
use larkspur_proof::{
    Committee, MemberSet, PlanError, Side,
    restart::{MemberShares, RestartPlan, Seal},
};
use serde_json::json;

use super::{
    DropArg, Ledger, Own, PlanArg, closed_already,
    closing::{Closing, NEW_PLAN},
    invalid, names, read, refused,
    survivors::LeftOut,
    write_unless,
};
use crate::{
    common::{Advise, Output, Result},
    user::OutArgs,
};

/// Step 5, for every operator, once the window has ended: show what is given up, and with --abandon sign
///
/// Every operator runs it without --abandon before anyone signs, as it refuses to drop what a new plan could
/// keep. Those whose members have lost data then sign first, with --lost. The others need f+1 of their files.
/// A member that has signed never starts again. It is safe to run this again.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  larkspur restart sign restart.lkrp --config old/member.toml --lost\n  \
    larkspur restart sign restart.lkrp *.lkrs --config old/member.toml"
)]
#[command(mut_arg("out", |it| it.help("Write the shares to this file [default: NAME.lkrs, after your member]")))]
pub struct Args {
    #[command(flatten)]
    plan: PlanArg,
    /// The files of operators who have signed with --lost
    #[arg(value_name = "SHARES")]
    shares: Vec<PathBuf>,
    /// Your old member's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Declare that your member has lost its data. Its disks must bear that out
    // There is no gain to measure. Off because a disk that is merely not mounted looks lost too. Use it
    // once you have looked for every copy (journal 2920).
    #[arg(long)]
    lost: bool,
    /// Give up what this has listed, and seal your member for good
    // There is no gain to measure. Off because it loses confirmations, and evidence may then name you.
    // Use it once you have read the list (journal 2920).
    #[arg(long)]
    abandon: bool,
    /// Sign although another plan was announced first
    // There is no gain to measure. Off because operators who sign different plans can block both. Use it
    // if a quorum have not signed the first (journal 3301).
    #[arg(long)]
    skip_earlier_plan: bool,
    #[command(flatten)]
    drop: DropArg,
    #[command(flatten)]
    out: OutArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let (plan, own) = (args.plan.read()?, Own::load(&args.config)?);
    let (stopped, ledger) = (own.stopped()?, own.ledger().await?);
    let closing = Closing::of(&plan, &ledger).await?;
    let current = ledger.committee();
    let seat = own.keys.seat_in(&current).ok_or(PlanError::NotAMember(Side::Current));
    let seat = seat.map_err(invalid).advise("give --config your old member's file")?;
    if stopped.knows_the_end_of(current.epoch())? {
        return Err(closed_already(current.epoch()));
    }
    let seals = check_seals(&stopped, &closing)?;
    // Otherwise the ledger has taken the bridge in the place of whatever this member holds.
    let is_undecided = closing.newest.settled_height == closing.base;
    if is_undecided {
        require_nothing_to_post(&stopped, &closing)?;
    }
    let loss = own.loss(&stopped, &current, closing.base)?;
    let loss = loss.or((!seals.is_empty()).then_some(Loss::Sealed));

    let (base, signed) = (closing.base, stopped.signed_through());
    let own_part = match loss {
        Some(Loss::SafetyState) => {
            "  whatever your member has signed after that, which it has forgotten\n".into()
        }
        _ if signed > base => {
            format!("  the headers {} to {signed}, which your member has signed\n", base.next())
        }
        _ => String::new(),
    };
    output.print(&closing.summary, format_args!("{}{own_part}", closing.summary))?;
    // A member that is sealed for this restart can sign no other, and only repeats its shares.
    if is_undecided && !seals.contains(&closing.seal) {
        let most = current.size() - current.quorum();
        for (reason, better) in better_plans(&plan, &closing, (&own, &stopped), &ledger).await? {
            let advice = format!(
                "tell the other operators not to sign, and {better}. If more than {most} of them have \
                 signed already, or holders have had enough windows, pass --drop-confirmations"
            );
            args.drop.refuse_or_warn((reason, advice), output)?;
        }
        if let Some(earlier) = closing.earlier_plan.filter(|_| !args.skip_earlier_plan) {
            let error = anyhow!("the plan with the digest {earlier} was announced first");
            return Err(refused(error).advise(format!(
                "ask who has signed that one. If at most {most} have, all pass --skip-earlier-plan, \
                 as this one keeps what was presented in both windows. Otherwise finish that one"
            )));
        }
    }
    // Everyone lists before anyone signs, so there may be no declaration yet.
    if args.abandon || args.lost || !args.shares.is_empty() {
        let declared = declared(&args.shares, &current, &closing.seal)?;
        check_right_to_sign(args.lost, loss, &current, declared)?;
    }
    if !args.abandon {
        let how = match loss {
            Some(loss) => format!("check your mounts, as {loss}. Then sign with --lost --abandon"),
            None => "sign with --abandon, and the files of f+1 who have signed with --lost".into(),
        };
        return Err(refused(anyhow!("nothing was signed")).advise(format!(
            "once every operator has got this far, {how}. Your member then never starts again, and \
             whoever loses a confirmation gets evidence that may name you"
        )));
    }
    stopped
        .seal(&closing.seal)
        .advise("nothing was signed: make that place writable, and run this again")?;
    let mut shares = Vec::new();
    for digest in closing.seal.digests() {
        let share = seat.keys.share(&digest).await;
        shares.push(share.advise("start your member's signer, and run this again")?);
    }
    let name = &current.file().members[seat.me.index()].name;
    let shares =
        MemberShares::new(&closing.seal, (seat.me, &seat.keys.identity()), shares, args.lost);
    // ML-DSA gives other shares each time.
    let path = write_unless(args.out, (name, "lkrs"), &shares, |old| {
        (old.member, old.has_lost) == (seat.me, args.lost)
            && old.verify(&current, &closing.seal).is_ok()
    })?;
    let text = format!("Signed and sealed. Send {} to every other operator.", path.display());
    output.print(&json!({ "file": path, "has_lost": args.lost }), text)
}

/// Keeping what is seen (Z10): each reason for which another plan would keep more, and the way to that.
async fn better_plans(
    plan: &RestartPlan,
    closing: &Closing,
    member: (&Own, &Stopped<'_>),
    ledger: &Ledger,
) -> Result<Vec<(String, &'static str)>> {
    let (own, mut all) =
        (LeftOut::of(plan, &ledger.committee(), member, closing.base)?, Vec::new());
    if closing.window.is_voided_by(own.latest_ms) {
        let reason = "the notice is void: your member has run since, and what the committee confirmed \
            then has had no window";
        all.push((reason.into(), NEW_PLAN));
    }
    if let Some(later) = closing.later_plan {
        let reason =
            format!("the plan with the digest {later} was announced later, with another window");
        all.push((reason, "all sign that one"));
    }
    if let count @ 1.. = closing.would_keep_more(ledger, own.batches).await? {
        let reason = format!(
            "this plan drops {count} confirmed transactions that your member has, or that were \
             presented after its window"
        );
        all.push((reason, NEW_PLAN));
    }
    let mut stranded = own.stranded;
    for slot in closing.batches.iter().flat_map(|it| it.entries.slots()) {
        stranded.remove(slot.id());
    }
    if let count @ 1.. = stranded.len() {
        let reason = format!(
            "this plan drops {count} transactions that your member has in blocks after a lost one, \
             and that may have been confirmed"
        );
        all.push((
            reason,
            "open another window with a new plan, for their holders to present them",
        ));
    }
    Ok(all)
}

/// The seal (Z6): a member signs another closing header only once a final round rules the first out.
/// Returns its seals.
fn check_seals(stopped: &Stopped, closing: &Closing) -> Result<Vec<Seal>> {
    let seals =
        stopped.seals().advise("every copy of the seal is damaged, so this member cannot sign")?;
    let binds = |seal: &&Seal| **seal != closing.seal && !seal.is_ruled_out_by(&closing.newest);
    match seals.iter().find(binds).map(|it| it.closing.digest()) {
        Some(other) => Err(refused(anyhow!(
            "your member has signed the closing header {other}, which can still settle"
        ))
        .advise("finish that restart, with its own plan")),
        None => Ok(seals),
    }
}

/// Who signs (Z5): nobody who could post the batch after the base.
fn require_nothing_to_post(stopped: &Stopped, closing: &Closing) -> Result {
    let next = stopped.batches_after(closing.base).next().transpose()?;
    let parent = closing.batches[0].header.parent;
    match next.filter(|it| it.header().parent == parent && it.bare_parts().next().is_none()) {
        None => Ok(()),
        Some(batch) => {
            let error =
                anyhow!("your member has batch {}, which the ledger lacks", batch.header().height);
            Err(refused(error).advise(
                "post it with `larkspur restart gather`. That voids the notice, so tell the other \
                 operators, and begin again with a new plan",
            ))
        }
    }
}

/// Who signs (Z5). No flag overrides this.
fn check_right_to_sign(
    declares: bool,
    loss: Option<Loss>,
    current: &Committee,
    declared: MemberSet,
) -> Result {
    if declares && loss.is_none() {
        return Err(refused(anyhow!("your member's disks show no loss"))
            .advise("leave out --lost, and give the files of those who have signed with it"));
    }
    if MemberShares::may_sign(current, declares, declared) {
        return Ok(());
    }
    if let Some(loss) = loss {
        return Err(refused(anyhow!("your member seems to have lost data: {loss}")).advise(
            "check that its disks are mounted, and look for newer copies. If it is so, pass --lost",
        ));
    }
    let (needed, found) = (current.max_faulty() + 1, names(current, declared));
    let error =
        anyhow!("{needed} members must first declare a loss, and these files show that of {found}");
    Err(refused(error).advise(
        "give the files of those who have signed with --lost. If there are too few, the committee \
         needs no restart: start your member again",
    ))
}

/// The members whose files declare a loss, for this restart or for another from the same base.
fn declared(paths: &[PathBuf], current: &Committee, seal: &Seal) -> Result<MemberSet> {
    let mut members = MemberSet::default();
    for path in paths {
        let shares = read::<MemberShares>(path, "lkrs")?;
        let verified = shares.verify_declaration(current, seal);
        let reason = || format!("{} is of another network, or of another restart", path.display());
        (verified.with_context(reason).map_err(invalid))
            .advise("leave it out, or have its operator sign this plan")?;
        if shares.has_lost {
            members.insert(shares.member);
        }
    }
    Ok(members)
}

/// Verified shares of `seal`, in rising order of members.
pub fn read_shares(
    paths: &[PathBuf],
    current: &Committee,
    seal: &Seal,
) -> Result<Vec<MemberShares>> {
    let read = |path: &Path| {
        let shares = read::<MemberShares>(path, "lkrs")?;
        (shares
            .verify(current, seal)
            .with_context(|| format!("{} does not sign this restart", path.display())))
        .map_err(invalid)
        .advise("leave it out, or have its operator sign this plan")?;
        Ok(shares)
    };
    let mut all = paths.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
    all.sort_by_key(|it| (it.member, !it.has_lost));
    all.dedup_by_key(|it| it.member);
    Ok(all)
}
