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
    events::Node,
    layout::{Endpoints, Setting},
    proxy::{Bandwidth, Cut, PacketCounts, Packets, Proxy, Route, Routes},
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
    /// Empty unless all traffic passes the proxy.
    links: BTreeMap<Node, Bandwidth>,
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
        let host = options.packets.map_or(Ipv4Addr::LOCALHOST, |_| Packets::HOST);
        let (ledger, ledger_admin) =
            ((host, reserve(base)?).into(), local(reserve(base.saturating_add(1))?));
        let mut machine = |member, replacement: usize| {
            let base = base.saturating_add(Endpoints::PORTS.saturating_mul(replacement as u16));
            let mut endpoints = Endpoints::numbered(&host.to_string(), base, member);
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
        let routes_all =
            options.topology.has_delays() || options.may_cap_links || options.packets.is_some();
        let nodes = options.ids().map(Node::Member).chain([Node::Ledger]).filter(|_| routes_all);
        let mut network = Self {
            ledger,
            ledger_admin,
            members,
            spares,
            clients,
            peer_cuts,
            ledger_cuts,
            links: nodes.map(|node| (node, Bandwidth::default())).collect(),
            proxy,
            _reserved: reserved,
        };
        if options.cuttable || routes_all {
            let mut routes = Routes::new(options.packets);
            network.route_members(options, node, &mut routes)?;
            if routes_all {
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
        let (topology, loss) = (&options.topology, options.packets.map_or(0.0, |it| it.loss));
        for from in options.ids() {
            let (caller, mut settings) = (self.end(topology, Node::Member(from)), Vec::new());
            // The lower-numbered member dials the higher.
            for to in options.ids().filter(|&to| to > from) {
                let address = local(self.members[to.index()].0.peer_port);
                let route = Route {
                    loss,
                    ..route(topology, &caller, &self.end(topology, Node::Member(to)), address)
                };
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
            let route = route(topology, &caller, &self.end(topology, Node::Ledger), ledger);
            self.ledger_cuts.insert(from, route.cut.clone());
            settings.push(Setting::new(key, url(routes.add(route)?)));
            self.members[from.index()].1 = settings;
        }
        Ok(())
    }

    fn route_clients(&mut self, options: &Options, routes: &mut Routes) -> Result<(), Error> {
        let topology = &options.topology;
        for region in 0..topology.regions() {
            let (caller, mut client) =
                ((region, Bandwidth::default()), self.clients[region].clone());
            let mut url_to = |node, address| {
                routes.add(route(topology, &caller, &self.end(topology, node), address)).map(url)
            };
            let api_of = |it: &Endpoints| SocketAddr::new(self.ledger.ip(), it.api_port);
            for (member, (endpoints, _)) in options.ids().zip(&self.members) {
                client.member_urls.insert(member, url_to(Node::Member(member), api_of(endpoints))?);
            }
            for Spare { member, endpoints, .. } in &self.spares {
                let address = api_of(endpoints);
                client.later_urls.insert(url(address), url_to(Node::Member(*member), address)?);
            }
            client.ledger_url = Some(url_to(Node::Ledger, self.ledger)?);
            self.clients[region] = client;
        }
        Ok(())
    }

    fn end(&self, topology: &Topology, node: Node) -> End {
        let region = node.member().map_or(Topology::LEDGER_REGION, |id| topology.region_of(id));
        (region, self.links.get(&node).cloned().unwrap_or_default())
    }

    /// 0 lifts the cap.
    pub(super) fn cap_links(&self, nodes: &[Node], mbit_per_s: u32) -> Result<(), Error> {
        if self.links.is_empty() && mbit_per_s > 0 {
            return Err(Error::Input("only a cluster with `may_cap_links` can cap one".into()));
        }
        nodes.iter().filter_map(|node| self.links.get(node)).for_each(|it| it.set(mbit_per_s));
        Ok(())
    }

    pub(super) fn packet_counts(&self) -> Option<PacketCounts> {
        self.proxy.as_ref()?.packet_counts()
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

/// The region and the link of the machine at one end of a route.
type End = (usize, Bandwidth);

fn route(topology: &Topology, (from, near): &End, (to, far): &End, address: SocketAddr) -> Route {
    let delays = [topology.delay(*from, *to), topology.delay(*to, *from)];
    Route { links: [near.clone(), far.clone()], ..Route::new(address, delays) }
}
