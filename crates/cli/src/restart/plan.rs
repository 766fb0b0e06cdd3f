//! Writing a restart's plan (Z1), and showing it. Whoever writes it needs no key, and is not trusted.

use std::{fmt, path::PathBuf};

use anyhow::anyhow;
use larkspur_proof::{
    Committee, CommitteeFile, Digest, Endorsement, MemberEntry, MemberId, Signature,
    codec::Codec,
    restart::{Notice, RestartPlan, Survivors},
};
use serde::Serialize;

use super::{
    Ledger, invalid,
    survivors::{Gathered, survivors},
};
use crate::{
    common::{Advise, Output, Result, TrustArgs, format_time},
    epoch::{changes, now_ms, successor_of},
    setup::{read_json, require_legible},
    user::{OutArgs, explain},
};

/// A wait may find a window two rounds late (Z9), and must still have time to present.
const MIN_ROUNDS: u128 = 6;

/// Step 2, for anyone: write the plan, which names the next committee
///
/// Every member of the next committee has new keys, from `larkspur setup member`. It gives up nothing.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur restart plan *.json --gathered *.lkrb")]
#[command(mut_arg("out", |it| it.help("Write the plan to this file [default: restart.lkrp]")))]
pub struct Args {
    /// The entry.json of each member of the next committee
    #[arg(value_name = "ENTRY", required = true)]
    entries: Vec<PathBuf>,
    /// The files of `larkspur restart gather`. Their transactions keep their positions
    #[arg(long, value_name = "FILE", num_args = 1..)]
    gathered: Vec<PathBuf>,
    /// How long holders have to present their pre-confirmations. At least the network's greatest lifetime
    #[arg(long, value_name = "SECONDS", default_value_t = 7_200)]
    window: u32,
    /// How long the plan can be announced
    #[arg(long, value_name = "SECONDS", default_value_t = 21_600)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    expires_in: u32,
    /// The next committee's `copies` [default: the current one's]
    #[arg(long, value_name = "N")]
    copies: Option<u32>,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let out = args.out.or("restart.lkrp");
    out.check()?;
    let entries = args.entries.iter().map(|it| read_json::<MemberEntry>(it, "a member's entry"));
    let members = entries.collect::<anyhow::Result<_>>()?;
    let ledger = Ledger::of(&args.committee).await?;
    let mut survivors = Gathered::from_files(&args.gathered, &ledger).await?;
    survivors.post(&ledger).await?;
    // What it has posted may have closed an epoch.
    ledger.client.refresh_committees().await.map_err(explain)?;

    let current = ledger.committee();
    survivors.keep_proven(&current)?;
    let mut file = next_file(current.file(), members)?;
    args.copies.into_iter().for_each(|copies| file.set_copies(copies));
    let round_ms = ledger.client.ledger_status().await.map_err(explain)?.round_length.as_millis();
    let window_ms = u64::from(args.window) * 1_000;
    let window = (window_ms, rounds_in(window_ms, round_ms));
    let Survivors { batches, attestations } = survivors.into_file();
    let contents = (serde_json::to_vec(&file)?.into(), batches);
    let expiry_ms = now_ms() + u64::from(args.expires_in) * 1_000;
    let plan =
        RestartPlan::new(&current, contents, window, expiry_ms).with_attestations(attestations);

    let summary = Summary::of(&plan, &current)?;
    let path = out.write(None, "lkrp", &plan.to_bytes())?;
    let next =
        format!("Send {} to every operator, for `larkspur restart approve`.", path.display());
    output.print(&summary, format_args!("{summary}\n{next}"))
}

/// The new members start on new disks with this binary, so the file names its protocol, whichever the
/// current committee spoke.
fn next_file(current: &CommitteeFile, members: Vec<MemberEntry>) -> Result<CommitteeFile> {
    let file = successor_of(current, Some(larkspur_member::protocol()));
    Ok(CommitteeFile {
        members,
        ..file.advise("use the release that the network runs, or a later one")?
    })
}

#[derive(Serialize)]
pub struct Summary {
    digest: Digest,
    closes_epoch: u64,
    expiry_ms: u64,
    window_ms: u64,
    window_rounds: u32,
    next_fingerprint: Digest,
    members: usize,
    surviving_batches: usize,
    changes: Vec<String>,
}

impl Summary {
    /// It fails for a plan that could not be carried out, or whose names could hide a change.
    pub fn of(plan: &RestartPlan, current: &Committee) -> Result<Self> {
        let (terms, next) = (plan.terms, plan.next(current).map_err(invalid)?);
        require_legible(next.file()).map_err(invalid)?;
        let any = Endorsement { member: MemberId(0), nonce: 0, signature: Signature([0; _]) };
        let bytes = Notice { terms, approvals: vec![any; current.quorum()] }.to_bytes().len();
        let limit = current.parameters().max_payload_bytes as usize;
        if bytes > limit {
            return Err(anyhow!("the notice has {bytes} bytes, and a payload at most {limit}"))
                .advise("see \"Limits\" in docs/operate/restart.md");
        }
        Ok(Self {
            digest: terms.digest(),
            closes_epoch: terms.epoch,
            expiry_ms: terms.expiry_ms,
            window_ms: terms.window_ms,
            window_rounds: terms.window_rounds,
            next_fingerprint: next.fingerprint(),
            members: next.size(),
            surviving_batches: survivors(plan, current)?.len(),
            changes: changes(current.file(), next.file()),
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { digest, closes_epoch, members, surviving_batches, window_rounds, .. } = self;
        let (expiry, seconds) = (format_time(self.expiry_ms), self.window_ms / 1_000);
        writeln!(f, "digest {digest}")?;
        writeln!(
            f,
            "The plan closes epoch {closes_epoch} by hand. It can be announced until {expiry}."
        )?;
        writeln!(
            f,
            "Holders then have {seconds} s, and {window_rounds} rounds or more, to present their pre-confirmations."
        )?;
        writeln!(
            f,
            "It keeps the transactions of {surviving_batches} batches that the ledger cannot take."
        )?;
        writeln!(f, "The next committee has {members} members.\n")?;
        self.changes.iter().try_for_each(|change| writeln!(f, "  {change}"))
    }
}

/// A tenth fewer than fit, as rounds may close a little late.
fn rounds_in(window_ms: u64, round_ms: u128) -> u32 {
    let rounds = (u128::from(window_ms) * 9 / 10 / round_ms.max(1)).max(MIN_ROUNDS);
    rounds.try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use larkspur_client::Client;
    use larkspur_member::protocol;
    use larkspur_proof::{CommitteeFile, fixtures::Fixture};

    #[test]
    fn a_plan_names_this_binarys_protocol_though_the_committee_spoke_an_earlier_one() {
        let first = Fixture::new(4).committee.file().clone();
        let next_of = |protocol| {
            let file = super::next_file(&CommitteeFile { protocol, ..first.clone() }, Vec::new());
            file.ok().map(|it| it.protocol)
        };
        for current in [None, Some(protocol() - 1), Some(protocol())] {
            assert_eq!(next_of(current), Some(Some(protocol())), "{current:?}");
        }
        assert_eq!(next_of(Some(protocol() + 1)), None);
    }

    #[test]
    fn a_window_that_is_shorter_than_a_round_leaves_a_wait_time_to_find_it_and_present() {
        let rounds = super::rounds_in(60_000, 720_000);
        assert!(u64::from(rounds) > Client::STALLED_ROUNDS + 1, "{rounds}");
        assert_eq!(super::rounds_in(3_600_000, 60_000), 54);
    }
}
