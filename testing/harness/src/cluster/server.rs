//! One member or the ledger: its process, its disk, and how to ask after its health.

use std::{
    ffi::OsString,
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use larkspur_api::{Channel, v1::member_client::MemberClient};
use larkspur_member::Config;
use larkspur_proof::MemberId;

use super::{
    disk::{Disk, Volume},
    network,
    process::Process,
};
use crate::{Error, error::failed, events::Node, layout::Layout};

pub(super) struct Server {
    pub process: Process,
    pub disk: Disk,
    pub admin: SocketAddr,
    /// A member's client API, not through the proxy.
    pub api: Option<MemberClient<Channel>>,
    /// As the event log last said.
    pub health: Health,
    /// A member that has been started, and not yet been seen to vote.
    pub recovering: bool,
    /// When it ended by itself, unless it has been started or killed since.
    pub exited_at: Option<Instant>,
    /// On a host: when its `/readyz` last said that it serves.
    pub served_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Health {
    Down,
    Up,
    Ready,
}

/// What all the servers of one cluster have in common.
pub(super) struct Surroundings<'a> {
    pub layout: &'a Layout,
    pub logs: &'a Path,
    /// The process group that is killed when the cluster ends.
    pub group: i32,
}

impl Server {
    /// `--config FILE` is added to `command`.
    pub(super) fn member(
        id: MemberId,
        mut command: Vec<OsString>,
        volume: Option<Volume>,
        snapshots: &Path,
        surroundings: &Surroundings,
    ) -> Result<Self, Error> {
        let (node, path) = (Node::Member(id), surroundings.layout.config(id));
        let config = Config::load(&path).map_err(failed)?;
        command.extend(["--config".into(), path.into()]);
        let disk = Disk {
            data: config.data,
            snapshot: snapshots.join(surroundings.layout.name_of(node)),
            volume,
        };
        let url = network::url(network::local(config.api_listen.port()));
        let api = Some(larkspur_api::member_client(&url).map_err(failed)?);
        Ok(Self { api, ..Self::new(node, command, disk, config.admin_listen, surroundings) })
    }

    /// The flags for its files, addresses and rounds are added to `command`.
    pub(super) fn ledger(
        mut command: Vec<OsString>,
        listen: SocketAddr,
        admin: SocketAddr,
        round: Duration,
        surroundings: &Surroundings,
    ) -> Self {
        let layout = surroundings.layout;
        let (data, snapshot) = (layout.ledger_data(), layout.ledger().join("snapshot"));
        let flags: [(_, OsString); _] = [
            ("--committee", layout.committee_of(Node::Ledger).into()),
            ("--key", layout.ledger_key().into()),
            ("--data", data.clone().into()),
            ("--mirror", layout.ledger_mirror().into()),
            ("--listen", listen.to_string().into()),
            ("--admin-listen", admin.to_string().into()),
            ("--round-seconds", round.as_secs_f64().to_string().into()),
        ];
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        Self::new(Node::Ledger, command, Disk { data, snapshot, volume: None }, admin, surroundings)
    }

    /// On Ethereum, a watcher takes the ledger's place: it posts, archives and serves the ledger's reads.
    pub(super) fn watcher(
        binary: &Path,
        listen: SocketAddr,
        admin: SocketAddr,
        node_url: String,
        surroundings: &Surroundings,
    ) -> Self {
        let layout = surroundings.layout;
        let (data, snapshot) = (layout.ledger_data(), layout.ledger().join("snapshot"));
        let flags: [(_, OsString); _] = [
            ("--committee", layout.committee_of(Node::Ledger).into()),
            ("--data", data.clone().into()),
            ("--archive", layout.ledger_archive().into()),
            ("--listen", network::local(0).to_string().into()),
            ("--ledger-listen", listen.to_string().into()),
            ("--admin-listen", admin.to_string().into()),
            ("--ethereum-url", node_url.into()),
            ("--ethereum-key", layout.ledger_key().into()),
        ];
        let mut command = vec![binary.into(), "watch".into()];
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        Self::new(Node::Ledger, command, Disk { data, snapshot, volume: None }, admin, surroundings)
    }

    fn new(
        node: Node,
        command: Vec<OsString>,
        disk: Disk,
        admin: SocketAddr,
        surroundings: &Surroundings,
    ) -> Self {
        let name = surroundings.layout.name_of(node);
        let mut process = Process::new(name, command, surroundings.logs, surroundings.group);
        process.note_dir = Some(surroundings.layout.dir().to_owned());
        Self {
            process,
            disk,
            admin,
            api: None,
            health: Health::Down,
            recovering: false,
            exited_at: None,
            served_at: None,
        }
    }
}
