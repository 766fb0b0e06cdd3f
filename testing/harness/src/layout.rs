//! The files of a whole committee, for tests: whoever lays them out has every key.
//!
//! Each member and the ledger get a folder that stands alone, to be copied to their machine.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    num::NonZero,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    str::FromStr,
};

use larkspur_api::token::Issuer;
use larkspur_chain::rules::PROTOCOL_VERSION;
use larkspur_ethereum::contract_for;
use larkspur_member::{Clients, Config, Keys};
use larkspur_proof::{
    Address, Committee, CommitteeFile, Contract, LedgerEntry, LedgerId, LedgerKey, MemberId,
    NetworkId, Parameters, Scheme,
};
use larkspur_store::small_file::{self, Writing};

use crate::{
    Error,
    cluster::Anvil,
    error::{Doing, failed},
    events::Node,
    files::{copy_tree, sync_tree},
};

const COMMITTEE_FILE: &str = "committee.json";
const ISSUER_FILE: &str = "issuer.key";

/// The issuer of client tokens whose key is beside this committee file, if one is.
pub fn issuer_beside(committee: &Path) -> Result<Option<Issuer>, Error> {
    let path = committee.with_file_name(ISSUER_FILE);
    let seed = path.exists().then(|| larkspur_ledger::load_seed(&path)).transpose();
    Ok(seed.map_err(failed)?.as_ref().map(Issuer::from_seed))
}

/// Where one member listens, and is reached.
#[derive(Clone, Debug)]
pub struct Endpoints {
    /// The name or address by which the others reach it.
    pub host: String,
    /// For other members.
    pub peer_port: u16,
    /// For clients.
    pub api_port: u16,
    /// For health checks and metrics, on loopback only.
    pub admin_port: u16,
}

impl Endpoints {
    /// The last port that [`Self::numbered`] can use is this far above the base.
    pub const PORTS: u16 = 400;

    /// Member m has `base_port` plus 100 + m, 200 + m and 300 + m. The ledger has the base itself.
    pub fn numbered(host: &str, base_port: u16, member: MemberId) -> Self {
        let port = |above: u16| base_port.saturating_add(above + u16::from(member.0));
        Self { host: host.into(), peer_port: port(100), api_port: port(200), admin_port: port(300) }
    }

    /// A member that is reached over loopback is kept off the network.
    pub(crate) fn config(&self) -> Config {
        let local = self.host == "localhost" || self.host == "127.0.0.1";
        let public = if local { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let admin = SocketAddr::from((Ipv4Addr::LOCALHOST, self.admin_port));
        Config::new((public, self.peer_port).into(), (public, self.api_port).into(), admin)
    }
}

/// One key of a member's configuration, written `key=value` or `table.key=value`.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    tables: Vec<String>,
    key: String,
    value: toml::Value,
}

impl Setting {
    /// The fewest threads. Members that share a machine would each take enough for all of its cores.
    pub fn for_a_shared_machine() -> [Self; 3] {
        [("link_threads", 2), ("limits.io_threads", 1), ("limits.checker_threads", 1)]
            .map(|(path, threads)| Self::new(path, threads))
    }

    /// `path` is the key, after its tables and dots.
    pub fn new(path: &str, value: impl Into<toml::Value>) -> Self {
        let mut tables: Vec<_> = path.split('.').map(|name| name.trim().to_owned()).collect();
        Self { key: tables.pop().unwrap_or_default(), tables, value: value.into() }
    }

    fn apply(&self, mut table: &mut toml::Table) -> Result<(), Error> {
        for name in &self.tables {
            let inner = table.entry(name).or_insert(toml::Table::new().into()).as_table_mut();
            table = inner.ok_or_else(|| Error::Input(format!("{name} is not a table")))?;
        }
        table.insert(self.key.clone(), self.value.clone());
        Ok(())
    }
}

impl FromStr for Setting {
    type Err = Error;

