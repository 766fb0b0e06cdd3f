//! A network's processes on this machine, with real sockets and disks: the ledger and the whole
//! committee, or on a host of a run on many machines, just one of them.
//!
//! Any number of clusters can run at once. Dropping one ends its processes and removes its files,
//! and so does the death of the process that made it, even by SIGKILL. It needs Linux.

mod admin;
mod anvil;
mod attackers;
mod changes;
mod disk;
mod machine;
mod network;
mod observe;
mod on_host;
mod play;
mod process;
mod server;
mod shaping;
mod throttle;

use std::{
    collections::BTreeMap,
    fs,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use anvil::Anvil;
pub use attackers::{Attackers, Choice};
use larkspur_client::Client;
use larkspur_ethereum::{Account, Ethereum};
use larkspur_proof::{Committee, MemberId, MemberSet, Parameters, Scheme};
pub use on_host::HostOptions;
pub use process::Usage;
pub(crate) use process::run;
use tempfile::TempDir;

use self::{
    disk::Volume,
    machine::Machine,
    network::Network,
    process::ExitGuard,
    server::{Server, Surroundings},
};
use crate::{
    Error, Topology,
    error::{Doing, failed},
    events::{EventLog, Node, What},
    layout::{Layout, Plan, Setting},
    proxy::{PacketCounts, Packets},
};

/// What cluster to start.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Members that run another binary, with the same arguments.
    pub other_binaries: BTreeMap<MemberId, PathBuf>,
    /// The Byzantine members.
    pub attackers: Attackers,
    /// How many members.
    pub members: u8,
    /// The length of the ledger's rounds.
    pub round: Duration,
    /// Starts the ledger with `--test-controls`, so that it can be stalled.
    pub may_stall_ledger: bool,
    /// Settles on a local Ethereum chain, which this program runs. A watcher is then the ledger's node.
    pub anvil: Option<PathBuf>,
    /// The network's limits.
    pub parameters: Parameters,
    /// The committee file's key `copies`.
    pub copies: Option<u32>,
    /// See [`Plan::scheme`].
    pub scheme: Scheme,
    /// Replace the defaults in every member's configuration.
    pub settings: Vec<Setting>,
    /// The delays between regions.
    pub topology: Topology,
    /// Sends members' traffic through the proxy even without delays, so that it can be cut.
    pub cuttable: bool,
    /// Sends all traffic through the proxy, so that links can be capped.
    pub may_cap_links: bool,
    /// Carries single packets in place of streams.
    pub packets: Option<Packets>,
    /// How many times members can be replaced. Ports and routes are set aside for each.
    pub replacements: usize,
    /// About how much clients will send, by which the proxy gets its threads.
    pub load_bytes_per_s: u64,
    /// Members whose disks should really lose unsynced writes with the power. They are slower.
    pub may_lose_power: MemberSet,
    /// Ports as [`Endpoints::numbered`](crate::layout::Endpoints::numbered) gives them, or else
    /// free ones.
    pub base_port: Option<u16>,
    /// For all its files. It must be empty or absent.
    pub dir: PathBuf,
    /// Leaves the files behind.
    pub keep: bool,
}

impl Options {
    /// A cluster for a test: one-second rounds, no proxy, free ports and a temporary directory.
    pub fn new(binary: impl Into<PathBuf>, members: u8) -> Self {
        Self {
            binary: binary.into(),
            other_binaries: BTreeMap::new(),
            attackers: Attackers::default(),
            members,
            round: Duration::from_secs(1),
            may_stall_ledger: true,
            anvil: None,
            parameters: Parameters::default(),
            copies: None,
            scheme: Scheme::Bls,
            settings: Vec::new(),
            topology: Topology::default(),
            cuttable: false,
            may_cap_links: false,
            packets: None,
            replacements: 0,
            load_bytes_per_s: 0,
            may_lose_power: MemberSet::default(),
            base_port: None,
            dir: Self::fresh_dir_in(&std::env::temp_dir()),
            keep: false,
        }
    }

    /// A name for a directory that nobody else will choose.
    pub fn fresh_dir_in(parent: &Path) -> PathBuf {
        parent.join(format!("larkspur-{:012x}", rand::random::<u64>() >> 16))
    }

