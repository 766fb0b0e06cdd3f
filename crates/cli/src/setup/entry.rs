//! An operator's first step: its keys, and the entry that it publishes.

use std::{
    fs,
    net::Ipv6Addr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use larkspur_api::is_valid_url;
use larkspur_ledger::{Directories, create_directories};
use larkspur_member::Keys;
use larkspur_proof::{LedgerEntry, LedgerId, Scheme};
use serde::Serialize;

use super::{ENTRY_FILE, create_dir, create_json, permit};
use crate::{
    common::{Advise, Output, Result, SignerArgs},
    scheme::{SchemeArg, one_of},
};

const KEEP_KEYS: &str = "use a directory that you can write to. Keys are never replaced";

/// Step 1, for a member: make its keys, and the entry to publish
#[derive(clap::Args)]
pub struct MemberArgs {
    /// Where to write member.key and entry.json
    #[arg(long)]
    dir: PathBuf,
    /// Your organisation, for people
    #[arg(long, value_parser = name)]
    name: String,
    /// Where other members will reach yours
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    peer_address: String,
    /// Where clients will reach it, as in `https://sequencer.example.com`
    #[arg(long, value_parser = url)]
    url: String,
    #[command(flatten)]
    scheme: SchemeArg,
    #[command(flatten)]
    signer: SignerArgs,
}

/// Step 1, for the ledger: make its key, its two directories, and the entry to publish
#[derive(clap::Args)]
pub struct LedgerArgs {
    /// Where to write ledger.key and entry.json
    #[arg(long)]
    dir: PathBuf,
    /// The directory that `larkspur ledger --data` will use. The key never gets another [default: data, in --dir]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The directory that `larkspur ledger --mirror` will use, on another disk [default: DATA-mirror]
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
    /// Where members and clients will reach it
    #[arg(long, value_parser = url)]
    url: String,
    /// The scheme of its key
    // Gains settlement proofs that outlive Ed25519. Off because each grows by 3.3 kB, and release 0.2.0
    // cannot read them. Turn it on where receipts are kept for years (journal 2700).
    #[arg(long, default_value = "ed25519", value_parser = one_of(["ed25519", "ml-dsa-65"]))]
    scheme: Scheme,
    #[command(flatten)]
    signer: SignerArgs,
}

pub fn member(args: MemberArgs, output: Output) -> Result {
    let keys = Keys::generate().in_scheme(args.scheme.scheme).at_signer(args.signer.certifier()?);
    create_unused_dir(&args.dir).advise(KEEP_KEYS)?;
    let path = args.dir.join("member.key");
    keys.save(&path).advise(KEEP_KEYS)?;
    permit::issue(&path)?;
    publish(&keys.entry(args.name, args.peer_address, args.url), &path, output)
}

pub fn ledger(args: LedgerArgs, output: Output) -> Result {
    let file = args.signer.ledger_key(args.scheme)?;
    create_unused_dir(&args.dir).advise(KEEP_KEYS)?;
    let path = args.dir.join("ledger.key");
    let key = file.public()?;
    file.save(&path).advise(KEEP_KEYS)?;
    // Only a new key gets a directory (G21), so one that could not get it is of no use.
    let data = args.data.unwrap_or_else(|| args.dir.join("data"));
    create_directories(&Directories::new(data, args.mirror), &key)
        .inspect_err(|_| _ = fs::remove_file(&path))
        .advise("give --data and --mirror two empty directories that you can write to")?;
    publish(&LedgerEntry { id: LedgerId::Key(key), url: args.url }, &path, output)
}

/// A directory holds one entry, so one that has it is refused before anything is made there.
fn create_unused_dir(dir: &Path) -> anyhow::Result<()> {
    let entry = dir.join(ENTRY_FILE);
    ensure!(!entry.exists(), "{} already exists", entry.display());
    create_dir(dir)
}

fn publish(entry: &impl Serialize, key: &Path, output: Output) -> Result {
    let path = key.with_file_name(ENTRY_FILE);
    create_json(&path, entry)?;
    output.print(entry, format_args!("Keep {} secret. Publish {}.", key.display(), path.display()))
}

/// Names are printed beside keys, so one must not be able to forge or hide a line.
pub(super) fn name(text: &str) -> anyhow::Result<String> {
    let is_plain = text.chars().all(|c| c.is_alphanumeric() || " .,-_&'".contains(c));
    ensure!(is_plain && (1..=64).contains(&text.len()), "a name is 1 to 64 bytes of plain text");
    Ok(text.into())
}

pub(super) fn address(text: &str) -> anyhow::Result<String> {
    let (host, port) = text.rsplit_once(':').context("an address is HOST:PORT")?;
    let is_plain = host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:[]".contains(c));
    ensure!(is_plain && !host.is_empty() && port.parse::<u16>().is_ok(), "an address is HOST:PORT");
    Ok(text.into())
}

/// A client refuses the whole committee file if it cannot parse one URL, so its parser decides.
pub(super) fn url(text: &str) -> anyhow::Result<String> {
    let rest = text.strip_prefix("http://").or(text.strip_prefix("https://")).unwrap_or_default();
    let is_plain = rest.chars().all(|c| c.is_ascii_alphanumeric() || ".-_:[]".contains(c));
    // That parser accepts an empty host, and takes a port that is no number for the default one.
    let (host, port) =
        rest.rsplit_once(':').filter(|_| !rest.ends_with(']')).unwrap_or((rest, "80"));
    // It also accepts anything in brackets, and the Python SDK does not.
    let is_host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => !host.is_empty() && !host.contains(['[', ']']),
    };
    ensure!(
        is_plain && is_host && port.parse::<u16>().is_ok() && is_valid_url(text),
        "a URL is http:// or https://, a host and maybe a port, with an IPv6 address in brackets"
    );
    Ok(text.into())
}
