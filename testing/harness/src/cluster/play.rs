//! Plays one fault on the processes of a cluster.

use std::time::Duration;

use futures::future::try_join_all;
use hyper::Method;
use larkspur_proof::{MemberId, MemberSet};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Cluster, admin, disk::Disk, machine::Machine, server::Health};
use crate::{
    Error, blocking,
    events::{Node, What},
    faults::{Action, Target},
};

const POLL: Duration = Duration::from_millis(2);

/// The faults that are in force, other than on a process or a machine.
#[derive(Default)]
pub(super) struct Faults {
    /// One side of the partition.
    cut_off: MemberSet,
    muted: MemberSet,
    deafened: MemberSet,
    is_ledger_stalled: bool,
    /// All who have been hit as `leader`.
    leaders: MemberSet,
    /// The last whose disk was saved as `leader`.
    saved_leader: Option<MemberId>,
}

impl Faults {
    /// With no other members to be cut off from, the targets are cut off from each other.
    fn are_apart(&self, a: MemberId, b: MemberId, members: usize) -> bool {
        self.cut_off.len() == members || self.cut_off.contains(a) != self.cut_off.contains(b)
    }

    /// Whether what a member sends to another node is lost.
    fn drops(&self, from: MemberId, to: Node, members: usize) -> bool {
        let is_lost = |to| self.deafened.contains(to) || self.are_apart(from, to, members);
        self.muted.contains(from) || to.member().is_some_and(is_lost)
    }
}

impl Cluster {
    /// Plays one fault, and returns the members that it hit. Those that it starts may not be ready.
    pub async fn apply(&mut self, action: Action, target: Target) -> Result<MemberSet, Error> {
        Ok(self.play(action, target).await?.into_iter().filter_map(Node::member).collect())
    }

    /// Plays this cluster's part of a fault, and returns which of its nodes were hit.
    pub(crate) async fn play(
        &mut self,
        action: Action,
        target: Target,
    ) -> Result<Vec<Node>, Error> {
        self.note_exits();
        let members = self.resolve(action, target).await;
        let is_named = |node: Node| match node {
            Node::Member(id) => members.contains(id),
            Node::Ledger => target == Target::Ledger || action.is_of_ledger(),
        };
        let is_hit = |&node: &Node| is_named(node) && self.has_work_for(action, node);
        let nodes: Vec<_> = self.nodes().into_iter().filter(is_hit).collect();
        let leaves_up = action.undoes() || action.begins_epoch() || action.changes_speed();
        if !leaves_up && action != Action::Partition {
            nodes.iter().for_each(|&node| self.note_down(node, action));
        }
        match action {
            Action::Partition | Action::Mute | Action::Deafen | Action::Heal => {
                self.cut(action, members)?
            }
            Action::External(_) | Action::ExternalEnd => {}
            Action::Replace | Action::Rotate | Action::ChangeScheme => {
                self.begin_change(action, members).await?
            }
            _ if nodes.is_empty() => {}
            Action::Kill => self.kill(&nodes).await,
            Action::PowerLoss => {
                self.kill(&nodes).await;
                self.on_disks(&nodes, Disk::lose_power).await?;
            }
            Action::Restart => self.start_nodes(&nodes)?,
            Action::RestartAfterPowerLoss => {
                self.on_disks(&nodes, Disk::lose_power).await?;
                self.start_nodes(&nodes)?;
            }
            Action::Pause => self.signal(&nodes, Signal::STOP),
            Action::Resume => self.resume(&nodes)?,
            Action::SlowCpu(percent) => {
                nodes.iter().try_for_each(|&it| self.server(it).process.set_cpu_percent(percent))?
            }
            Action::CapLink(mbit_per_s) => match &self.network {
                Some(network) => network.cap_links(&nodes, mbit_per_s)?,
                None => self.machine()?.cap_link(mbit_per_s)?,
            },
            Action::Wipe => self.restart_after(&nodes, Disk::wipe).await?,
            Action::SnapshotDisk => self.snapshot(&nodes).await?,
            Action::RollbackDisk => {
                let committee = self.committee.clone();
                self.restart_after(&nodes, move |disk| disk.roll_back(&committee)).await?;
            }
            Action::FillDisk => self.machine()?.fill_disk()?,
            Action::FreeDisk => self.machine()?.free_disk()?,
            Action::SkewClock(ms) => self.machine()?.set_skew(ms)?,
            Action::LedgerResume if self.anvil.is_some() => {}
            Action::LedgerStall | Action::LedgerResume => {
                self.faults.is_ledger_stalled = action == Action::LedgerStall;
                let path = if self.faults.is_ledger_stalled { "/stall" } else { "/resume" };
                admin::call(Method::POST, self.servers[&Node::Ledger].admin, path).await?;
            }
        }
        self.note_recoveries();
        Ok(nodes)
    }

    /// Silently cuts these members off from the ledger, and reconnects all others.
    pub fn cut_from_ledger(&self, members: MemberSet) -> Result<(), Error> {
        self.network.as_ref().ok_or_else(not_dedicated)?.cut_ledger(members)
    }

