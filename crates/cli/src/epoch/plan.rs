//! Writing a plan. Whoever does so needs no key, and is not trusted.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use larkspur_client::Client;
use larkspur_proof::{
    Committee, CommitteeFile, Digest, MemberEntry, Plan, Scheme, Succession, codec::Codec,
};

use super::{ask_network, invalid, now_ms, show::Summary};
use crate::{
    common::{Advise, Output, Result, TrustArgs},
    scheme::{CERTIFYING, one_of},
    setup::read_json,
    user::{self, OutArgs},
};

/// Step 1, for anyone: write a plan, which names the next committee
///
/// An entry is the entry.json of `larkspur setup member`, or the file of `larkspur epoch new-keys`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur epoch plan --replace acme=globex.json")]
#[command(mut_arg("out", |it| it.help("Write the plan to this file [default: plan.lkpl]")))]
pub struct Args {
    /// Add a member
    #[arg(long, value_name = "ENTRY")]
    add: Vec<PathBuf>,
    /// Remove the member of this name
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// Give the seat of the member of this name to a new one
    #[arg(long, value_name = "NAME=ENTRY", value_parser = assignment)]
    replace: Vec<(String, String)>,
    /// Give the member that each entry names the entry's keys
    #[arg(long, value_name = "ENTRY", num_args = 1..)]
    rotate: Vec<PathBuf>,
    /// Move certificates to this scheme, for good. Every member needs an entry with such a key
    #[arg(long, value_parser = one_of(CERTIFYING))]
    scheme: Option<Scheme>,
    /// Change where other members reach a member
    #[arg(long, value_name = "NAME=HOST:PORT", value_parser = assignment)]
    peer_address: Vec<(String, String)>,
    /// Change where clients reach a member
    #[arg(long, value_name = "NAME=URL", value_parser = assignment)]
    url: Vec<(String, String)>,
    /// Change where the ledger is reached
    #[arg(long, value_name = "URL")]
    ledger_url: Option<String>,
    /// Retire the ledger's earlier keys for this one, as `larkspur ledger new-key` printed it. The ledger must already run with it
    #[arg(long, value_name = "KEY")]
    ledger_key: Option<Digest>,
    /// Raise the limit on a payload
    #[arg(long, value_name = "N")]
    max_payload_bytes: Option<u32>,
    /// Raise how far ahead a transaction's expiry may be
    #[arg(long, value_name = "MS")]
    max_lifetime_ms: Option<u32>,
    /// Raise the number of positions in one segment
    #[arg(long, value_name = "N")]
    max_segment_length: Option<u32>,
    /// Raise the number of transactions that the ledger accepts in one round
    #[arg(long, value_name = "N")]
    max_forced_per_round: Option<u32>,
    /// Have this many members store each payload, from f+2 to a quorum. See docs/operate/copies.md. With `quorum`, it follows the committee's size again
    #[arg(long, value_name = "N|quorum", value_parser = copies)]
    copies: Option<Copies>,
    /// Switch to this version of the members' protocol, as the new release's `larkspur epoch protocol` prints it
    #[arg(long, value_name = "N")]
    protocol: Option<u32>,
    /// How long the plan can be carried out. Once signed, it cannot be withdrawn before then
    #[arg(long, value_name = "SECONDS", default_value_t = 3_600)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    expires_in: u32,
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[derive(Clone, Copy)]
enum Copies {
    Quorum,
    Chosen(u32),
}

fn copies(text: &str) -> anyhow::Result<Copies> {
    match text {
        "quorum" => Ok(Copies::Quorum),
        _ => text.parse().map(Copies::Chosen).context("it must be a number, or `quorum`"),
    }
}

fn assignment(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) = text.split_once('=').context("a member's name and = must come first")?;
    Ok((name.into(), value.into()))
}

pub async fn run(args: Args, output: Output) -> Result {
    let (client, known) = ask_network(&args.committee).await?;
    let (current, advice) = (known.newest(), "`larkspur status` lists the current members");
    let mut file = args.next_file(current.file()).advise(advice)?;
    let checked = file.copies.map(|it| Committee::check_copies_of(file.members.len(), it));
    checked.transpose().advise("choose the next committee's copies with --copies")?;
    if let Some(scheme) = args.scheme {
        current.check_next_scheme(scheme).map_err(invalid)?;
        file.set_certifying_scheme(scheme, larkspur_member::protocol());
    }
    require_one_scheme(&file)?;
    if let Some(name) = args.ledger_key {
        name_ledger_key(&mut file, name, &client).await?;
    }
    let expiry_ms = now_ms() + u64::from(args.expires_in) * 1_000;
    let plan = Plan::new(current, serde_json::to_vec(&file)?.into(), expiry_ms).map_err(invalid)?;
    let (summary, out) = (Summary::of(&plan, current)?, args.out.or("plan.lkpl"));
    out.check()?;
    let path = out.write(None, "lkpl", &plan.to_bytes())?;
    let next = format!("Send {} to every operator of both committees.", path.display());
    output.print(&summary, format_args!("{summary}\n{next}"))
}

