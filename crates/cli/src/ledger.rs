use std::{net::SocketAddr, path::PathBuf, time::Duration};

use larkspur_api::server::Tls;
use larkspur_ledger::{Config, Service};

use crate::common::{Advise, CommitteeArg, Result, bind, reserve_descriptors, stop_signal};

/// Run the stand-in base ledger, which settles certified batches and takes forced transactions
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    committee: CommitteeArg,
    /// The ledger's key file, as `larkspur setup ledger` writes it
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger's directory. It is made if missing, and only ever grows
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where to serve gRPC and HTTP/JSON
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Where to serve /metrics, /livez, /readyz, /stall and /resume. Keep it private
    #[arg(long, value_name = "ADDR")]
    admin_listen: Option<SocketAddr>,
    /// How long a round lasts. Fractions are allowed
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    round_seconds: Duration,
    /// Refuse posts with less room than this, which is kept for forcing and for rounds
    #[arg(long, value_name = "MIB", default_value_t = 512)]
    min_free_disk_mib: u32,
    /// Serve TLS with this chain of certificates, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> Result {
    let tls_files = args.tls_certificate.zip(args.tls_key);
    let service = Service::open(Config {
        committee: args.committee.load()?,
        key: larkspur_ledger::load_key(&args.key)?,
        data: args.data,
        round_length: args.round_seconds,
        min_free_disk_bytes: u64::from(args.min_free_disk_mib) << 20,
        tls: tls_files.map(|(chain, key)| Tls::from_pem_files(&chain, &key)).transpose()?,
    })
    .advise("check the flags and the disk. Never start an existing network's ledger on an empty directory")?;
    reserve_descriptors(service.max_connections())?;
    let api = bind(args.listen).await?;
    let admin = match args.admin_listen {
        Some(address) => Some(bind(address).await?),
        None => None,
    };
    let stop = stop_signal()?;
    tracing::info!(address = %api.local_addr()?, "the ledger is serving");
    service.serve(api, admin, stop).await.advise("repair the disk, and start the ledger again")
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
