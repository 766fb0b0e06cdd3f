//! The archives of a restore. Any of them may be down, hung, damaged or behind.

use std::{sync::Mutex, time::Duration};

use futures::{FutureExt, TryFutureExt, future::join_all};
use larkspur_api::Code;
use larkspur_archive::{Archive, Chunk, Error, Fault, Object};
use larkspur_base::fetch::Fetcher;
use larkspur_proof::{Committees, Height, Round};

#[derive(Clone)]
pub(super) struct Sources {
    /// Those that answered at the start. If none was named, nothing may be read.
    pub(super) archives: Vec<Archive>,
    /// The last batch that any of them has.
    pub(super) height: Height,
    /// The last round that any of them has.
    pub(super) round: Round,
    fetcher: Fetcher,
}

impl Sources {
    /// It fails only if no archive can be used.
    pub(super) async fn of(archives: &[Archive]) -> Result<Self, Error> {
        let mut sources = Self {
            archives: Vec::new(),
            height: Height(0),
            round: Round(0),
            fetcher: Fetcher::default(),
        };
        let (ends, mut failure) = (join_all(archives.iter().map(end)).await, None);
        for (number, (archive, end)) in archives.iter().zip(ends).enumerate() {
            match end {
                Ok((height, round)) => {
                    sources.archives.push(archive.clone());
                    sources.height = sources.height.max(height);
                    sources.round = sources.round.max(round);
                }
                Err(error) => {
                    tracing::warn!(archive = number, %error, "cannot restore from an archive");
                    failure = Some(error);
                }
            }
        }
        sources.archives = Archive::sharing_headers(&sources.archives);
        failure.filter(|_| sources.archives.is_empty()).map_or(Ok(sources), Err)
    }

    /// Follows the archives' closing proofs, as far as they go.
    pub(super) async fn learn_committees(&self, known: &mut Committees) {
        for epoch in known.newest().epoch().. {
            let proof = self.first(|it| it.closing_proof(epoch)).await;
            if !proof.is_ok_and(|proof| known.learn(&proof).is_ok()) {
                break;
            }
        }
    }

    /// The same, with other archives or another order.
    pub(super) fn with(&self, archives: Vec<Archive>) -> Self {
        Self { archives, fetcher: Fetcher::default(), ..*self }
    }

    /// What the first archive that has it gives. An outage is the failure that it prefers to report.
    pub(super) async fn first<'a, T, F: Future<Output = Result<T, Error>> + Send>(
        &'a self,
        read: impl Fn(&'a Archive) -> F,
    ) -> Result<T, Error> {
        Ok(self.first_with_number(read).await?.1)
    }

    pub(super) async fn first_with_number<'a, T, F: Future<Output = Result<T, Error>> + Send>(
        &'a self,
        read: impl Fn(&'a Archive) -> F,
    ) -> Result<(usize, T), Error> {
        let failures = Mutex::new(Vec::new());
        let keep = |error: Error| {
            let is_down = matches!(error.fault, Fault::Unavailable(_));
            failures.lock().expect("nothing panics while it is held").push(error);
            if is_down { Code::Unreachable } else { Code::NotFound }.into()
        };
        let mut calls = Vec::new();
        for (number, archive) in self.archives.iter().enumerate() {
            let call = read(archive).map_ok(move |found| (number, found)).map_err(keep);
            calls.push((number.to_string(), call.boxed()));
        }
        let found = self.fetcher.first(calls, Duration::MAX).await;
        found.map(|(_, found)| found).map_err(|_| {
            let mut failures = failures.lock().expect("nothing panics while it is held");
            failures.drain(..).max_by_key(weight).expect("there is an archive")
        })
    }
}

/// Ranks failures at one height. An outage may hide the batch, and an archive with its header is not just behind.
pub(super) fn weight(error: &Error) -> (bool, bool) {
    (matches!(error.fault, Fault::Unavailable(_)), matches!(error.object, Object::Batches(_)))
}

/// The archive's last batch and round. Its head is only a hint.
async fn end(archive: &Archive) -> Result<(Height, Round), Error> {
    let (chunk, round) = match archive.head().await {
        Ok(head) => (Some(Chunk::of(head.certified.header.height)), head.round),
        Err(Error { fault: Fault::Missing | Fault::Damaged(_) | Fault::Cold, .. }) => {
            (None, Round(0))
        }
        Err(error) => return Err(error),
    };
    let empty = Error { object: Object::Head, fault: Fault::Missing };
    Ok((archive.last_chunk(chunk).await?.ok_or(empty)?.last(), archive.last_round(round).await?))
}
