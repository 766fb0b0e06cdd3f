//! Changes of committee, made as the operators would make them. Each runs beside the schedule, so
//! that other faults can hit it.
//!
//! On many machines, every host keeps a copy of every member's folder, and works out the same keys and
//! plan. The ledger's host signs for all, and submits the plan.

use std::{
    collections::BTreeMap,
    fs,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use larkspur_api::v1::StatusRequest;
use larkspur_member::{Config, KeyRing, Keys, Standby, operator, protocol};
use larkspur_proof::{
    Committee, CommitteeFile, Committees, MemberEntry, MemberId, MemberSet, Plan, Scheme,
};
use rustix::process::Signal;
use sha2::{Digest, Sha256};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Cluster,
    network::Spare,
    server::{Health, Server, Surroundings},
};
use crate::{
    Error,
    error::{Doing, failed},
    events::{self, Node},
    faults::Action,
    layout::Endpoints,
};

const POLL: Duration = Duration::from_millis(100);
/// A member that does not answer in this time is left out of that round of calls.
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// Generous, since a busy machine is no reason to fail.
const CHANGE_TIME: Duration = Duration::from_secs(180);
const PLAN_LIFETIME: Duration = Duration::from_secs(86_400);

pub(super) struct Changes {
    known: Committees,
    /// What joiners run.
    binary: PathBuf,
    logs: PathBuf,
    /// Ends once the epoch has closed.
    under_way: Option<AbortOnDropHandle<Committees>>,
    /// Each with its name.
    joiners: BTreeMap<MemberId, (String, Server)>,
    leavers: Vec<(MemberId, Server)>,
}

impl Changes {
    pub(super) fn new(first: &Arc<Committee>, binary: &Path, logs: &Path) -> Self {
        let (under_way, joiners, leavers) = Default::default();
        Self {
            known: first.clone().into(),
            binary: binary.into(),
            logs: logs.into(),
            under_way,
            joiners,
            leavers,
        }
    }

    /// The members that run without a seat.
    pub(super) fn servers(&mut self) -> impl Iterator<Item = (MemberId, &mut Server)> {
        let joiners = self.joiners.iter_mut().map(|(&id, (_, server))| (id, server));
        joiners.chain(self.leavers.iter_mut().map(|(id, server)| (*id, server)))
    }
}

impl Cluster {
    /// The committees of all the changes that have ended.
    pub fn committees(&self) -> &Committees {
        &self.changes.known
    }

    /// Waits for the change before, makes the targets' keys or successors, and sets the plan going.
    pub(super) async fn begin_change(
        &mut self,
        action: Action,
        targets: MemberSet,
    ) -> Result<(), Error> {
        self.finish_change().await?;
        let current = self.changes.known.newest().clone();
        let mut file = CommitteeFile {
            version: current.file().version.max(CommitteeFile::VERSION_WITH_PROTOCOL),
            epoch: current.epoch() + 1,
            protocol: Some(protocol()),
            ..current.file().clone()
        };
        let is_for_all = action == Action::ChangeScheme;
        if is_for_all {
            file.set_certifying_scheme(Scheme::MlDsa65, protocol());
        }
        let (mut operators, scheme) = (Vec::new(), file.schemes().certifying);
        for (id, entry) in current.ids().zip(&mut file.members) {
            let config = Config::load(&self.layout.config(id)).map_err(failed)?;
            let ip = ip_of(&entry.peer_address).await?;
            if is_for_all || (targets.contains(id) && action == Action::Rotate) {
                let keys = next_keys(&config, file.epoch, scheme)?;
                *entry = keys.entry(&entry.name, &entry.peer_address, &entry.url);
            } else if targets.contains(id) {
                let config = self.start_joiner(id, file.epoch, &config, entry)?;
                operators.push(Operator::new(config, ip, true)?);
            }
            operators.push(Operator::new(config, ip, false)?);
        }
        let expiry_ms = events::unix_ms(SystemTime::now() + PLAN_LIFETIME);
        let file = serde_json::to_vec(&file).map_err(failed)?.into();
        let plan = Plan::new(&current, file, expiry_ms).map_err(failed)?;
        let known = self.changes.known.clone();
        let change = match self.servers.contains_key(&Node::Ledger) {
            true => tokio::spawn(carry_out(known, plan, operators)),
            false => tokio::spawn(async move { until_closed(&known, &operators).await }),
        };
        self.changes.under_way = Some(AbortOnDropHandle::new(change));
        Ok(())
    }

