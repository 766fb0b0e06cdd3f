//! What has gone wrong, with its proof on disk. An alarm stays until its files are moved away.

use std::{fs, path::PathBuf};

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
}

pub struct Alarms {
    dir: PathBuf,
    raised: watch::Sender<Vec<Alarm>>,
    /// The files that a full or failing disk has not taken yet, by name, in the order of writing.
    unsaved: Mutex<Vec<(String, Vec<u8>)>>,
    /// Every conflict seen since the start, including repeats.
    pub seen: Counter,
}

impl Alarms {
    /// An alarm whose file is damaged is still an alarm.
    pub fn open(dir: PathBuf) -> Result<Self, Error> {
        let mut raised = Vec::new();
        for (name, bytes) in files::read_all(&dir, "json")? {
            let alarm = bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
            raised.push(alarm.unwrap_or_else(|error| Alarm {
                kind: "unreadable".to_owned(),
                summary: format!("the alarm in {name} cannot be read: {error}"),
                culprits: Vec::new(),
                files: Vec::new(),
            }));
        }
        raised.iter().for_each(log);
        let (unsaved, seen) = Default::default();
        Ok(Self { dir, raised: watch::Sender::new(raised), unsaved, seen })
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

    fn write(&self, unsaved: &mut Vec<(String, Vec<u8>)>) -> Result<(), Error> {
        while let Some((name, bytes)) = unsaved.first() {
            files::write(&self.dir, name, bytes)?;
            unsaved.remove(0);
        }
        Ok(())
    }

    pub fn subscribe(&self) -> watch::Receiver<Vec<Alarm>> {
        self.raised.subscribe()
    }

    pub fn is_empty(&self) -> bool {
        self.raised.borrow().is_empty()
    }

    pub fn all(&self) -> Vec<Alarm> {
        self.raised.borrow().clone()
    }

    /// For members that signed both sides of a conflict.
    pub fn accuse(&self, evidence: &Evidence, verdict: &Verdict) {
        let Verdict { conflict, culprits } = verdict;
        let proof = [("lkev", evidence.to_bytes())];
        self.raise(conflict.kind(), conflict.to_string(), culprits.iter().collect(), &proof);
    }

    /// A fork conflicts again at every height, so only a new kind or a new culprit raises an alarm.
    /// That bounds the alarms by the kinds plus the members. `proof` is by files' extensions.
    /// The alarm is raised even if it cannot be written, as the conflict may never be shown again.
    pub fn raise(
        &self,
        kind: &str,
        summary: String,
        culprits: Vec<MemberId>,
        proof: &[(&str, Vec<u8>)],
    ) {
        self.seen.inc();
        let mut unsaved = self.unsaved.lock();
        let raised = self.all();
        let is_named = |member| raised.iter().any(|alarm| alarm.culprits.contains(member));
        if raised.iter().any(|alarm| alarm.kind == kind) && culprits.iter().all(is_named) {
            return;
        }
        let name = |number: usize, extension: &str| format!("{number:03}.{extension}");
        let mut number = raised.len() + 1;
        // An operator may have moved some alarms away, and left later ones.
        let is_taken = |name| unsaved.iter().any(|it| it.0 == name) || self.dir.join(name).exists();
        while is_taken(name(number, "json")) {
            number += 1;
        }
        let files = proof.iter().map(|(extension, _)| name(number, extension)).collect();
        let alarm = Alarm { kind: kind.to_owned(), summary, culprits, files };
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

fn log(Alarm { kind, summary, culprits, files }: &Alarm) {
    let culprits: Vec<_> = culprits.iter().map(|member| member.0).collect();
    tracing::error!(kind, ?culprits, ?files, "ALARM: {summary}");
}
