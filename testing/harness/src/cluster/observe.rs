//! What can be seen of a cluster from outside its processes.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use hyper::Method;
use larkspur_api::{
    Channel,
    v1::{MemberStatus, StatusRequest, member_client::MemberClient},
};
use larkspur_proof::{MemberId, MemberSet};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, Usage, admin, disk, server::Health};
use crate::{
    Error,
    events::{Node, RECOVERY_TIME, What},
};

const POLL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A member asks a quorum before it says that it is ready.
const READYZ_TIMEOUT: Duration = Duration::from_secs(1);
/// A host asks a process that is ready again after this long.
const READYZ_INTERVAL: Duration = Duration::from_secs(1);
/// A host starts a process that has ended by itself again after this long, as a service manager
/// would.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Generous, since a busy machine is no reason to fail.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a leader change may take before `leader` settles for any member that is awake.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// Above the level at which members refuse transactions, so that no figure is distorted by that.
const MIN_FREE_MIB: u64 = 1536;

impl Cluster {
    /// The members that run and are not paused.
    pub fn awake(&self) -> MemberSet {
        let awake = self.servers.iter().filter(|(_, server)| server.process.is_awake());
        awake.filter_map(|(node, _)| node.member()).collect()
    }

    fn awake_and_honest(&self) -> MemberSet {
        MemberSet(self.awake().0 & !self.attackers.0)
    }

    /// What a member says of itself, if it answers.
    pub async fn status(&self, member: MemberId) -> Option<MemberStatus> {
        let mut api = self.servers.get(&Node::Member(member))?.api.clone()?;
        Some(timeout(STATUS_TIMEOUT, api.status(StatusRequest {})).await.ok()?.ok()?.into_inner())
    }

    /// The leader of the newest view that the first members to answer know of.
    pub(super) async fn reported_leader(&self) -> Option<MemberId> {
        let asked: FuturesUnordered<_> = self.awake().iter().map(|id| self.status(id)).collect();
        let answers = asked.filter_map(std::future::ready).take(self.committee.quorum());
        let newest =
            answers.collect::<Vec<_>>().await.into_iter().max_by_key(|status| status.view)?;
        u8::try_from(newest.leader)
            .ok()
            .map(MemberId)
            .filter(|id| id.index() < self.committee.size())
    }

    /// The leader, once it is a member that is awake. If none is for two seconds, it is the first
    /// member that is awake.
    pub async fn leader(&self) -> Option<MemberId> {
        let (awake, deadline) = (self.awake(), Instant::now() + LEADER_TIMEOUT);
        while !awake.is_empty() && Instant::now() < deadline {
            if let Some(leader) = self.reported_leader().await.filter(|&it| awake.contains(it)) {
                return Some(leader);
            }
            sleep(POLL).await;
        }
        awake.iter().next()
    }

