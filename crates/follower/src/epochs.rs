//! Following changes of committee. The client learns the closing proofs, and the follower keeps
//! them, so that it can serve its log's proofs whoever else is down.

use std::{convert::Infallible, fs, io::ErrorKind, path::Path, sync::Arc};

use futures::{FutureExt, future::select_all};
use larkspur_base::Monitor;
use larkspur_client::Source;
use larkspur_proof::{Committee, Committees};
use tokio::{sync::watch, time::sleep};

use crate::{config::Upstream, error::Error, files, shared::Shared};

const FILE_NAME: &str = "closing-proofs";

/// What the directory has. If the file is damaged, the rest is fetched again.
pub fn load(data: &Path, first: &Arc<Committee>) -> Result<Committees, Error> {
    let (path, mut known) = (data.join(FILE_NAME), Committees::from(first.clone()));
    match fs::read(&path) {
        Ok(bytes) => {
            if let Err(error) = known.learn_file(bytes) {
                tracing::error!(path = %path.display(), %error, "a closing proof is damaged");
            }
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(Error::File(path, error)),
    }
    Ok(known)
}

/// The members or followers that it reads from in one epoch.
pub struct Sources {
    pub epoch: u64,
    pub urls: Vec<String>,
    /// In the order of `urls`. `None` for a URL in a later committee file that cannot be dialled.
    pub forensics: Vec<Option<Source>>,
}

impl Sources {
    pub fn new(upstream: &Upstream, committee: &Committee) -> Self {
        let urls = match upstream {
            Upstream::Members => committee.file().members.iter().map(|it| it.url.clone()).collect(),
            Upstream::Servers(urls) => urls.clone(),
            Upstream::Ledger => Vec::new(),
        };
        let forensics = urls.iter().map(|url| Source::member(url).ok()).collect();
        Self { epoch: committee.epoch(), urls, forensics }
    }

    pub fn all(&self) -> Vec<Source> {
        self.forensics.iter().flatten().cloned().collect()
    }
}

impl Shared {
    /// The pinned committee, and all that have been learnt.
    pub fn known(&self) -> Committees {
        self.client.committees()
    }

    /// Call it before anything of `epoch` is written, which a restart could not verify otherwise.
    pub(crate) fn save_closing_proofs(&self, epoch: u64) -> Result<(), Error> {
        let mut saved = self.saved_epoch.lock();
        if epoch > *saved {
            let known = self.known();
            files::write(&self.config.data, FILE_NAME, &known.closing_proofs())?;
            *saved = known.newest().epoch();
        }
        Ok(())
    }

    /// Writes the file again if it has been lost or damaged since it was saved.
    fn restore_closing_proofs(&self) -> Result<(), Error> {
        let (saved, known) = (self.saved_epoch.lock(), self.known());
        if *saved == known.pinned().epoch() || *saved != known.newest().epoch() {
            return Ok(());
        }
        let whole = known.closing_proofs();
        if fs::read(self.config.data.join(FILE_NAME)).is_ok_and(|found| found == whole) {
            return Ok(());
        }
        tracing::warn!("the closing proofs are missing or damaged: writing them again");
        files::write(&self.config.data, FILE_NAME, &whole)
    }

    /// Runs the tasks that talk to the sources, afresh for each committee.
    pub(crate) async fn watch_sources(self: &Arc<Self>) -> Result<Infallible, Error> {
        loop {
            let sources = self.sources.read().clone();
            let monitor = Monitor {
                log: self.reader.clone(),
                peers: sources.urls.clone(),
                pause: self.config.poll_interval,
                finding: watch::Sender::default(),
                posted: watch::Sender::default(),
            };
            let polls = (0..sources.urls.len()).map(|it| self.poll_source(&sources, it).boxed());
            let tasks = polls.chain([self.ledger.run_monitor(monitor).map(Ok).boxed()]);
            let next = tokio::select! {
                (failed, ..) = select_all(tasks) => return failed,
                next = self.committee_after(sources.epoch) => next?,
            };
            tracing::info!(
                epoch = next.epoch(),
                members = next.size(),
                "the committee has changed"
            );
            self.ledger.note_newest(next.clone());
            self.shown.lock().clear();
            self.answering.lock().clear();
            *self.sources.write() = Arc::new(Sources::new(&self.config.upstream, &next));
        }
    }

    /// Waits for a later committee. It raises the alarm if there are two.
    async fn committee_after(self: &Arc<Self>, epoch: u64) -> Result<Arc<Committee>, Error> {
        let mut has_reported = false;
        loop {
            let known = self.known();
            if let Some(rivals) = known.rivals().filter(|_| !has_reported).cloned() {
                self.off_thread(|shared| shared.report_conflict(rivals)).await?;
                has_reported = true;
            }
            if known.rivals().is_some() {
                self.let_the_ledger_decide().await?;
            }
            has_reported &= self.known().rivals().is_some();
            if known.newest().epoch() > epoch {
                return Ok(known.newest().clone());
            }
            if let Err(error) = self.off_thread(Self::restore_closing_proofs).await {
                tracing::error!(%error, "cannot restore the closing proofs");
            }
            sleep(self.config.poll_interval).await;
        }
    }
}
