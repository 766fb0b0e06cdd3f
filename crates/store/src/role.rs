//! Telling the directories of Larkspur's programs apart, so that none starts in another's (W14).

use std::path::Path;

use crate::{
    directory::{MANIFESTS, SAFETY_FILES},
    error::OpenError,
};

/// What a directory is used as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryRole {
    /// A member's data or mirror, the ledger's `batches`, or a follower's `log`.
    Store,
    /// Either of the ledger's two directories.
    Ledger,
    /// The directory of a follower or a watcher.
    Follower,
}

impl DirectoryRole {
    /// Refuses a directory that has a file which only another role has. It changes nothing.
    pub fn check(self, dir: &Path) -> Result<(), OpenError> {
        let roles: [(Self, &str, &[&str]); 3] = [
            (Self::Store, "a member's data or a log", &[MANIFESTS, SAFETY_FILES].concat()),
            (Self::Ledger, "the ledger", &["batches", "headers", "forced", "rounds"]),
            (Self::Follower, "a follower", &["log/manifest", "alarms", "held"]),
        ];
        for (_, owner, names) in roles.iter().filter(|(role, ..)| *role != self) {
            if let Some(name) = names.iter().find(|name| dir.join(name).exists()) {
                return Err(OpenError::Foreign(dir.into(), format!("{owner}, as it has `{name}`")));
            }
        }
        Ok(())
    }
}