    /// Starts a member in standby with the settings of the one that it replaces, and fills in `entry`.
    fn start_joiner(
        &mut self,
        id: MemberId,
        epoch: u64,
        old: &Config,
        entry: &mut MemberEntry,
    ) -> Result<Config, Error> {
        let Spare { name, endpoints, .. } = self.take_spare(id, epoch, old, entry)?;
        let keys = derive_keys(&Keys::load(&old.key).map_err(failed)?, epoch);
        let (keys, own) = (keys.in_scheme(entry.certifying_key.scheme()), endpoints.config());
        let [peer, api] = [endpoints.peer_port, endpoints.api_port]
            .map(|port| format!("{}:{port}", endpoints.host));
        *entry = keys.entry(&name, peer, format!("http://{api}"));
        let Config { key, data, mirror, peer_listen, api_listen, admin_listen, .. } = own;
        let committee = std::path::absolute(&old.committee).doing("find the committee file")?;
        let config = Config {
            committee,
            key,
            data,
            mirror,
            peer_listen,
            api_listen,
            admin_listen: (old.admin_listen.ip(), admin_listen.port()).into(),
            joins_later: true,
            ..old.clone()
        };
        let mut layout = self.layout.clone();
        layout.replace(id, name.clone());
        layout.write_member(id, &keys, config, &[], &self.committee)?;
        if !self.servers.contains_key(&Node::Member(id)) {
            self.layout = layout;
            return Config::load(&self.layout.config(id)).map_err(failed);
        }

        let (logs, snapshots) = (self.changes.logs.clone(), layout.dir().join("snapshots"));
        let surroundings =
            Surroundings { layout: &layout, logs: &logs, group: self.killer.group() };
        let command = vec![self.changes.binary.clone().into(), "member".into()];
        let mut server = Server::member(id, command, None, &snapshots, &surroundings)?;
        server.process.start()?;
        self.changes.joiners.insert(id, (name, server));
        Config::load(&layout.config(id)).map_err(failed)
    }

    /// On many machines, a joiner shares the leaver's, at ports as much higher as the committee is large.
    fn take_spare(
        &mut self,
        id: MemberId,
        epoch: u64,
        old: &Config,
        entry: &MemberEntry,
    ) -> Result<Spare, Error> {
        if let Some(network) = &mut self.network {
            let spare = network.spares.extract_if(.., |spare| spare.member == id).next();
            return spare.ok_or(Error::Input("the cluster has too few `replacements`".into()));
        }
        let host = entry.peer_address.rsplit_once(':').unwrap_or_default().0.into();
        let [peer_port, api_port, admin_port] = [old.peer_listen, old.api_listen, old.admin_listen]
            .map(|address| address.port() + self.committee.size() as u16);
        let endpoints = Endpoints { host, peer_port, api_port, admin_port };
        Ok(Spare { member: id, name: format!("member-{id}-{epoch}"), endpoints })
    }

    /// Waits until any change that is under way has closed its epoch.
    pub async fn finish_change(&mut self) -> Result<(), Error> {
        self.watch_change_until("close its epoch", |changes| changes.under_way.is_none()).await
    }

    /// Also waits until every member that has left has said that it may be switched off, and is off.
    pub async fn switch_off_leavers(&mut self) -> Result<(), Error> {
        self.finish_change().await?;
        self.watch_change_until("settle", |changes| changes.leavers.is_empty()).await
    }

    async fn watch_change_until(
        &mut self,
        what: &str,
        is_done: fn(&Changes) -> bool,
    ) -> Result<(), Error> {
        let watching = async {
            while !is_done(&self.changes) {
                sleep(POLL).await;
                self.fail_on_exits()?;
                self.watch_change().await?;
            }
            Ok(())
        };
        let late = |_| Error::Cluster(format!("a change of committee did not {what}"));
        timeout(CHANGE_TIME, watching).await.map_err(late)?
    }

    /// Gives joiners their numbers once the epoch has closed, and ends the leavers that are not needed
    /// any more. Cancelling it loses nothing.
    pub(super) async fn watch_change(&mut self) -> Result<(), Error> {
        if let Some(change) = self.changes.under_way.as_mut().filter(|it| it.is_finished()) {
            self.changes.known = change.await.map_err(failed)?;
            self.changes.under_way = None;
            self.seat_joiners();
        }
        let Some((_, leaver)) = self.changes.leavers.last() else { return Ok(()) };
        let is_needed = async {
            let status = timeout(POLL, leaver.api.clone()?.status(StatusRequest {})).await;
            Some(["", Standby::Leaving.name()].contains(&&*status.ok()?.ok()?.into_inner().standby))
        };
        let is_done = is_needed.await == Some(false) || !leaver.process.is_awake();
        if is_done && let Some((_, mut leaver)) = self.changes.leavers.pop() {
            leaver.process.signal(Signal::KILL);
        }
        Ok(())
    }

