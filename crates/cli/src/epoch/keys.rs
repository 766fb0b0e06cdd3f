//! The two ends of a rotation: making a member's next keys, and erasing those that they replaced.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, anyhow};
use larkspur_client::{Certificates, Client, Options};
use larkspur_member::{KeyRing, Keys};
use larkspur_proof::Scheme;
use serde_json::json;

use super::MemberArgs;
use crate::{
    common::{Advise, Output, Result, SignerArgs, for_client, open_node},
    scheme::{CERTIFYING, one_of},
    setup::create_json,
    user,
};

/// Make the keys that are to replace your member's, and the entry for `larkspur epoch plan --rotate`
///
/// They go beside its key file, with .next added to the name. The running member finds them there.
#[derive(clap::Args)]
pub struct NewArgs {
    #[command(flatten)]
    member: MemberArgs,
    /// Where to write the entry. An existing file is never replaced
    #[arg(long, value_name = "FILE", default_value = "next-entry.json")]
    out: PathBuf,
    /// Print the secret keys and write no key file, to pipe them into a secrets manager
    // Keeps the keys off the disk; there is no speed to gain. Off because a terminal would show them.
    // Use it with `next_key_command` (journal 841).
    #[arg(long)]
    print_secret: bool,
    /// The scheme of the new certifying key. All members move together [default: the present one]
    #[arg(long, value_parser = one_of(CERTIFYING))]
    scheme: Option<Scheme>,
    #[command(flatten)]
    signer: SignerArgs,
}

/// Erase your member's old keys, once its new ones have a seat and the old epoch has settled
#[derive(clap::Args)]
pub struct RetireArgs {
    #[command(flatten)]
    member: MemberArgs,
}

pub async fn make(args: NewArgs, output: Output) -> Result {
    let (config, ring, known) = args.member.load().await?;
    let me = (ring.current().member_in(known.newest()))
        .context("the keys that would be replaced have no seat in the current committee")
        .advise("if they have been rotated already, run `larkspur epoch retire-keys` first")?;
    if !config.key_command.is_empty() && !args.print_secret {
        return Err(anyhow!("this member's keys are not kept in files"))
            .advise("pass --print-secret, store what it prints, and set `next_key_command`");
    }
    let fresh =
        ring.current().successor().in_scheme(args.scheme.unwrap_or(ring.current().scheme()));
    let fresh = fresh.at_signer(args.signer.certifier()?);
    known.newest().check_next_scheme(fresh.scheme()).advise("keep the present scheme")?;
    let certifying_key = fresh.certifying_key();
    let mut members = known.all().iter().flat_map(|committee| &committee.file().members);
    if members.any(|member| member.certifying_key == certifying_key) {
        return Err(anyhow!("that key of the signer's has had a seat already"))
            .advise("make another there, and name it with --signer-key");
    }
    // Keys of an earlier attempt are used again, as a plan with them may still be carried out.
    let path = KeyRing::next_file(&config);
    let is_made = !args.print_secret && path.exists();
    let keys = if is_made { Keys::load(&path)? } else { fresh.clone() };
    if (args.scheme.is_some() && keys.scheme() != fresh.scheme())
        || (fresh.signer().is_some() && keys.certifying_key() != certifying_key)
    {
        return Err(anyhow!("{} has other keys already, of {}", path.display(), keys.scheme()))
            .advise(
                "once no plan with those can still be carried out, delete it and run this again",
            );
    }
    if known.all().iter().any(|committee| keys.member_in(committee).is_some()) {
        return Err(anyhow!("the keys in {} have had a seat already", path.display()))
            .advise("if that file came back with a backup, delete it and run this again");
    }
    if ring.current().signer().is_some() && keys.signer().is_none() {
        output.progress("The present key is at a signer, and the new one is not: see --signer.");
    }
    if !is_made && !args.print_secret {
        keys.save(&path).advise("for a credential or a secrets manager, pass --print-secret")?;
    }
    let old = &known.newest().file().members[me.index()];
    let entry = keys.entry(&old.name, &old.peer_address, &old.url);
    create_json(&args.out, &entry).advise("give --out another file")?;
    if args.print_secret {
        return Ok(io::stdout().write_all(keys.secret_text().as_bytes())?);
    }
    output.print(
        &entry,
        format_args!("Keep {} secret. Publish {}.", path.display(), args.out.display()),
    )
}

pub async fn retire(args: RetireArgs, output: Output) -> Result {
    let (config, ring, known) = args.member.load().await?;
    let has_old_keys = |epoch| ring.current().member_in(known.nearest(epoch)).is_some();
    if has_old_keys(known.newest().epoch()) || ring.seat_in(known.newest()).is_none() {
        return Err(anyhow!("no new keys of this member's have a seat in the current committee"))
            .advise("nothing was erased: carry out the plan that rotates them first");
    }
    let mut closings = known.closings_from(0).iter().map(|proof| proof.header());
    let last = closings.rfind(|it| has_old_keys(it.epoch)).map(|it| it.height).unwrap_or_default();
    let (first, certificates) = (known.pinned().clone(), Some(Certificates::new(known.clone())));
    let node = config.ethereum_url.as_deref().map(|url| open_node(url, &first)).transpose()?;
    let (ledger_url, ethereum) = (config.ledger_url.clone(), for_client(node));
    let options = Options { certificates, ledger_url, ethereum, ..Options::default() };
    let ledger = Client::new(first, options)?.ledger_status().await.map_err(user::explain)?;
    if ledger.final_round.is_none_or(|round| round.header.settled_height < last) {
        return Err(anyhow!("batch {last}, the last of the old keys' epoch, has not settled yet"))
            .advise("nothing was erased: try again after the ledger's next round");
    }
    // The new keys are in the file beside `key` only if no command gives them.
    if !config.key_command.is_empty() || !config.next_key_command.is_empty() {
        let text = "Now move `next_key_command` to `key_command`, and delete the old secret.";
        return output.print(&json!({ "erased": false }), text);
    }
    larkspur_store::key_file::replace(&config.key, &KeyRing::next_file(&config))
        .with_context(|| format!("cannot replace {}", config.key.display()))
        .advise(
            "the old keys may go. If they are a credential, load the new one under this name, and \
             delete the old",
        )?;
    let text = format!(
        "{} now has the new keys. Back it up, and delete every copy of the old one.",
        config.key.display()
    );
    output.print(&json!({ "erased": true }), text)
}
