//! Reading from archives for clients, with a bound on how much of that is under way.

use std::time::Duration;

use larkspur_api::{Code, Refusal};
use larkspur_archive::{Archive, Error, Fault};
use tokio::{sync::Semaphore, time::timeout};

/// Each may hold a batch or a round in memory. Further reads wait in turn.
const READS_AT_ONCE: usize = 8;
/// For that wait, and again for each archive's answer. Clients wait for 30 s.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Stores {
    archives: Vec<Archive>,
    turns: Semaphore,
}

impl Stores {
    pub fn new(archives: Vec<Archive>) -> Self {
        Self { archives, turns: Semaphore::new(READS_AT_ONCE) }
    }

    /// What the first archive that has it gives. It fails with `pruned` if all say that they lack it.
    pub async fn read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(Archive) -> F,
    ) -> Result<T, Refusal> {
        let _turn = timeout(TIMEOUT, self.turns.acquire()).await.map_err(|_| Code::Overloaded)?;
        let mut code = Code::Pruned;
        for archive in &self.archives {
            match timeout(TIMEOUT, read(archive.clone())).await {
                Ok(Ok(found)) => return Ok(found),
                Ok(Err(Error { fault: Fault::Missing, .. })) => continue,
                Ok(Err(error)) => tracing::warn!(%error, "cannot read an object for a client"),
                Err(_) => tracing::warn!("an archive does not answer"),
            }
            code = Code::Internal;
        }
        Err(code.into())
    }
}

/// `None` in place of the refusal `pruned`.
pub fn unless_pruned<T>(read: Result<T, Refusal>) -> Result<Option<T>, Refusal> {
    match read {
        Err(Refusal { code: Code::Pruned, .. }) => Ok(None),
        read => read.map(Some),
    }
}