    fn seat_joiners(&mut self) {
        for (id, (name, mut joiner)) in std::mem::take(&mut self.changes.joiners) {
            let seat = self.server(Node::Member(id));
            (joiner.health, joiner.recovering) = (seat.health, seat.health == Health::Down);
            joiner.process.earlier = seat.process.usage();
            let leaver = std::mem::replace(seat, joiner);
            self.changes.leavers.push((id, leaver));
            self.layout.replace(id, name);
        }
    }
}

async fn ip_of(address: &str) -> Result<IpAddr, Error> {
    let found = tokio::net::lookup_host(address).await.doing("look a member's host up")?;
    let ip = found.map(|it| it.ip()).find(IpAddr::is_ipv4);
    ip.ok_or_else(|| Error::Input(format!("{address} has no IPv4 address")))
}

/// Keys for `epoch`, on which all hosts agree without talking.
fn derive_keys(old: &Keys, epoch: u64) -> Keys {
    let seed = |kind: u8| {
        Sha256::digest([&old.identity_seed()[..], &epoch.to_be_bytes(), &[kind]].concat()).into()
    };
    Keys::from_seeds(seed(0), seed(1))
}

/// Retires the keys of any earlier rotation, and makes the next ones.
fn next_keys(config: &Config, epoch: u64, scheme: Scheme) -> Result<Keys, Error> {
    let path = KeyRing::next_file(config);
    if path.exists() {
        fs::rename(&path, &config.key).doing_to("rename", &path)?;
    }
    let old = Keys::load(&config.key).map_err(failed)?;
    let keys = derive_keys(&old, epoch).in_scheme(scheme).replacing(&old);
    keys.save(&path).map_err(failed)?;
    Ok(keys)
}

struct Operator {
    config: Config,
    keys: KeyRing,
    /// The plan waits for joiners. Of the others it needs only a quorum, as some may be down.
    is_awaited: bool,
    has_signed: bool,
}

impl Operator {
    fn new(mut config: Config, ip: IpAddr, is_awaited: bool) -> Result<Self, Error> {
        config.admin_listen.set_ip(ip);
        let keys = KeyRing::load(&config).map_err(failed)?;
        Ok(Self { config, keys, is_awaited, has_signed: false })
    }

    async fn sign(&mut self, known: &Committees, plan: &Plan) -> Option<Plan> {
        let signing = operator::sign((&self.config, &self.keys), known, plan.clone(), false);
        let signed = timeout(ANSWER_TIME, signing).await.ok()?;
        self.has_signed = signed.is_ok();
        signed.inspect_err(|error| tracing::debug!(?error, "cannot sign yet")).ok()
    }

    async fn later_committees(&self, mut known: Committees) -> Option<Committees> {
        let epoch = known.newest().epoch();
        _ = timeout(ANSWER_TIME, operator::learn_from_member(&self.config, &mut known)).await;
        (known.newest().epoch() > epoch).then_some(known)
    }
}

async fn carry_out(known: Committees, mut plan: Plan, mut operators: Vec<Operator>) -> Committees {
    let (current, unsigned) = (known.newest(), plan.clone());
    loop {
        let mut signing = Vec::new();
        for operator in &mut operators {
            signing.extend((!operator.has_signed).then(|| operator.sign(&known, &unsigned)));
        }
        for signed in join_all(signing).await.into_iter().flatten() {
            plan.merge(&signed).expect("it is a copy");
        }
        let has_joiners = operators.iter().all(|it| it.has_signed || !it.is_awaited);
        if has_joiners && plan.verify(current, 0).is_ok() {
            break;
        }
        sleep(POLL).await;
    }
    // A member that restarts forgets the plan, so it is submitted again.
    let submitting = async {
        loop {
            _ = timeout(ANSWER_TIME, operator::submit(&plan, &current.file().members)).await;
            sleep(20 * POLL).await;
        }
    };
    tokio::select! {
        never = submitting => never,
        later = until_closed(&known, &operators) => later,
    }
}

async fn until_closed(known: &Committees, operators: &[Operator]) -> Committees {
    loop {
        sleep(POLL).await;
        let operator = &operators[rand::random_range(0..operators.len())];
        if let Some(later) = operator.later_committees(known.clone()).await {
            return later;
        }
    }
}
