//! The operators of a restart, who run the commands of `docs/operate/restart.md`, and its holders.

use std::{fs, path::PathBuf, process::Stdio, time::Duration};

use larkspur_client::{Inclusion, Key, Outcome, Route};
use larkspur_harness::{
    cluster::Options,
    faults::{Action, Target},
};
use larkspur_member::Config;
use larkspur_proof::{
    MemberId, Parameters, Preconfirmation, Transaction, TransactionDraft, Via, codec::Codec,
    restart::RestartPlan,
};
use serde_json::Value;
use tokio::{
    process::{Child, Command},
    task::JoinHandle,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::{
    stage::{BINARY, POLL, Stage, committee_of, larkspur, until, within},
    till::Till,
};

/// The greatest lifetime, and so the shortest window. Holders must present within it on a busy machine.
const WINDOW_S: u32 = 12;

pub const REFUSED: i32 = 4;

pub struct Drill {
    pub stage: Stage,
    pub dir: PathBuf,
    new_members: Vec<Child>,
}

/// Payments that go on until the disaster.
pub struct Load(CancellationToken, JoinHandle<Vec<Preconfirmation>>);

impl Load {
    /// All that were confirmed.
    pub async fn stop(self) -> Vec<Preconfirmation> {
        self.0.cancel();
        self.1.await.unwrap()
    }
}

impl Drill {
    pub fn options(members: u8) -> Options {
        let parameters = Parameters { max_lifetime_ms: WINDOW_S * 1_000, ..Default::default() };
        Options { parameters, cuttable: true, ..committee_of(members) }
    }

    pub async fn start(options: Options) -> Self {
        let stage = Stage::start(options).await;
        Self { dir: stage.cluster.layout().dir().to_owned(), stage, new_members: Vec::new() }
    }

    /// Pays a few hundred times a second, and keeps each confirmation with its transaction.
    pub fn load(&self) -> Load {
        let (stop, till) = (CancellationToken::new(), self.stage.till.clone());
        let stopped = stop.clone();
        let paying = async move {
            let mut held = Vec::new();
            loop {
                let transactions = till.sign(20, 100);
                let submitting = till.submit(&transactions, Route::Nearest);
                let Some(outcomes) = stopped.run_until_cancelled(submitting).await else {
                    return held;
                };
                held.extend(outcomes.into_iter().filter_map(|outcome| match outcome {
                    Outcome::Confirmed(confirmed) => Some(confirmed),
                    _ => None,
                }));
                sleep(POLL).await;
            }
        };
        Load(stop, tokio::spawn(paying))
    }

    /// A payment that the audit does not know of.
    pub async fn unnoted_payment(&self) -> Preconfirmation {
        Till::new(self.stage.client.clone()).confirm(1).await.remove(0)
    }

    pub async fn hit(&mut self, action: Action, members: impl IntoIterator<Item = u8>) {
        self.stage.cluster.apply(action, Target::members(members)).await.unwrap();
    }

    pub fn cut_from_ledger(&self, is_cut: bool) {
        let members = if is_cut { self.stage.everyone() } else { Default::default() };
        self.stage.cluster.cut_from_ledger(members).unwrap();
    }

    pub fn data(&self, member: u8) -> PathBuf {
        self.stage.config(MemberId(member)).data
    }

    pub async fn run(&self, arguments: &str) -> (i32, Vec<Value>) {
        within(arguments, larkspur(&self.dir, arguments)).await
    }

    /// The last result of a command that must succeed.
    pub async fn ok(&self, arguments: &str) -> Value {
        let (code, mut said) = self.run(arguments).await;
        assert_eq!(code, 0, "{arguments}: {said:?}");
        said.pop().unwrap()
    }

    /// Runs a command that must be refused for this reason.
    pub async fn refused(&self, arguments: &str, reason: &str) {
        let (code, said) = self.run(arguments).await;
        let error = said.last().and_then(|it| it["error"].as_str()).unwrap_or_default();
        assert!(code == REFUSED && error.contains(reason), "{arguments}: {code} {said:?}");
    }

    fn members(&self) -> Vec<u8> {
        self.stage.everyone().iter().map(|member| member.0).collect()
    }

    /// One file of each member, by its extension, if that exists.
    fn files(&self, extension: &str) -> String {
        let files = self.members().into_iter().map(|it| format!("{it}.{extension}"));
        Vec::from_iter(files.filter(|it| self.dir.join(it).exists())).join(" ")
    }

    /// Each operator makes new keys, and a new member that takes the old one's ports.
    pub async fn make_new_members(&self) {
        let committee = self.stage.cluster.committee();
        for (member, entry) in committee.ids().zip(&committee.file().members) {
            let (dir, old) = (format!("--dir new-{member}"), self.stage.config(member));
            let addresses = format!("--peer-address {} --url {}", entry.peer_address, entry.url);
            let keys = format!("--name {} --scheme {}", entry.name, entry.certifying_key.scheme());
            self.ok(&format!("setup member {dir} {keys} {addresses}")).await;
            let (key, data, dial, ledger_url) =
                ("member.key".into(), "data".into(), [].into(), None);
            let new =
                Config { key, data, dial, ledger_url, mirror: None, joins_later: true, ..old };
            let path = self.dir.join(format!("new-{member}/member.toml"));
            fs::write(path, new.to_toml().unwrap()).unwrap();
            let first =
                format!("--committee committee.json --fingerprint {}", committee.fingerprint());
            self.ok(&format!("setup join {dir} {first} --standby")).await;
        }
    }

    /// Steps 1 to 4. Returns how many members say that they have lost data.
    pub async fn announce(&self) -> usize {
        let lost = self.gather().await.len();
        self.write_plan(&format!("--gathered {}", self.files("lkrb"))).await;
        self.approve_and_announce(&self.members()).await;
        lost
    }

    /// Step 1. Returns the members that say that they have lost data.
    pub async fn gather(&self) -> Vec<u8> {
        let mut lost = Vec::new();
        for it in self.members() {
            let gather = format!("restart gather {} --out {it}.lkrb --overwrite", own(it));
            lost.extend((self.ok(&gather).await["has_lost"] == true).then_some(it));
        }
        lost
    }

    /// Step 2, with these arguments after the new members' entries.
    pub async fn write_plan(&self, more: &str) {
        let entries = self.members().into_iter().map(|it| format!("new-{it}/entry.json"));
        let entries = Vec::from_iter(entries).join(" ");
        self.ok(&format!("restart plan {entries} {more} --window {WINDOW_S} --overwrite")).await;
    }

    /// The command by which an operator approves the plan, for its old member and its new one.
    pub fn approve(&self, member: u8) -> String {
        let plan = RestartPlan::from_bytes(fs::read(self.dir.join("restart.lkrp")).unwrap());
        let (digest, out) =
            (plan.unwrap().terms.digest(), format!("--out {member}.lkra --overwrite"));
        let both = format!("{} --new-config new-{member}/member.toml", own(member));
        format!("restart approve restart.lkrp {both} --digest {digest} {out}")
    }

    /// Steps 3 and 4.
    pub async fn approve_and_announce(&self, members: &[u8]) {
        for member in self.members() {
            _ = fs::remove_file(self.dir.join(format!("{member}.lkra")));
        }
        for &member in members {
            self.ok(&self.approve(member)).await;
        }
        assert_eq!(self.window().await["is_open"], true);
    }

    async fn window(&self) -> Value {
        self.ok(&format!("restart announce restart.lkrp {}", self.files("lkra"))).await
    }

    pub async fn until_the_window_has_ended(&self) {
        let has_ended = async || {
            sleep(Duration::from_millis(200)).await;
            self.stage.client.restart_windows().await.unwrap().iter().all(|it| !it.is_open())
        };
        until("the window has ended", has_ended).await;
    }

    /// The command by which a member signs, with all the shares that there are so far.
    pub fn sign(&self, member: u8, flags: &str) -> String {
        let (shares, own) = (self.files("lkrs"), own(member));
        format!("restart sign restart.lkrp {shares} {own} --out {member}.lkrs {flags}")
    }

    pub fn submit(&self) -> String {
        format!("restart submit restart.lkrp {}", self.files("lkrs"))
    }

    /// Steps 5 to 7.
    pub async fn carry_out(&mut self, lost: &[u8], others: &[u8]) {
        self.until_the_window_has_ended().await;
        for &member in lost {
            self.ok(&self.sign(member, "--lost --abandon")).await;
        }
        for &member in others {
            self.ok(&self.sign(member, "--abandon")).await;
        }
        let closed = self.ok(&self.submit()).await;
        assert_eq!(self.ok(&self.submit()).await, closed, "it can be run again");
        for member in self.members() {
            let log = fs::File::create(self.dir.join(format!("logs/new-{member}.log"))).unwrap();
            let mut command = Command::new(BINARY);
            command.args(["member", "--config", &format!("new-{member}/member.toml")]);
            command.current_dir(&self.dir).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
            self.new_members.push(command.kill_on_drop(true).spawn().unwrap());
        }
    }

    /// Saves pre-confirmations in a directory.
    pub fn save(&self, directory: &str, held: &[Preconfirmation]) {
        fs::create_dir_all(self.dir.join(directory)).unwrap();
        for (number, held) in held.iter().enumerate() {
            fs::write(self.dir.join(format!("{directory}/{number}.lkpc")), held.to_bytes())
                .unwrap();
        }
    }

    pub async fn force_withdrawal(&self) -> Transaction {
        let (client, lifetime) = (&self.stage.client, Duration::from_secs(WINDOW_S.into()) / 2);
        let draft = TransactionDraft { via: Via::Ledger, ..client.draft(b"withdraw", lifetime) };
        let withdrawal = draft.sign(&self.stage.till.key);
        client.force(&withdrawal).await.unwrap();
        withdrawal
    }

    /// The new committee confirms, has executed the withdrawal, and has kept all that was held.
    pub async fn finish(&mut self, held: &[Preconfirmation], withdrawal: &Transaction) {
        // It has only the first committee file.
        let newcomer = self.stage.cluster.client().unwrap();
        let till = Till::new(newcomer.clone());
        let paid = till.confirm(1).await.remove(0);
        assert_eq!(paid.header().epoch, 2);
        within("it settles", newcomer.wait_honoured(&paid)).await.unwrap();
        let executed = newcomer.ledger_inclusion(Key::Id(*withdrawal.id())).await.unwrap();
        assert!(matches!(executed, Some(Inclusion::Settled(_))), "{executed:?}");
        for (held, proof) in held.iter().zip(newcomer.settle(held).await.unwrap()) {
            let proof = proof.expect("it has settled");
            assert_eq!(proof.verify_with(&newcomer.committees()), Ok(held.position()));
            assert_eq!(proof.id, held.id);
        }
        till.audit().await;
        for member in &mut self.new_members {
            assert_eq!(member.try_wait().unwrap(), None, "a new member has stopped");
        }
    }
}

pub fn own(member: u8) -> String {
    format!("--config member-{member}/member.toml")
}
