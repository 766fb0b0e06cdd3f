//! Assembling the committee file, and checking it. Whoever assembles it is not trusted.

use std::{
    fmt::Write,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, anyhow};
use larkspur_chain::rules::PROTOCOL_VERSION;
use larkspur_ethereum::contract_for;
use larkspur_proof::{
    Address, Committee, CommitteeFile, Contract, LedgerEntry, LedgerId, NetworkId, Scheme,
};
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
    /// The stand-in ledger's entry
    #[arg(long, value_name = "ENTRY", required_unless_present = "chain_id")]
    #[arg(conflicts_with_all = ["chain_id", "ledger_url", "round_seconds"])]
    ledger: Option<PathBuf>,
    /// Settle on the Ethereum chain with this id instead. The file names a contract that is yet to be deployed
    #[arg(long, value_name = "ID", requires = "ledger_url")]
    chain_id: Option<NonZero<u32>>,
    /// On Ethereum: where a follower will serve settlement proofs, with --ledger-listen
    #[arg(long, value_name = "URL", value_parser = entry::url)]
    ledger_url: Option<String>,
    /// On Ethereum: the length of a round. It can never be changed
    #[arg(long, value_name = "SECONDS", default_value = "720")]
    round_seconds: NonZero<u32>,
    /// Where to write. An existing file is never replaced
    #[arg(long, value_name = "FILE", default_value = "committee.json")]
    out: PathBuf,
    #[command(flatten)]
    copies: crate::copies::CopiesArg,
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
    let ledger = match (args.chain_id.zip(args.ledger_url), args.round_seconds) {
        // The address is worked out below, from the rest of the file.
        (Some((chain_id, url)), round_seconds) => {
            let contract = Contract { chain_id, address: Address([0; 20]), round_seconds };
            LedgerEntry { id: LedgerId::Contract(contract), url }
        }
        _ => read_json(&args.ledger.unwrap_or_default(), "the ledger's entry")?,
    };
    let contract = ledger.contract();
    let mut file = CommitteeFile {
        version: contract.map_or(CommitteeFile::VERSION, |_| CommitteeFile::VERSION_WITH_PROTOCOL),
        network: NetworkId(rand::random()),
        epoch: 1,
        protocol: contract.map(|_| PROTOCOL_VERSION.into()),
        parameters: args.parameters.into(),
        needs_release: None,
        schemes: None,
        copies: None,
        ledger_successions: None,
        ledger,
        members: members.collect::<anyhow::Result<_>>()?,
    };
    if let Some(copies) = args.copies.of(file.members.len())? {
        file.protocol = Some(PROTOCOL_VERSION.into());
        file.set_copies(copies);
    }
    let scheme = file.members.first().map_or(Scheme::Bls, |it| it.certifying_key.scheme());
    file.set_certifying_scheme(scheme, PROTOCOL_VERSION.into());
    require_legible(&file).map_err(invalid)?;
    if let Some(Contract { chain_id, round_seconds, .. }) = contract {
        let first = Committee::new(file.clone()).map_err(invalid)?;
        file.ledger.id = LedgerId::Contract(contract_for(&first, chain_id, round_seconds));
    }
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
    let ledger = file.ledger.key().map_or("", |_| " and the ledger");
    let next = format!(
        "Tell all the others: \"I am {seat}, with fingerprint {fingerprint}\".\n\
         Go on only when all {size} members{ledger} have said the same fingerprint."
    );
    let json = json!({ "member": member, "fingerprint": fingerprint });
    output.print(&json, describe(&committee)? + &next)
}

pub(super) fn load(path: &Path) -> Result<Arc<Committee>> {
    let committee = CommitteeArg { path: path.into() }.load_with(Exit::Invalid)?;
    require_legible(committee.file()).map_err(invalid)?;
    committee.check_copies().map_err(invalid)?;
    Ok(committee)
}

fn invalid(error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(Exit::Invalid, error)
        .advise("correct the entries or the limits, and assemble the file again")
}

/// What no verifier needs, but people and members do.
pub fn require_legible(file: &CommitteeFile) -> anyhow::Result<()> {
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
    if let Some(Contract { chain_id, address, round_seconds }) = file.ledger.contract() {
        writeln!(
            text,
            "contract     {address} on chain {chain_id}, with rounds of {round_seconds} s"
        )?;
    }
    if committee.has_fewer_copies() {
        let (copies, quorum) = (committee.copies(), committee.quorum());
        writeln!(text, "copies       {copies} of each payload, and not a quorum's {quorum}")?;
    }
    if let Some(schemes) = file.schemes {
        writeln!(text, "schemes      {}", json!(schemes))?;
    }
    writeln!(text, "limits       {}", json!(file.parameters))?;
    writeln!(text, "fingerprint  {}\n", committee.fingerprint())?;
    Ok(text)
}
