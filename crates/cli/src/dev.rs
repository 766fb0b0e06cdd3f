use std::{convert::Infallible, env, fmt::Write, path::PathBuf, time::Duration};

use larkspur_harness::cluster::{Cluster, Options};
use serde_json::json;

use crate::{
    common::{Advise, Output, ParameterArgs, Result},
    scheme::SchemeArg,
    trial,
};

const WATCH_EVERY: Duration = Duration::from_secs(1);

/// Run a whole committee and a ledger on this machine, until Ctrl-C
///
/// Every start makes a new network, and stopping removes its directory.
#[derive(clap::Args)]
pub struct Args {
    /// How many members
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=100))]
    members: u8,
    /// Where its files go. Other commands look for the committee file in the default
    #[arg(long, default_value = "larkspur-dev")]
    dir: PathBuf,
    /// The ledger's port. Member m serves clients at this plus 200+m. With 0, any free ports
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    /// The length of the ledger's rounds
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = trial::seconds)]
    round_seconds: Duration,
    #[command(flatten)]
    copies: crate::copies::CopiesArg,
    #[command(flatten)]
    ledger: trial::LedgerArgs,
    #[command(flatten)]
    scheme: SchemeArg,
    #[command(flatten)]
    parameters: ParameterArgs,
}

#[tokio::main(worker_threads = 1)]
pub async fn run(args: Args, output: Output) -> Result {
    let options = Options {
        round: args.round_seconds,
        base_port: Some(args.base_port).filter(|&port| port != 0),
        dir: args.dir,
        copies: args.copies.of(args.members.into())?,
        scheme: args.scheme.scheme,
        parameters: args.parameters.into(),
        may_stall_ledger: false,
        anvil: args.ledger.anvil(),
        ..Options::new(env::current_exe()?, args.members)
    };
    if let Some(Err(failure)) = trial::unless_interrupted(serve(&options, output)).await? {
        return Err(failure);
    }
    output.progress(format!("\nStopped, and removed {}.", options.dir.display()));
    Ok(())
}

async fn serve(options: &Options, output: Output) -> Result<Infallible> {
    let mut cluster = match Cluster::start(options).await {
        Err(error @ (larkspur_harness::Error::NoAnvil(_) | larkspur_harness::Error::Scheme(_))) => {
            return Err(error.into());
        }
        started => started.advise(
            "if another `larkspur dev` is running, stop it, or pass --dir and --base-port",
        )?,
    };
    let file = cluster.committee().file();
    let urls: Vec<_> = file.members.iter().map(|member| &member.url).collect();
    let committee = cluster.layout().committee();
    let pids: Vec<_> = cluster.committee().ids().map(|id| cluster.pid(id)).collect();
    let mut json = json!({
        "committee": committee, "members": urls, "pids": pids, "ledger": file.ledger.url,
        "ledger_pid": cluster.ledger_pid()
    });
    if let Some(anvil) = cluster.anvil() {
        json["ethereum_url"] = anvil.url().into();
        json["ethereum_key"] = json!(cluster.layout().ethereum_key());
    }
    output.print(&json, welcome(&cluster, options)?)?;

    let mut told = 0;
    loop {
        tokio::time::sleep(WATCH_EVERY).await;
        cluster.watch().await?;
        let exits = cluster.unexpected_exits();
        exits[told..].iter().for_each(|exit| output.progress(exit));
        told = exits.len();
    }
}

fn welcome(cluster: &Cluster, options: &Options) -> Result<String> {
    let (committee, dir) = (cluster.committee(), options.dir.display());
    let (file, faulty) = (committee.file(), committee.max_faulty());
    let mut text = format!("{} members are up. Any {faulty} may fail.\n\n", committee.size());
    for (id, member) in committee.ids().zip(&file.members) {
        let pid = cluster.pid(id).unwrap_or_default();
        writeln!(text, "  {:10} {}  process {pid}", member.name, member.url)?;
    }
    writeln!(text, "  {:10} {}  a round every {:?}", "ledger", file.ledger.url, options.round)?;
    let mut exports = String::new();
    if let Some((anvil, contract)) = cluster.anvil().zip(file.ledger.contract()) {
        let (url, key) = (anvil.url(), std::path::absolute(cluster.layout().ethereum_key())?);
        writeln!(text, "  {:10} {url}  contract {}", "ethereum", contract.address)?;
        write!(exports, "\n  export LARKSPUR_ETHEREUM_URL={url}")?;
        write!(exports, "\n  export LARKSPUR_ETHEREUM_KEY={}", key.display())?;
    }
    writeln!(text, "\nWatch it in a browser: {}/", file.members[0].url)?;
    let path = std::path::absolute(cluster.layout().committee())?;
    write!(
        text,
        "\nIn another terminal, try:\n\n  \
         export LARKSPUR_COMMITTEE={}{exports}\n  \
         larkspur submit 'pay 5 to Bo' --out payment.lkpc\n  \
         larkspur verify payment.lkpc\n  \
         larkspur status\n  \
         larkspur follow\n\n\
         Logs are in {dir}/logs. Ctrl-C stops everything, and removes {dir}.",
        path.display()
    )?;
    Ok(text)
}
