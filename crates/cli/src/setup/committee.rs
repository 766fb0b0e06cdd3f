//! Assembling the committee file, and checking it. Whoever assembles it is not trusted.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, anyhow};
use larkspur_proof::{Committee, CommitteeFile, NetworkId};
use serde_json::{Value, json};

use super::{ENTRY_FILE, create_json, entry, read_json};
use crate::common::{Advise, CommitteeArg, Exit, Failure, Output, ParameterArgs, Result};

/// Step 2, for anyone: assemble the committee file from the published entries
///
/// Each run makes a new network, with a fingerprint of its own.
#[derive(clap::Args)]
pub struct AssembleArgs {
    /// The members' entries. Their order gives the members their numbers
    #[arg(value_name = "ENTRY", required = true)]
    members: Vec<PathBuf>,
    /// The ledger's entry
    #[arg(long, value_name = "ENTRY")]
    ledger: PathBuf,
    /// Where to write. An existing file is never replaced
    #[arg(long, value_name = "FILE", default_value = "committee.json")]
    out: PathBuf,
    #[command(flatten)]
    parameters: ParameterArgs,
}

/// Step 3, for every operator: check that your entry is in the file, and show what to compare
#[derive(clap::Args)]
pub struct CheckArgs {
    /// Your directory from step 1
    #[arg(long)]
    dir: PathBuf,
    /// The committee file that you were sent
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
}

pub fn assemble(args: AssembleArgs, output: Output) -> Result {
    let members = args.members.iter().map(|path| read_json(path, "a member's entry"));
    let file = CommitteeFile {
        version: CommitteeFile::VERSION,
        network: NetworkId(rand::random()),
        epoch: 1,
        protocol: None,
        parameters: args.parameters.into(),
        ledger: read_json(&args.ledger, "the ledger's entry")?,
        members: members.collect::<anyhow::Result<_>>()?,
    };
    require_legible(&file).map_err(invalid)?;
    let committee = Committee::new(file).map_err(invalid)?;
    create_json(&args.out, committee.file())?;
    let next = format!("Send {} to every operator.", args.out.display());
    let json = json!({ "committee": args.out, "fingerprint": committee.fingerprint() });
    output.print(&json, describe(&committee)? + &next)
}

pub fn check(args: &CheckArgs, output: Output) -> Result {
    let committee = load(&args.committee)?;
    let (file, path) = (committee.file(), args.dir.join(ENTRY_FILE));
    let ours: Value = read_json(&path, "an entry")
        .advise("pass your directory from step 1, or copy the entry that you published into it")?;
    let member = file.members.iter().position(|entry| json!(entry) == ours);
    let seat = match member {
        Some(number) => format!("member {number}"),
        None if json!(file.ledger) == ours => "the ledger".into(),
        None => {
            let error = anyhow!("{} is missing from the file, or was changed", path.display());
            return Err(Failure::new(Exit::Invalid, error)
                .advise("tell all the other operators, and have the file assembled again"));
        }
    };
    let (size, fingerprint) = (committee.size(), committee.fingerprint());
    let next = format!(
        "Tell all the others: \"I am {seat}, with fingerprint {fingerprint}\".\n\
         Go on only when all {size} members and the ledger have said the same fingerprint."
    );
    let json = json!({ "member": member, "fingerprint": fingerprint });
    output.print(&json, describe(&committee)? + &next)
}

pub(super) fn load(path: &Path) -> Result<Arc<Committee>> {
    let committee = CommitteeArg { path: path.into() }.load()?;
    require_legible(committee.file()).map_err(invalid)?;
    Ok(committee)
}

fn invalid(error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(Exit::Invalid, error)
        .advise("correct the entries or the limits, and assemble the file again")
}

/// What no verifier needs, but people and members do.
fn require_legible(file: &CommitteeFile) -> anyhow::Result<()> {
    entry::url(&file.ledger.url).context("the ledger's entry is wrong")?;
    for (number, member) in file.members.iter().enumerate() {
        (entry::name(&member.name).and(entry::address(&member.peer_address)))
            .and(entry::url(&member.url))
            .with_context(|| format!("the entry of member {number} is wrong"))?;
    }
    Ok(())
}

fn describe(committee: &Committee) -> Result<String> {
    let (file, size, faulty) = (committee.file(), committee.size(), committee.max_faulty());
    let mut text = format!("{size} members, of whom {faulty} may be faulty.\n\n");
    for (number, member) in file.members.iter().enumerate() {
        writeln!(text, "  {number:2}  {:20} {}  {}", member.name, member.peer_address, member.url)?;
    }
    writeln!(text, "      {:20} {}\n", "the ledger", file.ledger.url)?;
    writeln!(text, "limits       {}", json!(file.parameters))?;
    writeln!(text, "fingerprint  {}\n", committee.fingerprint())?;
    Ok(text)
}
