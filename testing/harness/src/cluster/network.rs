//! The cluster's ports, and the proxy's routes between them.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use larkspur_proof::{MemberId, MemberSet};
use rustix::process::{Resource, Rlimit};
use tokio::net::TcpSocket;

use super::Options;
use crate::{
    Error, Topology,
    error::Doing,
    layout::{Endpoints, Setting},
    proxy::{Cut, Proxy, Route, Routes},
};

pub(super) fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

pub(super) fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}

/// Sockets that are bound and never listen. Linux lets a child listen on such a port, and hands
/// it to nobody who asks for a free one, so it stays ours even while that child is down.
#[derive(Default)]
pub(super) struct Reserved(Vec<TcpSocket>);

impl Reserved {
    /// Reserves `port`, or any free one if it is 0.
    pub(super) fn add(&mut self, port: u16) -> Result<u16, Error> {
        let bind = || {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(local(port))?;
            std::io::Result::Ok((socket.local_addr()?.port(), socket))
        };
        let (port, socket) = bind().doing(&format!("use port {port}"))?;
        self.0.push(socket);
        Ok(port)
    }
}

/// The addresses of a member that may come to replace the one with this number, in the same region.
pub(super) struct Spare {
    pub member: MemberId,
    pub name: String,
    pub endpoints: Endpoints,
}

pub(super) struct Network {
    pub ledger: SocketAddr,
    pub ledger_admin: SocketAddr,
    /// Each member, with the settings that send its traffic through the proxy.
    pub members: Vec<(Endpoints, Vec<Setting>)>,
    pub spares: Vec<Spare>,
    /// For each region, how a client there reaches everyone.
    pub clients: Vec<larkspur_client::Options>,
    peer_cuts: BTreeMap<(MemberId, MemberId), Cut>,
    ledger_cuts: BTreeMap<MemberId, Cut>,
    proxy: Option<Proxy>,
    _reserved: Reserved,
}

impl Network {
    /// With an Ethereum `node`, that is what members reach in place of the ledger.
    pub(super) fn new(options: &Options, node: Option<SocketAddr>) -> Result<Self, Error> {
        // A hundred members have 4,950 links, and the proxy needs three descriptors for each.
        let limit = rustix::process::getrlimit(Resource::Nofile);
        let _ = rustix::process::setrlimit(
            Resource::Nofile,
            Rlimit { current: limit.maximum, ..limit },
        );

        let mut reserved = Reserved::default();
        let base = options.base_port.unwrap_or_default();
        let mut reserve = |port| reserved.add(options.base_port.map_or(0, |_| port));
        let (ledger, ledger_admin) =
            (local(reserve(base)?), local(reserve(base.saturating_add(1))?));
        let mut machine = |member, replacement: usize| {
            let base = base.saturating_add(Endpoints::PORTS.saturating_mul(replacement as u16));
            let mut endpoints = Endpoints::numbered("127.0.0.1", base, member);
            for port in
                [&mut endpoints.peer_port, &mut endpoints.api_port, &mut endpoints.admin_port]
            {
                *port = reserve(*port)?;
            }
            Ok::<_, Error>(endpoints)
        };
        let (mut members, mut spares) = (Vec::new(), Vec::new());
        for member in options.ids() {
            let settings = Vec::from_iter(node.map(|it| Setting::new("ethereum_url", url(it))));
            members.push((machine(member, 0)?, settings));
            for nth in 1..=options.replacements {
                let name = format!("member-{member}-{nth}");
                spares.push(Spare { member, name, endpoints: machine(member, nth)? });
            }
        }
        let clients = vec![larkspur_client::Options::default(); options.topology.regions()];
        let (peer_cuts, ledger_cuts, proxy) = Default::default();
        let mut network = Self {
            ledger,
            ledger_admin,
            members,
            spares,
            clients,
            peer_cuts,
            ledger_cuts,
            proxy,
            _reserved: reserved,
        };
        if options.cuttable || options.topology.has_delays() {
            let mut routes = Routes::default();
            network.route_members(options, node, &mut routes)?;
            if options.topology.has_delays() {
                network.route_clients(options, &mut routes)?;
            }
            // Each transaction goes from its client to every member, and to the ledger.
            let copies = u64::from(options.members) + 1;
            network.proxy = Some(routes.serve(options.load_bytes_per_s.saturating_mul(copies))?);
        }
        Ok(network)
    }