    /// SIGKILL for the ledger. [`Self::heal_all`] starts it again.
    pub async fn kill_ledger(&mut self) {
        self.note_down(Node::Ledger, Action::Kill);
        self.kill(&[Node::Ledger]).await;
    }

    /// Restores what settlement needs: the ledger, the network, and paused or slowed members.
    /// Those that are down are started only if there is no quorum without them.
    pub async fn heal_all(&mut self) -> Result<(), Error> {
        self.apply(Action::Resume, Target::Ledger).await?;
        self.start_ledger().await?;
        if self.network.as_ref().is_some_and(|network| network.is_cuttable()) {
            self.cut_from_ledger(MemberSet::default())?;
        }
        for action in [Action::Heal, Action::Resume, Action::LedgerResume] {
            self.apply(action, Target::All).await?;
        }
        for target in [Target::All, Target::Ledger] {
            self.apply(Action::SlowCpu(100), target).await?;
            if self.is_whole() {
                self.apply(Action::CapLink(0), target).await?;
            }
        }
        if !self.has_quorum() {
            self.apply(Action::Restart, Target::All).await?;
        }
        self.finish_change().await
    }

    /// Whether a quorum is awake, has recovered, and is on one side of any partition.
    pub fn has_quorum(&self) -> bool {
        let able = self.nodes().into_iter().filter(|&it| it != Node::Ledger && self.is_able(it));
        able.count() >= self.committee.quorum()
    }

    /// Whether no fault is in force on a node, and it has recovered from the last.
    pub(super) fn is_able(&self, node: Node) -> bool {
        !self.is_under_fault(node) && !self.servers[&node].recovering
    }

    pub(super) fn is_under_fault(&self, node: Node) -> bool {
        let is_hindered = match node {
            Node::Ledger => self.faults.is_ledger_stalled,
            Node::Member(id) => self.is_cut_from_quorum(id),
        };
        let is_changed = |machine: &Machine| machine.skew_ms() != 0 || machine.is_disk_full();
        is_hindered
            || !self.servers[&node].process.is_awake()
            || self.machine.as_ref().is_some_and(is_changed)
    }

    fn is_cut_from_quorum(&self, id: MemberId) -> bool {
        let (faults, members) = (&self.faults, self.committee.size());
        let side = self.committee.ids().filter(|&other| !faults.are_apart(id, other, members));
        faults.muted.contains(id)
            || faults.deafened.contains(id)
            || side.count() < self.committee.quorum()
    }

    /// The members that `target` names now, on any machine.
    async fn resolve(&mut self, action: Action, target: Target) -> MemberSet {
        match (target, self.faults.saved_leader) {
            _ if !action.has_target() => MemberSet::default(),
            (Target::Ledger, _) => MemberSet::default(),
            (Target::All, _) => self.committee.ids().collect(),
            (Target::Members(members), _) => members,
            (Target::Leader, _) if action.undoes() => self.faults.leaders,
            (Target::WithLeader(members), _) if action.undoes() => {
                MemberSet(members.0 | self.faults.leaders.0)
            }
            (Target::Leader, Some(saved)) if action == Action::RollbackDisk => {
                [saved].into_iter().collect()
            }
            (Target::Leader, _) => self.find_leader(action).await.into_iter().collect(),
            (Target::WithLeader(members), _) => {
                with_leader(members, self.find_leader(action).await)
            }
        }
    }

    /// Also remembers it, for the action that undoes this one.
    async fn find_leader(&mut self, action: Action) -> Option<MemberId> {
        let leader =
            if self.is_whole() { self.leader().await } else { self.reported_leader().await };
        self.faults.leaders.0 |= MemberSet::from_iter(leader).0;
        if action == Action::SnapshotDisk {
            self.faults.saved_leader = leader;
        }
        leader
    }

    fn has_work_for(&self, action: Action, node: Node) -> bool {
        let process = &self.servers[&node].process;
        match action {
            Action::Kill => process.is_running(),
            Action::Pause => process.is_awake(),
            Action::Resume => process.is_running() && !process.is_awake(),
            Action::Restart | Action::RestartAfterPowerLoss => !process.is_running(),
            _ => true,
        }
    }

    fn note_down(&mut self, node: Node, action: Action) {
        self.server(node).health = Health::Down;
        self.log.note(node, What::Down { why: action.name().to_owned() });
    }

    fn machine(&mut self) -> Result<&mut Machine, Error> {
        self.machine.as_mut().ok_or_else(not_dedicated)
    }

    fn signal(&mut self, nodes: &[Node], signal: Signal) {
        nodes.iter().for_each(|&node| self.server(node).process.signal(signal));
    }

    fn resume(&mut self, nodes: &[Node]) -> Result<(), Error> {
        nodes.iter().try_for_each(|&node| self.server(node).process.resume())
    }

    async fn kill(&mut self, nodes: &[Node]) {
        // What a process has used can be read only while it lives.
        nodes.iter().for_each(|&node| _ = self.server(node).process.usage());
        self.signal(nodes, Signal::KILL);
        for &node in nodes {
            let server = self.server(node);
            server.exited_at = None;
            while server.process.is_running() && server.process.reap().is_none() {
                sleep(POLL).await;
            }
        }
    }

