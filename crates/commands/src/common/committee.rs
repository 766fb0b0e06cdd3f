use std::{path::PathBuf, sync::Arc};

use anyhow::Context;
use larkspur_ethereum::check_address;
use larkspur_proof::{Committee, Committees};
use larkspur_store::small_file;

use super::{Advise, Exit, Failure, NodeArg, Result};

const GET_A_COPY: &str = "get a fresh copy of the committee file from the network's operators";

/// Where a command finds the committee file.
#[derive(clap::Args)]
pub struct CommitteeArg {
    /// The committee file. Get it from a source that you trust: all else is checked against it
    #[arg(long = "committee", value_name = "FILE", env = "LARKSPUR_COMMITTEE")]
    #[arg(id = "committee", default_value = "larkspur-dev/committee.json")]
    pub path: PathBuf,
}

impl CommitteeArg {
    /// Reads and checks the file.
    pub fn load(&self) -> Result<Arc<Committee>> {
        self.load_with(Exit::Failed)
    }

    /// The same, with the exit code for a file that names another contract than its own (U1).
    pub fn load_with(&self, wrong_contract: Exit) -> Result<Arc<Committee>> {
        let path = self.path.display();
        let json = small_file::read_text(&self.path)
            .with_context(|| format!("cannot read the committee file {path}"))
            .advise("pass --committee FILE, or start a local committee with `larkspur dev`")?;
        let committee = Committee::from_json(&json)
            .with_context(|| format!("cannot use {path}"))
            .advise(GET_A_COPY)?;
        check_address(&committee)
            .map_err(|it| Failure::new(wrong_contract, it).advise(GET_A_COPY))?;
        Ok(Arc::new(committee))
    }
}

/// What a user's command trusts: the committee file, and any closing proofs after it.
#[derive(clap::Args)]
pub struct TrustArgs {
    #[command(flatten)]
    committee: CommitteeArg,
    /// Closing proofs that lead to later committees, from `larkspur epoch fetch`
    #[arg(long, value_name = "FILE", env = "LARKSPUR_CLOSING_PROOFS")]
    closing_proofs: Option<PathBuf>,
    #[command(flatten)]
    #[expect(missing_docs, reason = "it would become a heading in the help")]
    pub node: NodeArg,
}

impl TrustArgs {
    /// Reads and checks both files.
    pub fn load(&self) -> Result<Committees> {
        let mut committees = Committees::from(self.committee.load()?);
        if let Some(path) = &self.closing_proofs {
            crate::user::learn_file(path, &mut committees)?;
        }
        Ok(committees)
    }
}
