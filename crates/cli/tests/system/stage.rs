//! A cluster for one test, and the steps that many tests share.

use std::{
    fs::{self, File},
    net::SocketAddr,
    num::NonZero,
    path::Path,
    process::Stdio,
    time::Duration,
};

use larkspur_client::{Client, Code, MemberStatus, Route};
use larkspur_harness::{
    cluster::{Cluster, Options},
    faults::{Action, Target},
};
use larkspur_member::Config;
use larkspur_proof::{MemberId, MemberSet, RoundHeader};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
    time::{sleep, timeout},
};

use crate::till::Till;

pub const BINARY: &str = env!("CARGO_BIN_EXE_larkspur");
pub const POLL: Duration = Duration::from_millis(20);
/// Only something that is stuck takes this long, however busy the machine is.
const TIMEOUT: Duration = Duration::from_secs(120);
const LOG_LINES_SHOWN: usize = 15;
/// Most tests are over within a default term, so their faults would meet no handover.
pub const SHORT_TERMS: &str = "tuning.term_ms=1000";

/// Room to run some members, held as locks on files because each test may be its own process.
pub struct Seats {
    _locked: Vec<File>,
}

/// How many nearly idle members share a core. `tools/rust-tests` sets it.
fn seats_per_core() -> usize {
    std::env::var("MEMBERS_PER_CORE").map_or(1, |it| it.parse::<NonZero<usize>>().unwrap().get())
}

/// Waits for a core for each of this many members, as a test needs that plays or judges a load.
pub async fn cores(members: usize) -> Seats {
    seats(members * seats_per_core()).await
}

/// Waits for room to run this many members that mostly wait. `usize::MAX` is for a test that must
/// run alone.
pub async fn seats(members: usize) -> Seats {
    // Checks that run side by side have their own cores, and so their own seats.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let cores = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed:")).unwrap_or_default();
    let prefix = format!("{}/seat-{}", env!("CARGO_TARGET_TMPDIR"), cores.trim());
    let try_lock = |name: &str| {
        let file = File::create(format!("{prefix}-{name}")).unwrap();
        file.try_lock().is_ok().then_some(file)
    };
    // One test gathers at a time, or two could each wait for the seats that the other has.
    let _gathering = loop {
        match try_lock("queue") {
            Some(file) => break file,
            None => sleep(POLL).await,
        }
    };
    let all = std::thread::available_parallelism().map_or(1, NonZero::get) * seats_per_core();
    let mut locked = Vec::new();
    loop {
        let missing = members.min(all) - locked.len();
        locked.extend((0..all).filter_map(|seat| try_lock(&seat.to_string())).take(missing));
        if locked.len() == members.min(all) {
            return Seats { _locked: locked };
        }
        sleep(POLL).await;
    }
}

pub async fn within<T>(what: &str, work: impl Future<Output = T>) -> T {
    timeout(TIMEOUT, work).await.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    within(what, async {
        while !holds().await {
            sleep(POLL).await;
        }
    })
    .await;
}

/// Runs `larkspur --json`. Gives the exit code, and the lines of stdout and then any failure.
pub async fn larkspur(dir: &Path, arguments: &str) -> (i32, Vec<Value>) {
    let mut command = Command::new(BINARY);
    command.arg("--json").args(arguments.split_whitespace()).current_dir(dir);
    command.env("TMPDIR", dir).env("LARKSPUR_COMMITTEE", "committee.json");
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await.unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let objects = text.lines().filter(|line| line.starts_with('{'));
    (output.status.code().unwrap(), objects.map(|it| serde_json::from_str(it).unwrap()).collect())
}

/// The answer to a GET, with its headers, if there is one.
pub async fn http_get(address: SocketAddr, path: &str) -> Option<String> {
    let (mut socket, mut text) = (TcpStream::connect(address).await.ok()?, String::new());
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
    socket.read_to_string(&mut text).await.ok().map(|_| text)
}