fn require_one_scheme(file: &CommitteeFile) -> Result {
    let scheme = file.schemes().certifying;
    let others = file.members.iter().filter(|it| it.certifying_key.scheme() != scheme);
    let names = Vec::from_iter(others.map(|it| it.name.as_str()));
    if names.is_empty() {
        return Ok(());
    }
    Err(invalid(anyhow!(
        "these members' certifying keys are not of {scheme}: {}",
        names.join(", ")
    ))
    .advise(
        "to change the scheme, pass --scheme, and --rotate with every member's entry from \
             `larkspur epoch new-keys --scheme`",
    ))
}

/// The ledger's signatures carry the successions, so they are taken from its newest round.
async fn name_ledger_key(file: &mut CommitteeFile, name: Digest, client: &Client) -> Result {
    if file.ledger.key().context("a contract has no key, and cannot be replaced")?.name() == name {
        return Err(anyhow!("the committee file names that key already"))
            .advise("leave out --ledger-key");
    }
    let round = client.ledger_status().await.map_err(user::explain)?.final_round;
    let round = round.context("the ledger has closed no round yet").advise("wait for its first")?;
    let is_new = |it: &&Succession| it.number > file.ledger_key_number();
    let successions = Vec::from_iter(round.signature.successions().iter().filter(is_new).cloned());
    let key = successions.last().map(|last| last.key.clone()).filter(|key| key.name() == name);
    let key = (key.context("the ledger does not sign with that key"))
        .advise("restart it with the file that `larkspur ledger new-key` wrote")?;
    file.set_ledger_key(key, successions);
    Ok(())
}

/// The file of the next epoch, with no change but the protocol, if another is `wanted`.
pub fn successor_of(current: &CommitteeFile, wanted: Option<u32>) -> anyhow::Result<CommitteeFile> {
    let protocol = current.protocol.unwrap_or(wanted.unwrap_or_else(larkspur_member::protocol));
    ensure!(wanted.is_none_or(|it| it >= protocol), "the protocol is already {protocol}");
    Ok(CommitteeFile {
        version: current.version.max(CommitteeFile::VERSION_WITH_PROTOCOL),
        epoch: current.epoch.saturating_add(1),
        protocol: wanted.or(Some(protocol)),
        ..current.clone()
    })
}

impl Args {
    fn next_file(&self, current: &CommitteeFile) -> anyhow::Result<CommitteeFile> {
        let mut file = successor_of(current, self.protocol)?;
        self.change_members(&mut file.members)?;
        file.ledger.url = self.ledger_url.clone().unwrap_or(file.ledger.url);
        match self.copies {
            Some(Copies::Chosen(copies)) => file.set_copies(copies),
            Some(Copies::Quorum) => file.copies = None,
            None => {}
        }
        let limits = &mut file.parameters;
        for (limit, raised) in [
            (&mut limits.max_payload_bytes, self.max_payload_bytes),
            (&mut limits.max_lifetime_ms, self.max_lifetime_ms),
            (&mut limits.max_segment_length, self.max_segment_length),
            (&mut limits.max_forced_per_round, self.max_forced_per_round),
        ] {
            *limit = raised.unwrap_or(*limit);
        }
        Ok(file)
    }

    fn change_members(&self, members: &mut Vec<MemberEntry>) -> anyhow::Result<()> {
        let entry = |path: &Path| read_json::<MemberEntry>(path, "a member's entry");
        for path in &self.rotate {
            let new = entry(path)?;
            let old = named(members, &new.name)?;
            *old =
                MemberEntry { peer_address: old.peer_address.clone(), url: old.url.clone(), ..new };
        }
        for (name, address) in &self.peer_address {
            named(members, name)?.peer_address.clone_from(address);
        }
        for (name, url) in &self.url {
            named(members, name)?.url.clone_from(url);
        }
        for name in &self.remove {
            named(members, name)?;
            members.retain(|member| member.name != *name);
        }
        for (name, path) in &self.replace {
            *named(members, name)? = entry(path.as_ref())?;
        }
        self.add.iter().try_for_each(|path| entry(path).map(|new| members.push(new)))
    }
}

fn named<'a>(members: &'a mut [MemberEntry], name: &str) -> anyhow::Result<&'a mut MemberEntry> {
    let found = members.iter_mut().find(|member| member.name == name);
    found.with_context(|| format!("the committee has no member called {name:?}"))
}
