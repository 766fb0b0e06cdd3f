//! The flags that describe a run, whether `bench` plays it on one machine or `host` on many.

use std::{env, ffi::OsString, path::PathBuf, process::Command, time::Duration};

use anyhow::{Context, anyhow};
use larkspur_harness::{
    cluster::{Attackers, Choice},
    faults::{self, Fault},
    layout::Setting,
};

use crate::{
    common::{Advise, Output, Result},
    trial,
};

/// Attacks live in a binary of their own, so that no attack code is ever linked into a member.
const ATTACK_BINARY: &str = "larkspur-byzantine";

#[derive(clap::Args)]
pub struct RunArgs {
    /// The length of the ledger's rounds
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = trial::seconds)]
    pub round_seconds: Duration,
    /// Sets a key in every member's configuration, as in limits.io_threads=2
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<Setting>,
    /// Runs the members and the ledger from this binary [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Leaves the working directory behind, with the disks
    // Gains the disks and logs for a post-mortem. Off because they are large. Use it when a run
    // fails. Not measured, and no journal entry.
    #[arg(long)]
    pub keep: bool,
    /// Has this many members down from before the load. `bench` makes the leader one of them
    #[arg(long, value_name = "K", default_value_t = 0, help_heading = "Faults")]
    pub down: u8,
    /// --down takes the members of this region first, and then of those after it
    #[arg(long, value_name = "REGION", default_value_t = 0, help_heading = "Faults")]
    pub down_region: usize,
    /// Plays this CSV file (at_ms,action,target,arg)
    #[arg(long, value_name = "FILE", help_heading = "Faults")]
    faults: Option<PathBuf>,
    /// Makes some members Byzantine, with this attack or several joined by commas. `list` names them
    #[arg(long, value_name = "NAME|list", help_heading = "Faults")]
    attack: Option<String>,
    /// How many members attack, some early leaders among them [default: f]
    #[arg(long, value_name = "K", requires = "attack", help_heading = "Faults")]
    attackers: Option<u8>,
    /// What attackers run, with any more flags [default: larkspur-byzantine, beside the binary]
    #[arg(last = true, value_name = "COMMAND", requires = "attack", help_heading = "Faults")]
    attack_command: Vec<OsString>,
}

impl RunArgs {
    pub fn binary(&self) -> Result<PathBuf> {
        Ok(self.binary.clone().map_or_else(env::current_exe, Ok)?)
    }

    pub fn faults(&self, members: u8) -> Result<Vec<Fault>> {
        let faults = self.faults.as_ref().map(|path| faults::read(path, members.into()));
        Ok(faults.transpose()?.unwrap_or_default())
    }

    pub fn wants_attack_list(&self) -> bool {
        self.attack.as_deref() == Some("list")
    }

    pub fn list_attacks(&self, output: Output) -> Result {
        self.attack_names()?.iter().try_for_each(|name| output.print(name, name))
    }

    pub fn attackers(&self, seed: u64, members: u8) -> Result<Attackers> {
        let Some(attack) = &self.attack else { return Ok(Attackers::default()) };
        let names = self.attack_names()?;
        if let Some(unknown) = attack.split(',').find(|&name| !names.iter().any(|it| it == name)) {
            return Err(anyhow!("there is no attack named {unknown:?}"))
                .advise("larkspur bench --attack list");
        }
        let count = self.attackers.unwrap_or((members - 1) / 3);
        if count >= members {
            return Err(anyhow!("{count} of {members} members cannot attack").into());
        }
        let command = [self.attack_program()?, vec!["--attack".into(), attack.into()]].concat();
        Ok(Attackers { members: Choice::Drawn { seed, count }, command })
    }

    fn attack_program(&self) -> Result<Vec<OsString>> {
        if self.attack_command.is_empty() {
            return Ok(vec![self.binary()?.with_file_name(ATTACK_BINARY).into()]);
        }
        Ok(self.attack_command.clone())
    }

    fn attack_names(&self) -> Result<Vec<String>> {
        let program = self.attack_program()?;
        let listed = Command::new(&program[0]).args(&program[1..]).arg("--list").output();
        let listed = listed.with_context(|| format!("cannot run {}", program[0].display()));
        let listed = listed.advise("`cargo build --release` builds it")?;
        if !listed.status.success() {
            return Err(anyhow!("{}", String::from_utf8_lossy(&listed.stderr).trim()).into());
        }
        Ok(String::from_utf8_lossy(&listed.stdout).lines().map(str::to_owned).collect())
    }
}
