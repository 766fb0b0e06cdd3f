//! The permit: a file beside a member's key, for as long as that key has never been used.
//!
//! A founding disk holds an empty safety state, from which a member may vote at once (R1). Giving one
//! to a key that has already signed could fork the log. So the permit is made with the key, making
//! the founding disk removes it, and no member starts while it is there. A key that is restored
//! without its permit gets no founding disk.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow};

use crate::common::{Failure, Result};

const TEXT: &str = "\
The key beside this file has never been used, and may make one founding disk.
`larkspur setup join` removes this file. Never copy it, back it up or make it by hand.
";

fn beside(key: &Path) -> PathBuf {
    key.with_added_extension("permit")
}

pub(super) fn issue(key: &Path) -> anyhow::Result<()> {
    super::create(&beside(key), TEXT)
}

pub(super) fn exists(key: &Path) -> bool {
    beside(key).exists()
}

/// Of two callers at once only one succeeds, and a loss of power does not bring the permit back.
pub(super) fn spend(key: &Path) -> anyhow::Result<()> {
    let path = beside(key);
    let remove = || {
        fs::remove_file(&path)?;
        larkspur_store::durable::sync_name(&path)
    };
    remove().with_context(|| format!("cannot remove {}", path.display()))
}

/// A key that signed while its permit existed could later be given a founding disk.
pub fn require_spent(key: &Path) -> Result {
    if !exists(key) {
        return Ok(());
    }
    Err(Failure::from(anyhow!("the keys in {} have not joined a network", key.display()))
        .advise("run `larkspur setup join` first: see docs/operate/setup.md"))
}
