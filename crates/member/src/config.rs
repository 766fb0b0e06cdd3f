//! A member's configuration file.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    num::NonZero,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use larkspur_api::{
    dial,
    server::{Tls, TlsError},
};
use larkspur_archive::{Access, Archive, Archives, Location, LocationError};
use larkspur_proof::{Committee, MemberEntry, PublicKey};
use larkspur_protocol::Tuning;
use serde::{Deserialize, Serialize};

use crate::PayloadCongestionControl;

/// A member's settings, in TOML. An unknown key is an error, so that a misspelt one is noticed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's first committee file. The member learns of later committees from the log.
    pub committee: PathBuf,
    /// This member's key file.
    pub key: PathBuf,
    /// A program and its arguments, which prints the key file. `key` is then not read.
    // Keeps the keys off this machine's disks; there is no speed to gain. Off because it needs a
    // secrets manager. Turn it on wherever there is one (journal 841).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_command: Vec<String>,
    /// The same for the keys that are to replace those, while they are being rotated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub next_key_command: Vec<String>,
    /// The binary that takes over when an epoch of a later protocol begins.
    pub next_binary: Option<PathBuf>,
    /// The directory of its log.
    pub data: PathBuf,
    /// A directory on another disk, for the second copy of its safety state and newest blocks.
    // Keeps what the member has signed when one disk comes back old or empty; there is no gain in
    // speed to measure. Off because it needs a second disk, and each sync then waits for the slower
    // one. Turn it on wherever there is a second disk (journal 189).
    pub mirror: Option<PathBuf>,
    /// Lets the member start with keys that have no seat in the first committee, as a joiner or a spare.
    // There is no speed to gain. Off so that a founder's wrong key file is an error, and not a member
    // that silently never votes. `larkspur setup join --standby` turns it on (journal 840).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins_later: bool,
    /// Where other members connect.
    pub peer_listen: SocketAddr,
    /// Where clients connect.
    pub api_listen: SocketAddr,
    /// Where health checks and metrics are served. Keep it off the public network.
    pub admin_listen: SocketAddr,
    /// Replaces the ledger's URL in the committee file.
    pub ledger_url: Option<String>,
    /// On a network that settles on Ethereum, this operator's own JSON-RPC node.
    pub ethereum_url: Option<String>,
    /// How long to keep batches. Those above the history bound (R18) are kept regardless.
    #[serde(default = "default_retention_seconds")]
    pub retention_seconds: u64,
    /// Directories or S3 URLs of archives. They supply what peers and the ledger lack.
    // Gains a log that outlives the ledger's disks. Off because somebody must keep an archive, and
    // pruning then waits for it. Turn it on wherever there is one (journal 861).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// How many of them must have a batch before it is pruned. Without this, it is one.
    pub archive_copies: Option<NonZero<usize>>,
    /// With less disk free than this, the member refuses transactions. Retention yields at twice this.
    #[serde(default = "default_min_free_disk_mib")]
    pub min_free_disk_mib: u64,
    /// Memory that the member takes from the system as it starts, rather than when the load comes.
    #[serde(default = "default_warm_memory_mib")]
    pub warm_memory_mib: u16,
    /// Threads for the links to other members. Numbers of threads that are not set follow the
    /// machine's cores.
    pub link_threads: Option<NonZero<usize>>,
    /// TCP's congestion control for the connections that carry transactions to other members.
    #[serde(default, skip_serializing_if = "PayloadCongestionControl::is_default")]
    pub payload_congestion_control: PayloadCongestionControl,
    /// Addresses that replace those in the committee file, by a member's name, or by its number in
    /// the first file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// Serves clients over TLS.
    // Gains privacy for transactions and tokens in transit; proofs verify without it. Off because
    // it needs a certificate. Turn it on for any port that is reached over a public network. Its
    // cost in speed was not measured (journal 092), and one address took a member with TLS to 2,168
    // MiB (journal 166).
    pub tls: Option<TlsFiles>,
    /// Which clients may submit.
    #[serde(default)]
    pub clients: Clients,
    /// What clients may use.
    #[serde(default)]
    pub limits: Limits,
    /// The protocol's timing.
    #[serde(default)]
    pub tuning: Tuning,
}

fn default_warm_memory_mib() -> u16 {
    Config::WARM_MEMORY_MIB
}

fn default_retention_seconds() -> u64 {
    3_600
}

