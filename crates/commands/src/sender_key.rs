use std::path::PathBuf;

use serde_json::json;

use crate::common::{Advise, Output, Result};

/// Make a key to sign transactions with
///
/// The file holds an Ed25519 seed in hexadecimal, and only its owner can read it.
#[derive(clap::Args)]
pub struct Args {
    /// Where to write the secret. An existing file is never replaced
    file: PathBuf,
}

pub fn run(args: Args, output: Output) -> Result {
    let sender = larkspur_ledger::generate_key(&args.file)
        .advise("choose a new file in a directory that you can write to")?;
    let file = args.file.display();
    output.print(
        &json!({ "sender": sender, "file": file.to_string() }),
        format_args!("sender {sender}\nsign with it: larkspur submit --key {file} PAYLOAD"),
    )
}