    fn route_members(
        &mut self,
        options: &Options,
        node: Option<SocketAddr>,
        routes: &mut Routes,
    ) -> Result<(), Error> {
        let topology = &options.topology;
        for from in options.ids() {
            let (region, mut settings) = (topology.region_of(from), Vec::new());
            // The lower-numbered member dials the higher.
            for to in options.ids().filter(|&to| to > from) {
                let address = local(self.members[to.index()].0.peer_port);
                let route = route(topology, region, topology.region_of(to), address);
                self.peer_cuts.insert((from, to), route.cut.clone());
                for Spare { name, endpoints, .. } in self.spares.iter().filter(|it| it.member == to)
                {
                    let address =
                        routes.add(Route { to: local(endpoints.peer_port), ..route.clone() })?;
                    settings.push(Setting::new(&format!("dial.{name}"), address.to_string()));
                }
                settings.push(Setting::new(&format!("dial.{to}"), routes.add(route)?.to_string()));
            }
            let (key, ledger) = node.map_or(("ledger_url", self.ledger), |it| ("ethereum_url", it));
            let route = route(topology, region, Topology::LEDGER_REGION, ledger);
            self.ledger_cuts.insert(from, route.cut.clone());
            settings.push(Setting::new(key, url(routes.add(route)?)));
            self.members[from.index()].1 = settings;
        }
        Ok(())
    }

    fn route_clients(&mut self, options: &Options, routes: &mut Routes) -> Result<(), Error> {
        let topology = &options.topology;
        for (region, client) in self.clients.iter_mut().enumerate() {
            for (member, (endpoints, _)) in options.ids().zip(&self.members) {
                let route =
                    route(topology, region, topology.region_of(member), local(endpoints.api_port));
                client.member_urls.insert(member, url(routes.add(route)?));
            }
            for Spare { member, endpoints, .. } in &self.spares {
                let address = local(endpoints.api_port);
                let route = route(topology, region, topology.region_of(*member), address);
                client.later_urls.insert(url(address), url(routes.add(route)?));
            }
            let route = route(topology, region, Topology::LEDGER_REGION, self.ledger);
            client.ledger_url = Some(url(routes.add(route)?));
        }
        Ok(())
    }

    /// Cuts the links between those members for which `apart` holds, and restores all others.
    pub(super) fn cut_peers(
        &self,
        apart: impl Fn(MemberId, MemberId) -> bool,
    ) -> Result<(), Error> {
        self.peer_cuts.iter().for_each(|(&(from, to), cut)| cut.set(apart(from, to)));
        self.need_proxy()
    }

    pub(super) fn cut_ledger(&self, members: MemberSet) -> Result<(), Error> {
        self.ledger_cuts.iter().for_each(|(&member, cut)| cut.set(members.contains(member)));
        self.need_proxy()
    }

    pub(super) fn is_cuttable(&self) -> bool {
        self.proxy.is_some()
    }

    fn need_proxy(&self) -> Result<(), Error> {
        let uncuttable = || Error::Input("only a cluster that is `cuttable` can be cut".into());
        self.is_cuttable().then_some(()).ok_or_else(uncuttable)
    }
}

fn route(topology: &Topology, from: usize, to: usize, address: SocketAddr) -> Route {
    let delays = [topology.delay(from, to), topology.delay(to, from)];
    Route { to: address, delays, max_held_bytes: crate::proxy::MAX_HELD_BYTES, cut: Cut::default() }
}