fn default_min_free_disk_mib() -> u64 {
    1_024
}

/// The client API's certificate. Links between members need none: they use identity keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// A chain of certificates in PEM, the server's own first.
    pub certificate: PathBuf,
    /// Its private key in PEM.
    pub key: PathBuf,
}

/// Which clients may submit to this member. By default anyone may, at any rate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// The keys whose tokens this member accepts. With none, it ignores tokens.
    // Gains a share and a rate for each named client, which a flood from many addresses cannot
    // take. The gain was not measured. Off because somebody must issue the tokens. Turn it on where
    // known clients must be served through an overload (journal 116).
    pub issuers: Vec<PublicKey>,
    /// The most transactions a second from all clients without a token together. 0 keeps them out.
    // Keeps capacity for clients with tokens. The gain was not measured. Off because without
    // issuers every client is anonymous. Set it together with `issuers` (journal 116).
    pub anonymous_rate: Option<u32>,
    /// The most KiB of transactions a second from those clients together.
    // Bounds what strangers can add to every disk and archive. Off when the key is missing, so that
    // older files keep their meaning. `larkspur setup join` turns it on (journal 1022).
    pub anonymous_kib_per_second: Option<u32>,
    /// The weight of all those clients together.
    pub anonymous_weight: NonZero<u16>,
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            issuers: Vec::new(),
            anonymous_rate: None,
            anonymous_kib_per_second: None,
            anonymous_weight: NonZero::<u16>::MIN,
        }
    }
}

/// What clients may use of this member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Threads that serve connections.
    pub io_threads: Option<NonZero<usize>>,
    /// How many of the pool's threads may check this member's own clients' signatures at once.
    pub checker_threads: Option<NonZero<usize>>,
    /// At this many, the address that has the most connections gives way.
    pub max_connections: NonZero<usize>,
    /// At this many, the address that has the most feeds gives way.
    pub max_feeds: usize,
    /// A connection on which nothing moves for this long is closed.
    pub idle_timeout_seconds: NonZero<u32>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            io_threads: None,
            checker_threads: None,
            max_connections: const { NonZero::new(12_000).unwrap() },
            max_feeds: 64,
            idle_timeout_seconds: const { NonZero::new(60).unwrap() },
        }
    }
}

