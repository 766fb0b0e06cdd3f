//! Changes of committee, made as the operators would make them. Each runs beside the schedule, so
//! that other faults can hit it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use larkspur_api::v1::StatusRequest;
use larkspur_member::{Config, KeyRing, Keys, Standby, operator, protocol};
use larkspur_proof::{
    Committee, CommitteeFile, Committees, MemberEntry, MemberId, MemberSet, Plan,
};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Cluster,
    network::{self, Spare},
    server::{Health, Server, Surroundings},
};
use crate::{
    Error,
    error::{Doing, failed},
    events::{self, Node},
    faults::Action,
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
    /// Ends once the epoch has closed.
    under_way: Option<AbortOnDropHandle<Committees>>,
    /// Each with its name.
    joiners: BTreeMap<MemberId, (String, Server)>,
    leavers: Vec<(MemberId, Server)>,
}

impl Changes {
    pub(super) fn new(first: &Arc<Committee>, binary: &Path) -> Self {
        let (under_way, joiners, leavers) = Default::default();
        Self { known: first.clone().into(), binary: binary.into(), under_way, joiners, leavers }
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
        if !self.is_whole() {
            return Err(Error::Input(
                "a change of committee needs all members on one machine".into(),
            ));
        }
        self.finish_change().await?;
        let current = self.changes.known.newest().clone();
        let mut file = CommitteeFile {
            version: CommitteeFile::VERSION_WITH_PROTOCOL,
            epoch: current.epoch() + 1,
            protocol: Some(protocol()),
            ..current.file().clone()
        };
        let mut operators = Vec::new();
        for (id, entry) in current.ids().zip(&mut file.members) {
            let config = Config::load(&self.layout.config(id)).map_err(failed)?;
            if targets.contains(id) && action == Action::Rotate {
                *entry = next_keys(&config)?.entry(&entry.name, &entry.peer_address, &entry.url);
            } else if targets.contains(id) {
                let config = self.start_joiner(id, &config, entry)?;
                operators.push(Operator::new(config, true)?);
            }
            operators.push(Operator::new(config, false)?);
        }
        let expiry_ms = events::unix_ms(SystemTime::now() + PLAN_LIFETIME);
        let file = serde_json::to_vec(&file).map_err(failed)?.into();
        let plan = Plan::new(&current, file, expiry_ms).map_err(failed)?;
        let change = tokio::spawn(carry_out(self.changes.known.clone(), plan, operators));
        self.changes.under_way = Some(AbortOnDropHandle::new(change));
        Ok(())
    }

    /// Starts a member in standby with the settings of the one that it replaces, and fills in `entry`.
    fn start_joiner(
        &mut self,
        id: MemberId,
        old: &Config,
        entry: &mut MemberEntry,
    ) -> Result<Config, Error> {
        let spares = self.network.as_mut().map(|network| &mut network.spares);
        let spare = spares.and_then(|it| it.extract_if(.., |spare| spare.member == id).next());
        let Spare { name, endpoints, .. } =
            spare.ok_or(Error::Input("the cluster has too few `replacements`".into()))?;
        let (keys, own) = (Keys::generate(), endpoints.config());
        *entry = keys.entry(&name, own.peer_listen.to_string(), network::url(own.api_listen));
        let Config { key, data, mirror, peer_listen, api_listen, admin_listen, .. } = own;
        let committee =
            std::path::absolute(self.layout.committee()).doing("find the committee file")?;
        let config = Config {
            committee,
            key,
            data,
            mirror,
            peer_listen,
            api_listen,
            admin_listen,
            joins_later: true,
            ..old.clone()
        };
        let mut layout = self.layout.clone();
        layout.replace(id, name.clone());
        layout.write_member(id, &keys, config, &[], &self.committee)?;

        let (logs, snapshots) = (layout.dir().join("logs"), layout.dir().join("snapshots"));
        let surroundings =
            Surroundings { layout: &layout, logs: &logs, group: self.killer.group() };
        let command = vec![self.changes.binary.clone().into(), "member".into()];
        let mut server = Server::member(id, command, None, &snapshots, &surroundings)?;
        server.process.start()?;
        self.changes.joiners.insert(id, (name, server));
        Config::load(&layout.config(id)).map_err(failed)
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

/// Retires the keys of any earlier rotation, and makes the next ones.
fn next_keys(config: &Config) -> Result<Keys, Error> {
    let path = KeyRing::next_file(config);
    if path.exists() {
        fs::rename(&path, &config.key).doing_to("rename", &path)?;
    }
    let keys = Keys::load(&config.key).map_err(failed)?.successor();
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
    fn new(config: Config, is_awaited: bool) -> Result<Self, Error> {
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
    loop {
        _ = timeout(ANSWER_TIME, operator::submit(&plan, &current.file().members)).await;
        // A member that restarts forgets the plan, so it is submitted again.
        for _ in 0..20 {
            sleep(POLL).await;
            let operator = &operators[rand::random_range(0..operators.len())];
            if let Some(later) = operator.later_committees(known.clone()).await {
                return later;
            }
        }
    }
}
