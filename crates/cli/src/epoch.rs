use std::fmt;

use larkspur_client::Options;
use larkspur_proof::{Committees, Digest, Height};
use serde::Serialize;

use crate::{
    common::{Output, Result, TrustArgs},
    user::{self, OutArgs},
};

/// Follow changes of committee
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Fetch(FetchArgs),
}

/// Fetch and verify the closing proofs that lead from the committee file to the newest committee
///
/// It asks the ledger and the members, and lists the epochs. With --out, it saves the proofs, for
/// `larkspur verify --closing-proofs` and other offline verifiers.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  larkspur epoch fetch --out epochs.lkcp --overwrite")]
struct FetchArgs {
    #[command(flatten)]
    out: OutArgs,
    #[command(flatten)]
    committee: TrustArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { command: Command::Fetch(args) }: Args, output: Output) -> Result {
    args.out.check()?;
    let client = user::connect(&args.committee, Options::default())?;
    let known = client.refresh_committees().await.map_err(user::explain)?;
    if args.out.is_given() {
        args.out.write(None, "lkcp", &known.closing_proofs())?;
    }
    let listing = Listing::of(&known);
    output.print(&listing, &listing)
}

/// Every known epoch, from the pinned one.
#[derive(Serialize)]
pub struct Listing {
    epochs: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    epoch: u64,
    fingerprint: Digest,
    members: usize,
    protocol: Option<u32>,
    closed_at_height: Option<Height>,
}

impl Listing {
    pub fn of(known: &Committees) -> Self {
        let row = |epoch| {
            let committee = known.nearest(epoch);
            Row {
                epoch,
                fingerprint: committee.fingerprint(),
                members: committee.size(),
                protocol: committee.file().protocol,
                closed_at_height: known.closings_from(epoch).first().map(|it| it.header().height),
            }
        };
        Self { epochs: (known.pinned().epoch()..=known.newest().epoch()).map(row).collect() }
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.epochs.iter().try_for_each(
            |Row { epoch, fingerprint, members, closed_at_height, .. }| {
                write!(f, "epoch {epoch}: committee {fingerprint} of {members} members, ")?;
                match closed_at_height {
                    Some(height) => writeln!(f, "closed by batch {height}"),
                    None => write!(f, "the newest known"),
                }
            },
        )
    }
}
