//! What a plan changes, and who has signed it.

use std::{fmt, path::PathBuf};

use larkspur_proof::{Committee, CommitteeFile, Digest, LedgerKey, MemberEntry, Plan, Side};
use serde::Serialize;
use serde_json::{Value, json};

use super::{ask_network, invalid, now_ms, read_plan};
use crate::{
    common::{Output, Result, TrustArgs},
    setup::require_legible,
};

/// Step 2, for every operator: show all that a plan changes, its digest, and who has yet to sign it
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur epoch show plan.lkpl")]
pub struct Args {
    /// The plan, or any number of signed copies of it
    #[arg(value_name = "PLAN", required = true)]
    copies: Vec<PathBuf>,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let plan = read_plan(&args.copies)?;
    let summary = Summary::of(&plan, ask_network(&args.committee).await?.1.newest())?;
    output.print(&summary, &summary)
}

#[derive(Serialize)]
pub struct Summary {
    digest: Digest,
    closes_epoch: u64,
    expiry_ms: u64,
    next_fingerprint: Digest,
    members: usize,
    max_faulty: usize,
    changes: Vec<String>,
    /// The members of the current committee that have not approved.
    lacks_approvals: Vec<String>,
    /// The members of the next that have not accepted.
    pub lacks_acceptances: Vec<String>,
}

impl Summary {
    /// It fails for a plan of another epoch, or with names and addresses that could hide a change.
    pub fn of(plan: &Plan, current: &Committee) -> Result<Self> {
        let next = plan.next(current).map_err(invalid)?;
        require_legible(next.file()).map_err(invalid)?;
        let lacking = |side, committee: &Committee| {
            let members = committee.ids().zip(&committee.file().members);
            let lacking = members.filter(|(id, _)| !plan.signers(side).contains(*id));
            lacking.map(|(_, member)| member.name.clone()).collect()
        };
        Ok(Self {
            digest: plan.digest(),
            closes_epoch: plan.epoch,
            expiry_ms: plan.expiry_ms,
            next_fingerprint: next.fingerprint(),
            members: next.size(),
            max_faulty: next.max_faulty(),
            changes: changes(current.file(), next.file()),
            lacks_approvals: lacking(Side::Current, current),
            lacks_acceptances: lacking(Side::Next, &next),
        })
    }
}

pub fn changes(old: &CommitteeFile, new: &CommitteeFile) -> Vec<String> {
    let seat =
        |file: &CommitteeFile, name: &str| file.members.iter().position(|it| it.name == name);
    let leavers = old.members.iter().filter(|member| seat(new, &member.name).is_none());
    let mut lines = Vec::from_iter(leavers.map(|member| format!("{} leaves", member.name)));
    for (number, member) in new.members.iter().enumerate() {
        let MemberEntry { name, identity_key, certifying_key, peer_address, url, .. } = member;
        let Some(before) = seat(old, name) else {
            lines.push(format!("{name} joins as member {number}, at {peer_address} and {url}"));
            lines.push(format!("{name}: identity_key is {}", json!(identity_key)));
            lines.push(format!("{name}: certifying_key is {}", json!(certifying_key.name())));
            continue;
        };
        let [mut was, mut is] = [&old.members[before], member].map(|entry| {
            let mut fields = json!(entry);
            fields["certifying_key"] = entry.certifying_key.name().into();
            fields
        });
        (was["number"], is["number"]) = (before.into(), number.into());
        lines.extend(differences(&format!("{name}: "), &was, &is));
    }
    lines.extend(differences("", &json!(old.parameters), &json!(new.parameters)));
    if new.copies != old.copies {
        lines.push(new.copies.map_or("a quorum stores each payload again".into(), |copies| {
            format!("{copies} members store each payload: if all lose one before it is kept, the network ends")
        }));
    }
    let [was, is] = [old, new].map(|file| {
        json!({ "key": file.ledger.key().map(LedgerKey::name), "scheme": file.schemes().ledger, "url": file.ledger.url })
    });
    lines.extend(differences("the ledger's ", &was, &is));
    let scheme = new.schemes().certifying;
    if scheme != old.schemes().certifying {
        lines.push(format!("certificates move to the scheme {scheme}, and can never move back"));
    }
    if new.version > old.version.max(CommitteeFile::VERSION_WITH_PROTOCOL) {
        lines.push(format!(
            "the file gets version {}, which release 0.2.0 cannot read",
            new.version
        ));
    }
    let protocol = new.protocol.filter(|_| new.protocol != old.protocol);
    lines.extend(protocol.map(|protocol| format!("the members speak protocol {protocol}")));
    lines
}

/// The fields in which two objects differ. A proof of possession only goes with its key.
fn differences(prefix: &str, old: &Value, new: &Value) -> Vec<String> {
    let fields = new.as_object().into_iter().flatten();
    let changed = fields.filter(|(key, value)| old[key] != **value && *key != "possession");
    changed.map(|(key, value)| format!("{prefix}{key} becomes {value}")).collect()
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { digest, closes_epoch, members, max_faulty, .. } = self;
        write!(f, "digest {digest}\nThe plan closes epoch {closes_epoch}, and ")?;
        match self.expiry_ms.checked_sub(now_ms()) {
            Some(left_ms) => writeln!(f, "expires in {} min.", left_ms.div_ceil(60_000))?,
            None => writeln!(f, "has expired.")?,
        }
        writeln!(
            f,
            "The next committee has {members} members, of whom {max_faulty} may be faulty.\n"
        )?;
        self.changes.iter().try_for_each(|change| writeln!(f, "  {change}"))?;
        let list =
            |names: &[String]| if names.is_empty() { "nobody".into() } else { names.join(", ") };
        writeln!(f, "\nYet to approve: {}", list(&self.lacks_approvals))?;
        write!(f, "Yet to accept: {}", list(&self.lacks_acceptances))
    }
}
