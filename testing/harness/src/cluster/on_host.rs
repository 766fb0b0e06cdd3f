//! A cluster of one process, whose peers are on other machines.

use std::{
    ffi::OsString,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use hyper::Uri;
use larkspur_member::Config;
use larkspur_proof::Committee;

use super::{
    Attackers, Cluster,
    disk::{self, Volume},
    machine::Machine,
    play::Faults,
    process::ExitGuard,
    server::{Server, Surroundings},
};
use crate::{
    Error,
    error::{Doing, failed},
    events::{self, EventLog, Node, What},
    faults::{self, Action, Fault, Target},
    layout::{Layout, Setting},
};

/// The one process that a host runs.
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// Which it is.
    pub node: Node,
    /// What `larkspur init` wrote. Only the committee file and the node's own folder are read,
    /// unless the committee is to change.
    pub net: PathBuf,
    /// Where that folder is copied to, on the disk under test. It must be empty or absent.
    pub dir: PathBuf,
    /// For the event log and the process's log, on a disk that is never filled and loses no write.
    pub out: PathBuf,
    /// When the load starts. An event log in `out` with this start is carried on.
    pub start: SystemTime,
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// The Byzantine members, of which this may be one.
    pub attackers: Attackers,
    /// The length of the ledger's rounds.
    pub round: Duration,
    /// Replace those in a member's configuration.
    pub settings: Vec<Setting>,
    /// More arguments for the ledger.
    pub ledger_arguments: Vec<OsString>,
    /// Allows the faults that change the whole machine.
    pub dedicated: bool,
    /// Leaves `dir` behind.
    pub keep: bool,
}

impl HostOptions {
    fn output(&self, extension: &str) -> PathBuf {
        self.out.join(format!("{}.{extension}", self.node))
    }
}

