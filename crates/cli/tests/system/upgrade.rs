//! This build on the directories that a release wrote. `testing/released/README.md` says what they hold.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use larkspur_client::{Client, Options};
use larkspur_proof::Committee;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{
    stage::{BINARY, http_get, larkspur, metric, seats, until},
    till::Till,
};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/released");
/// The ledger's, as `init --base-port` numbers them.
const PORT: u16 = 21_000;

/// The ports are in the files, so each test moves them to a loopback address of its own.
struct Network {
    dir: TempDir,
    host: Ipv4Addr,
    port: u16,
}

async fn unpack(release: &str) -> TempDir {
    let (dir, archive) = (tempfile::tempdir().unwrap(), format!("{ARCHIVES}/{release}.tar.xz"));
    let tar = Command::new("tar").args(["-xf", &archive]).current_dir(&dir).status().await;
    assert!(tar.unwrap().success());
    dir
}

impl Network {
    async fn unpack() -> Self {
        let dir = unpack("df182bc1").await;
        let [_, a, b, c] = std::process::id().to_be_bytes();
        let host = Ipv4Addr::new(127, 128 | a, b, c);
        let members = (0..4).flat_map(|it| {
            [format!("member-{it}/member.toml"), format!("member-{it}/committee.json")]
        });
        for name in members.chain(["committee.json".into(), "ledger/committee.json".into()]) {
            let path = dir.path().join(name);
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.replace("127.0.0.1", &host.to_string())).unwrap();
        }
        Self { dir, host, port: PORT }
    }

    fn address(&self, above: u16) -> SocketAddr {
        (self.host, self.port + above).into()
    }

    fn start(&self, arguments: &str) -> Child {
        let log = File::options().create(true).append(true).open(self.dir.path().join("log"));
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(&self.dir).stderr(log.unwrap());
        command.env("LARKSPUR_COMMITTEE", "committee.json").kill_on_drop(true).spawn().unwrap()
    }

    fn start_members(&self) -> [Child; 4] {
        [0, 1, 2, 3].map(|it| self.start(&format!("member --config member-{it}/member.toml")))
    }

    fn start_ledger(&self) -> Child {
        self.start(&format!(
            "ledger --key ledger/ledger.key --data ledger/data --mirror ledger/data-mirror \
             --note-dir . --round-seconds 1 --listen {} --admin-listen {}",
            self.address(0),
            self.address(1)
        ))
    }

    fn lose_all_data(&self) {
        for member in 0..4 {
            fs::remove_dir_all(self.dir.path().join(format!("member-{member}/data"))).unwrap();
        }
    }

    fn has(&self, member: u16, suffix: &str) -> bool {
        let entries = fs::read_dir(self.dir.path().join(format!("member-{member}/mirror")));
        entries.unwrap().any(|it| it.unwrap().file_name().to_str().unwrap().ends_with(suffix))
    }

    async fn await_import(&self) {
        for member in 0..4 {
            until("the mirror is imported", async || {
                let lacking = metric(self.address(300 + member), "larkspur_unmirrored_batches");
                !self.has(member, ".unposted") && lacking.await == Some(0)
            })
            .await;
        }
    }

    /// The network takes new payments, and all that the release confirmed settles where it was promised.
    async fn assert_nothing_is_lost(&self) {
        let read = |name| fs::read_to_string(self.dir.path().join(name)).unwrap();
        let committee = Arc::new(Committee::from_json(&read("committee.json")).unwrap());
        let till = Till::new(Client::new(committee, Options::default()).unwrap());
        till.confirm(1).await;
        for line in read("confirmed").lines() {
            let (id, position) = line.split_once(' ').unwrap();
            till.note(position.parse().unwrap(), id.parse().unwrap());
        }
        till.audit().await;
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.dir.path().join("log")).unwrap_or_default());
        }
    }
}

async fn kill(members: [Child; 4]) {
    for mut member in members {
        member.kill().await.unwrap();
    }
}

