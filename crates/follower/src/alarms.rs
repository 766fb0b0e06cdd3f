//! What has gone wrong, with its proof on disk. An alarm stays until its files are moved away.

use std::path::{Path, PathBuf};

use larkspur_proof::{Evidence, MemberId, Verdict, codec::Codec};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{error::Error, files};

/// A safety violation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Alarm {
    /// The kind of a [`larkspur_proof::Conflict`], or `false_history`, `ledger_settlement`, `ledger_inbox`
    /// or `unreadable`.
    pub kind: String,
    /// What happened, for people.
    pub summary: String,
    /// The members that the evidence names. Empty for the other four kinds.
    #[schema(value_type = Vec<u32>)]
    pub culprits: Vec<MemberId>,
    /// The proof, in the follower's `alarms` directory.
    pub files: Vec<String>,
}

pub struct Alarms {
    dir: PathBuf,
    raised: watch::Sender<Vec<Alarm>>,
    writing: Mutex<()>,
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
        let (writing, seen) = Default::default();
        Ok(Self { dir, raised: watch::Sender::new(raised), writing, seen })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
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
    pub fn accuse(&self, evidence: &Evidence, verdict: &Verdict) -> Result<(), Error> {
        let Verdict { conflict, culprits } = verdict;
        let proof = [("lkev", evidence.to_bytes())];
        self.raise(conflict.kind(), conflict.to_string(), culprits.iter().collect(), &proof)
    }

    /// A fork conflicts again at every height, so only a new kind or a new culprit raises an alarm.
    /// That bounds the alarms by the kinds plus the members. `proof` is by files' extensions.
    pub fn raise(
        &self,
        kind: &str,
        summary: String,
        culprits: Vec<MemberId>,
        proof: &[(&str, Vec<u8>)],
    ) -> Result<(), Error> {
        self.seen.inc();
        let _writing = self.writing.lock();
        let raised = self.all();
        let is_named = |member| raised.iter().any(|alarm| alarm.culprits.contains(member));
        if raised.iter().any(|alarm| alarm.kind == kind) && culprits.iter().all(is_named) {
            return Ok(());
        }
        let name = |number: usize, extension: &str| format!("{number:03}.{extension}");
        let mut number = raised.len() + 1;
        // An operator may have moved some alarms away, and left later ones.
        while self.dir.join(name(number, "json")).exists() {
            number += 1;
        }
        let files = proof.iter().map(|(extension, _)| name(number, extension)).collect();
        let alarm = Alarm { kind: kind.to_owned(), summary, culprits, files };
        log(&alarm);
        let json = serde_json::to_vec_pretty(&alarm).expect("an alarm is plain data");
        for (extension, bytes) in proof.iter().chain([&("json", json)]) {
            files::write(&self.dir, &name(number, extension), bytes)?;
        }
        self.raised.send_modify(|raised| raised.push(alarm));
        Ok(())
    }
}

fn log(Alarm { kind, summary, culprits, files }: &Alarm) {
    let culprits: Vec<_> = culprits.iter().map(|member| member.0).collect();
    tracing::error!(kind, ?culprits, ?files, "ALARM: {summary}");
}
