//! Appointing the ledger's next key: docs/operate/keys.md.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use futures::future::join_all;
use larkspur_client::Options;
use larkspur_ledger::load_ledger_key;
use larkspur_proof::Scheme;
use serde_json::json;

use crate::{
    common::{Advise, Output, Result, SignerArgs, TrustArgs, exit_without_signer},
    user,
};

/// The members' protocol of the first release that verifies a later key's signatures.
const LEAST_PROTOCOL: u32 = 11;

/// Make the ledger's next key, and sign the succession with the present key and the new one
///
/// Nothing changes until the ledger is restarted with the new file. Upgrade every member, follower
/// and client first, as release 0.2.0 cannot verify what a later key signs.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  larkspur ledger new-key --key ledger.key --out ledger-2.key --scheme ml-dsa-65"
)]
pub struct Args {
    /// The key file that the ledger runs with
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where to write the new key. The file must not exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// ed25519, or ml-dsa-65, from which there is no way back [default: the present key's]
    // ML-DSA gains settlement proofs that outlive a break of the curves. It is not the default, as each
    // proof grows by 9 kB. Choose it if receipts must last for years (journal 2700).
    #[arg(long, value_name = "SCHEME")]
    scheme: Option<Scheme>,
    #[command(flatten)]
    committee: TrustArgs,
    #[command(flatten)]
    signer: SignerArgs,
}

pub async fn run(args: Args, output: Output) -> Result {
    let client = user::connect(&args.committee, Options::default())?;
    if client.committee().file().ledger.contract().is_some() {
        return Err(anyhow!(
            "this network settles on Ethereum, so its ledger has no key. Nor can it use ml-dsa-65: \
             the contract verifies only BLS and Ed25519, and cannot be changed"
        )
        .into());
    }
    let stop = exit_without_signer(output);
    let old = load_ledger_key(&args.key, stop.clone())?;
    let known = client.refresh_committees().await.map_err(user::explain)?;
    let (newest, epoch) = (known.newest(), known.newest().epoch());
    let statuses = join_all(newest.ids().map(|member| client.member_status(member))).await;
    let spoken = statuses.into_iter().flatten().map(|it| it.protocol).chain(newest.file().protocol);
    if let Some(protocol) = spoken.min().filter(|&it| it < LEAST_PROTOCOL) {
        return Err(anyhow!("members speak protocol {protocol}, and could not verify a new key"))
            .advise("upgrade them first: see docs/operate/changes.md");
    }
    (old.check_accepted_by(newest))
        .with_context(|| {
            format!("the committee of epoch {epoch} does not accept {}", args.key.display())
        })
        .advise("give the key file that the ledger runs with")?;
    let mut file = args.signer.ledger_key(args.scheme.unwrap_or(old.public().scheme()))?;
    if file.public().is_ok_and(|new| new == old.public()) {
        return Err(anyhow!("that is the present key")).advise("name another with --signer-key");
    }
    file.follow(&old, newest.network(), stop.clone()).advise("choose another --scheme")?;
    let new = file.secret(stop)?;
    let scheme = new.public().scheme();
    (new.check_accepted_by(newest))
        .with_context(|| format!("the new key would be too far ahead of the file of epoch {epoch}"))
        .advise("first have the present key named, with `larkspur epoch plan --ledger-key`")?;
    file.save(&args.out)?;
    let (name, out) = (new.public().name(), args.out.display());
    output.print(
        &json!({ "key": name, "scheme": scheme, "number": new.successions().len() }),
        format_args!(
            "Wrote {out}, with the {scheme} key {name}. Back it up, and restart the ledger with it.\n\
             Then retire the old key with `larkspur epoch plan --ledger-key {name}`."
        ),
    )
}