/// Why a configuration file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// It cannot be read.
    #[error("cannot read the configuration file {0}")]
    Read(PathBuf, #[source] io::Error),
    /// It has an unknown key, a missing one, or a bad value.
    /// The line is given by its number and not quoted, as the file may be a key given by mistake.
    #[error("the configuration file {0} is wrong at line {1}")]
    Parse(PathBuf, usize, #[source] Box<toml::de::Error>),
    /// A time or a rate is too small or too great.
    #[error("in the configuration file {0}, {1} must be from {least} to {most}", least = .2.start(), most = .2.end())]
    Range(PathBuf, &'static str, RangeInclusive<u64>),
    /// Nothing could ever be pruned.
    #[error("in the configuration file {0}, archive_copies is more than the number of archives")]
    ArchiveCopies(PathBuf),
    /// An archive is neither a directory nor an S3 URL.
    #[error("in the configuration file {0}, one of archives is wrong")]
    Archive(PathBuf, #[source] Box<LocationError>),
    /// An address can never be dialled.
    #[error("in the configuration file {0}, dial.{1} must be like host:port")]
    Dial(PathBuf, String),
}

/// Nothing moves while a client waits for its answer, and the SDKs wait for 30 s.
const IDLE_TIMEOUT_SECONDS: RangeInclusive<u64> = 30..=u32::MAX as u64;
/// Not 0, which many programs take for "no limit". Up to the greatest number in TOML.
const RETENTION_SECONDS: RangeInclusive<u64> = 1..=i64::MAX as u64;
/// One second's worth must hold the largest transaction of any network.
const ANONYMOUS_KIB: RangeInclusive<u64> = 129..=u32::MAX as u64 >> 10;
/// Up to a year. The replica multiplies these times.
const TUNING_MS: RangeInclusive<u64> = 0..=365 * 86_400_000;

impl Config {
    pub(crate) fn min_free_disk_bytes(&self) -> u64 {
        self.min_free_disk_mib.saturating_mul(1 << 20)
    }

    /// The default: what a member needs in its first seconds at 40,000 transactions a second.
    pub const WARM_MEMORY_MIB: u16 = 192;

    /// The defaults, with `committee.json`, `member.key` and `data` beside the file.
    pub fn new(peer_listen: SocketAddr, api_listen: SocketAddr, admin_listen: SocketAddr) -> Self {
        Self {
            committee: "committee.json".into(),
            key: "member.key".into(),
            key_command: Vec::new(),
            next_key_command: Vec::new(),
            next_binary: None,
            data: "data".into(),
            mirror: None,
            joins_later: false,
            peer_listen,
            api_listen,
            admin_listen,
            ledger_url: None,
            ethereum_url: None,
            retention_seconds: default_retention_seconds(),
            archives: Vec::new(),
            archive_copies: None,
            min_free_disk_mib: default_min_free_disk_mib(),
            warm_memory_mib: default_warm_memory_mib(),
            link_threads: None,
            payload_congestion_control: PayloadCongestionControl::default(),
            dial: BTreeMap::new(),
            tls: None,
            clients: Clients::default(),
            limits: Limits::default(),
            tuning: Tuning::default(),
        }
    }

    /// Reads a file. Relative paths in it are taken from the file's directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = larkspur_store::small_file::read_text(path)
            .map_err(|error| ConfigError::Read(path.to_owned(), error))?;
        let mut config: Self = toml::from_str(&text).map_err(|mut error| {
            let before = text.bytes().take(error.span().unwrap_or_default().start);
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            error.set_input(None);
            ConfigError::Parse(path.to_owned(), line, Box::new(error))
        })?;
        let kib = config.clients.anonymous_kib_per_second.map(u64::from);
        let kib = kib.map(|kib| ("clients.anonymous_kib_per_second", kib, ANONYMOUS_KIB));
        let mut bounded = config.times().into_iter().chain(kib);
        if let Some((key, _, range)) = bounded.find(|(_, value, range)| !range.contains(value)) {
            return Err(ConfigError::Range(path.to_owned(), key, range));
        }
        if let Some((member, _)) = config.dial.iter().find(|it| dial::split(it.1).is_none()) {
            return Err(ConfigError::Dial(path.to_owned(), member.clone()));
        }
        if config.archive_copies.is_some_and(|copies| copies.get() > config.archives.len()) {
            return Err(ConfigError::ArchiveCopies(path.to_owned()));
        }
        for url in &mut config.archives {
            let wrong = |error| ConfigError::Archive(path.to_owned(), Box::new(error));
            if let Location::Directory(named) = url.parse().map_err(wrong)? {
                *url = path.parent().unwrap_or(path).join(named).display().to_string();
            }
        }
        let tls = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        let own = [&mut config.committee, &mut config.key, &mut config.data];
        for named in tls.chain(own).chain(&mut config.mirror).chain(&mut config.next_binary) {
            *named = path.parent().unwrap_or(path).join(&named);
        }
        Ok(config)
    }

    /// It makes no request, so an archive that is down does not keep the member from starting.
    pub fn open_archives(&self, committee: &Arc<Committee>) -> Result<Archives, LocationError> {
        let open = |url: &String| {
            let variable = |name: &str| std::env::var(name).ok();
            Archive::open(&url.parse()?, Access::Await, committee.clone(), variable)
        };
        Location::require_distinct(&self.archives)?;
        self.archives.iter().map(open).collect()
    }

    /// Where to dial a member.
    pub(crate) fn address_of(&self, first: &Committee, peer: &MemberEntry) -> String {
        let own = Self::dial_keys(first, peer).iter().find_map(|key| self.dial.get(key));
        own.unwrap_or(&peer.peer_address).clone()
    }

    /// The keys of `dial` that stand for no member of `committee`.
    pub(crate) fn unused_dial_keys(&self, first: &Committee, committee: &Committee) -> Vec<String> {
        let members = committee.file().members.iter();
        let used = Vec::from_iter(members.flat_map(|peer| Self::dial_keys(first, peer)));
        self.dial.keys().filter(|key| !used.contains(key)).cloned().collect()
    }

    /// The keys that would stand for a member. Members are numbered afresh in each epoch, so a number
    /// stands for the member of the `first` committee, for as long as that keeps its name and address.
    fn dial_keys(first: &Committee, peer: &MemberEntry) -> Vec<String> {
        let is_same =
            |it: &MemberEntry| it.name == peer.name && it.peer_address == peer.peer_address;
        let number = first.file().members.iter().position(is_same).map(|it| it.to_string());
        let name = Some(peer.name.clone()).filter(|name| name.parse::<u8>().is_err());
        name.into_iter().chain(number).collect()
    }

    pub(crate) fn load_tls(&self) -> Result<Option<Tls>, TlsError> {
        self.tls.as_ref().map(|tls| Tls::from_pem_files(&tls.certificate, &tls.key)).transpose()
    }

    /// Each time that is bounded, with its key and its bounds.
    fn times(&self) -> [(&'static str, u64, RangeInclusive<u64>); 11] {
        let (idle_timeout, tuning) = (self.limits.idle_timeout_seconds.get().into(), &self.tuning);
        [
            ("retention_seconds", self.retention_seconds, RETENTION_SECONDS),
            ("limits.idle_timeout_seconds", idle_timeout, IDLE_TIMEOUT_SECONDS),
            ("tuning.bundle_ms", tuning.bundle_ms, TUNING_MS),
            ("tuning.block_ms", tuning.block_ms, TUNING_MS),
            ("tuning.linger_ms", tuning.linger_ms, TUNING_MS),
            ("tuning.prompt_ms", tuning.prompt_ms, TUNING_MS),
            ("tuning.term_ms", tuning.term_ms, TUNING_MS),
            ("tuning.idle_ms", tuning.idle_ms, TUNING_MS),
            ("tuning.timeout_ms", tuning.timeout_ms, TUNING_MS),
            ("tuning.silence_ms", tuning.silence_ms, TUNING_MS),
            ("tuning.check_grace_ms", tuning.check_grace_ms, TUNING_MS),
        ]
    }

    /// The file's text.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(text: &str) -> (PathBuf, Result<Config, ConfigError>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("member.toml");
        std::fs::write(&path, text).unwrap();
        (dir.path().to_owned(), Config::load(&path))
    }

    fn example() -> Config {
        let address = "127.0.0.1:1".parse().unwrap();
        let dial = BTreeMap::from([("12".to_owned(), "proxy:7".to_owned())]);
        Config { dial, key: "/keys/member.key".into(), ..Config::new(address, address, address) }
    }

    #[test]
    fn what_is_written_loads_with_paths_taken_from_the_file() {
        let (dir, loaded) = load(&example().to_toml().unwrap());
        let (committee, data) = (dir.join("committee.json"), dir.join("data"));
        assert_eq!(loaded.unwrap(), Config { committee, data, ..example() });
    }

    #[test]
    fn a_key_file_that_is_given_by_mistake_is_not_quoted() {
        for text in ["certifying_seed = \"5ec12e7\"\n", "5ec12e7\n"] {
            let error = load(text).1.unwrap_err();
            let said = format!("{error}: {}", std::error::Error::source(&error).unwrap());
            assert!(!said.contains("5ec12e7") && said.contains("line 1"), "{said}");
        }
    }

    #[test]
    fn times_that_would_break_a_promise_or_overflow_are_refused() {
        let text = example().to_toml().unwrap();
        for (key, default, bad) in [
            ("idle_timeout_seconds", 60, 10),
            ("linger_ms", 6, i64::MAX),
            ("term_ms", 10_000, 1 << 40),
        ] {
            let text = text.replace(&format!("{key} = {default}"), &format!("{key} = {bad}"));
            assert!(load(&text).1.is_err_and(|it| it.to_string().contains(key)), "{key}");
        }
    }

    #[test]
    fn an_address_that_can_never_be_dialled_is_refused() {
        let with = |address| load(&example().to_toml().unwrap().replace("proxy:7", address)).1;
        for bad in ["proxy", "proxy:", ":7", "proxy:70000", "tcp://proxy:7", "[::1]", "::1"] {
            assert!(with(bad).is_err_and(|it| it.to_string().contains("dial.12")), "{bad}");
        }
        assert!(with("[::1]:7").is_ok() && with("10.0.0.9:7").is_ok());
    }

    #[test]
    fn a_misspelt_key_is_named() {
        let (_, loaded) = load(&example().to_toml().unwrap().replace("max_feeds", "max_feed"));
        let Err(ConfigError::Parse(_, _, error)) = loaded else { panic!("it loaded") };
        assert!(error.to_string().contains("unknown field `max_feed`"), "{error}");
    }
}