/// The ledger is away until every member has lost `data`, so all rests on the imported mirrors.
#[tokio::test]
async fn the_released_directories_open_and_their_mirrors_are_imported() {
    let (_seats, network) = (seats(4).await, Network::unpack().await);
    let members = network.start_members();
    let (listen, admin) = (network.address(50), network.address(51));
    let _follower = network
        .start(&format!("follower --data follower --listen {listen} --admin-listen {admin}"));
    network.await_import().await;
    let confirmed = fs::read_to_string(network.dir.path().join("confirmed")).unwrap();
    let (id, position) = confirmed.lines().nth(100).unwrap().split_once(' ').unwrap();
    until("the follower serves what it had", async || {
        let answer = http_get(listen, &format!("/v1/transactions/{id}")).await;
        answer.is_some_and(|it| it.contains(&format!("\"{position}\"")))
    })
    .await;
    assert!(!fs::read_to_string(network.dir.path().join("log")).unwrap().contains("found damage"));
    kill(members).await;

    network.lose_all_data();
    let _running = (network.start_members(), network.start_ledger());
    network.assert_nothing_is_lost().await;
}

/// The old mirrors are the only copy. The members are killed once they have begun their new files,
/// and lose `data` again.
#[tokio::test]
async fn old_mirrors_are_imported_after_every_member_has_lost_its_data() {
    let (_seats, network) = (seats(4).await, Network::unpack().await);
    network.lose_all_data();
    let members = network.start_members();
    until("the import begins", async || (0..4).all(|member| network.has(member, ".log"))).await;
    kill(members).await;

    network.lose_all_data();
    let _running = (network.start_members(), network.start_ledger());
    network.assert_nothing_is_lost().await;
    network.await_import().await;
}

/// The follower does not run, so the old mirrors have the only intact copies of that batch.
#[tokio::test]
async fn a_batch_that_is_damaged_in_every_log_is_repaired_from_the_old_mirrors() {
    let (_seats, network) = (seats(4).await, Network::unpack().await);
    for member in 0..4 {
        let path = network.dir.path().join(format!("member-{member}/data/000000000001.log"));
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(14).position(|it| it == b"not posted 100").unwrap();
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let _running = (network.start_members(), network.start_ledger());
    network.assert_nothing_is_lost().await;
    network.await_import().await;
}

#[tokio::test]
async fn a_first_start_that_cannot_listen_leaves_the_store_as_it_was() {
    let network = Network::unpack().await;
    let _taken =
        [100, 200, 300].map(|it| std::net::TcpListener::bind(network.address(it)).unwrap());
    let manifest = || fs::read(network.dir.path().join("member-0/data/manifest")).unwrap();
    let (before, start) = (manifest(), "member --config member-0/member.toml");
    let (code, printed) = larkspur(network.dir.path(), start).await;
    let failure = printed.last().unwrap().to_string();
    assert!(code == 1 && failure.contains("cannot listen"), "{failure}");
    assert!(manifest() == before, "it has upgraded the store");
}

/// Members of protocol 10 closed their epoch for one of protocol 11 while the ledger was down, and
/// stopped where each would have become this binary.
#[tokio::test]
async fn this_build_takes_over_from_members_of_protocol_10_and_all_that_they_confirmed_settles() {
    // The closed epochs name these addresses, so only one run at a time can have them.
    let lock = File::open(format!("{ARCHIVES}/4e01fe61-closed.tar.xz")).unwrap();
    lock.lock().unwrap();
    let (host, port) = (Ipv4Addr::new(127, 111, 0, 11), 20_000);
    let (_seats, network) =
        (seats(4).await, Network { dir: unpack("4e01fe61-closed").await, host, port });
    let _running = (network.start_members(), network.start_ledger());
    network.assert_nothing_is_lost().await;
    for member in 0..4 {
        let epoch = async || metric(network.address(300 + member), "larkspur_epoch").await;
        until("it is in the next epoch", async || epoch().await == Some(2)).await;
    }
}
