use std::path::PathBuf;

use crate::{
    frame::{CommitteeArg, Output, Result},
    user::{self, Summary},
};

/// Verify a pre-confirmation, a forced receipt or a settlement proof, offline
///
/// It reads the file and the committee file, and connects to nobody.
#[derive(clap::Args)]
pub struct Args {
    /// The proof. Its first four bytes say which kind it is
    file: PathBuf,
    #[command(flatten)]
    committee: CommitteeArg,
}

pub fn run(args: Args, output: Output) -> Result {
    let committee = args.committee.load()?;
    let summary = Summary::of(&user::read_proof(&args.file, &committee)?);
    output.print(&summary, format_args!("valid: {summary}"))
}
