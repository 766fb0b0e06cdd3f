//! What has gone wrong, with its proof on disk. An alarm stays until its files are moved away,
//! unless it rests on an Ethereum node's word, and the node takes that back.

use std::{
    fs,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use larkspur_proof::{Evidence, MemberId, Verdict, codec::Codec};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{error::Error, files};

/// A safety violation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Alarm {
    /// The kind of a [`larkspur_proof::Conflict`], or `false_history`, `bad_slot`,
    /// `ledger_settlement`, `ledger_inbox` or `unreadable`.
    pub kind: String,
    /// What happened, for people.
    pub summary: String,
    /// The members that the evidence names. Empty for the other five kinds.
    #[schema(value_type = Vec<u32>)]
    pub culprits: Vec<MemberId>,
    /// The proof, in the follower's `alarms` directory.
    pub files: Vec<String>,
    /// The epoch in which two logs were signed. Null if the follower's own log is at fault, or
    /// disagrees with the ledger.
    pub fork_in_epoch: Option<u64>,
}

pub struct Alarms {
    dir: PathBuf,
    raised: watch::Sender<Vec<Alarm>>,
    /// The files that a full or failing disk has not taken yet, by name, in the order of writing.
    unsaved: Mutex<Vec<(String, Vec<u8>)>>,
    /// The files that it has taken. [`Self::add`] bounds their number.
    saved: Mutex<Vec<(String, Vec<u8>)>>,
    /// The ledger has settled this chain's closing header of every earlier epoch.
    oldest_open_epoch: AtomicU64,
    withdrawals: watch::Sender<()>,
    /// Every conflict seen since the start, including repeats.
    pub seen: Counter,
}

impl Alarms {
    /// An alarm whose file is damaged is still an alarm.
    pub fn open(dir: PathBuf) -> Result<Self, Error> {
        let (mut raised, mut saved) = (Vec::<Alarm>::new(), Vec::new());
        for (name, bytes) in files::read_all(&dir, "json")? {
            saved.push((name.clone(), bytes.as_ref().cloned().unwrap_or_default()));
            let alarm = bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
            raised.push(alarm.unwrap_or_else(|error| Alarm {
                kind: "unreadable".to_owned(),
                summary: format!("the alarm in {name} cannot be read: {error}"),
                culprits: Vec::new(),
                files: Vec::new(),
                fork_in_epoch: None,
            }));
        }
        let proofs = raised.iter().flat_map(|alarm| &alarm.files);
        saved.extend(proofs.filter_map(|it| Some((it.clone(), fs::read(dir.join(it)).ok()?))));
        raised.iter().for_each(log);
        let (unsaved, oldest_open_epoch, withdrawals, seen) = Default::default();
        Ok(Self {
            dir,
            raised: watch::Sender::new(raised),
            unsaved,
            saved: saved.into(),
            oldest_open_epoch,
            withdrawals,
            seen,
        })
    }

    /// A file that an alarm lists.
    pub fn file(&self, name: &str) -> Result<Vec<u8>, Error> {
        let unsaved = self.unsaved.lock().iter().find(|it| it.0 == name).map(|it| it.1.clone());
        let path = self.dir.join(name);
        unsaved.map_or_else(|| fs::read(&path), Ok).map_err(|error| Error::File(path, error))
    }

    /// Writes what could not be written before.
    pub fn save(&self) -> Result<(), Error> {
        self.write(&mut self.unsaved.lock())
    }

    /// Writes again the files that have been deleted.
    pub fn write_missing(&self) -> Result<(), Error> {
        files::create_if_missing(&self.dir)?;
        let saved = self.saved.lock();
        saved.iter().try_for_each(|it| files::write_if_missing(&self.dir, &it.0, || it.1.clone()))
    }

    fn write(&self, unsaved: &mut Vec<(String, Vec<u8>)>) -> Result<(), Error> {
        while let Some((name, bytes)) = unsaved.first() {
            files::write(&self.dir, name, bytes)?;
            self.saved.lock().push(unsaved.remove(0));
        }
        Ok(())
    }

    pub fn subscribe(&self) -> watch::Receiver<Vec<Alarm>> {
        self.raised.subscribe()
    }

    /// Whether the chain may be invalid, or the losing side of a fork. A fork is decided once its epoch
    /// is settled to its end. Otherwise keys that leak after their epoch could stop every follower.
    pub fn cast_doubt(&self) -> bool {
        let oldest_open = self.oldest_open_epoch();
        let is_undecided = |alarm: &Alarm| alarm.fork_in_epoch.is_none_or(|it| it >= oldest_open);
        self.raised.borrow().iter().any(is_undecided)
    }

    /// Waits for as long as they [cast doubt](Self::cast_doubt), which may be for ever.
    pub async fn until_decided(&self) {
        let mut changes = self.subscribe();
        while self.cast_doubt() {
            // It fails only without a sender, and `self` has that.
            _ = changes.changed().await;
        }
    }