    /// `None` for the stand-in.
    fn contract_round_seconds(&self) -> Result<Option<NonZero<u32>>, Error> {
        if self.anvil.is_none() {
            return Ok(None);
        } else if !self.attackers.command.is_empty() {
            return Err(Error::Input("attackers run only with the stand-in ledger".into()));
        } else if self.packets.is_some() {
            return Err(Error::Input("real packets reach only the stand-in ledger".into()));
        }
        let seconds = u32::try_from(self.round.as_secs()).ok().and_then(NonZero::new);
        let whole = seconds.filter(|_| self.round.subsec_nanos() == 0);
        whole
            .map(Some)
            .ok_or(Error::Input("on Ethereum, a round is a whole number of seconds".into()))
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.members).map(MemberId)
    }
}

/// A running cluster.
pub struct Cluster {
    // Fields drop in this order: processes are killed, then reaped, and then their files go.
    killer: ExitGuard,
    servers: BTreeMap<Node, Server>,
    anvil: Option<Anvil>,
    /// That chain, with the account for clients.
    ethereum: Option<Ethereum>,
    changes: changes::Changes,
    /// The ports and the proxy, if the whole network is here.
    network: Option<Network>,
    /// On a host that is dedicated to its one process.
    machine: Option<Machine>,
    /// A host keeps snapshots off the disk under test.
    _snapshots: Option<TempDir>,
    _cleaner: ExitGuard,
    layout: Layout,
    committee: Arc<Committee>,
    attackers: MemberSet,
    faults: play::Faults,
    unexpected_exits: Vec<String>,
    pub(crate) log: EventLog,
}

