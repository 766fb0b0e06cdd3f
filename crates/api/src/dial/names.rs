//! Looking up host names, on a thread of their own.
//!
//! A look-up outlives the caller that began it, so a late answer serves the next attempt. The last
//! good answer for each name is kept for as long as no other comes. Names come from files and
//! settings, and never from a peer, which bounds the table.

use std::{
    collections::HashMap,
    fs, io,
    net::{IpAddr, SocketAddr},
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use hickory_resolver::{
    Hosts, Resolver, TokioResolver,
    config::{LookupIpStrategy, NameServerConfig, ResolveHosts, ResolverConfig, ResolverOpts},
    net::{NetError, runtime::TokioRuntimeProvider},
    proto::{
        op::Query,
        rr::{Name, RecordType},
    },
    system_conf::parse_resolv_conf,
};
use parking_lot::Mutex;
use tokio::{
    runtime::{self, Runtime},
    sync::watch,
    time::{sleep, timeout},
};

/// The least time between two look-ups of one name.
const REUSE: Duration = Duration::from_secs(1);
/// How long a caller waits if no address is known. It is under the callers' own deadlines, so that
/// their errors name the cause.
const FIRST_ANSWER_TIME: Duration = Duration::from_secs(2);
/// A look-up that has taken this long is no longer waited for, if there is an earlier answer.
const NEWER_ANSWER_TIME: Duration = Duration::from_millis(250);
/// Each name server is asked this long after the one before it. So a dead one costs little, and a
/// private one that is listed first wins over a public one that is faster.
const SERVER_DELAY: Duration = Duration::from_millis(200);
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
    addresses_within(host, FIRST_ANSWER_TIME).await
}

/// The same, for a caller that can wait longer while no address is known.
pub async fn addresses_within(host: &str, first_answer_time: Duration) -> io::Result<Vec<IpAddr>> {
    let thread = THREAD.as_ref().map_err(|error| io::Error::other(error.to_string()))?;
    let known = NAMES.lock().entry(host.to_owned()).or_default().clone();
    if known.send_if_modified(Known::begin_if_due) {
        let (host, known) = (host.to_owned(), known.clone());
        thread.spawn(async move {
            let answer = look_up(&host).await;
            known.send_modify(|known| known.end(answer));
        });
    }
    let (patience, mut changes) = (known.borrow().patience(first_answer_time), known.subscribe());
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
    fn patience(&self, first_answer_time: Duration) -> Duration {
        match self.began.filter(|_| !self.addresses.is_empty()) {
            Some(began) => NEWER_ANSWER_TIME.saturating_sub(began.elapsed()),
            None => first_answer_time,
        }
    }
}

/// It reads the system's files each time, as the C library does, so a change needs no restart.
async fn look_up(host: &str) -> Result<Vec<IpAddr>, NetError> {
    // The strict form allows no underscore.
    let name = Name::from_str_relaxed(host)?;
    // The resolver would wait for the name servers if the file lists only one family.
    let listed = listed_in(&fs::read("/etc/hosts").unwrap_or_default(), &name)?;
    if !listed.is_empty() {
        return Ok(listed);
    }
    let asking = (0..).zip(resolvers()?).map(async |(place, resolver)| {
        sleep(SERVER_DELAY * place).await;
        resolver.lookup_ip(name.clone()).await
    });
    let (mut asking, mut failure) = (FuturesUnordered::from_iter(asking), None);
    while let Some(answer) = asking.next().await {
        match answer {
            Ok(found) => return Ok(found.iter().collect()),
            Err(error) => _ = failure.get_or_insert(error),
        }
    }
    Err(failure.unwrap_or(NetError::NoConnections))
}

/// The addresses that a hosts file gives `name`.
fn listed_in(file: &[u8], name: &Name) -> io::Result<Vec<IpAddr>> {
    let mut hosts = Hosts::default();
    // The library gives up on the whole file for one comment that is not UTF-8.
    hosts.read_hosts_conf(String::from_utf8_lossy(file).as_bytes())?;
    let listed = [RecordType::A, RecordType::AAAA]
        .map(|family| hosts.lookup_static_host(&Query::query(name.clone(), family)));
    let listed = listed.iter().flatten().flat_map(|it| it.answers());
    Ok(listed.filter_map(|record| record.data.ip_addr()).collect())
}

/// One for each server, in order. In a shared one, a server's refusal ends the look-up, and a dead
/// server is waited for at each search domain.
fn resolvers() -> Result<Vec<TokioResolver>, NetError> {
    let (config, mut options) = match NAME_SERVERS.get() {
        None => system_settings(&fs::read("/etc/resolv.conf")?)?,
        Some(servers) => {
            let servers = servers.iter().map(name_server).collect();
            (ResolverConfig::from_name_servers(servers), ResolverOpts::default())
        }
    };
    options.ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
    options.use_hosts_file = ResolveHosts::Never;
    let (domain, search, servers) = config.into_parts();
    let resolver = |server| {
        let config = ResolverConfig::from_parts(domain.clone(), search.clone(), vec![server]);
        let builder = Resolver::builder_with_config(config, TokioRuntimeProvider::default());
        builder.with_options(options.clone()).build()
    };
    servers.into_iter().map(resolver).collect()
}

/// Reads a `resolv.conf` as leniently as the C library does. Left to itself, the resolver fails every
/// look-up for one malformed search domain, or for a timeout of 0.
fn system_settings(file: &[u8]) -> Result<(ResolverConfig, ResolverOpts), NetError> {
    let usable = |line: &str| {
        let has_names = matches!(line.split_whitespace().next(), Some("search" | "domain"));
        let is_usable = |word: &&str| !has_names || Name::from_str_relaxed(word).is_ok();
        let words = line.split(['#', ';']).take(1).flat_map(str::split_whitespace);
        Vec::from_iter(words.filter(is_usable)).join(" ") + "\n"
    };
    let file = String::from_iter(String::from_utf8_lossy(file).lines().map(usable));
    let (config, mut options) = parse_resolv_conf(file)?;
    options.timeout = options.timeout.max(Duration::from_secs(1));
    Ok((config, options))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_search_domain_is_skipped_and_a_timeout_of_zero_is_a_second() {
        let file =
            b"nameserver ::1\r\nsearch a..b corp.test # or old.test\r\noptions timeout:0\r\n";
        let (config, options) = system_settings(file).unwrap();
        let (_, search, servers) = config.into_parts();
        assert_eq!((search, servers.len()), (vec![Name::from_ascii("corp.test").unwrap()], 1));
        assert_eq!(options.timeout, Duration::from_secs(1));
    }

    #[test]
    fn a_hosts_file_may_have_a_comment_in_latin_1() {
        let name = Name::from_str_relaxed("member_1").unwrap();
        let listed = listed_in(b"# Z\xfcrich\r\n127.0.0.2 member_1\r\n", &name).unwrap();
        assert_eq!(listed, [IpAddr::from([127, 0, 0, 2])]);
    }
}
