//! The flags by which a new key is one that a remote signer has.

use std::{path::PathBuf, sync::Arc};

use larkspur_ledger::KeyFile;
use larkspur_proof::Scheme;
use larkspur_signer::{Certifier, RemoteKey, Stop};

use super::{Advise, Exit, Failure, Output, Result, Stderr};

const CHECK_THE_SIGNER: &str = "check the signer and the three flags: see docs/operate/signer.md";

/// Where the new key is, unless it is to be made here.
#[derive(clap::Args)]
#[command(next_help_heading = "Remote signer")]
pub struct SignerArgs {
    /// Use a key of the remote signer at this URL, and make none here
    // Keeps the key off this host. Off because it needs a second service, and adds a round trip to
    // each signature. Turn it on where a policy wants keys in a KMS or on a machine apart (journal 2901).
    #[arg(long, value_name = "URL", requires = "signer_tls", conflicts_with = "scheme")]
    signer: Option<String>,
    /// This node's directory of certificates for that signer
    #[arg(long, value_name = "DIR", requires = "signer")]
    signer_tls: Option<PathBuf>,
    /// Which of the signer's keys [default: its only one]
    #[arg(long, value_name = "ID", requires = "signer")]
    signer_key: Option<String>,
}

impl SignerArgs {
    /// The certifying key that the flags name, once it has made a good share.
    pub fn certifier(&self) -> Result<Option<Certifier>> {
        let Some(key) = self.find()? else { return Ok(None) };
        let tried = key.certifier().and_then(|it| it.try_out_now().map(|()| it));
        tried.map(Some).advise(CHECK_THE_SIGNER)
    }

    /// The ledger's key that the flags name, or else a fresh one of this scheme.
    pub fn ledger_key(&self, scheme: Scheme) -> Result<KeyFile> {
        let remote = self.find()?.map(KeyFile::at_signer).transpose().advise(CHECK_THE_SIGNER)?;
        Ok(remote.unwrap_or_else(|| KeyFile::generate(scheme)))
    }

    fn find(&self) -> Result<Option<RemoteKey>> {
        let named = self.signer.as_ref().zip(self.signer_tls.as_ref());
        let found = named.map(|(url, tls)| RemoteKey::find(url, tls, self.signer_key.as_deref()));
        found.transpose().advise(CHECK_THE_SIGNER)
    }
}

/// Reports that the ledger's signer has failed as any failed command does, and exits (H13).
pub fn exit_without_signer(output: Output) -> Stop {
    Arc::new(move |error| {
        let failure =
            Failure::from(anyhow::Error::from(error).context("the ledger's key cannot sign"));
        failure.advise("see docs/operate/signer.md").report(output, &Stderr::Direct);
        std::process::exit(Exit::Failed as i32)
    })
}
