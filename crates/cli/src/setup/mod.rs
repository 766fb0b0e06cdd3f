//! Setting up a network in which nobody holds another's key: docs/operate/setup.md.

mod committee;
mod entry;
mod join;
pub mod permit;

use std::{fs, path::Path};

use anyhow::Context;
use larkspur_store::small_file;
use serde::{Serialize, de::DeserializeOwned};

pub use self::committee::require_legible;
use crate::common::{Output, Result};

const ENTRY_FILE: &str = "entry.json";

/// Set up a real network, in which each operator makes and keeps its own keys
///
/// Each operator runs `member` or `ledger`, and publishes the entry. Anyone runs `committee` on the
/// entries. All run `check`, and compare fingerprints. Then each member's operator runs `join`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Member(entry::MemberArgs),
    Ledger(entry::LedgerArgs),
    Committee(committee::AssembleArgs),
    Check(committee::CheckArgs),
    Join(join::Args),
}

pub fn run(args: Args, output: Output) -> Result {
    match args.step {
        Step::Member(args) => entry::member(args, output),
        Step::Ledger(args) => entry::ledger(args, output),
        Step::Committee(args) => committee::assemble(args, output),
        Step::Check(args) => committee::check(&args, output),
        Step::Join(args) => join::run(&args, output),
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    let text = small_file::read(path)
        .and_then(small_file::unmarked)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let wrong = || format!("{} is not {what}", path.display());
    // The parser would quote the first digits of a key file that was given by mistake.
    anyhow::ensure!(text.trim_ascii_start().starts_with(b"{"), wrong());
    serde_json::from_slice(&text).with_context(wrong)
}

pub fn create_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    create(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// Set-up never replaces a file.
fn create(path: &Path, text: &str) -> anyhow::Result<()> {
    small_file::write(path, text.as_bytes(), small_file::Writing::NEW)
        .with_context(|| format!("cannot create {}", path.display()))
}

fn create_dir(dir: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))
}
