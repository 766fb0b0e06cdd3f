//! A follower: a node with no key and no vote, which verifies the log, stores it and serves it to
//! readers. `docs/operate/follower.md` is its manual. A watcher is a follower that also posts.
//!
//! It keeps one chain, the first that it is shown (`chain.rs`), and serves that through the same
//! read API as a member (`reads.rs`). It compares the chain with whatever else was signed, by the
//! committee (`claims.rs`) and by the ledger (`rounds.rs`). A header commits to all before it, so a
//! fork at any height shows in the newest header of the other side. It can also serve what is settled,
//! as the ledger does (`settled/`), and finds the entries of chosen senders (`senders/`).

mod alarms;
mod archiving;
mod catch_up;
mod chain;
mod claims;
mod config;
mod epochs;
mod error;
mod files;
mod held;
mod http;
mod reads;
mod retired;
mod room;
mod rounds;
mod senders;
mod settled;
mod shared;
mod slots;
mod stall;

use std::{convert::Infallible, sync::Arc};

use futures::future::{self, FutureExt};
use larkspur_api::server::{self, Server};
use larkspur_base::{Backend, refetch};
use larkspur_chain::Validator;
use larkspur_proof::{Header, restart::Window};
use larkspur_store::{DirectoryRole, Ids, Store, Writer};
use tokio::{net::TcpListener, sync::watch};

pub use alarms::Alarm;
pub use config::{Begin, Config, Role, Upstream};
pub use error::Error;
pub use larkspur_store::OpenError;

use crate::shared::Shared;

/// A follower whose directory is open.
pub struct Follower {
    shared: Arc<Shared>,
    writer: Writer,
    ids: Ids,
    validator: Validator,
    /// Both public ports share it, so that its limits hold for the process.
    server: Server,
}

impl Follower {
    /// Opens the directory, and connects to nobody yet. Call it inside a tokio runtime.
    pub fn open(config: Config, backend: &dyn Backend) -> Result<Self, Error> {
        DirectoryRole::Follower.check(&config.data)?;
        let (dir, min_free_bytes) = (config.data.join("log"), config.min_free_disk_bytes);
        let options = larkspur_store::Options { min_free_bytes, ..Default::default() };
        let Store { writer, reader, ids, recovered } =
            Store::open(dir, config.committee.clone(), options)?;
        let known = epochs::load(&config.data, &config.committee)?;
        let epoch = recovered.certified.as_ref().map_or(0, |last| last.header().epoch);
        let validator = Validator::after(
            known.nearest(epoch),
            recovered.certified.as_ref().and_then(|it| it.whole()),
        );
        let tip = recovered.certified.map(|batch| batch.header().clone());
        let tip = tip.unwrap_or_else(|| Header::genesis(&config.committee));
        let shared = Arc::new(Shared::new(config, known, backend, reader, ids.clone(), tip)?);
        shared.note_stored_log()?;
        shared.load_settled_closing();
        let server = Server::new(shared.config.server.clone());
        Ok(Self { shared, writer, ids, validator, server })
    }

    /// The alarms so far, those of earlier runs included.
    pub fn alarms(&self) -> watch::Receiver<Vec<Alarm>> {
        self.shared.alarms.subscribe()
    }

    /// Serves health checks and metrics on a thread that no client shares, until it is dropped.
    pub fn serve_admin(&self, listener: TcpListener) -> impl Future<Output = ()> + use<> {
        server::serve_admin(listener, http::admin_router(&self.shared), future::pending())
    }

    /// Serves the half of the ledger's API that only reads, until it is dropped or its disk fails.
    /// Poll it beside [`Self::run`].
    pub fn serve_ledger(
        &self,
        listener: TcpListener,
    ) -> impl Future<Output = Result<Infallible, Error>> + use<> {
        settled::run(self.shared.clone(), self.server.clone(), listener)
    }

    /// Runs until it is dropped, or its disk fails. No member, ledger or client can stop it.
    pub async fn run(self, listener: TcpListener) -> Result<Infallible, Error> {
        let Self { shared, writer, ids, validator, server } = self;
        let serve = server.serve(listener, http::router(&shared), future::pending());
        let anyone = Arc::new(archiving::supply::Anyone(shared.clone()));
        let repair = refetch::run(|| shared.known(), anyone, writer.repairer());
        let mut tasks = vec![
            shared.watch_sources().boxed(),
            repair.map(Ok).boxed(),
            stall::watch(&shared, writer.repairer()).map(Ok).boxed(),
            chain::follow(&shared, writer, ids, validator).boxed(),
            shared.keep_index().boxed(),
            shared.poll_ledger().boxed(),
            shared.check_absorbed_rounds().boxed(),
            shared.withdraw_retracted_alarms().boxed(),
            shared.release_held().boxed(),
            shared.keep_files().boxed(),
            shared.examine_held().boxed(),
            serve.then(|()| future::pending()).boxed(),
        ];
        if let Some(archiving) = &shared.archiving {
            tasks.push(archiving::run(shared.clone(), archiving.clone()).boxed());
        }
        if shared.config.role == Role::Watcher {
            tasks.push(shared.post().map(Ok).boxed());
        } else {
            tasks.push(shared.post_to_restarts().map(Ok).boxed());
        }
        future::select_all(tasks).await.0
    }
}

impl Shared {
    /// The window (Z3): it may have the last copy of a batch. A restart would replace that batch, and
    /// leave this follower on a dead branch.
    async fn post_to_restarts(&self) -> Infallible {
        loop {
            self.until_a_window(true).await;
            tracing::warn!("the committee is being restarted: posting what the ledger lacks");
            tokio::select! {
                never = self.post() => match never {},
                () = self.until_a_window(false) => {}
            }
        }
    }

    async fn until_a_window(&self, is_open: bool) {
        loop {
            tokio::time::sleep(self.config.poll_interval).await;
            let Some(round) = self.final_round.read().clone() else { continue };
            let windows = self.client.windows_if_stalled(&round.header).await;
            if windows.is_ok_and(|all| all.iter().any(Window::is_open) == is_open) {
                return;
            }
        }
    }

    /// The stand-in refuses a log that breaks a rule. A contract cannot tell, so an alarm stops the
    /// posts (U4). Either side of a fork may be posted: that is how the ledger comes to decide it.
    async fn post(&self) -> Infallible {
        let has_contract = self.config.committee.file().ledger.contract().is_some();
        let must_stop = |alarms: &Vec<Alarm>| {
            has_contract && alarms.iter().any(|it| it.fork_in_epoch.is_none())
        };
        let mut alarms = self.alarms.subscribe();
        loop {
            // These fail only without a sender, and `self` has that.
            _ = alarms.wait_for(|alarms| !must_stop(alarms)).await;
            let poster =
                self.ledger.run_poster(self.reader.clone().into(), larkspur_base::Role::NonMember);
            tokio::select! {
                never = poster => match never {},
                _ = alarms.wait_for(must_stop) => {}
            }
        }
    }
}
