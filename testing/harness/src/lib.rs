//! Local clusters, load, faults, and the checker of promises. `docs/benchmarking.md` is the guide.
//!
//! [`layout`] writes a committee's files, and [`cluster`] runs them as processes. One runner plays
//! a schedule of [`faults`] on a cluster and logs [`events`]. [`load`] plays a trace and records a
//! [`history`], and [`check`](mod@check) turns histories and the ledger into a [`report`].
//!
//! [`bench`](mod@bench) does all of this on one machine. [`host`](mod@host) is one machine's part
//! in a run on many.

pub mod bench;
pub mod check;
pub mod cluster;
mod error;
pub mod events;
pub mod faults;
mod files;
pub mod history;
pub mod host;
pub mod layout;
pub mod load;
pub mod proxy;
pub mod report;
mod runner;
mod table;
mod topology;

pub use error::Error;
pub use topology::Topology;

/// Ends a test that this host cannot run, with a warning.
///
/// # Panics
/// If `CI` is set, as a test that did not run must not pass there.
pub fn skip_test(why: &str) {
    assert!(std::env::var_os("CI").is_none(), "nothing was tested: {why}");
    eprintln!("NOTHING WAS TESTED: {why}");
}

/// Starts `work` at once, on a thread where it may block.
fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> impl Future<Output = Result<T, Error>> {
    let task = tokio::task::spawn_blocking(work);
    async { task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) }
}