impl Cluster {
    /// Starts the ledger and every member, and waits until all take transactions.
    pub async fn start(options: &Options) -> Result<Self, Error> {
        let mut cluster = Self::lay_out(options)?;
        cluster.deploy().await?;
        cluster.start_ledger().await?;
        cluster.start_nodes(&cluster.nodes())?;
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Starts the local chain, if there is one, funds the two accounts, and deploys the contract.
    async fn deploy(&mut self) -> Result<(), Error> {
        const ETHER: u32 = 1_000_000;
        let Some(anvil) = &mut self.anvil else { return Ok(()) };
        anvil.run().await?;
        let poster = Account::generate(&self.layout.ledger_key()).map_err(failed)?;
        let client = Account::generate(&self.layout.ethereum_key()).map_err(failed)?;
        tokio::try_join!(anvil.fund(poster.address(), ETHER), anvil.fund(client.address(), ETHER))?;
        let node = Ethereum::new(&anvil.url(), self.committee.clone()).map_err(failed)?;
        self.ethereum
            .insert(node.paying_from(client))
            .deploy_locally()
            .await
            .map(drop)
            .map_err(failed)
    }

    fn lay_out(options: &Options) -> Result<Self, Error> {
        if !(4..=100).contains(&options.members) {
            return Err(Error::Input("a committee has 4 to 100 members".into()));
        }
        let round_seconds = options.contract_round_seconds()?;
        let layout = Layout::claim(&options.dir)?;
        let cleaner = disk::guard_that_cleans_up(layout.dir(), options.keep)?;
        let (logs, port) =
            (layout.dir().join("logs"), options.base_port.map_or(0, |it| it.saturating_add(2)));
        let anvil = options.anvil.as_ref().map(|it| Anvil::prepare(it, port, options.round, &logs));
        let (anvil, killer) = (anvil.transpose()?, ExitGuard::that_kills_its_group()?);
        let network = Network::new(options, anvil.as_ref().map(Anvil::address))?;
        let mut volumes = mount_volumes(options, &layout);

        let (mut members, parameters) = (network.members.clone(), options.parameters);
        for (id, (_, settings)) in (0..).map(MemberId).zip(&mut members) {
            settings.extend(options.topology.settings_of(id));
            settings.extend(Setting::for_a_shared_machine());
            // Many clusters may share a machine, and only a benchmark needs its members warm.
            settings.push(Setting::new("warm_memory_mib", 0));
            if anvil.is_some() {
                let archive = std::path::absolute(layout.ledger_archive()).map_err(failed)?;
                settings.push(Setting::new("archives", vec![archive.display().to_string()]));
            }
            settings.extend(options.settings.clone());
        }
        let ledger_url = network::url(network.ledger);
        let plan = Plan {
            members,
            ledger_url,
            parameters,
            copies: options.copies,
            scheme: options.scheme,
        };
        let committee = Arc::new(layout.write_for(&plan, round_seconds)?);
        if anvil.is_some() {
            larkspur_archive::mark(&layout.ledger_archive()).map_err(failed)?;
        }
        let attackers = options.attackers.of(&committee);
        if attackers.0 >> options.members != 0 {
            return Err(Error::Input("an attacker must be one of the members".into()));
        }
        volumes.values().try_for_each(Volume::sync)?;

        fs::create_dir(&logs).doing_to("create", &logs)?;
        let surroundings = Surroundings { layout: &layout, logs: &logs, group: killer.group() };
        let mut command = vec![options.binary.clone().into(), "ledger".into()];
        command.extend(options.may_stall_ledger.then(|| "--test-controls".into()));
        let (listen, admin) = (network.ledger, network.ledger_admin);
        let ledger = match &anvil {
            Some(anvil) => {
                Server::watcher(&options.binary, listen, admin, anvil.url(), &surroundings)
            }
            None => Server::ledger(command, listen, admin, options.round, &surroundings),
        };
        let (mut servers, snapshots) =
            (BTreeMap::from([(Node::Ledger, ledger)]), layout.dir().join("snapshots"));
        for id in options.ids() {
            let binary = options.other_binaries.get(&id).unwrap_or(&options.binary);
            let command = options.attackers.command_of(id, &committee, binary);
            let member =
                Server::member(id, command, volumes.remove(&id), &snapshots, &surroundings)?;
            servers.insert(Node::Member(id), member);
        }
        let mut log = EventLog::in_memory();
        servers.keys().for_each(|&node| log.note(node, What::Boot));
        servers.values_mut().for_each(|server| server.process.is_new = true);
        Ok(Self {
            killer,
            servers,
            anvil,
            ethereum: None,
            changes: changes::Changes::new(&committee, &options.binary, &logs),
            network: Some(network),
            machine: None,
            _snapshots: None,
            _cleaner: cleaner,
            layout,
            committee,
            attackers,
            faults: play::Faults::default(),
            unexpected_exits: Vec::new(),
            log,
        })
    }

    /// The nodes that are on this machine, running or not.
    pub(crate) fn nodes(&self) -> Vec<Node> {
        self.servers.keys().copied().collect()
    }

    /// Whether the whole network is on this machine.
    pub(crate) fn is_whole(&self) -> bool {
        self.network.is_some()
    }

    fn server(&mut self, node: Node) -> &mut Server {
        self.servers.get_mut(&node).expect("only nodes on this machine are acted on")
    }

    pub(crate) fn attackers(&self) -> MemberSet {
        self.attackers
    }

    /// The first committee. Its addresses lead straight to the members and the ledger.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Where its files are. Each process logs to a file in `logs`.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The options of a client in that region, whose traffic is delayed as the topology says.
    pub fn client_options(&self, region: usize) -> larkspur_client::Options {
        self.with_node(
            self.network.as_ref().map(|it| it.clients[region].clone()).unwrap_or_default(),
        )
    }

    fn with_node(&self, options: larkspur_client::Options) -> larkspur_client::Options {
        larkspur_client::Options {
            ethereum: self.ethereum.clone().map(|it| Arc::new(it) as _),
            ..options
        }
    }

    /// The local Ethereum chain, if it settles on one.
    pub fn anvil(&self) -> Option<&Anvil> {
        self.anvil.as_ref()
    }

    /// The contract on that chain, with a funded account.
    pub fn ethereum(&self) -> Option<&Ethereum> {
        self.ethereum.as_ref()
    }

    /// Where the ledger, or the watcher in its place, serves its metrics.
    pub fn ledger_admin(&self) -> Option<std::net::SocketAddr> {
        self.servers.get(&Node::Ledger).map(|ledger| ledger.admin)
    }

    /// A new client whose traffic is not delayed.
    pub fn client(&self) -> Result<Client, Error> {
        Client::new(self.committee.clone(), self.with_node(Default::default())).map_err(failed)
    }

    /// A member's process number, while it runs.
    pub fn pid(&self, member: MemberId) -> Option<u32> {
        self.servers.get(&Node::Member(member))?.process.pid()
    }

    /// The same for the ledger.
    pub fn ledger_pid(&self) -> Option<u32> {
        self.servers.get(&Node::Ledger)?.process.pid()
    }

    /// What has become of the packets so far, if it plays real ones.
    pub fn packet_counts(&self) -> Option<PacketCounts> {
        self.network.as_ref()?.packet_counts()
    }

    /// Whether a power loss drops this member's unsynced writes.
    pub fn can_lose_power(&self, member: MemberId) -> bool {
        self.servers.get(&Node::Member(member)).is_some_and(|member| member.disk.volume.is_some())
    }
}

/// As many of the wanted volumes as this host allows, which may be none.
fn mount_volumes(options: &Options, layout: &Layout) -> BTreeMap<MemberId, Volume> {
    let mount = |id| Some((id, Volume::if_possible(&layout.member(id))?));
    options.ids().filter(|&id| options.may_lose_power.contains(id)).map_while(mount).collect()
}
