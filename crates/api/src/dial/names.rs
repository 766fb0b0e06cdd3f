//! Looking up host names, on a thread of their own.
//!
//! A look-up outlives the caller that began it, so a late answer serves the next attempt. The last
//! good answer for each name is kept for as long as no other comes. Names come from files and
//! settings, and never from a peer, which bounds the table.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};

use hickory_resolver::{
    Hosts, Resolver,
    config::{LookupIpStrategy, NameServerConfig, ResolveHosts, ResolverConfig, ResolverOpts},
    net::{NetError, runtime::TokioRuntimeProvider},
    proto::{
        op::Query,
        rr::{IntoName, RecordType},
    },
    system_conf::read_system_conf,
};
use parking_lot::Mutex;
use tokio::{
    runtime::{self, Runtime},
    sync::watch,
    time::timeout,
};

/// The least time between two look-ups of one name.
const REUSE: Duration = Duration::from_secs(1);
/// How long a caller waits if no address is known. It is under the callers' own deadlines, so that
/// their errors name the cause.
const FIRST_ANSWER_TIME: Duration = Duration::from_secs(2);
/// A look-up that has taken this long is no longer waited for, if there is an earlier answer.
const NEWER_ANSWER_TIME: Duration = Duration::from_millis(250);
/// Bounds the sockets that the owner of a name can make us open at once.
const MAX_ADDRESSES: usize = 16;

static NAMES: LazyLock<Mutex<HashMap<String, watch::Sender<Known>>>> =
    LazyLock::new(Mutex::default);
static NAME_SERVERS: OnceLock<Vec<SocketAddr>> = OnceLock::new();
static THREAD: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    runtime::Builder::new_multi_thread().thread_name("names").worker_threads(1).enable_all().build()
});

#[derive(Default)]
struct Known {
    /// The last good answer.
    addresses: Vec<IpAddr>,
    /// Why the last look-up failed, if it did.
    failure: Option<String>,
    /// When the last look-up began.
    began: Option<Instant>,
    is_under_way: bool,
}

/// Makes this process ask these name servers, in place of the system's. Only the first call counts.
pub fn set_name_servers(servers: Vec<SocketAddr>) {
    _ = NAME_SERVERS.set(servers);
}

/// At least one address of `host`.
pub async fn addresses(host: &str) -> io::Result<Vec<IpAddr>> {
    let thread = THREAD.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    let known = NAMES.lock().entry(host.to_owned()).or_default().clone();
    if known.send_if_modified(Known::begin_if_due) {
        let (host, known) = (host.to_owned(), known.clone());
        thread.spawn(async move {
            let answer = look_up(&host).await;
            known.send_modify(|known| known.end(answer));
        });
    }
    let (patience, mut changes) = (known.borrow().patience(), known.subscribe());
    _ = timeout(patience, changes.wait_for(|known| !known.is_under_way)).await;
    let known = known.borrow();
    if known.addresses.is_empty() {
        let why = known.failure.as_deref().unwrap_or("no name server has answered");
        return Err(io::Error::other(format!("cannot look up {host}: {why}")));
    }
    Ok(known.addresses.clone())
}

impl Known {
    fn begin_if_due(&mut self) -> bool {
        let is_due = !self.is_under_way && self.began.is_none_or(|at| at.elapsed() >= REUSE);
        if is_due {
            (self.began, self.is_under_way) = (Some(Instant::now()), true);
        }
        is_due
    }

    fn end(&mut self, answer: Result<Vec<IpAddr>, NetError>) {
        (self.is_under_way, self.failure) = (false, None);
        match answer {
            Ok(addresses) if !addresses.is_empty() => self.addresses = alternating(addresses),
            Err(error) if !error.is_no_records_found() => self.failure = Some(error.to_string()),
            _ => self.failure = Some("it has no address".into()),
        }
    }

    /// How long to wait for a look-up that is under way.
    fn patience(&self) -> Duration {
        match self.began.filter(|_| !self.addresses.is_empty()) {
            Some(began) => NEWER_ANSWER_TIME.saturating_sub(began.elapsed()),
            None => FIRST_ANSWER_TIME,
        }
    }
}

/// It reads the system's files each time, as the C library does, so a change needs no restart.
async fn look_up(host: &str) -> Result<Vec<IpAddr>, NetError> {
    // The resolver would wait for the name servers if the file lists only one family.
    let (name, hosts) = (host.into_name()?, Hosts::from_system().unwrap_or_default());
    let listed = [RecordType::A, RecordType::AAAA]
        .map(|family| hosts.lookup_static_host(&Query::query(name.clone(), family)));
    let listed = listed.iter().flatten().flat_map(|it| it.answers());
    let listed = Vec::from_iter(listed.filter_map(|record| record.data.ip_addr()));
    if !listed.is_empty() {
        return Ok(listed);
    }
    let (config, options) = settings()?;
    let builder = Resolver::builder_with_config(config, TokioRuntimeProvider::default());
    Ok(builder.with_options(options).build()?.lookup_ip(name).await?.iter().collect())
}

/// All servers are asked at once, so a dead one costs nothing. One that knows only public names may
/// then answer first, so its "no such name" does not end the look-up.
fn settings() -> Result<(ResolverConfig, ResolverOpts), NetError> {
    let (config, mut options) = match NAME_SERVERS.get() {
        None => read_system_conf()?,
        Some(servers) => {
            let servers = servers.iter().map(name_server).collect();
            (ResolverConfig::from_name_servers(servers), ResolverOpts::default())
        }
    };
    let (domain, search, mut servers) = config.into_parts();
    servers.iter_mut().for_each(|server| server.trust_negative_responses = false);
    options.num_concurrent_reqs = servers.len();
    options.ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
    options.use_hosts_file = ResolveHosts::Never;
    Ok((ResolverConfig::from_parts(domain, search, servers), options))
}

fn name_server(address: &SocketAddr) -> NameServerConfig {
    let mut server = NameServerConfig::udp_and_tcp(address.ip());
    server.connections.iter_mut().for_each(|connection| connection.port = address.port());
    server
}

/// The resolver's order, but with IPv4 and IPv6 in turn, as either may be unusable here.
fn alternating(mut addresses: Vec<IpAddr>) -> Vec<IpAddr> {
    let mut counts = [0, 0];
    addresses.sort_by_cached_key(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        *count
    });
    addresses.truncate(MAX_ADDRESSES);
    addresses
}