/// A gauge of the process with this admin address, if that answers.
pub async fn metric(admin: SocketAddr, name: &str) -> Option<u64> {
    let text = http_get(admin, "/metrics").await?;
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

pub fn committee_of(members: u8) -> Options {
    Options::new(BINARY, members)
}

/// A running cluster with one client. A test that fails prints the end of every log.
pub struct Stage {
    pub cluster: Cluster,
    pub till: Till,
    pub client: Client,
    _seats: Seats,
}

impl Stage {
    pub async fn start(options: Options) -> Self {
        Self::seated(seats(options.members.into()).await, options).await
    }

    /// For a test that plays or judges a load.
    pub async fn start_with_cores(options: Options) -> Self {
        Self::seated(cores(options.members.into()).await, options).await
    }

    /// While no other test runs.
    pub async fn start_alone(options: Options) -> Self {
        Self::seated(seats(usize::MAX).await, options).await
    }

    async fn seated(seats: Seats, mut options: Options) -> Self {
        // First, so that a test's own settings replace it.
        options.settings.insert(0, SHORT_TERMS.parse().unwrap());
        let cluster = Cluster::start(&options).await.unwrap();
        let client = cluster.client().unwrap();
        Self { cluster, till: Till::new(client.clone()), client, _seats: seats }
    }

    pub fn everyone(&self) -> MemberSet {
        self.cluster.committee().ids().collect()
    }

    pub async fn hit(&mut self, action: Action, member: MemberId) {
        self.cluster.apply(action, Target::members([member.0])).await.unwrap();
    }

    pub async fn hit_all(&mut self, action: Action) {
        self.cluster.apply(action, Target::All).await.unwrap();
    }

    pub fn pid(&self, member: MemberId) -> Pid {
        Pid::from_raw(self.cluster.pid(member).unwrap() as i32).unwrap()
    }

    /// After a restart of all with no ledger: signals each running member, once member 0 says that it
    /// waits (R19).
    pub async fn go_on_without_ledger(&self) {
        let running = self.everyone().iter().filter(|&it| self.cluster.pid(it).is_some());
        let running = Vec::from_iter(running);
        for &member in &running {
            let admin = self.config(member).admin_listen;
            let is_due = |it: String| member > MemberId(0) || it.ends_with("waiting_for_ledger\n");
            until("it waits for the ledger", async || {
                http_get(admin, "/readyz").await.is_some_and(is_due)
            })
            .await;
        }
        running.into_iter().for_each(|it| kill_process(self.pid(it), Signal::USR1).unwrap());
    }

    pub fn config(&self, member: MemberId) -> Config {
        Config::load(&self.cluster.layout().config(member)).unwrap()
    }

    /// Takes effect at the member's next start.
    pub fn configure(&self, member: MemberId, change: impl FnOnce(&mut Config)) {
        let mut config = self.config(member);
        change(&mut config);
        fs::write(self.cluster.layout().config(member), config.to_toml().unwrap()).unwrap();
    }

    pub async fn status(&self, member: MemberId) -> MemberStatus {
        self.status_once(member, "answers", |_| true).await
    }

    /// The member's first status of which `holds` is true.
    pub async fn status_once(
        &self,
        member: MemberId,
        what: &str,
        holds: impl Fn(&MemberStatus) -> bool,
    ) -> MemberStatus {
        let mut found = None;
        until(&format!("member {member} {what}"), async || {
            found = self.client.member_status(member).await.ok().filter(&holds);
            found.is_some()
        })
        .await;
        found.unwrap()
    }

    pub async fn until_refusing(&self, member: MemberId, code: Option<Code>) {
        let holds = |status: &MemberStatus| status.refusing.as_ref().map(|it| it.code) == code;
        self.status_once(member, &format!("refuses with {code:?}"), holds).await;
    }

    /// The ledger's newest round, as soon as `holds` is true of it.
    pub async fn round_once(
        &self,
        what: &str,
        holds: impl Fn(&RoundHeader) -> bool,
    ) -> RoundHeader {
        let mut found = None;
        until(what, async || {
            let round = self.client.ledger_status().await.ok().and_then(|it| it.final_round);
            found = round.map(|round| round.header).filter(&holds);
            found.is_some()
        })
        .await;
        found.unwrap()
    }

    pub async fn round(&self) -> RoundHeader {
        self.round_once("the ledger has a round", |_| true).await
    }

    /// Waits for one process to end by itself. Gives how it ended, and the end of its log.
    pub async fn exit(&mut self) -> String {
        until("a process ends", async || !self.cluster.unexpected_exits().is_empty()).await;
        let [exit] = self.cluster.take_exits().try_into().expect("only one should end");
        exit
    }

    /// Shows that a member votes and signs: with f others killed, no quorum can do without it.
    pub async fn prove_that_it_signs(&mut self, member: MemberId) {
        self.cluster.wait_until_ready().await.unwrap();
        let committee = self.cluster.committee().clone();
        let others = committee.ids().filter(|&other| other != member);
        let others = Target::Members(others.take(committee.size() - committee.quorum()).collect());
        self.cluster.apply(Action::Kill, others).await.unwrap();
        for confirmed in self.till.confirm_by(20, 100, Route::Pinned(member)).await {
            assert!(confirmed.certified.certificate().signers.contains(member));
        }
        self.cluster.apply(Action::Restart, others).await.unwrap();
        self.cluster.wait_until_ready().await.unwrap();
    }

    /// Heals every fault. Then all members must be ready, every promise kept, and no peer banned.
    pub async fn finish(mut self) {
        self.cluster.heal_all().await.unwrap();
        self.hit_all(Action::Restart).await;
        self.cluster.wait_until_ready().await.unwrap();
        self.till.confirm(1).await;
        self.till.audit().await;
        assert_eq!(self.cluster.take_exits(), [""; 0]);
        for (name, log) in self.logs() {
            assert!(
                !log.contains("violated the protocol") && !log.contains("panicked"),
                "see {name}"
            );
        }
    }

    /// All that the member has logged, over all its starts.
    pub fn log(&self, member: MemberId) -> String {
        self.logs().find(|(name, _)| *name == format!("member-{member}.log")).unwrap().1
    }

    fn logs(&self) -> impl Iterator<Item = (String, String)> {
        let files = fs::read_dir(self.cluster.layout().dir().join("logs")).into_iter().flatten();
        files.flatten().map(|file| {
            let log = fs::read_to_string(file.path()).unwrap_or_default();
            (file.file_name().display().to_string(), log)
        })
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        for (name, log) in self.logs().filter(|_| std::thread::panicking()) {
            let skipped = log.lines().count().saturating_sub(LOG_LINES_SHOWN);
            log.lines().skip(skipped).for_each(|line| eprintln!("{name}: {line}"));
        }
    }
}