    /// A value that is not TOML is taken as a string, so that paths need no quotes.
    fn from_str(text: &str) -> Result<Self, Error> {
        let (path, value) =
            text.split_once('=').ok_or(Error::Input("expected KEY=VALUE".into()))?;
        Ok(Self::new(path, value.parse().unwrap_or_else(|_| toml::Value::from(value))))
    }
}

/// What to lay out.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Each member, with the settings that replace its defaults.
    pub members: Vec<(Endpoints, Vec<Setting>)>,
    /// Where the ledger will be.
    pub ledger_url: String,
    /// The network's limits.
    pub parameters: Parameters,
    /// The committee file's key `copies`.
    pub copies: Option<u32>,
    /// Of the certifying keys. With ML-DSA-65, the ledger's key has that too.
    pub scheme: Scheme,
}

/// Names the files in a committee's directory.
#[derive(Clone, Debug)]
pub struct Layout {
    dir: PathBuf,
    /// The names of the members that have replaced the first ones.
    replaced: BTreeMap<MemberId, String>,
}

impl Layout {
    /// Makes `dir`, which must be empty if it exists: what is there might be somebody's keys.
    pub fn claim(dir: &Path) -> Result<Self, Error> {
        fs::create_dir_all(dir).doing_to("create", dir)?;
        if fs::read_dir(dir).doing_to("read", dir)?.next().is_some() {
            return Err(Error::Input(format!("{} is not empty", dir.display())));
        }
        Ok(Self::at(dir))
    }