    pub fn oldest_open_epoch(&self) -> u64 {
        self.oldest_open_epoch.load(Relaxed)
    }

    pub fn note_settled_before(&self, epoch: u64) {
        self.raised.send_modify(|_| _ = self.oldest_open_epoch.fetch_max(epoch, Relaxed));
    }

    pub fn all(&self) -> Vec<Alarm> {
        self.raised.borrow().clone()
    }

    /// Ends an alarm, and moves its files to `withdrawn`, where those of a later one may replace them.
    pub fn withdraw(&self, alarm: &Alarm) -> Result<(), Error> {
        let mut unsaved = self.unsaved.lock();
        self.write(&mut unsaved)?;
        let aside = self.dir.join("withdrawn");
        fs::create_dir_all(&aside).map_err(|error| Error::File(aside.clone(), error))?;
        // The alarm's own file goes first, so that a crash leaves no alarm without its proof.
        let own = alarm.files.first().map(|name| PathBuf::from(name).with_extension("json"));
        for name in own.into_iter().chain(alarm.files.iter().map(PathBuf::from)) {
            self.saved.lock().retain(|it| name.as_os_str() != it.0.as_str());
            let path = self.dir.join(&name);
            if path.exists() {
                fs::rename(&path, aside.join(name)).map_err(|error| Error::File(path, error))?;
            }
        }
        self.withdrawals.send_replace(());
        self.raised.send_modify(|raised| raised.retain(|it| it != alarm));
        Ok(())
    }

    /// Runs a task that reads rounds, and begins it again after each withdrawal, as it may hold a false one.
    pub async fn restarting<F: Future>(&self, task: impl Fn() -> F) -> F::Output {
        let mut withdrawals = self.withdrawals.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = withdrawals.changed() => {}
                output = task() => return output,
            }
        }
    }

    /// For members that signed both sides of a conflict.
    pub fn accuse(&self, evidence: &Evidence, verdict: &Verdict, fork_in_epoch: Option<u64>) {
        let Verdict { conflict, culprits } = verdict;
        let proof = [("lkev", evidence.to_bytes())];
        let culprits = culprits.iter().collect();
        self.add(conflict.kind(), conflict.to_string(), culprits, &proof, fork_in_epoch);
    }

    /// For a fault of the chain itself, which names nobody.
    pub fn raise(&self, kind: &str, summary: String, proof: &[(&str, Vec<u8>)]) {
        self.add(kind, summary, Vec::new(), proof, None);
    }

    /// A fork conflicts again at every height, so only a new kind or a new culprit raises an alarm.
    /// That bounds each epoch's alarms by the kinds plus the members. `proof` is by files' extensions.
    /// The alarm is raised even if it cannot be written, as the conflict may never be shown again.
    fn add(
        &self,
        kind: &str,
        summary: String,
        culprits: Vec<MemberId>,
        proof: &[(&str, Vec<u8>)],
        fork_in_epoch: Option<u64>,
    ) {
        self.seen.inc();
        let mut unsaved = self.unsaved.lock();
        let raised = self.all();
        let alike = || raised.iter().filter(|alarm| alarm.fork_in_epoch == fork_in_epoch);
        let is_named = |member| alike().any(|alarm| alarm.culprits.contains(member));
        if alike().any(|alarm| alarm.kind == kind) && culprits.iter().all(is_named) {
            return;
        }
        let name = |number: usize, extension: &str| format!("{number:03}.{extension}");
        let mut number = raised.len() + 1;
        // An operator may have moved some alarms away, and left later ones.
        let is_taken = |name| {
            unsaved.iter().chain(&*self.saved.lock()).any(|it| it.0 == name)
                || self.dir.join(name).exists()
        };
        while is_taken(name(number, "json")) {
            number += 1;
        }
        let files = proof.iter().map(|(extension, _)| name(number, extension)).collect();
        let alarm = Alarm { kind: kind.to_owned(), summary, culprits, files, fork_in_epoch };
        log(&alarm);
        let json = serde_json::to_vec_pretty(&alarm).expect("an alarm is plain data");
        let files = proof.iter().cloned().chain([("json", json)]);
        unsaved.extend(files.map(|(extension, bytes)| (name(number, extension), bytes)));
        if let Err(error) = self.write(&mut unsaved) {
            for (file, (_, bytes)) in alarm.files.iter().zip(proof) {
                let base64 = BASE64_STANDARD.encode(bytes);
                tracing::error!(?error, file, base64, "cannot write an alarm's proof");
            }
        }
        self.raised.send_modify(|raised| raised.push(alarm));
    }
}

fn log(Alarm { kind, summary, culprits, files, fork_in_epoch }: &Alarm) {
    let culprits: Vec<_> = culprits.iter().map(|member| member.0).collect();
    tracing::error!(kind, ?culprits, ?files, fork_in_epoch, "ALARM: {summary}");
}
