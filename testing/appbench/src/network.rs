//! A committee, and the processes that read from it.

use std::{env, path::PathBuf, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::{
    client::legacy::{Client as HttpClient, connect::HttpConnector},
    rt::TokioExecutor,
};
use larkspur_client::Client;
use larkspur_harness::{
    Topology,
    cluster::{self, Cluster, Usage},
    layout::Setting,
};
use serde::Serialize;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::{sleep, timeout},
};

/// How long anything that must happen may take.
pub const DEADLINE: Duration = Duration::from_secs(120);

#[derive(clap::Args, Serialize)]
#[group(skip)]
pub struct Args {
    #[arg(long, default_value_t = 4)]
    members: u8,
    /// The delays among members, and between them and the client that submits
    #[arg(long, default_value = "loopback")]
    topology: String,
    /// Transactions a second
    #[arg(long, default_value_t = 40_000)]
    pub rate: u64,
    /// How long to measure
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Pin the follower to these cores, as `taskset -c` takes them
    #[arg(long, value_name = "LIST")]
    follower_cores: Option<String>,
}

pub struct Network {
    // It must die before the cluster removes the directory that it writes in.
    pub follower: Server,
    pub cluster: Cluster,
    /// In the same region as member 0, which is the follower's only source.
    pub client: Client,
}

impl Network {
    pub async fn start(args: &Args) -> Result<Self> {
        let options = cluster::Options {
            topology: Topology::named(&args.topology)?,
            round: Duration::from_secs(5),
            // Members prune soon after settlement, or a long run would fill the disk.
            settings: vec![Setting::new("retention_seconds", 5)],
            ..cluster::Options::new(binary("larkspur")?, args.members)
        };
        let cluster = Cluster::start(&options).await?;
        let client = Client::new(cluster.committee().clone(), cluster.client_options(0))?;
        client.ready().await;

        let mut command = follower_command(binary("larkspur")?, args.follower_cores.as_deref());
        command.arg("--ledger-listen=127.0.0.1:0");
        command.args(["--source", &cluster.committee().file().members[0].url]);
        command.arg("--committee").arg(cluster.layout().committee());
        command.arg("--data").arg(cluster.layout().dir().join("follower"));
        let follower = Server::start(command).await?;
        follower.api.poll("/v1/status", |status| status["refusing"].is_null()).await?;
        Ok(Self { follower, cluster, client })
    }
}

/// A follower on a free port, pinned to `cores` if they are given.
pub fn follower_command(binary: PathBuf, cores: Option<&str>) -> Command {
    let mut command = Command::new("env");
    if let Some(cores) = cores {
        command.args(["taskset", "-c", cores]);
    }
    command.arg(binary).args(["follower", "--json", "--listen=127.0.0.1:0"]);
    command
}

/// A binary that was built beside this one.
pub fn binary(name: &str) -> Result<PathBuf> {
    let path = env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} is missing: run `cargo build --release`", path.display());
    Ok(path)
}

/// A process that prints its URL when it starts. Dropping it sends SIGKILL.
pub struct Server {
    pub api: Api,
    /// That of a follower's `--ledger-listen`.
    pub ledger_url: Option<String>,
    pub process: Child,
}

impl Server {
    pub async fn start(mut command: Command) -> Result<Self> {
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
        let line = lines.next_line().await?.with_context(|| format!("{command:?} failed"))?;
        let urls: Value = serde_json::from_str(&line)?;
        let url = urls["url"].as_str().context("no URL")?.into();
        let ledger_url = urls["ledger_url"].as_str().map(Into::into);
        // One connection, or requests that wait for a slow server would exceed its limit on them.
        let http = HttpClient::builder(TokioExecutor::new()).http2_only(true).build_http();
        Ok(Self { api: Api { url, http }, ledger_url, process })
    }

    pub fn usage(&self) -> Result<Usage> {
        self.process.id().and_then(|id| Usage::of(&id.to_string())).context("a process has died")
    }
}

#[derive(Clone)]
pub struct Api {
    pub url: String,
    http: HttpClient<HttpConnector, Empty<Bytes>>,
}

impl Api {
    /// The JSON body, whatever the status.
    pub async fn get(&self, path: &str) -> Result<Value> {
        let response = self.http.get(format!("{}{path}", self.url).parse()?).await?;
        Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
    }

    /// Asks until the answer is `wanted`.
    pub async fn poll(&self, path: &str, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        let poll = async {
            loop {
                let answer = self.get(path).await?;
                if wanted(&answer) {
                    return Ok(answer);
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(DEADLINE, poll).await.with_context(|| format!("gave up on {}{path}", self.url))?
    }
}