    /// Waits until every member that is awake votes, takes transactions, and has a link to every
    /// other one. It fails at once if a process has ended by itself.
    pub async fn wait_until_ready(&mut self) -> Result<(), Error> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            self.fail_on_exits()?;
            let Some(why) = self.unready(self.awake()).await.into_values().next() else {
                return Ok(());
            };
            if Instant::now() > deadline {
                return Err(Error::Cluster(why));
            }
            sleep(POLL).await;
        }
    }

    /// Logs the end of a run. An honest member that is awake, and does not become ready within
    /// `limit`, is logged as stuck.
    pub(crate) async fn note_stop_once_ready(&mut self, limit: Duration) {
        let deadline = Instant::now() + limit;
        loop {
            self.note_exits();
            let mut stuck = self.unready(self.awake_and_honest()).await;
            if stuck.is_empty() || Instant::now() > deadline {
                let stuck = |node: Node| (node, node.member().and_then(|id| stuck.remove(&id)));
                let nodes: Vec<_> = self.nodes().into_iter().map(stuck).collect();
                return nodes.into_iter().for_each(|(node, stuck)| self.note_stop(node, stuck));
            }
            sleep(POLL).await;
        }
    }

    /// Logs the end of a run. An honest process that has not been ready since its last fault ended,
    /// or within [`RECOVERY_TIME`], is logged as stuck.
    pub(crate) fn note_stop_of_host(&mut self) {
        for node in self.nodes() {
            let is_honest = node.member().is_none_or(|id| !self.attackers.contains(id));
            let server = &self.servers[&node];
            let serves = server.health == Health::Ready
                && server.served_at.is_some_and(|at| at.elapsed() < RECOVERY_TIME);
            let is_stuck = is_honest && !self.is_under_fault(node) && !serves;
            self.note_stop(node, is_stuck.then(|| format!("{node} is not ready")));
        }
    }

    fn note_stop(&mut self, node: Node, stuck: Option<String>) {
        let max_rss_kib = self.server(node).process.usage().max_rss_kib;
        self.log.note(node, What::Stop { max_rss_kib, stuck });
    }

    async fn unready(&mut self, awake: MemberSet) -> BTreeMap<MemberId, String> {
        let statuses = join_all(awake.iter().map(|id| self.status(id))).await;
        let why =
            |(id, it)| Some((id, format!("member {id} is not ready: {}", unready(id, it, awake)?)));
        let whys: BTreeMap<_, _> = awake.iter().zip(statuses).filter_map(why).collect();
        if whys.is_empty() {
            awake.iter().for_each(|id| self.server(Node::Member(id)).recovering = false);
            self.note_recoveries();
        }
        whys
    }

    pub(super) async fn start_ledger(&mut self) -> Result<(), Error> {
        self.start_nodes(&[Node::Ledger])?;
        let (ledger, deadline) = (self.server(Node::Ledger), Instant::now() + READY_TIMEOUT);
        while let Err(error) = admin::call(Method::GET, ledger.admin, "/livez").await {
            if let Some((_, report)) = ledger.process.reap() {
                return Err(Error::Cluster(report));
            } else if Instant::now() > deadline {
                return Err(error);
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// To be called often in a long run. It notices exits and recoveries. With the whole network
    /// here, it fails if the disk is nearly full. Cancelling it loses nothing.
    pub async fn watch(&mut self) -> Result<(), Error> {
        self.note_exits();
        self.watch_change().await?;
        if self.is_whole() {
            let free_mib = disk::free_mib(self.layout.dir())?;
            if free_mib < MIN_FREE_MIB {
                return Err(Error::DiskNearlyFull { free_mib });
            }
        } else {
            self.supervise().await?;
        }
        let is_asked = |&node: &Node| self.servers[&node].recovering && !self.is_under_fault(node);
        let asked: Vec<_> =
            self.nodes().into_iter().filter(is_asked).filter_map(Node::member).collect();
        let statuses = join_all(asked.iter().map(|&id| self.status(id))).await;
        for (id, status) in asked.into_iter().zip(statuses) {
            self.server(Node::Member(id)).recovering = !status.is_some_and(|status| status.voting);
        }
        self.note_recoveries();
        Ok(())
    }

    /// On a host: keeps a full disk full, restarts a process that has ended, and logs readiness.
    async fn supervise(&mut self) -> Result<(), Error> {
        if let Some(machine) = self.machine.as_ref().filter(|it| it.is_disk_full()) {
            machine.fill_disk()?;
        }
        for node in self.nodes() {
            if self.servers[&node].exited_at.is_some_and(|at| at.elapsed() > RESTART_DELAY) {
                self.start_nodes(&[node])?;
            }
            let server = self.server(node);
            let readyz = timeout(READYZ_TIMEOUT, admin::is_serving(server.admin));
            let is_news = server.health == Health::Up;
            let is_due = server.health == Health::Ready
                && server.served_at.is_none_or(|at| at.elapsed() > READYZ_INTERVAL);
            if (is_news || is_due) && readyz.await == Ok(true) {
                (server.health, server.served_at) = (Health::Ready, Some(Instant::now().into()));
                if is_news {
                    self.log.note(node, What::Ready);
                }
            }
        }
        Ok(())
    }

    pub(super) fn note_recoveries(&mut self) {
        for node in self.nodes() {
            if self.servers[&node].health == Health::Down && self.is_able(node) {
                self.server(node).health = Health::Up;
                self.log.note(node, What::Up);
            }
        }
    }

    pub(super) fn note_exits(&mut self) {
        let standing_by = self.changes.servers().map(|(id, server)| (Node::Member(id), server));
        for (node, server) in
            self.servers.iter_mut().map(|(&node, it)| (node, it)).chain(standing_by)
        {
            if let Some((status, report)) = server.process.reap() {
                (server.health, server.exited_at) = (Health::Down, Some(Instant::now().into()));
                self.unexpected_exits.push(report.clone());
                self.log.note(node, What::Exit { status, report });
            }
        }
    }

    /// The processes that have ended by themselves, each with the end of its log.
    pub fn unexpected_exits(&mut self) -> &[String] {
        self.note_exits();
        &self.unexpected_exits
    }

    /// As [`Self::unexpected_exits`], for a caller that expects them: they are then forgotten.
    pub fn take_exits(&mut self) -> Vec<String> {
        self.note_exits();
        std::mem::take(&mut self.unexpected_exits)
    }

    pub(super) fn fail_on_exits(&mut self) -> Result<(), Error> {
        self.unexpected_exits().first().map_or(Ok(()), |exit| Err(Error::Cluster(exit.clone())))
    }

    /// What each honest member has used so far.
    pub fn usage(&mut self) -> Vec<Usage> {
        let members = self.usage_by_node().into_iter().filter(|&(node, ..)| node != Node::Ledger);
        members.map(|(.., usage)| usage).collect()
    }

    /// What the stand-in ledger has used so far.
    pub fn ledger_usage(&mut self) -> Option<Usage> {
        Some(self.servers.get_mut(&Node::Ledger)?.process.usage())
    }

    /// What each honest member and the ledger have used, with the number of each process that runs.
    pub(crate) fn usage_by_node(&mut self) -> Vec<(Node, Option<u32>, Usage)> {
        let is_honest = |node: Node| node.member().is_none_or(|id| !self.attackers.contains(id));
        let honest = self.servers.iter_mut().filter(|&(&node, _)| is_honest(node));
        honest.map(|(&node, it)| (node, it.process.pid(), it.process.usage())).collect()
    }

    /// The client API of each honest member that is awake, not through the proxy.
    pub(crate) fn apis(&self) -> Vec<(MemberId, MemberClient<Channel>)> {
        let api = |id| Some((id, self.servers[&Node::Member(id)].api.clone()?));
        self.awake_and_honest().iter().filter_map(api).collect()
    }

    /// The counters of each honest member that is awake and answers, by its process number, since
    /// they start again when it does.
    pub async fn counters(&self) -> BTreeMap<u32, BTreeMap<String, f64>> {
        let scrape = async |id: MemberId| {
            let address = self.servers[&Node::Member(id)].admin;
            let metrics = admin::call(Method::GET, address, "/metrics").await.ok()?;
            Some((self.pid(id)?, admin::counters(&metrics)))
        };
        join_all(self.awake_and_honest().iter().map(scrape)).await.into_iter().flatten().collect()
    }
}

fn unready(id: MemberId, status: Option<MemberStatus>, awake: MemberSet) -> Option<String> {
    let Some(status) = status else { return Some("it does not answer".into()) };
    let linked = |other: MemberId| other == id || status.connected.contains(&other.0.into());
    let unlinked = awake.iter().find(|&other| !linked(other));
    (status.refusing.map(|refusal| format!("it refuses as {}", refusal.code)))
        .or((!status.voting).then(|| "it does not vote".into()))
        .or((status.owed_batches > 0).then(|| "it owes batches".into()))
        .or(unlinked.map(|other| format!("it has no link to member {other}")))
}