    /// A directory that has been laid out already.
    pub fn at(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), replaced: BTreeMap::new() }
    }

    /// Copies one node's folder from another layout, changes a member's settings, and syncs it all.
    pub(crate) fn copy_from(
        &self,
        other: &Self,
        node: Node,
        settings: &[Setting],
    ) -> Result<(), Error> {
        let (from, to) = (other.folder(node), self.folder(node));
        copy_tree(&from, &to).doing_to("copy", &from)?;
        let key = match node {
            Node::Ledger => self.ledger_key(),
            Node::Member(id) => {
                let path = self.config(id);
                let table = fs::read_to_string(&path).doing_to("read", &path)?.parse();
                write_config(&path, table.map_err(failed)?, settings)?.key
            }
        };
        // Not every way of copying a layout between machines keeps permissions.
        fs::set_permissions(&key, fs::Permissions::from_mode(0o600)).doing_to("protect", &key)?;
        sync_tree(&to).doing_to("sync", &to)
    }

    /// The copy of the committee file in a node's folder.
    pub(crate) fn committee_of(&self, node: Node) -> PathBuf {
        self.folder(node).join(COMMITTEE_FILE)
    }

    pub(crate) fn folder(&self, node: Node) -> PathBuf {
        self.dir.join(self.name_of(node))
    }

    /// Names a node's folder and log, and a member in the committee file.
    pub(crate) fn name_of(&self, node: Node) -> String {
        node.member().and_then(|id| self.replaced.get(&id).cloned()).unwrap_or(node.to_string())
    }

    /// From now on, the member with this number is the one called `name`.
    pub(crate) fn replace(&mut self, id: MemberId, name: String) {
        self.replaced.insert(id, name);
    }

    /// Reads the committee file.
    pub fn read_committee(&self) -> Result<Committee, Error> {
        let path = self.committee();
        Committee::from_json(&fs::read_to_string(&path).doing_to("read", &path)?).map_err(failed)
    }

    /// Makes new keys, and writes every file.
    pub fn write(&self, plan: &Plan) -> Result<Committee, Error> {
        self.write_for(plan, None)
    }

    /// With `round_seconds`, the ledger is a contract on a local chain.
    pub(crate) fn write_for(
        &self,
        plan: &Plan,
        round_seconds: Option<NonZero<u32>>,
    ) -> Result<Committee, Error> {
        let ledger = self.ledger();
        fs::create_dir_all(&ledger).doing_to("create", &ledger)?;
        let id = match round_seconds {
            // The address is worked out below, from the rest of the file.
            Some(round_seconds) => LedgerId::Contract(Contract {
                chain_id: Anvil::CHAIN_ID,
                address: Address([0; 20]),
                round_seconds,
            }),
            None => {
                let key = self.write_ledger_key(plan.scheme)?;
                let (data, mirror) = (self.ledger_data(), self.ledger_mirror());
                let dirs = larkspur_ledger::Directories { data, mirror };
                larkspur_ledger::create_directories(&dirs, &key).map_err(failed)?;
                LedgerId::Key(key)
            }
        };
        let issuer = larkspur_ledger::generate_key(&self.dir.join(ISSUER_FILE)).map_err(failed)?;
        let keys: Vec<_> =
            plan.members.iter().map(|_| Keys::generate().in_scheme(plan.scheme)).collect();
        let entry = |(number, (keys, (endpoints, _))): (usize, (&Keys, &(Endpoints, _)))| {
            let (peer, api) = [endpoints.peer_port, endpoints.api_port]
                .map(|port| format!("{}:{port}", endpoints.host))
                .into();
            keys.entry(format!("member-{number}"), peer, format!("http://{api}"))
        };
        let mut file = CommitteeFile {
            version: CommitteeFile::VERSION,
            network: NetworkId(rand::random()),
            epoch: 1,
            protocol: None,
            parameters: plan.parameters,
            needs_release: None,
            schemes: None,
            copies: None,
            ledger_successions: None,
            ledger: LedgerEntry { id, url: plan.ledger_url.clone() },
            members: keys.iter().zip(&plan.members).enumerate().map(entry).collect(),
        };
        if round_seconds.is_some() || plan.copies.is_some() {
            (file.version, file.protocol) =
                (CommitteeFile::VERSION_WITH_PROTOCOL, Some(PROTOCOL_VERSION.into()));
        }
        plan.copies.inspect(|&copies| file.set_copies(copies));
        let checked = |file| {
            Committee::new(file).map_err(|error| match plan.scheme {
                Scheme::Bls => failed(error),
                _ => Error::Scheme(error),
            })
        };
        file.set_certifying_scheme(plan.scheme, PROTOCOL_VERSION.into());
        if let Some(round_seconds) = round_seconds {
            let first = checked(file.clone())?;
            file.ledger.id =
                LedgerId::Contract(contract_for(&first, Anvil::CHAIN_ID, round_seconds));
        }
        let json = serde_json::to_string_pretty(&file).map_err(failed)? + "\n";
        let committee = checked(file)?;
        for (id, (keys, (endpoints, settings))) in
            committee.ids().zip(keys.iter().zip(&plan.members))
        {
            let clients = Clients { issuers: vec![issuer], ..Clients::default() };
            self.write_member(
                id,
                keys,
                Config { clients, ..endpoints.config() },
                settings,
                &committee,
            )?;
        }
        for dir in committee.ids().map(|id| self.member(id)).chain([ledger, self.dir.clone()]) {
            small_file::write(&dir.join(COMMITTEE_FILE), json.as_ref(), Writing::REPLACING)
                .doing_to("write the committee in", &dir)?;
        }
        Ok(committee)
    }

    fn write_ledger_key(&self, certifying: Scheme) -> Result<LedgerKey, Error> {
        let scheme = if certifying == Scheme::Bls { Scheme::Ed25519 } else { certifying };
        let file = larkspur_ledger::KeyFile::generate(scheme);
        file.save(&self.ledger_key()).map_err(failed)?;
        file.public().map_err(failed)
    }

    pub(crate) fn write_member(
        &self,
        id: MemberId,
        keys: &Keys,
        defaults: Config,
        settings: &[Setting],
        committee: &Committee,
    ) -> Result<(), Error> {
        let (dir, path) = (self.member(id), self.config(id));
        fs::create_dir_all(&dir).doing_to("create", &dir)?;
        let config =
            write_config(&path, toml::Table::try_from(defaults).map_err(failed)?, settings)?;
        keys.save(&config.key).map_err(failed)?;
        larkspur_member::init_data(&config.data, committee, &larkspur_ledger::StandInBackend)
            .map_err(failed)
    }

    /// The directory itself.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The committee file.
    pub fn committee(&self) -> PathBuf {
        self.dir.join(COMMITTEE_FILE)
    }

    /// A member's folder.
    pub fn member(&self, id: MemberId) -> PathBuf {
        self.folder(Node::Member(id))
    }

    /// A member's configuration file.
    pub fn config(&self, id: MemberId) -> PathBuf {
        self.member(id).join("member.toml")
    }

    /// The ledger's folder.
    pub fn ledger(&self) -> PathBuf {
        self.folder(Node::Ledger)
    }

    /// The ledger's first directory. Its mirror is the default one, beside it.
    pub fn ledger_data(&self) -> PathBuf {
        self.ledger().join("data")
    }

    /// The ledger's second directory.
    pub fn ledger_mirror(&self) -> PathBuf {
        self.ledger().join("data-mirror")
    }

    /// On Ethereum, the key of a funded account for clients.
    pub fn ethereum_key(&self) -> PathBuf {
        self.dir.join("ethereum.key")
    }

    /// On Ethereum, the archive that the watcher writes.
    pub fn ledger_archive(&self) -> PathBuf {
        self.ledger().join("archive")
    }

    /// The stand-in's key file, or on Ethereum that of the watcher's account.
    pub fn ledger_key(&self) -> PathBuf {
        self.ledger().join("ledger.key")
    }
}

