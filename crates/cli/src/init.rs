use std::path::PathBuf;

use larkspur_harness::{
    Topology,
    layout::{Endpoints, Layout, Plan, Setting},
};
use larkspur_proof::MemberId;
use serde_json::json;

use crate::{
    common::{Output, ParameterArgs, Result},
    scheme::SchemeArg,
};

/// Lay out a whole committee for a test: keys, configuration and first disks
///
/// Each member and the ledger get a folder that stands alone; copy it to their machine. Whoever
/// runs this has every key, so it is not for production: see `larkspur setup`.
#[derive(clap::Args)]
pub struct Args {
    /// Where to write. It must be empty or absent
    #[arg(long, default_value = "larkspur-net")]
    dir: PathBuf,
    /// How many members
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// The members' hosts, taken in turn. In a name, {m} stands for the member's number
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// The ledger's host
    #[arg(long, value_name = "HOST", default_value = "127.0.0.1")]
    ledger_host: String,
    /// The ledger's port. Member m has this plus 100+m for peers, 200+m for clients, 300+m for admin
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(u16::MAX - Endpoints::PORTS)))]
    base_port: u16,
    /// Puts member m's disk in DIR/member-m, instead of in its folder
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Marks the members of far regions as remote: loopback, continent, world or a CSV file
    #[arg(long, value_name = "NAME|FILE", default_value = "loopback")]
    topology: String,
    /// Sets a key in every member's configuration, as in retention_seconds=5
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Setting>,
    #[command(flatten)]
    copies: crate::copies::CopiesArg,
    #[command(flatten)]
    parameters: ParameterArgs,
    #[command(flatten)]
    scheme: SchemeArg,
}

pub fn run(args: Args, output: Output) -> Result {
    let data = args.data.map(std::path::absolute).transpose()?;
    let topology = Topology::named(&args.topology)?;
    let hosts = (0..args.members).zip(args.hosts.iter().cycle());
    let hosts = Vec::from_iter(hosts.map(|(m, host)| host.replace("{m}", &m.to_string())));
    let member = |(m, host): (u8, &String)| {
        let endpoints = Endpoints::numbered(host, args.base_port, MemberId(m));
        let is_shared = hosts.iter().filter(|&other| other == host).count() > 1;
        let disk = data.as_ref().map(|dir| format!("{}/member-{m}", dir.display()));
        let disk = disk.map(|path| Setting::new("data", path));
        (
            endpoints,
            topology
                .settings_of(MemberId(m))
                .into_iter()
                .chain(is_shared.then(Setting::for_a_shared_machine).into_iter().flatten())
                .chain(args.set.clone())
                .chain(disk)
                .collect(),
        )
    };
    let plan = Plan {
        members: (0..).zip(&hosts).map(member).collect(),
        ledger_url: format!("http://{}:{}", args.ledger_host, args.base_port),
        parameters: args.parameters.into(),
        copies: args.copies.of(args.members.into())?,
        scheme: args.scheme.scheme,
    };
    let layout = Layout::claim(&args.dir)?;
    let fingerprint = layout.write(&plan)?.fingerprint();

    let (dir, ledger) = (args.dir.display(), layout.ledger());
    let (members, port, ledger) = (args.members, args.base_port, ledger.display());
    let text = format!(
        "Laid out {members} members in {dir}, with fingerprint {fingerprint}.\n\
         Start the ledger, and then each member:\n\n  \
         larkspur ledger --committee {ledger}/committee.json --key {ledger}/ledger.key \\\n    \
         --data {ledger}/data --mirror {ledger}/data-mirror --listen 0.0.0.0:{port}\n  \
         larkspur member --config {}",
        layout.config(MemberId(0)).display(),
    );
    output.print(&json!({ "committee": layout.committee(), "fingerprint": fingerprint }), text)
}