impl Cluster {
    /// Prepares for `faults`, or refuses them if they cannot be played here. It starts nothing.
    pub(crate) fn on_host(options: &HostOptions, faults: &[Fault]) -> Result<Self, Error> {
        let (node, committee) =
            (options.node, Arc::new(Layout::at(&options.net).read_committee()?));
        let needs_machine = |it: &&Fault| {
            matches!(it.action, Action::Partition | Action::CapLink(_)) || it.action.needs_machine()
        };
        if let Some(fault) = faults.iter().find(needs_machine).filter(|_| !options.dedicated) {
            return Err(Error::Input(format!("the fault {fault} needs --dedicated")));
        }
        check_changes(&committee, faults)?;
        fs::create_dir_all(&options.out).doing_to("create", &options.out)?;
        // This comes before the event log reads the clock, which an earlier runner may have skewed.
        let machine = options.dedicated.then(|| take_over(options, &committee)).transpose()?;
        let mut log = EventLog::open(&options.output("events"))?;
        let is_resumed = is_resumed(&log, options)?;
        log.note(node, What::Boot);

        let layout =
            if is_resumed { Layout::at(&options.dir) } else { Layout::claim(&options.dir)? };
        // A power cut from outside may end this process a moment before it ends the cleaner.
        let keep = options.keep || faults.iter().any(|it| matches!(it.action, Action::External(_)));
        let (cleaner, killer) =
            (disk::guard_that_cleans_up(layout.dir(), keep)?, ExitGuard::that_kills_its_group()?);
        let snapshots = tempfile::tempdir().doing("make a directory for snapshots")?;
        let may_lose_power =
            node.member().is_some_and(|id| faults::may_lose_power(faults).contains(id));
        let volume = (may_lose_power && !is_resumed)
            .then(|| Volume::if_possible(&layout.folder(node)))
            .flatten();
        if !is_resumed {
            copy_folders(options, &layout, &committee, faults)?;
        }

        let surroundings =
            Surroundings { layout: &layout, logs: &options.out, group: killer.group() };
        let server = match node {
            Node::Member(id) => {
                let command = options.attackers.command_of(id, &committee, &options.binary);
                Server::member(id, command, volume, snapshots.path(), &surroundings)?
            }
            Node::Ledger => {
                let (host, port) = ledger_address(&committee)?;
                let is_local = host == "localhost" || host == "127.0.0.1";
                let ip = if is_local { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
                let admin = SocketAddr::from((Ipv4Addr::LOCALHOST, port.saturating_add(1)));
                let command =
                    [options.binary.clone().into(), "ledger".into(), "--test-controls".into()];
                let command = [&command, &options.ledger_arguments[..]].concat();
                Server::ledger(command, (ip, port).into(), admin, options.round, &surroundings)
            }
        };
        if !server.disk.data.starts_with(layout.dir()) {
            return Err(Error::Input("a host needs a layout that was made without --data".into()));
        }
        Ok(Self {
            killer,
            changes: super::changes::Changes::new(&committee, &options.binary, &options.out),
            servers: [(node, server)].into(),
            anvil: None,
            ethereum: None,
            network: None,
            machine,
            _snapshots: Some(snapshots),
            _cleaner: cleaner,
            layout,
            attackers: options.attackers.of(&committee),
            committee,
            faults: Faults::default(),
            unexpected_exits: Vec::new(),
            log,
        })
    }
}

fn check_changes(committee: &Committee, faults: &[Fault]) -> Result<(), Error> {
    let by_leader = |it: &&Fault| matches!(it.target, Target::Leader | Target::WithLeader(_));
    if let Some(fault) = faults.iter().filter(by_leader).find(|it| it.action.begins_epoch()) {
        return Err(Error::Input(format!(
            "hosts may not agree on whom {fault} hits: give numbers"
        )));
    }
    let most = Committee::MAX_SIZE / committee.size() - 1;
    if faults.iter().filter(|it| it.action == Action::Replace).count() > most {
        return Err(Error::Input(format!(
            "this committee's hosts have ports for {most} replacements"
        )));
    }
    Ok(())
}

/// A change of committee needs every member's keys, and an admin port that other hosts can reach.
fn copy_folders(
    options: &HostOptions,
    layout: &Layout,
    committee: &Committee,
    faults: &[Fault],
) -> Result<(), Error> {
    let (net, has_change) =
        (Layout::at(&options.net), faults.iter().any(|it| it.action.begins_epoch()));
    if !has_change || options.node == Node::Ledger {
        layout.copy_from(&net, options.node, &options.settings)?;
    }
    for id in committee.ids().filter(|_| has_change) {
        let config = Config::load(&net.config(id)).map_err(failed)?;
        let admin = SocketAddr::new(config.api_listen.ip(), config.admin_listen.port());
        let admin = [Setting::new("admin_listen", admin.to_string())];
        layout.copy_from(&net, Node::Member(id), &[&options.settings[..], &admin].concat())?;
    }
    Ok(())
}

/// Whether the log is of this very run, whose runner was killed before the end.
fn is_resumed(log: &EventLog, options: &HostOptions) -> Result<bool, Error> {
    let starts: Vec<_> = (log.events().iter())
        .filter_map(|event| match &event.what {
            What::Plan(plan) => Some(plan.start_unix_ms),
            _ => None,
        })
        .collect();
    if starts.iter().any(|&start_ms| start_ms != events::unix_ms(options.start)) {
        return Err(Error::Input(format!("{} holds another run", options.out.display())));
    }
    Ok(!starts.is_empty())
}

fn take_over(options: &HostOptions, committee: &Committee) -> Result<Machine, Error> {
    let members = committee.ids().zip(&committee.file().members).map(|(id, entry)| {
        let host = entry.peer_address.rsplit_once(':').map_or("", |(host, _)| host);
        (Node::Member(id), host.to_owned())
    });
    let hosts = members.chain([(Node::Ledger, ledger_address(committee)?.0)]);
    let filler = Layout::at(&options.dir).folder(options.node).join("filler");
    Machine::take_over(hosts.filter(|it| it.0 != options.node), options.output("machine"), filler)
}

fn ledger_address(committee: &Committee) -> Result<(String, u16), Error> {
    let url: Uri = committee.file().ledger.url.parse().map_err(failed)?;
    let address = url.host().map(str::to_owned).zip(url.port_u16());
    address.ok_or_else(|| Error::Input(format!("the ledger's URL, {url}, has no host and port")))
}