    /// Starts those that are not running.
    pub(crate) fn start_nodes(&mut self, nodes: &[Node]) -> Result<(), Error> {
        for &node in nodes {
            if !self.servers[&node].process.is_running() {
                self.log.note(node, What::Start);
                let server = self.server(node);
                (server.recovering, server.exited_at) = (node != Node::Ledger, None);
                server.process.start()?;
                self.faults.is_ledger_stalled &= node != Node::Ledger;
            }
        }
        Ok(())
    }

    async fn restart_after(
        &mut self,
        nodes: &[Node],
        change: impl Fn(&Disk) -> Result<(), Error> + Clone + Send + 'static,
    ) -> Result<(), Error> {
        self.kill(nodes).await;
        self.on_disks(nodes, change).await?;
        self.start_nodes(nodes)
    }

    /// The members are frozen while their files are copied, or the copy would be of no one moment.
    async fn snapshot(&mut self, nodes: &[Node]) -> Result<(), Error> {
        let mut awake = nodes.to_vec();
        awake.retain(|node| self.servers[node].process.is_awake());
        self.signal(&awake, Signal::STOP);
        while !nodes.iter().all(|node| self.servers[node].process.is_frozen()) {
            sleep(POLL).await;
        }
        self.on_disks(nodes, Disk::snapshot).await?;
        self.resume(&awake)
    }

    async fn on_disks(
        &self,
        nodes: &[Node],
        work: impl Fn(&Disk) -> Result<(), Error> + Clone + Send + 'static,
    ) -> Result<(), Error> {
        let start = |node| {
            let (disk, work) = (self.servers[node].disk.clone(), work.clone());
            blocking(move || work(&disk))
        };
        try_join_all(nodes.iter().map(start)).await.map(drop)
    }

    /// Changes the links between members: in the proxy on one machine, and by routes on many.
    fn cut(&mut self, action: Action, members: MemberSet) -> Result<(), Error> {
        let faults = &mut self.faults;
        let was_whole =
            [faults.cut_off, faults.muted, faults.deafened].iter().all(|it| it.is_empty());
        match action {
            Action::Partition => faults.cut_off = members,
            Action::Mute => faults.muted.0 |= members.0,
            Action::Deafen => faults.deafened.0 |= members.0,
            _ => (faults.cut_off, faults.muted, faults.deafened) = Default::default(),
        }
        if was_whole && members.is_empty() {
            return Ok(());
        }
        // A partition takes down whoever is left without a quorum, target or not.
        let ours: Vec<_> = self.nodes().into_iter().filter_map(Node::member).collect();
        for &id in &ours {
            if action == Action::Partition && self.is_cut_from_quorum(id) {
                self.note_down(Node::Member(id), action);
            }
        }
        let (faults, size) = (&self.faults, self.committee.size());
        match (&self.network, &mut self.machine) {
            (Some(network), _) if !action.needs_machine() => {
                network.cut_peers(|a, b| faults.are_apart(a, b, size))
            }
            (_, Some(machine)) => {
                machine.drop_packets_to(|to| ours.iter().any(|&from| faults.drops(from, to, size)))
            }
            _ => Err(not_dedicated()),
        }
    }
}

fn with_leader(members: MemberSet, leader: Option<MemberId>) -> MemberSet {
    let others = members.iter().filter(|&id| Some(id) != leader);
    leader.into_iter().chain(others).take(members.len()).collect()
}

fn not_dedicated() -> Error {
    Error::Input("this fault needs a dedicated machine for each process".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of four members, the nodes that it can send nothing to.
    fn dropped(faults: Faults) -> Vec<String> {
        let nodes = || (0..4).map(|m| Node::Member(MemberId(m))).chain([Node::Ledger]);
        let name = |node: Node| node.member().map_or("L".to_owned(), |id| id.to_string());
        let row = |from| {
            let others = nodes().filter(|&to| to != Node::Member(from));
            others.filter(|&to| faults.drops(from, to, 4)).map(name).collect()
        };
        (0..4).map(MemberId).map(row).collect()
    }

    #[test]
    fn the_leader_takes_the_place_of_the_last_target_unless_it_is_one() {
        let members = MemberSet(0b0110);
        assert_eq!(with_leader(members, Some(MemberId(3))), MemberSet(0b1010));
        assert_eq!(with_leader(members, Some(MemberId(1))), members);
        assert_eq!(with_leader(members, None), members);
    }

    #[test]
    fn each_network_fault_drops_packets_in_its_own_directions() {
        let (one, two) = (MemberSet(0b0010), MemberSet(0b0011));
        assert_eq!(dropped(Faults { muted: one, ..Faults::default() }), ["", "023L", "", ""]);
        assert_eq!(dropped(Faults { deafened: one, ..Faults::default() }), ["1", "", "1", "1"]);
        assert_eq!(dropped(Faults { cut_off: two, ..Faults::default() }), ["23", "23", "01", "01"]);
    }
}
