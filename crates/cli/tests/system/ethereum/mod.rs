//! Networks that settle on a local Ethereum chain. `contracts/install.sh` installs its program.

mod archives;
mod bare;
mod closing;
mod commands;
mod custody;
mod denials;
mod epochs;
mod faults;
mod finality;
mod known_issues;
mod last_copies;
mod node;
mod old_rounds;
mod outages;
mod posting;
mod providers;
mod readers;
mod resending;
mod rot;

use std::time::Duration;

use larkspur_harness::cluster::Options;

use crate::stage::committee_of;

const ANVIL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../contracts/node_modules/.bin/anvil");

pub fn on_ethereum(round_seconds: u64) -> Options {
    Options {
        anvil: Some(ANVIL.into()),
        round: Duration::from_secs(round_seconds),
        ..committee_of(4)
    }
}
