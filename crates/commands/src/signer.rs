use std::{net::SocketAddr, path::PathBuf};

use anyhow::Context;
use larkspur_proof::Scheme;
use larkspur_signer::{HeldKey, Server};
use serde_json::json;

use crate::common::{Advise, Output, Result, bind, stop_signal};

/// Run a remote signer, which keeps a member's certifying key or the ledger's key off that node's host
///
/// It signs whatever a holder of the client's certificate asks for. See docs/operate/signer.md.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    serve: Option<Serve>,
}

#[derive(clap::Args)]
struct Serve {
    /// A file of `larkspur signer new-key`. Repeat it to hold the next key too
    #[arg(long, value_name = "FILE", required = true)]
    key: Vec<PathBuf>,
    /// The signer's directory of certificates
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
    /// Where to serve. Let only the node reach it
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Let a key of the ledger appoint its successor
    // Lets `larkspur ledger new-key` work; there is no speed to gain. Off because whoever controls the
    // ledger's host could appoint a key of their own. Turn it on only for that command (journal 2901).
    #[arg(long)]
    may_appoint: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a key. Its id is the file's name, without the extension
    NewKey {
        /// Where to write it. The file must not exist
        file: PathBuf,
        /// A member's key has bls or ml-dsa-65, and the ledger's ed25519 or ml-dsa-65
        #[arg(long, value_parser = ["bls", "ed25519", "ml-dsa-65"])]
        scheme: String,
    },
    /// Make the TLS certificates of a signer and of its one client, in DIR/signer and DIR/client
    Certificates {
        /// Where to write them
        dir: PathBuf,
        /// The name or address by which the client reaches the signer. Repeat it to name more
        #[arg(long, required = true)]
        host: Vec<String>,
    },
}

pub fn run(args: Args, output: Output) -> Result {
    match args.command {
        None => serve(args.serve.context("give --key, --tls and --listen")?, output),
        Some(Command::NewKey { file, scheme }) => {
            let key = HeldKey::generate(&file, scheme.parse::<Scheme>()?)?;
            let text = format!("Wrote {}, with the id {}. Back it up.", file.display(), key.id());
            output.print(&json!({ "id": key.id(), "scheme": scheme }), text)
        }
        Some(Command::Certificates { dir, host }) => {
            larkspur_signer::create_certificates(&dir, host).advise("name a new directory")?;
            let [signer, client] = ["signer", "client"].map(|end| dir.join(end));
            let text = format!(
                "Keep {} here, and move {} to the node.",
                signer.display(),
                client.display()
            );
            output.print(&json!({ "signer": signer, "client": client }), text)
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn serve(args: Serve, output: Output) -> Result {
    let keys =
        args.key.iter().map(|path| HeldKey::load(path)).collect::<std::result::Result<_, _>>()?;
    let server = Server::new(keys, &args.tls, args.may_appoint)?;
    let (listener, stop) = (bind(args.listen).await?, stop_signal()?);
    let address = listener.local_addr()?;
    output.print(&json!({ "address": address }), format_args!("Signing at {address}."))?;
    tokio::select! {
        () = server.serve(listener) => Ok(()),
        () = stop => Ok(()),
    }
}