fn write_config(
    path: &Path,
    mut table: toml::Table,
    settings: &[Setting],
) -> Result<Config, Error> {
    settings.iter().try_for_each(|setting| setting.apply(&mut table))?;
    small_file::write(path, table.to_string().as_bytes(), Writing::REPLACING)
        .doing_to("write", path)?;
    Config::load(path).map_err(failed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lay_out(dir: &Path, setting: &str) -> Result<(Layout, Committee), Error> {
        let endpoints =
            |m| (Endpoints::numbered("far", 7000, MemberId(m)), vec![setting.parse().unwrap()]);
        let (members, ledger_url) = ((0..4).map(endpoints).collect(), "http://far:7000".into());
        let layout = Layout::claim(dir)?;
        let committee = layout.write(&Plan {
            members,
            ledger_url,
            parameters: Default::default(),
            copies: None,
            scheme: Scheme::Bls,
        })?;
        Ok((layout, committee))
    }

    #[test]
    fn a_members_folder_still_works_after_it_is_moved() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (layout, committee) = lay_out(dir.path(), "limits.max_feeds=3").unwrap();
        fs::rename(layout.member(MemberId(2)), elsewhere.path().join("m")).unwrap();

        let config = Config::load(&elsewhere.path().join("m/member.toml")).unwrap();
        let copy = Committee::from_json(&fs::read_to_string(&config.committee).unwrap()).unwrap();
        assert_eq!(copy.fingerprint(), committee.fingerprint());
        assert_eq!(Keys::load(&config.key).unwrap().member_in(&copy), Some(MemberId(2)));
        assert_eq!(
            (config.api_listen.to_string(), config.limits.max_feeds),
            ("0.0.0.0:7202".into(), 3)
        );
        assert!(lay_out(dir.path(), "limits.max_feeds=3").is_err(), "keys are never replaced");
    }

    #[test]
    fn a_misspelt_setting_is_named() {
        let error = lay_out(tempfile::tempdir().unwrap().path(), "limits.max_feed=3").unwrap_err();
        assert!(error.to_string().contains("max_feed"), "{error}");
    }
}
