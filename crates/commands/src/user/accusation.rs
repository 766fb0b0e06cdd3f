//! Verified evidence, as people and programs are shown it.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use larkspur_proof::{Committee, MemberId, Verdict};
use serde::Serialize;

/// What evidence proves, and against whom.
#[derive(Serialize)]
pub struct Accusation {
    conflict: &'static str,
    summary: String,
    culprits: Vec<MemberId>,
    /// From the committee file, in the order of `culprits`.
    names: Vec<String>,
    file: PathBuf,
}

impl Accusation {
    pub fn of(
        Verdict { conflict, culprits }: &Verdict,
        committee: &Committee,
        file: &Path,
    ) -> Self {
        let entries = culprits.iter().filter_map(|member| committee.member(member));
        Self {
            conflict: conflict.kind(),
            summary: conflict.to_string(),
            culprits: culprits.iter().collect(),
            names: entries.map(|entry| entry.name.clone()).collect(),
            file: file.to_owned(),
        }
    }
}

impl fmt::Display for Accusation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, count) = (self.file.display(), self.culprits.len());
        if count == 0 {
            return write!(
                f,
                "{file} proves that {}, so more than f members are faulty. It names none of them, as \
                 a certificate is early, only vouches for its header, or is of another epoch. If one is \
                 early, run `larkspur evidence` on this file while the ledger or a member serves the other chain",
                self.summary
            );
        }
        write!(f, "{file} proves that {}. These {count} members signed both sides:", self.summary)?;
        let mut rows = self.culprits.iter().zip(&self.names);
        rows.try_for_each(|(member, name)| write!(f, "\n  {member:>3}  {name}"))
    }
}
